package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The policy of merges and bases (journal/continuous-backup.md).
const (
	// DefaultMergeInterval is the default of Config.MergeInterval.
	DefaultMergeInterval = 15 * time.Minute
	maxUnmergedCount     = 200
	// A shard gets a new base at a point between half and all of each of these limits. The age bounds
	// how long new cuts depend on a pack that holds a deleted value. Shards share packs, so it applies to idle ones too.
	maxBaseAge    = 7 * 24 * time.Hour
	maxMergeCount = 700
	// maxInheritedAge replaces maxBaseAge after a restore, because the parent cut stays whole while any shard needs it.
	maxInheritedAge = 24 * time.Hour
	// A shard is measured when its chain may exceed a multiple of its live bytes, drawn from
	// minChainRatio to maxChainRatio. It gets a new base if the measured multiple exceeds rebaseRatio.
	rebaseRatio, minChainRatio, maxChainRatio = 1.6, 1.7, 1.95
	// Up to maxShortChainBytes, the next attempt writes that base, which saves the requests of a merge.
	maxShortChainBytes = 128 << 10
	// measuredBytesPerSecond and minMeasureInterval limit the measurements that only mayHaveLostLargeRecords calls for.
	measuredBytesPerSecond = 1 << 20
	minMeasureInterval     = 30 * time.Second
)

// Chain summarizes the pieces of one shard, except those that attempts added since its last merge.
// Sizes are the lengths of keys and values, and times are Unix seconds.
type Chain struct {
	// Epoch is Cluster.Epochs of the shard when its chain began.
	Epoch uint64 `json:"epoch,omitempty"`
	// Term is that of the entry at Catalog.DecidedIndexes, or 0 if it is unknown.
	Term uint64 `json:"term,omitempty"`
	// DroppedEnd is the entry at which the newest cut has the shard, from the drop of its chain until the next cut.
	DroppedEnd base.TermEnd `json:"dropped_end,omitzero"`
	// InheritsBase is set while Header.Parent takes the place of the base. The sizes then start as those of the replaced chain.
	InheritsBase bool `json:"inherits_base,omitempty"`
	// MergeIndex is where the next merge starts. Replicas retain the changes after it.
	MergeIndex uint64 `json:"merge_index,omitempty"`
	MergeTime  int64  `json:"merge_time,omitempty"`
	MergeCount int    `json:"merge_count,omitempty"`
	BaseTime   int64  `json:"base_time,omitempty"`
	Bytes      int64  `json:"bytes,omitempty"`
	// LiveBytes is a low estimate of the shard's size, and RecordBytes the mean size of its records.
	LiveBytes   int64 `json:"live_bytes,omitempty"`
	RecordBytes int64 `json:"record_bytes,omitempty"`
	// SizeDeviation is that of export.Result at MeasureTime. Merges have had ChangedCount records since.
	SizeDeviation int64 `json:"size_deviation,omitempty"`
	MeasureTime   int64 `json:"measure_time,omitempty"`
	ChangedCount  int64 `json:"changed_count,omitempty"`
}

// pieceTotals sums pieces. Its record count includes tombstones.
type pieceTotals struct {
	pieceCount         int
	recordCount, bytes int64
	// isLowerBound is set if an earlier coordinator added pieces of unknown size.
	isLowerBound bool
}

func (t *pieceTotals) addPieces(pieces []repository.Piece) {
	for _, piece := range pieces {
		t.pieceCount, t.recordCount, t.bytes = t.pieceCount+1, t.recordCount+piece.RecordCount, t.bytes+piece.LogicalBytes
	}
}

func (t *pieceTotals) subtractTotals(merged pieceTotals) {
	t.pieceCount, t.recordCount, t.bytes = max(t.pieceCount-merged.pieceCount, 0), max(t.recordCount-merged.recordCount, 0), max(t.bytes-merged.bytes, 0)
	t.isLowerBound = t.isLowerBound && !merged.isLowerBound
}

// estimateLiveBytes assumes that each changed record replaces one of the mean size, and that the
// shard never grows. The extra quarter allows for the keys of tombstones, which are not live.
func (c *Chain) estimateLiveBytes(changes pieceTotals) int64 {
	return max(0, c.LiveBytes-max(0, changes.recordCount*c.RecordBytes-changes.bytes)*5/4)
}

