package export

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// A shard is re-based when its chain would exceed a multiple of its live bytes, drawn from this
	// range. The upper end bounds what a restore reads. The lower end bounds the uploads: a re-base
	// follows changes of at least 0.7 times its size.
	minChainRatio, maxChainRatio = 1.7, 1.97
	// Increments are merged when the chain reaches a length drawn from this range.
	minLengthLimit, maxLengthLimit = 48, repository.MaxChainLength
	// A merge replaces at least minMergeCount increments, and then each older one that is at most
	// 1/mergeSizeRatio of those taken so far.
	minMergeCount  = 8
	mergeSizeRatio = 4
	// After re-bases and merges of 1/rewriteBudgetDivisor of its shards, an export postpones the others
	// up to the upper ends of both ranges. Jitter alone lets several shards coincide.
	rewriteBudgetDivisor = 8
	// measurementsPerTurnover records are scanned per changed record, which costs less than its lookup.
	measurementsPerTurnover = 8
	// pieceOverheadBytes approximates the framing of a piece.
	pieceOverheadBytes = 64
)

// recordTotals counts records, tombstones included, and the bytes of their keys and values.
type recordTotals struct{ count, bytes int64 }

// chain is the pieces of one shard. It is not empty, and its first piece is a full one.
type chain struct {
	shard  base.ShardID
	pieces []repository.Piece
	// isRewritePostponed selects the highest limits of size and length.
	isRewritePostponed bool
}

// getJitter returns a number in [0, 1) that differs between shards and between their bases. It
// spreads re-bases and merges over snapshots, and is the same on every node.
func (c chain) getJitter() float64 {
	hash := (uint64(c.shard)<<48 ^ c.pieces[0].AppliedIndex) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0xbf58476d1ce4e5b9
	return float64(hash>>11) / (1 << 53)
}

// selectLimit returns the chain's limit in the range from lowest to highest.
func (c chain) selectLimit(lowest, highest float64) float64 {
	if c.isRewritePostponed {
		return highest
	}
	return lowest + c.getJitter()*(highest-lowest)
}

// estimateLiveBytes returns the shard's size after changes, assuming that each changed record
// replaces one of the average size and that the shard never grows. It therefore tends to be low.
func (c chain) estimateLiveBytes(changes recordTotals) int64 {
	averageBytes := c.pieces[0].LogicalBytes / max(c.pieces[0].RecordCount, 1)
	return max(0, c.pieces[len(c.pieces)-1].LiveBytes-max(0, changes.count*averageBytes-changes.bytes))
}

// isMeasurementDue reports whether changes complete another 1/measurementsPerTurnover of the base's
// record count. The estimate is too high if the replaced records were larger than the average.
func (c chain) isMeasurementDue(changes recordTotals) bool {
	interval := max(c.pieces[0].RecordCount/measurementsPerTurnover, 1)
	changedCount := int64(c.getJitter() * float64(interval) / 2)
	for _, piece := range c.pieces[1:] {
		changedCount += piece.RecordCount
	}
	return (changedCount+changes.count)/interval > changedCount/interval
}

// isTooLarge reports whether the chain, extended by changes, is too large for liveBytes.
func (c chain) isTooLarge(changes recordTotals, liveBytes int64) bool {
	totalBytes := changes.bytes + pieceOverheadBytes*int64(len(c.pieces))
	for _, piece := range c.pieces {
		totalBytes += piece.LogicalBytes
	}
	return float64(totalBytes) > float64(liveBytes)*c.selectLimit(minChainRatio, maxChainRatio)
}

// selectKeptCount returns the number of pieces that stay before a new increment, which replaces
// the others. The last kept piece has an index of at least changeLogStart. The result is 0 if the
// chain is at its limit and the change log is too short for any merge.
func (c chain) selectKeptCount(changeLogStart uint64) int {
	keptCount := len(c.pieces)
	if keptCount < int(c.selectLimit(minLengthLimit, maxLengthLimit)) {
		return keptCount
	}
	var mergedBytes int64
	for keptCount > 1 && c.pieces[keptCount-2].AppliedIndex >= changeLogStart {
		pieceBytes := c.pieces[keptCount-1].LogicalBytes
		if len(c.pieces)-keptCount >= minMergeCount && pieceBytes*mergeSizeRatio > mergedBytes {
			break
		}
		keptCount, mergedBytes = keptCount-1, mergedBytes+pieceBytes
	}
	if keptCount >= repository.MaxChainLength {
		return 0
	}
	return keptCount
}
