package txn

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// An attempt that has answered UNKNOWN no longer delays its successors, but can still commit. Where it
// has a grant, its intent orders them. Where it has none, they could overtake it, so no other transaction
// of its coordinator uses those slots until the attempt has that vote or is decided.

// addUndecidedSlots marks, until the next tick, the slots on whose shards job has no vote.
func (c *coordinator) addUndecidedSlots(job *Transaction) {
	shardCount := c.GetShardCount()
	for _, slot := range job.slots {
		if owner := job.findPart(findGroup(job.group, slot, shardCount)); owner != nil && owner.state < partGranted {
			c.undecidedSlots[slot] = true
		}
	}
}

func (c *coordinator) usesUndecidedSlot(job *Transaction) bool {
	return len(c.undecidedSlots) > 0 && slices.ContainsFunc(job.slots, func(slot base.Slot) bool { return c.undecidedSlots[slot] })
}
