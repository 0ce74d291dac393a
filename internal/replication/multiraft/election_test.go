package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const electionGroupCount = 16

// waitForSuccessors waits until node 2 or 3 leads each group, and has applied an entry of its term.
func (c *scriptedCluster) waitForSuccessors(timeout time.Duration) {
	c.t.Helper()
	c.runUntil(timeout, "a new leader of every group", func() bool {
		return !slices.ContainsFunc(c.nodes[0].ordered, func(old *replica) bool {
			return !slices.ContainsFunc(c.nodes[1:3], func(n *scriptedNode) bool {
				r := n.replicas[old.group]
				return r.isLeader() && r.getTermBound(r.log.appliedIndex) == r.hardState.Term
			})
		})
	})
}

func (c *scriptedCluster) killNode(id base.NodeID) {
	c.nodes[id-1].isDead = true
	for _, n := range c.nodes {
		n.inputs = append(n.inputs, func() { n.ReportPeerDown(id) })
	}
}

func TestSlowSyncsDoNotRestartAnElection(t *testing.T) {
	for _, syncDuration := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 700 * time.Millisecond} {
		for _, isHandOver := range []bool{true, false} {
			if isHandOver && syncDuration >= 300*time.Millisecond {
				continue // The successor would find its own disk slow, and start a second hand-over.
			}
			t.Run(fmt.Sprintf("sync=%v,hand_over=%t", syncDuration, isHandOver), func(t *testing.T) {
				c := newScriptedCluster(t, electionGroupCount)
				for _, n := range c.nodes {
					n.syncDuration = syncDuration
				}
				if isHandOver {
					c.nodes[0].BeginHandOver()
				} else {
					c.killNode(1)
				}
				// The vote and the first entry each wait for a write in progress, and then for their own.
				c.waitForSuccessors(4*syncDuration + 2*waitInterval)
			})
		}
	}
}

func TestSlowCandidateIsNotDeposedByItsOnlyVoter(t *testing.T) {
	const syncDuration = 200 * time.Millisecond
	c := newScriptedCluster(t, electionGroupCount)
	c.nodes[2].syncDuration = syncDuration
	c.killNode(1)
	c.waitForSuccessors(4*syncDuration + 2*waitInterval)
}

func TestSlowMessagesSplitAVoteAtMostOnce(t *testing.T) {
	for _, delay := range []time.Duration{45 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := newScriptedCluster(t, electionGroupCount)
			maxTerm := c.nodes[0].statuses[testGroup].Term + 2
			c.getDelay = func(_, _ base.NodeID) time.Duration { return delay }
			for _, n := range c.nodes {
				n.linkBytesPerSecond = 1 << 30
			}
			c.killNode(1)
			c.waitForSuccessors(time.Minute)
			for group, status := range c.nodes[1].statuses {
				if status.Term > maxTerm {
					t.Errorf("term of %s = %d, expected at most %d", group, status.Term, maxTerm)
				}
			}
		})
	}
}

func TestLeaderResumesWritesWhenItsSuccessorStops(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	c.isCut = isolateNode(2)
	leader.SetTarget(testGroup, Target{Version: 1, Voters: listTestVoters(1, 2, 3), Leader: 2})
	c.runUntil(time.Second, "the start of the hand-over", func() bool { return len(leader.ListStableGroups()) == 0 })
	c.killNode(2)
	c.mustWrite(leader, testGroup, 1)
}

func TestDepartingLeaderHandsOverAlthoughEveryDiskIsSlow(t *testing.T) {
	startSlowCluster := func(t *testing.T) *scriptedCluster {
		c := newScriptedCluster(t, 1)
		for _, n := range slices.Backward(c.nodes) {
			n.syncDuration = 2 * 300 * time.Millisecond
			c.runFor(5 * time.Second)
		}
		if leader := c.nodes[0].statuses[testGroup].Leader; leader != 1 {
			t.Fatalf("leader = %d, expected 1", leader)
		}
		return c
	}
	t.Run("stop", func(t *testing.T) {
		c := startSlowCluster(t)
		c.nodes[0].BeginHandOver()
		c.runUntil(3*time.Second, "the end of the hand-over", c.nodes[0].IsHandOverDone)
		if leader := c.nodes[0].statuses[testGroup].Leader; leader < 2 {
			t.Fatalf("leader after the hand-over = %d, expected 2 or 3", leader)
		}
	})
	t.Run("drain", func(t *testing.T) {
		c, voters := startSlowCluster(t), listTestVoters(2, 3, 4)
		must(t, c.nodes[3].CreateReplica(testGroup, voters[2], nil, CompleterFunc(func() {})))
		for _, n := range c.nodes {
			n.SetTarget(testGroup, Target{Version: 1, Voters: voters, Leader: 2})
		}
		c.runUntil(time.Minute, "the removal of node 1", func() bool { return slices.Equal(c.nodes[1].statuses[testGroup].Voters, voters) })
	})
}
