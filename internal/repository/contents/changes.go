package contents

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// changeParallelism is the number of shards that ScanChanges reads at once. It hides the latency of S3.
const changeParallelism = 64

// ErrIDsExpired means that two cuts are further apart than the retention of transaction ids.
var ErrIDsExpired = errors.New("ids that were committed after it may have left --transaction-retention before the next cut")

// Change is a value or a transaction record that differs between two cuts. It and its slices are valid until the next one.
type Change struct {
	RecordKey []byte
	Kind      record.Kind
	// Name is the user's key, or the transaction id.
	Name          []byte
	Before, After RecordState
	// IsExpired is true for a removed value whose expiry time had passed at the cut of After.
	IsExpired bool
	// IsNewCommit is true for the record of an id that is committed in the cut of After, and neither committed nor retired in that of Before.
	// Across a restore, or if After is the earlier cut, it may also be true for an id that they have in different buckets. After a rollback,
	// it is also true for a retired id that has returned.
	IsNewCommit bool
}

// RecordState is the resolved state of a record in one cut.
type RecordState struct {
	// Encoded is what ScanRecords gives for the record, or nil if it does not exist.
	Encoded []byte
	// Value is set if the record exists and has record.KindValue.
	Value record.Value
}

// Exists reports whether the cut has the record.
func (r RecordState) Exists() bool { return r.Encoded != nil }

// ChangeOptions selects the changes of ScanChanges.
type ChangeOptions struct {
	ScanOptions
	// StartSlot and EndSlot restrict the scan to the slots [StartSlot, EndSlot). An EndSlot of 0 means base.SlotCount.
	StartSlot, EndSlot base.Slot
	// IncludesIDs adds the transaction records, whatever the key selection. The records of a bucket that is
	// retired in the cut after are not reported as removed: GetHeader shows which buckets remain.
	IncludesIDs bool
	// MayRepeat is for a caller that needs only Change.After. Where reading Before would cost much more than the changes,
	// it is left empty, so a record that was written between the cuts is then reported even if it does not differ.
	// IsNewCommit stays exact.
	MayRepeat bool
	// RequiresAllIDs makes the scan return ErrIDsExpired if an id may have been both committed and retired between the cuts.
	RequiresAllIDs bool
	// IDsListedTime, unless zero, extends RequiresAllIDs to cuts of different clusters. It covers the ids that were committed after that time.
	IDsListedTime time.Time
	// FollowsRollback makes WriteFeedLines report a restore, because the cut after may lack writes that the cut before has.
	FollowsRollback bool
	// MaxPartCount limits the ranges into which one shard is divided. 0 means runtime.GOMAXPROCS.
	MaxPartCount int
}

// ScanChanges finds the records that differ between two cuts, which may be in either order, have any shard counts and be in
// different repositories. It calls visitRange concurrently for slot ranges, with the changes of each in record-key order.
// They are complete only if ScanChanges returns nil.
//
// If one chain of a shard continues the other, the cost follows the changes. Any other shard is read whole in both cuts.
func ScanChanges(ctx context.Context, before, after *Snapshot, options ChangeOptions, visitRange func(iter.Seq[*Change]) error) error {
	scan := changeScan{options: options, filter: options.newKeyFilter(), memory: semaphore.NewWeighted(scanMemoryBytes), visitRange: visitRange}
	shards, shardContext := errgroup.WithContext(ctx)
	shards.SetLimit(changeParallelism)
	for _, outer := range before.splitByShard(slotRange{options.StartSlot, cmp.Or(options.EndSlot, base.SlotCount)}) {
		for _, slots := range after.splitByShard(outer) {
			shards.Go(func() error { return scan.compareShards(shardContext, before, after, slots) })
		}
	}
	return shards.Wait()
}

// changeScan is the state that the ranges of one ScanChanges share.
type changeScan struct {
	options    ChangeOptions
	filter     keyFilter
	memory     *semaphore.Weighted
	visitRange func(iter.Seq[*Change]) error

	mutex             sync.Mutex
	finishedSlotCount int
}

// compareShards compares slots, which lie within one shard of each cut.
func (s *changeScan) compareShards(ctx context.Context, before, after *Snapshot, slots slotRange) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	plan, err := planComparison(ctx, before, after, slots, s.options)
	if err != nil {
		return err
	}
	parts, partContext := errgroup.WithContext(ctx)
	slotCount := int(slots.end - slots.start)
	partCount := min(slotCount, cmp.Or(s.options.MaxPartCount, runtime.GOMAXPROCS(0)), 1+int(plan.countScannedBytes()/minRangeBytes))
	memoryBytes := min(plan.estimateMemoryBytes(), scanMemoryBytes)
	for index := range partCount {
		part := slotRange{slots.start + base.Slot(slotCount*index/partCount), slots.start + base.Slot(slotCount*(index+1)/partCount)}
		parts.Go(func() error {
			if err := s.memory.Acquire(partContext, memoryBytes); err != nil {
				return err
			}
			defer s.memory.Release(memoryBytes)
			comparison := rangeComparison{scan: s, slots: part}
			comparison.before, comparison.after = plan.newReaders(partContext, part)
			comparison.readers = []*shardReader{comparison.before, comparison.after}
			for _, ancestor := range plan.ancestors {
				comparison.readers = append(comparison.readers, ancestor.newReader(partContext, part))
			}
			err := s.visitRange(comparison.yieldChanges)
			return cmp.Or(comparison.err, err)
		})
	}
	if err := parts.Wait(); err != nil || s.options.Progress == nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishedSlotCount += slotCount
	s.options.Progress(s.finishedSlotCount)
	return nil
}