// addMerge accounts for a merged piece or a base, after which the next merge starts at mergeIndex.
func (c *Chain) addMerge(result *export.Result, mergeIndex uint64, now time.Time) {
	var totals pieceTotals
	totals.addPieces(result.Pieces)
	if result.AfterIndex == 0 {
		*c = Chain{Epoch: c.Epoch, BaseTime: now.Unix(), LiveBytes: totals.bytes, RecordBytes: totals.bytes / max(totals.recordCount, 1)}
	} else {
		c.LiveBytes, c.MergeCount = c.estimateLiveBytes(totals), c.MergeCount+totals.pieceCount
	}
	if result.LiveRecordCount > 0 {
		c.LiveBytes, c.RecordBytes = result.LiveBytes, result.LiveBytes/result.LiveRecordCount
	}
	if c.InheritsBase { // The parent can be larger than the replaced chain.
		c.Bytes = max(c.Bytes, result.LiveBytes)
	}
	c.ChangedCount += totals.recordCount
	if result.AfterIndex == 0 || result.LiveRecordCount > 0 {
		c.SizeDeviation, c.MeasureTime, c.ChangedCount = result.SizeDeviation, now.Unix(), 0
	}
	c.MergeIndex, c.MergeTime, c.Bytes = mergeIndex, now.Unix(), c.Bytes+totals.bytes
}

// computeJitter returns a number in [0, 1) that differs between shards and between their bases.
func (c *Chain) computeJitter(shard base.ShardID) float64 {
	hash := (uint64(shard)<<48 ^ uint64(c.BaseTime)) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0xbf58476d1ce4e5b9
	return float64(hash>>11) / (1 << 53)
}

func (c *Chain) getMaxBaseAge() time.Duration {
	if c.InheritsBase {
		return maxInheritedAge
	}
	return maxBaseAge
}

func (c *Chain) mayBeTooLarge(shard base.ShardID, unmerged pieceTotals) bool {
	ratio := minChainRatio + c.computeJitter(shard)*(maxChainRatio-minChainRatio)
	return float64(c.Bytes+unmerged.bytes) > ratio*float64(c.estimateLiveBytes(unmerged))
}

// mayHaveLostLargeRecords is mayBeTooLarge if the changed records were the largest ones. Any k records exceed
// k of the mean size by at most SizeDeviation times the root of k.
func (c *Chain) mayHaveLostLargeRecords(shard base.ShardID, unmerged pieceTotals, now time.Time) bool {
	worst := *c
	worst.LiveBytes -= int64(float64(c.SizeDeviation) * math.Sqrt(float64(c.ChangedCount+unmerged.recordCount)))
	interval := max(time.Duration(c.Bytes/measuredBytesPerSecond)*time.Second, minMeasureInterval)
	return worst.mayBeTooLarge(shard, unmerged) && now.Sub(time.Unix(c.MeasureTime, 0)).Abs() >= interval
}

// chainExtension is what one attempt adds to the chains.
type chainExtension struct {
	// adopted holds the merges that ended before the barrier, so that none ends after its shard's mark.
	adopted []*mergeJob
	// afterIndexes and exported hold the start and the result of the export of shard i+1 at index i.
	afterIndexes   []uint64
	exported       []repository.Shard
	sizeDeviations []int64
}

// planMerge returns what a merge of the shard at index would upload. The merge is due when urgency reaches 1.
func (s *chainSet) planMerge(index int) (planned export.Range, urgency float64) {
	chain, unmerged, decidedIndex := &s.catalog.Chains[index], s.shards[index].unmerged, s.catalog.DecidedIndexes[index]
	planned = export.Range{Shard: base.ShardID(index + 1), AfterIndex: chain.MergeIndex, MinIndex: max(decidedIndex, 1), MinTerm: chain.Epoch}
	if decidedIndex == 0 {
		return planned, 0
	}
	jitter, chainBytes := chain.computeJitter(planned.Shard), chain.Bytes+unmerged.bytes
	baseAge := s.now.Wall.Sub(time.Unix(chain.BaseTime, 0))
	switch {
	case max(float64(baseAge)/float64(chain.getMaxBaseAge()), float64(chain.MergeCount)/maxMergeCount) >= (1+jitter)/2:
		planned.AfterIndex = 0
		return planned, 1
	case unmerged.pieceCount+chain.MergeCount == 0:
		return planned, 0
	case chainBytes <= maxShortChainBytes && unmerged.isLowerBound, // Only a merge shows whether the chain is short.
		chainBytes > maxShortChainBytes && (chain.mayBeTooLarge(planned.Shard, unmerged) || chain.mayHaveLostLargeRecords(planned.Shard, unmerged, s.now.Wall)):
		planned.MaxBaseBytes = int64(float64(chainBytes) / rebaseRatio)
		return planned, 1
	case unmerged.pieceCount == 0:
		return planned, 0
	}
	mergeAge := s.now.Wall.Sub(time.Unix(chain.MergeTime, 0)).Abs()
	return planned, max(float64(mergeAge)/float64(s.config.MergeInterval), float64(unmerged.pieceCount)/maxUnmergedCount)
}

