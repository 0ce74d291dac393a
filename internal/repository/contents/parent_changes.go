package contents

import (
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// lineage has the plans of one shard in a cut and in some of its ancestors, newest first.
type lineage []*shardPlan

func (l lineage) getOldest() *shardPlan { return l[len(l)-1] }

func (l lineage) isLaterThan(other lineage) bool {
	return l.getOldest().snapshot.Manifest.Generation > other.getOldest().snapshot.Manifest.Generation
}

// findOldestBucket returns the lowest bucket whose ids pass from the oldest cut of l to the newest.
func (l lineage) findOldestBucket() (bucket record.Bucket) {
	for _, plan := range l {
		bucket = max(bucket, plan.state.Header.GetOldestBucket())
	}
	return bucket
}

// narrowAcrossRestores follows the parents of two cuts of different generations back to two cuts of one history. A record
// can differ only if it differs between those, or if a later generation has changed it. Without such cuts, c stays as it is.
func (c *comparisonPlan) narrowAcrossRestores(ctx context.Context, slots slotRange, includesIDs bool) error {
	before, after := lineage{c.before}, lineage{c.after}
	for before.isLaterThan(after) || after.isLaterThan(before) {
		later := &after
		if before.isLaterThan(after) {
			later = &before
		}
		child := later.getOldest()
		if !startsWithParent(child.shard.Pieces) || child.state.Header.HasExpiries && !child.listsExpiriesUntil(child.state.Header.ClockMillis) {
			return nil
		}
		parent, err := child.snapshot.parent.newShardPlan(ctx, slots, includesIDs)
		if err != nil {
			return err
		}
		*later = append(*later, parent)
	}

	// No piece records that a bucket of ids was retired, and only the header of c.after excuses the removal of its ids.
	expectedBucket := max(before.findOldestBucket(), c.after.state.Header.GetOldestBucket())
	if includesIDs && after.findOldestBucket() != expectedBucket || !narrowToIncrements(before.getOldest(), after.getOldest()) {
		return nil
	}
	for _, child := range slices.Concat(before[:len(before)-1], after[:len(after)-1]) {
		child.scanStart = 1
	}
	c.ancestors = slices.Concat(before[1:], after[1:])
	return nil
}
