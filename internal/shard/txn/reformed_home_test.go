package txn

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestOnlyAReformedHomeMakesParticipantsScanTheirEvidence(t *testing.T) {
	for recoveryTerm, expectedHomeCount := range map[uint64]int{0: 0, kv.ReformedTermGap: 4} {
		c := newTestCluster(t, 0, 4)
		for _, node := range c.nodes {
			node.core.SetRecoveryTermSource(func(base.GroupID) uint64 { return recoveryTerm })
		}
		id := []byte("{d}")
		home, other := c.findNode(id), c.findNode([]byte("{a}"))
		job := &Transaction{group: home.machine.GetGroup(), id: id}
		job.key, job.term, job.isWithdrawn = kv.AttemptKey{Sequence: 1, Term: 1, Coordinator: 1, Slot: base.ComputeSlot(id)}, 1+kv.ReformedTermGap, true
		home.core.coordinator.requestVote(job, &part{group: other.machine.GetGroup()})
		home.core.Flush()
		c.runFor(TickInterval)
		if actual := len(other.core.participant.evidence.grants); actual != expectedHomeCount {
			t.Errorf("recovery term %d: the evidence of %d homes is cached, expected %d", recoveryTerm, actual, expectedHomeCount)
		}
	}
}
