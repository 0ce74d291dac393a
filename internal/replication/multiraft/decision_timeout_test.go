package multiraft

import (
	"errors"
	"testing"
	"time"
)

func TestUndecidedProposalEndsWithinDecisionTimeoutWhateverTheTick(t *testing.T) {
	for offset := time.Duration(0); offset < tickInterval; offset += 17 * time.Millisecond {
		c := newScriptedCluster(t, 1)
		c.mustWrite(c.nodes[0], testGroup, 1)
		c.runFor(offset)
		// Only the followers' logs stall, so the leader keeps its quorum.
		for _, n := range c.nodes[1:] {
			n.syncDuration = time.Minute
		}
		proposal, startTime := c.nodes[0].propose(testGroup, 1), c.now
		c.runUntil(2*DecisionTimeout, "the outcome", func() bool { return proposal.Err != nil })
		if duration := c.now - startTime; !errors.Is(proposal.Err, ErrUnknown) || (duration-DecisionTimeout).Abs() > waitInterval {
			t.Errorf("at offset %v: error %v after %v, expected ErrUnknown after %v", offset, proposal.Err, duration, DecisionTimeout)
		}
	}
}
