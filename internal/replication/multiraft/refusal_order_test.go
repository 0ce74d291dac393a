package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func (n *scriptedNode) proposeWithToken(orderToken uint64, isEssential bool) *Proposal {
	proposal := &Proposal{Group: testGroup, Command: []byte{0}, OrderToken: orderToken, IsEssential: isEssential, Done: CompleterFunc(func() {})}
	n.Propose(proposal)
	return proposal
}

func TestExpiredProposalRefusesTheQueuedOnesWithItsToken(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	leader.uncommittedBytes += 2 * leader.QueueBytes
	first := leader.proposeWithToken(1, false)
	c.runFor(ProposeTimeout / 2)
	second, other := leader.proposeWithToken(1, false), leader.proposeWithToken(2, false)
	c.runUntil(ProposeTimeout, "the first refusal", func() bool { return first.Err != nil })
	leader.uncommittedBytes -= 2 * leader.QueueBytes
	c.runFor(2 * waitInterval)
	if !errors.Is(second.Err, ErrNotProposed) || other.Err != nil || leader.getCount(testGroup) != 1 {
		t.Errorf("errors = %v and %v with %d applied commands, expected ErrNotProposed, nil and 1", second.Err, other.Err, leader.getCount(testGroup))
	}
}

func TestFullDiskRefusesAnEssentialProposalBehindARefusedOneWithItsToken(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	leader.isDiskFull = true
	before, refused := leader.proposeWithToken(1, true), leader.proposeWithToken(1, false)
	after, other := leader.proposeWithToken(1, true), leader.proposeWithToken(2, true)
	c.runFor(2 * waitInterval)
	if before.Err != nil || !errors.Is(refused.Err, ErrDiskFull) || !errors.Is(after.Err, ErrDiskFull) || other.Err != nil {
		t.Errorf("errors = %v, %v, %v and %v, expected ErrDiskFull for the second and third", before.Err, refused.Err, after.Err, other.Err)
	}
}

func TestLeaderAcceptsAWriteLongAfterAPauseAtAHighLatency(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	for _, n := range c.nodes {
		n.linkBytesPerSecond = 1 << 30
	}
	c.getDelay = func(_, _ base.NodeID) time.Duration { return 60 * time.Millisecond }
	leader.isDead = true
	c.runFor(leader.nextTickTime - c.now + maxUncheckedPause + time.Millisecond) // This is too short for an election.
	leader.isDead = false
	c.runFor(5 * time.Second)
	proposal := leader.propose(testGroup, 1)
	if c.runFor(time.Second); proposal.Err != nil || leader.getCount(testGroup) != 1 {
		t.Errorf("error = %v, count = %d, expected one applied command", proposal.Err, leader.getCount(testGroup))
	}
}

// The proposer learns of a refusal only through TakeCompleted, so it can submit its next command in between.
func TestKnownIssueProposalInTransitPassesARefusedOneWithItsToken(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	leader.isDiskFull = true
	first := leader.proposeWithToken(1, false)
	leader.Flush()
	second := leader.proposeWithToken(1, true)
	c.runFor(2 * waitInterval)
	if !errors.Is(first.Err, ErrDiskFull) {
		t.Fatalf("error of the first proposal = %v, expected ErrDiskFull", first.Err)
	}
	var violation error
	if second.Err == nil {
		violation = errors.New("the second proposal was applied, although it was submitted before the refusal of the first was reported")
	}
	testkit.ExpectFailure(t, violation)
}
