package txn

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// DecideAttempts starts to decide the staged attempts of ids, if this node serves home. No participant
// asks a re-formed home about an attempt whose votes it has released.
func (c *Core) DecideAttempts(home base.GroupID, ids [][]byte) {
	c.coordinator.updateTime()
	replica, _ := c.coordinator.getServingReplica(home)
	if replica == nil {
		return
	}
	for _, id := range ids {
		if recorded, err := replica.ReadTransaction(id); err == nil && recorded.Outcome == record.OutcomeStaged {
			c.coordinator.findAttempt(home, id, kv.NewAttemptKey(id, recorded.Attempt, recorded.Coordinator))
		}
	}
}

// DecideAttempts is Core.DecideAttempts. The caller repeats it until the records are no longer staged.
func (s *Service) DecideAttempts(home base.GroupID, ids [][]byte) {
	s.runners[roleCoordinator].enqueue(input{run: func() { s.core.DecideAttempts(home, ids) }})
}
