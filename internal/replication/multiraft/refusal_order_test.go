package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// keyOrder refuses the proposals of one key behind one that has failed.
type keyOrder struct {
	previous *keyOrder
	err      error
}

func (o *keyOrder) RecordFailure(err error) { o.err = err }

func (o *keyOrder) CheckOrder() error {
	if o.previous == nil {
		return nil
	}
	return o.previous.err
}

// proposeAfter proposes a command that depends on previous, which may be nil.
func (n *scriptedNode) proposeAfter(previous *Proposal, isEssential bool) *Proposal {
	order := &keyOrder{}
	if previous != nil {
		order.previous = previous.Order.(*keyOrder)
	}
	proposal := &Proposal{Group: testGroup, Command: []byte{0}, Order: order, IsEssential: isEssential, Done: CompleterFunc(func() {})}
	n.Propose(proposal)
	return proposal
}

func TestExpiredProposalRefusesTheQueuedOnesOfItsKey(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	leader.uncommittedBytes += 2 * leader.QueueBytes
	first := leader.proposeAfter(nil, false)
	c.runFor(ProposeTimeout / 2)
	second, other := leader.proposeAfter(first, false), leader.proposeAfter(nil, false)
	c.runUntil(ProposeTimeout, "the first refusal", func() bool { return first.Err != nil })
	leader.uncommittedBytes -= 2 * leader.QueueBytes
	c.runFor(2 * waitInterval)
	if !errors.Is(second.Err, ErrNotProposed) || other.Err != nil || leader.getCount(testGroup) != 1 {
		t.Errorf("errors = %v and %v with %d applied commands, expected ErrNotProposed, nil and 1", second.Err, other.Err, leader.getCount(testGroup))
	}
}

func TestFullDiskRefusesAnEssentialProposalBehindARefusedOneOfItsKey(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	leader.isDiskFull = true
	before := leader.proposeAfter(nil, true)
	refused := leader.proposeAfter(before, false)
	after, other := leader.proposeAfter(refused, true), leader.proposeAfter(nil, true)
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
func TestProposalInTransitDoesNotPassARefusedOneOfItsKey(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	leader.isDiskFull = true
	first := leader.proposeAfter(nil, false)
	leader.Flush()
	second := leader.proposeAfter(first, true)
	c.runFor(2 * waitInterval)
	if !errors.Is(first.Err, ErrDiskFull) {
		t.Fatalf("error of the first proposal = %v, expected ErrDiskFull", first.Err)
	}
	if !errors.Is(second.Err, ErrDiskFull) || leader.getCount(testGroup) != 0 {
		t.Errorf("error of the second proposal = %v with %d applied commands, expected ErrDiskFull and 0", second.Err, leader.getCount(testGroup))
	}
}