// startGeneration gives each shard of the cluster an empty chain.
func (s *chainSet) startGeneration() {
	replacedChains := s.catalog.Chains
	s.catalog.Generation, s.shards, s.deferredCount = s.cluster.Generation, make([]shardState, s.cluster.ShardCount), 0
	s.catalog.Chains, s.catalog.DecidedIndexes = make([]Chain, s.cluster.ShardCount), make([]uint64, s.cluster.ShardCount)
	s.adoptStagedGeneration(replacedChains)
	s.markChanged()
}

// dropChains empties the selected chains, and returns their shards.
func (s *chainSet) dropChains(isSelected func(index int) bool) map[base.ShardID]bool {
	isReset := map[base.ShardID]bool{}
	for index := range s.catalog.Chains {
		if !isSelected(index) {
			continue
		}
		if len(isReset) == 0 {
			s.catalog.Chains, s.catalog.DecidedIndexes = slices.Clone(s.catalog.Chains), slices.Clone(s.catalog.DecidedIndexes)
		}
		isReset[base.ShardID(index+1)] = true
		s.catalog.Window.IsOutdated = s.catalog.Window.IsOutdated || s.catalog.DecidedIndexes[index] != 0
		dropped := Chain{Epoch: s.cluster.getEpoch(index)}
		if dropped.Epoch == s.catalog.Chains[index].Epoch {
			dropped.DroppedEnd = s.catalog.getCutEnd(index)
		}
		s.catalog.Chains[index], s.catalog.DecidedIndexes[index] = dropped, 0
		s.shards[index].unmerged = pieceTotals{}
		s.endDeferral(&s.shards[index])
	}
	return isReset
}

// isBaseOverdue reports whether the next cut must not build on chain. Merges are planned only after a cut, so
// without a schedule none has replaced the base in time. With one, a full copy must not delay the cuts.
func (s *chainSet) isBaseOverdue(chain *Chain) bool {
	settings := &s.catalog.Settings
	return settings.Interval == 0 && settings.RecoveryInterval == 0 && chain.BaseTime != 0 && s.now.Wall.Sub(time.Unix(chain.BaseTime, 0)) >= chain.getMaxBaseAge()
}

// listAfterIndexes returns where each shard's export starts, if the attempt adopts extension.adopted.
func (s *chainSet) listAfterIndexes(extension *chainExtension) []uint64 {
	indexes := slices.Clone(s.catalog.DecidedIndexes)
	for index := range indexes {
		chain, shard := &s.catalog.Chains[index], &s.shards[index]
		isShort := !chain.InheritsBase && !shard.unmerged.isLowerBound && chain.Bytes+shard.unmerged.bytes <= maxShortChainBytes
		if !shard.isMerging && isShort && chain.mayBeTooLarge(base.ShardID(index+1), shard.unmerged) {
			indexes[index] = 0
		}
		if !shard.isMerging && s.isBaseOverdue(chain) {
			indexes[index] = 0
		}
	}
	for _, job := range extension.adopted {
		for _, result := range job.finished.Results {
			// A base has no tombstones, so a restore from a checkpoint also needs the changes since the previous mark.
			if isBackgroundBase := result.AfterIndex == 0 && !job.IsUrgent; !isBackgroundBase || indexes[result.ID-1] == 0 {
				indexes[result.ID-1] = max(indexes[result.ID-1], result.AppliedIndex)
			}
		}
	}
	return indexes
}

