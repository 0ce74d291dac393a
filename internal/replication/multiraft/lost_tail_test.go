package multiraft

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"
)

var errTailDiscarded = errors.New("the returning node has discarded an acknowledged write that it has not saved")

// lostTail is a cluster in which nodes 1 and 3 are rolled back, and have replaced a write that only the dead node 2 has.
type lostTail struct {
	*scriptedCluster
	peer      *scriptedNode
	witnesses []*scriptedNode
	entry     EntryID
}

// prepareLostTail copies the disks copyAge before the write, and stops the peer stopDelay after its acknowledgement.
func prepareLostTail(t *testing.T, copyAge, stopDelay time.Duration) lostTail {
	c := newScriptedCluster(t, 1)
	l := lostTail{scriptedCluster: c, peer: c.nodes[1], witnesses: []*scriptedNode{c.nodes[0], c.nodes[2]}}
	c.mustWrite(c.nodes[0], testGroup, 1)
	c.runFor(5 * time.Second)
	var copies []scriptedNode
	for _, n := range l.witnesses {
		copies = append(copies, scriptedNode{frames: slices.Clone(n.frames), firstSegment: n.firstSegment, states: maps.Clone(n.states)})
	}
	c.runFor(copyAge)
	proposal := c.nodes[0].propose(testGroup, 1)
	log := l.peer.replicas[testGroup].log
	l.entry = EntryID{Group: testGroup, Index: log.getLastIndex() + 1, Term: log.findTerm(log.getLastIndex())}
	c.runUntil(10*time.Millisecond, "the peer to log the write", l.hasEntry)
	c.runFor(stopDelay)
	l.peer.isDead, l.peer.mayDiverge = true, true
	c.runUntil(10*time.Millisecond, "the acknowledgement", func() bool { return proposal.Reply != nil })
	for index, n := range l.witnesses {
		n.frames, n.firstSegment, n.states = copies[index].frames, copies[index].firstSegment, copies[index].states
		n.startCore()
		n.SetTarget(testGroup, Target{Voters: listTestVoters(1, 2, 3), Leader: 1})
	}
	c.runFor(10 * time.Second)
	c.mustWrite(c.nodes[0], testGroup, 1)
	c.runFor(time.Second)
	l.peer.inputs = nil
	return l
}

func (l lostTail) hasEntry() bool {
	return l.peer.replicas[testGroup].log.findTerm(l.entry.Index) == l.entry.Term
}

// restartPeer makes the comparisons of package identity with witnesses. It reports whether the peer then exits or saves its tail.
func (l lostTail) restartPeer(witnesses []*scriptedNode) (isKept bool) {
	l.peer.startCore()
	if !l.hasEntry() {
		l.t.Fatalf("the disk of the peer lacks entry %+v", l.entry)
	}
	host := &Host{core: l.peer.Core}
	for _, n := range witnesses {
		witness, firstTerm := &Host{core: n.Core}, n.sequences.FindFirstTermAfterLoss(host.GetSeenSequence(n.id))
		isKept = isKept || host.CheckCommitted(witness.FindNearestCommitted(host.ListLastCommitted()), firstTerm) != nil ||
			len(host.ListReplacedTails(witness.FindNearestCommitted(host.ListTailEnds()), firstTerm)) > 0
	}
	return isKept
}

// resumePeer returns errTailDiscarded if the peer rejoins without the write, and nil if it stops as diverged.
func (l lostTail) resumePeer() error {
	l.peer.isDead = false
	l.runUntil(10*time.Second, "the peer to stop or to replace the write", func() bool { return l.peer.isDead || !l.hasEntry() })
	if l.hasEntry() {
		return nil
	}
	return errTailDiscarded
}

// After `node accept-disk`, the peer cannot connect at all. These comparisons protect it after a rollback that no witness has seen.
func TestReturningPeerKeepsItsLastWriteAfterARollback(t *testing.T) {
	if err := prepareLostTail(t, 3*time.Second, time.Second).resumePeer(); err != nil {
		t.Errorf("frozen after it learned of the commit: %v", err)
	}
	if l := prepareLostTail(t, 3*time.Second, 0); !l.restartPeer(l.witnesses) {
		t.Error("the restarted peer neither exits nor saves its tail")
	}
}
