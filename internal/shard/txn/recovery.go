package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// orphanSearchInterval is also the least age of a suspected orphan. A false suspicion costs one
// message, because the coordinator of a live attempt ignores it.
const orphanSearchInterval = 200 * time.Millisecond

// searchOrphans asks about each attempt that was already pending at the previous search. That
// includes waiting ones, so that a queue of orphans is cleared at once rather than one by one.
func (c *Core) searchOrphans() {
	now := c.environment.GetElapsed()
	if now < c.nextOrphanSearchTime && (len(c.orphanThresholds) > 0 || len(c.jobs) > 0) {
		return
	}
	c.nextOrphanSearchTime = now + orphanSearchInterval
	previous := c.orphanThresholds
	c.orphanThresholds = nil
	for _, machine := range c.environment.ListBusyMachines() {
		group := machine.GetGroup()
		for _, pending := range machine.ListAttempts() {
			if c.orphanThresholds == nil {
				c.orphanThresholds = map[base.GroupID]uint64{}
			}
			if c.orphanThresholds[group] = pending.Sequence; pending.Sequence <= previous[group] {
				key := kv.AttemptKey{Slot: base.ComputeSlot(pending.ID), Attempt: pending.Attempt}
				c.broadcast(&message{kind: messageRecover, group: c.findGroup(group.Generation(), key.Slot), target: key, id: pending.ID, participant: group})
			}
		}
	}
}

// handleRecover aborts an attempt that this leader is not running, unless its record says that it
// has committed, and tells the participant which of the two holds.
func (c *Core) handleRecover(from base.NodeID, request *message) {
	if _, isServing := c.environment.GetServingTerm(request.group); !isServing || c.jobs[request.target] != nil {
		return
	}
	target, participant := request.target, request.participant
	aborted := record.Transaction{Outcome: record.OutcomeAborted, Attempt: target.Attempt}
	c.environment.Propose(request.group, kv.EncodeDecideCommand(request.id, &aborted), true, func(result kv.Result, err error) {
		recorded, err := decodeRecorded(result, err)
		if err != nil {
			return // The participant asks again.
		}
		recoveredCounter.Inc()
		committedSequence, _ := recorded.FindCommitted(target.Attempt, c.getStartSlot(participant))
		c.send(from, &message{kind: messageResolve, group: participant, target: target, committedSequence: committedSequence})
	})
}

// decodeRecorded returns the transaction record in the outcome of a proposal.
func decodeRecorded(result kv.Result, err error) (record.Transaction, error) {
	if err == nil {
		err = kv.ConvertStatus(result.Status)
	}
	if err != nil {
		return record.Transaction{}, err
	}
	return record.DecodeTransaction(result.Payload)
}
