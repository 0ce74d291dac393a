package kv

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// countChunkBytes bounds one view of a count, so that none pins old data for long.
	countChunkBytes = 256 << 10
	// These make the pacing account for the processor time of small records, and for the seeks of a view.
	recordOverheadBytes, viewOverheadBytes = 32, 32 << 10
	// A countedRange covers rangeSizeFactor times its own memory, which is rangeOverheadBytes and its key.
	rangeSizeFactor, rangeOverheadBytes = 1024, 48
)

// countedRange describes the values from the record key start up to the start of the next range.
type countedRange struct {
	start    []byte
	keyCount int64
	// validUntilMillis is the earliest expiry time of the counted keys, or math.MinInt64 if a key has changed.
	validUntilMillis int64
}

// cachedKeyCount is the result of a shard's earlier counts. Service.countPermit guards it.
type cachedKeyCount struct {
	// ranges covers the shard in ascending order, and reflects all changes up to index.
	ranges []countedRange
	index  uint64
}

func (c *cachedKeyCount) invalidateKey(recordKey []byte) {
	index := sort.Search(len(c.ranges), func(index int) bool { return bytes.Compare(c.ranges[index].start, recordKey) > 0 })
	if index > 0 {
		c.ranges[index-1].validUntilMillis = math.MinInt64
	}
}

