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

func TestLongerDecisionTimeoutDelaysNoOtherProposal(t *testing.T) {
	const timeout = 4 * DecisionTimeout
	c := newScriptedCluster(t, 1)
	c.mustWrite(c.nodes[0], testGroup, 1)
	for _, n := range c.nodes[1:] {
		n.syncDuration = time.Minute
	}
	timed, startTime := &Proposal{Group: testGroup, Command: []byte{1}, Done: WithDecisionTimeout(CompleterFunc(func() {}), timeout)}, c.now
	c.nodes[0].Propose(timed)
	c.runFor(10 * time.Millisecond)
	ordinary := c.nodes[0].propose(testGroup, 1)
	c.runFor(DecisionTimeout + waitInterval)
	if !errors.Is(ordinary.Err, ErrUnknown) || timed.Err != nil {
		t.Fatalf("errors = %v and %v, expected ErrUnknown only for the ordinary proposal", ordinary.Err, timed.Err)
	}
	c.runUntil(timeout, "the outcome", func() bool { return timed.Err != nil })
	if duration := c.now - startTime; !errors.Is(timed.Err, ErrUnknown) || (duration-timeout).Abs() > waitInterval {
		t.Errorf("error %v after %v, expected ErrUnknown after %v", timed.Err, duration, timeout)
	}
}