// listCutShards combines the attempt's exports with the merges that it adopts. It returns an error
// unless every chain reaches its mark without a gap, and ends there.
func (s *chainSet) listCutShards(extension *chainExtension) ([]repository.Shard, error) {
	shards := slices.Clone(extension.exported)
	for index := range shards {
		shard, expectedIndex := &shards[index], extension.afterIndexes[index]
		if int(shard.ID) != index+1 || shard.AppliedIndex < expectedIndex || shard.AfterIndex != expectedIndex && shard.AfterIndex != 0 {
			return nil, fmt.Errorf("shard %d was exported from index %d to %d, expected shard %d from index %d", shard.ID, shard.AfterIndex, shard.AppliedIndex, index+1, expectedIndex)
		}
		shard.AfterIndex = min(s.catalog.DecidedIndexes[index], expectedIndex)
	}
	for _, job := range extension.adopted {
		for _, result := range job.finished.Results {
			if markIndex := shards[result.ID-1].AppliedIndex; result.AppliedIndex > markIndex { // A follower can apply before its leader.
				return nil, fmt.Errorf("shard %d was merged up to index %d, which follows its mark %d", result.ID, result.AppliedIndex, markIndex)
			}
			shards[result.ID-1].Pieces = slices.Concat(result.Pieces, shards[result.ID-1].Pieces)
		}
	}
	for index, shard := range shards {
		if shard.InheritsBase() && hasBase(shard) {
			shards[index].AfterIndex = 0
		}
	}
	return shards, nil
}

// extendChains records the decided attempt's pieces, and returns the stored bytes of its changes.
func (s *chainSet) extendChains(extension *chainExtension) (uploadedBytes int64) {
	c := &s.catalog
	isBase := func(shard repository.Shard) bool {
		return shard.AfterIndex == 0 && (len(shard.Pieces) > 0 || c.DecidedIndexes[shard.ID-1] != 0)
	}
	if len(extension.adopted) > 0 || slices.ContainsFunc(extension.exported, isBase) {
		c.Chains = slices.Clone(c.Chains)
	}
	changes := slices.Clone(extension.exported)
	for _, job := range extension.adopted {
		for position, result := range job.finished.Results {
			index, mergeIndex := result.ID-1, result.AppliedIndex
			if extension.afterIndexes[index] != mergeIndex {
				mergeIndex = job.Ranges[position].MinIndex // The next merge must contain the piece that overlaps this one.
			}
			c.Chains[index].addMerge(&result, mergeIndex, s.now.Wall)
			s.shards[index].unmerged.subtractTotals(job.merged[position])
			if job.IsUrgent {
				changes = append(changes, result.Shard)
			}
		}
		s.closeMerge(job)
	}
	c.DecidedIndexes = slices.Clone(c.DecidedIndexes)
	isDropped := map[base.ShardID]bool{}
	for index, shard := range extension.exported {
		switch {
		case shard.AfterIndex > 0:
			c.DecidedIndexes[index] = shard.AppliedIndex
			s.shards[index].unmerged.addPieces(shard.Pieces)
		case len(shard.Pieces) > 0:
			c.DecidedIndexes[index], s.shards[index].unmerged = shard.AppliedIndex, pieceTotals{}
			c.Chains[index].addMerge(&export.Result{Shard: shard, SizeDeviation: extension.sizeDeviations[index]}, shard.AppliedIndex, s.now.Wall)
		case isBase(shard):
			// A shard without records needs no chain, and no merge may continue the one that it had.
			c.DecidedIndexes[index], s.shards[index].unmerged = 0, pieceTotals{}
			c.Chains[index], isDropped[shard.ID] = Chain{Epoch: c.Chains[index].Epoch}, true
		}
	}
	s.abandonMergesOf(isDropped)
	for _, pack := range repository.ListPacks(changes) {
		uploadedBytes += pack.Size
	}
	return uploadedBytes
}

// GetChangeFloor returns the index after which the replicas of group must retain its changes, or 0 if they need not.
func (m *Manager) GetChangeFloor(group base.GroupID) uint64 {
	index := int(group.Shard()) - 1
	if group.Generation() != m.stored.Generation || index < 0 || index >= min(len(m.stored.Chains), len(m.chains.shards)) {
		return 0
	}
	return cmp.Or(m.stored.Chains[index].MergeIndex, m.chains.shards[index].uploadedIndex)
}

// hasChain reports whether any shard has a piece to build on.
func (c *Catalog) hasChain() bool {
	return slices.ContainsFunc(c.DecidedIndexes, func(index uint64) bool { return index != 0 })
}
