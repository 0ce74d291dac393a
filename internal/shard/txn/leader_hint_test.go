package txn

import "testing"

func TestLateVoteOfAStoppedLeaderRefusesNoTransactionOfItsSuccessor(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	home, successor, stopped := c.findNode([]byte("{d}")), c.findNode([]byte("a")), c.findNode([]byte("b"))
	// The vote arrives after the request was repeated to the successor.
	home.core.coordinator.noteAnswer(&delivery{sendCount: 2, target: successor.id}, successor.machine.GetGroup(), stopped.id)
	stopped.isSilent = true
	c.credit("{d}suspicion", "b")
	c.runFor(prepareTimeout)
	c.expectReply(c.credit("{d}next", "a"), 0, "OK", nil)
}
