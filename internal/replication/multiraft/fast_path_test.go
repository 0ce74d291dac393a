package multiraft

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestSteadyGroupLogsItsEntriesOnTheFastPath(t *testing.T) {
	const entryCount = 3 * maxFastPathEntryCount
	c := newScriptedCluster(t, 1)
	for range entryCount {
		c.mustWrite(c.nodes[0], testGroup, 1)
	}
	c.runFor(time.Second)
	for _, n := range c.nodes[:3] {
		if count := n.getCount(testGroup); count != entryCount {
			t.Errorf("node %d applied %d entries, expected %d", n.id, count, entryCount)
		}
		if count, expected := n.GetFastPathEntryCount(), uint64(entryCount*99/100); count < expected {
			t.Errorf("node %d logged %d entries on the fast path, expected at least %d", n.id, count, expected)
		}
	}
}

// The disks differ in speed, so replicas leave with entries that are unsynced, unacknowledged, or committed but unsynced.
func TestLeavingTheFastPathNeitherLosesNorResendsEntries(t *testing.T) {
	const proposalCount, commandBytes = 300, 500
	for seed := range uint64(30) {
		c, random := newScriptedCluster(t, 1), rand.New(rand.NewPCG(seed, 1))
		leader, term := c.nodes[0], c.nodes[0].statuses[testGroup].Term
		leader.sentBytes = 0
		var proposals []*Proposal
		for len(proposals) < proposalCount {
			if random.IntN(3) == 0 {
				proposals = append(proposals, leader.propose(testGroup, commandBytes))
			}
			n := c.nodes[random.IntN(3)]
			n.syncDuration = time.Duration(random.IntN(5)) * time.Millisecond
			if random.IntN(4) == 0 {
				n.inputs = append(n.inputs, n.replicas[testGroup].fastPath.leave)
			}
			c.runFor(time.Millisecond)
		}
		c.runFor(20 * time.Millisecond)
		for index, proposal := range proposals {
			if proposal.Reply == nil {
				t.Fatalf("seed %d: proposal %d has no reply, and error %v", seed, index, proposal.Err)
			}
		}
		c.runFor(time.Second)
		for _, n := range c.nodes[:3] {
			if count, actualTerm := n.getCount(testGroup), n.statuses[testGroup].Term; count != proposalCount || actualTerm != term {
				t.Errorf("seed %d: node %d applied %d commands in term %d, expected %d in term %d", seed, n.id, count, actualTerm, proposalCount, term)
			}
			if n.GetFastPathEntryCount() == 0 {
				t.Errorf("seed %d: node %d never used the fast path", seed, n.id)
			}
		}
		if expected := 2 * proposalCount * commandBytes * 115 / 100; leader.sentBytes > expected {
			t.Errorf("seed %d: the leader sent %d bytes, expected at most %d", seed, leader.sentBytes, expected)
		}
	}
}

func TestFastPathAcknowledgesOnlyWhatTheLeaderAndAQuorumHaveSynced(t *testing.T) {
	for name, blockedIndexes := range map[string][]int{"leader": {0}, "followers": {1, 2}} {
		c := newScriptedCluster(t, 1)
		for _, index := range blockedIndexes {
			c.nodes[index].isLogBlocked = true
		}
		proposal := c.nodes[0].propose(testGroup, 1)
		c.runFor(3 * tickInterval)
		if count := c.nodes[0].GetFastPathEntryCount(); proposal.Reply != nil || count != 1 {
			t.Fatalf("blocked %s: reply = %v with %d entries on the fast path, expected no reply and 1", name, proposal.Reply, count)
		}
		c.nodes[blockedIndexes[0]].isLogBlocked = false
		c.runUntil(10*time.Millisecond, "the reply", func() bool { return proposal.Reply != nil })
	}
}

func TestRaftResendsAnAppendThatTheFastPathLost(t *testing.T) {
	c := newScriptedCluster(t, 1)
	c.mustWrite(c.nodes[0], testGroup, 1)
	c.isCut = isolateNode(1)
	proposal := c.nodes[0].propose(testGroup, 1)
	c.runFor(2 * time.Millisecond)
	c.isCut = nil
	c.runUntil(heartbeatInterval+tickInterval, "the reply", func() bool { return proposal.Reply != nil })
}

func TestFastPathBoundsWhatAFollowerHasNotAcknowledged(t *testing.T) {
	const commandBytes = 4 << 10
	c := newScriptedCluster(t, 1)
	c.nodes[2].isLogBlocked = true
	for range 3 * maxFastPathBytes / commandBytes {
		c.mustWrite(c.nodes[0], testGroup, commandBytes)
	}
	if byteCount := c.nodes[0].GetFastPathEntryCount() * commandBytes; byteCount == 0 || byteCount > maxFastPathBytes {
		t.Errorf("the fast path sent %d bytes, expected 1 to %d", byteCount, maxFastPathBytes)
	}
}
