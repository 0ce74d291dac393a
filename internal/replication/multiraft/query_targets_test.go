package multiraft

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// countBatches counts the later batches by sender.
func (c *scriptedCluster) countBatches() map[base.NodeID]int {
	counts := map[base.NodeID]int{}
	c.isCut = func(from, _ base.NodeID) bool { counts[from]++; return false }
	return counts
}

func (c *scriptedCluster) measureQuorumCheck() time.Duration {
	c.t.Helper()
	leader, startTime, isDone := c.nodes[0], c.now, false
	confirmation := &Confirmation{Group: testGroup, Term: leader.statuses[testGroup].Term, Done: CompleterFunc(func() { isDone = true })}
	leader.Confirm(confirmation)
	c.runUntil(time.Second, "a quorum check", func() bool { return isDone })
	must(c.t, confirmation.Err)
	return c.now - startTime
}

func TestQuorumChecksAskTheFasterFollower(t *testing.T) {
	for _, slowNode := range []base.NodeID{2, 3} {
		c := newScriptedCluster(t, 1)
		c.nodes[slowNode-1].linkBytesPerSecond = 1 << 30
		c.getDelay = func(_, _ base.NodeID) time.Duration { return 2 * time.Millisecond }
		counts := c.countBatches()
		const checkCount = 500
		for range checkCount {
			if latency := c.measureQuorumCheck(); latency > 2*time.Millisecond {
				t.Fatalf("latency with slow node %d = %v, expected 2ms", slowNode, latency)
			}
			c.runFor(time.Millisecond)
		}
		if counts[slowNode] > checkCount/10 {
			t.Errorf("slow node %d sent %d batches, expected at most %d", slowNode, counts[slowNode], checkCount/10)
		}
	}
}

func TestFrozenFollowerDelaysOneQuorumCheckByTheHedgeDelay(t *testing.T) {
	for _, frozenNode := range []base.NodeID{2, 3} {
		c := newScriptedCluster(t, 1)
		usualLatency := c.measureQuorumCheck()
		c.nodes[frozenNode-1].isDead = true
		if latency := c.measureQuorumCheck(); latency > usualLatency+2*minHedgeDelay {
			t.Errorf("first latency with frozen node %d = %v, expected at most %v", frozenNode, latency, usualLatency+2*minHedgeDelay)
		}
		for range 600 {
			if latency := c.measureQuorumCheck(); latency > usualLatency {
				t.Fatalf("later latency with frozen node %d = %v, expected %v", frozenNode, latency, usualLatency)
			}
		}
	}
}

func TestFollowersLearnOfCommitsWithoutResponding(t *testing.T) {
	const groupCount = 30
	c := newScriptedCluster(t, groupCount)
	c.runFor(c.nodes[0].nextTickTime - c.now + time.Millisecond)
	for shard := range base.ShardID(groupCount) {
		c.nodes[0].propose(base.NewGroupID(1, shard+1), 1)
	}
	c.runFor(10 * time.Millisecond)
	follower := c.nodes[1]
	follower.sentBytes = 0
	c.runUntil(heartbeatInterval, "the follower to apply", func() bool { return follower.getCount(base.NewGroupID(1, groupCount)) == 1 })
	c.runFor(10 * time.Millisecond)
	if expected := 8 * batchHeaderBytes; follower.sentBytes > expected {
		t.Errorf("the follower sent %d bytes, expected at most %d for node heartbeats", follower.sentBytes, expected)
	}
}