// CountKeys returns the number of keys in the shards of generation that this node leads. A plain
// SET does not read its key, so no count is maintained: this scans, at the pace of background
// work, the ranges of about 64 KiB in which a key has changed since the last call.
func (s *Service) CountKeys(ctx context.Context, generation base.Generation) (total int64, err error) {
	var ledShards []*shard
	var confirmations []*multiraft.Confirmation
	for _, listed := range s.listShards() {
		if listed.group.Generation() != generation {
			continue
		}
		local, term, err := s.getLedShard(listed.group)
		if err != nil {
			return 0, err
		}
		if local != nil {
			ledShards = append(ledShards, local)
			confirmations = append(confirmations, &multiraft.Confirmation{Group: local.group, Term: term})
		}
	}
	if err := s.confirmTerms(confirmations); err != nil {
		return 0, err
	}
	select {
	case s.countPermit <- struct{}{}:
		defer func() { <-s.countPermit }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	for _, local := range ledShards {
		if err := s.invalidateChangedRanges(ctx, local); err != nil {
			return 0, err
		}
		if err := s.countInvalidRanges(ctx, local); err != nil {
			return 0, err
		}
		for _, counted := range local.keyCount.ranges {
			total += counted.keyCount
		}
	}
	return total, nil
}

func (s *Service) invalidateChangedRanges(ctx context.Context, local *shard) error {
	cached := &local.keyCount
	// The outcome of an intent can become visible without a write. One that has ended by now is among the changes.
	for _, key := range local.locks.listKeys() {
		cached.invalidateKey(record.AppendValueKey(nil, []byte(key)))
	}
	pin, err := s.config.Engine.PinChanges([]base.GroupID{local.group})
	if err != nil {
		return multiraft.ErrNotLeader // The replica is removed or damaged.
	}
	defer pin.Close()
	err = storage.ErrChangeLogGap
	if len(cached.ranges) > 0 && pin.EstimateChangeBytes(local.group, cached.index) <= s.config.Engine.EstimateGroupBytes(local.group) {
		err = s.invalidateWrittenRanges(ctx, local, pin)
	}
	if errors.Is(err, storage.ErrChangeLogGap) {
		cached.ranges = []countedRange{{validUntilMillis: math.MinInt64}}
	} else if err != nil {
		return err
	}
	applied, err := pin.GetApplied(local.group)
	cached.index = applied.Index
	return err
}

func (s *Service) invalidateWrittenRanges(ctx context.Context, local *shard, pin *storage.Pin) error {
	readChanges, err := pin.OpenDataChanges(local.group, local.keyCount.index)
	if err != nil {
		return err
	}
	unpacedBytes := 0
	return readChanges(ctx, func(changed base.Record) error {
		if record.Kind(changed.Key[record.PrefixLength-1]) == record.KindValue {
			local.keyCount.invalidateKey(changed.Key)
		}
		unpacedBytes += recordOverheadBytes + len(changed.Key) + len(changed.Value)
		if unpacedBytes < countChunkBytes {
			return nil
		}
		defer func() { unpacedBytes = 0 }()
		return s.config.Pacer.WaitForBytes(ctx, pace.PriorityBulk, unpacedBytes)
	})
}

// countInvalidRanges keeps what it has counted before an error, so that a client that times out can repeat its call.
func (s *Service) countInvalidRanges(ctx context.Context, local *shard) error {
	remaining, clockMillis := local.keyCount.ranges, local.publishedClockMillis.Load()
	isValid := func(counted countedRange) bool { return counted.validUntilMillis > clockMillis }
	if !slices.ContainsFunc(remaining, func(counted countedRange) bool { return !isValid(counted) }) {
		return nil
	}
	counter := rangeCounter{ranges: make([]countedRange, 0, len(remaining))}
	defer func() { local.keyCount.ranges = append(counter.ranges, remaining...) }() //nolint:gocritic // counter ends here
	for len(remaining) > 0 {
		if isValid(remaining[0]) {
			counter.ranges, remaining = append(counter.ranges, remaining[0]), remaining[1:]
			continue
		}
		for len(remaining) > 1 && !isValid(remaining[1]) {
			remaining[1].start, remaining = remaining[0].start, remaining[1:]
		}
		selection := local.selectValues(remaining[0].start)
		selection.TombstoneLimit = maxTombstoneCount
		if len(remaining) > 1 {
			selection.EndKey = remaining[1].start
		}
		resumeKey, err := s.countChunk(local, selection, &counter)
		if err != nil {
			return err
		}
		remaining[0].start = resumeKey
		if resumeKey == nil {
			remaining = remaining[1:]
			counter.finishRange()
		}
		if err := s.config.Pacer.WaitForBytes(ctx, pace.PriorityBulk, viewOverheadBytes+counter.chunkBytes); err != nil {
			return err
		}
	}
	return nil
}

// countChunk adds the first values of selection to counter, or none after an error. resumeKey is as in ScanRecords.
func (s *Service) countChunk(local *shard, selection RecordRange, counter *rangeCounter) (resumeKey []byte, err error) {
	previousCount := len(counter.ranges)
	if !counter.isRangeOpen {
		counter.openRange(selection.ResumeKey)
	}
	firstIndex := len(counter.ranges) - 1
	first := counter.ranges[firstIndex]
	counter.chunkBytes = 0
	resumeKey, err = s.scanValues(local, selection, counter.visit)
	if err != nil {
		counter.ranges[firstIndex] = first
		counter.ranges = counter.ranges[:previousCount]
	}
	return resumeKey, err
}

// rangeCounter divides the values that it visits into ranges.
type rangeCounter struct {
	ranges []countedRange
	// isRangeOpen means that the last of ranges receives the next value. It has rangeBytes so far.
	isRangeOpen            bool
	rangeBytes, chunkBytes int
}

func computeRangeBytes(key []byte) int { return rangeSizeFactor * (rangeOverheadBytes + len(key)) }

func (c *rangeCounter) openRange(start []byte) {
	c.ranges, c.isRangeOpen, c.rangeBytes = append(c.ranges, countedRange{start: start, validUntilMillis: math.MaxInt64}), true, 0
}

func (c *rangeCounter) visit(key []byte, value record.Value, isExpired bool) bool {
	if c.chunkBytes >= countChunkBytes {
		return false
	}
	if c.rangeBytes >= computeRangeBytes(key) {
		c.openRange(record.AppendValueKey(nil, key))
	}
	byteCount := recordOverheadBytes + len(key) + len(value.Data)
	c.rangeBytes, c.chunkBytes = c.rangeBytes+byteCount, c.chunkBytes+byteCount
	if last := &c.ranges[len(c.ranges)-1]; !isExpired {
		last.keyCount++
		if value.ExpiresAtMillis != 0 {
			last.validUntilMillis = min(last.validUntilMillis, value.ExpiresAtMillis)
		}
	}
	return true
}

// finishRange adds a short last range to the previous one, so that repeated counts do not fragment the shard.
func (c *rangeCounter) finishRange() {
	c.isRangeOpen = false
	if index := len(c.ranges) - 1; index > 0 && c.rangeBytes < computeRangeBytes(c.ranges[index].start)/2 {
		previous, last := &c.ranges[index-1], c.ranges[index]
		previous.keyCount, previous.validUntilMillis = previous.keyCount+last.keyCount, min(previous.validUntilMillis, last.validUntilMillis)
		c.ranges = c.ranges[:index]
	}
}

// getLedShard returns nil if this node does not lead group. It waits briefly for a leader that
// is not serving yet, because skipping that shard would omit its keys.
func (s *Service) getLedShard(group base.GroupID) (local *shard, term uint64, err error) {
	if !s.isServing(group) {
		ctx, cancel := context.WithTimeout(context.Background(), multiraft.DecisionTimeout)
		defer cancel()
		for changes := s.host.Changes(); !s.isServing(group); changes = s.host.Changes() {
			if status, exists := s.host.GetStatus(group); !exists || status.Leader != status.Replica.Node() {
				return nil, 0, nil
			}
			select {
			case <-changes:
			case <-ctx.Done():
				return nil, 0, multiraft.ErrNotProposed
			}
		}
	}
	return s.getServingShard(group)
}
