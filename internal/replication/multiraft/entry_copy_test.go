package multiraft

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// haltAllReplicas returns a cluster whose logs have the only copies of writeCount entries of testGroup.
func haltAllReplicas(t *testing.T, writeCount uint64) *scriptedCluster {
	c := newScriptedCluster(t, 2)
	for range writeCount {
		c.mustWrite(c.nodes[0], testGroup, scriptedQueueBytes/4)
	}
	c.runFor(time.Second)
	for _, n := range c.nodes[:3] {
		delete(n.states, testGroup)
		n.ReportDamage(testGroup, true)
	}
	return c
}

func TestHaltedReplicasWithoutARepairSourceDoNotGrowTheLog(t *testing.T) {
	c := haltAllReplicas(t, 8)
	leader := c.nodes[0]
	for range 5 * scriptedLogBytes / 5000 {
		c.mustWrite(leader, testGroup+1, 5000)
	}
	if byteCount := leader.GetLogBytes(); byteCount > 3*scriptedLogBytes {
		t.Fatalf("the log has %d bytes, expected about %d", byteCount, 2*scriptedLogBytes)
	}
	leader.startCore()
	c.runUntil(20*time.Second, "the replay of all writes", func() bool { return leader.getCount(testGroup) == 8 })
}

func TestCopiedEntriesSurviveACrashAfterAnyFrameOrRemoval(t *testing.T) {
	const writeCount = 12
	c := haltAllReplicas(t, writeCount)
	leader := c.nodes[0]
	leader.RetainedLogBytes = 2 * scriptedQueueBytes
	lastOriginalSegment := uint32(len(leader.frames))
	for millis := range 3000 {
		if millis%50 == 0 {
			leader.propose(testGroup+1, 5000)
		}
		firstSegment, frameCount := leader.firstSegment, len(leader.frames)
		c.runFor(time.Millisecond)
		for ; firstSegment <= leader.firstSegment && frameCount < len(leader.frames); firstSegment++ {
			restarted := &scriptedNode{
				cluster: c, id: leader.id, frames: leader.frames, firstSegment: firstSegment,
				states: map[base.GroupID]scriptedState{testGroup + 1: leader.states[testGroup+1]}, statuses: map[base.GroupID]ReplicaStatus{},
			}
			restarted.startCore()
			for _, task := range restarted.tasks {
				restarted.applyTask(task)
			}
			if count := restarted.getCount(testGroup); count != writeCount {
				t.Fatalf("segments %d to %d replay %d writes, expected %d", firstSegment, len(leader.frames)-1, count, writeCount)
			}
		}
	}
	c.runFor(time.Second)
	frameCount := len(leader.frames)
	c.runFor(5 * time.Second)
	if idleCount := len(leader.frames) - frameCount; leader.firstSegment < lastOriginalSegment || idleCount > 20 {
		t.Errorf("first segment = %d, frames while idle = %d; expected at least %d and at most 20", leader.firstSegment, idleCount, lastOriginalSegment)
	}
}

// Each replica may see another one lead, but that leader has applied nothing either.
func TestHaltedFollowerKeepsEntriesUnlessAPeerHasAppliedLaterOnes(t *testing.T) {
	c := haltAllReplicas(t, 12)
	for _, n := range c.nodes[:3] {
		n.RetainedLogBytes = scriptedQueueBytes
	}
	c.runFor(3 * time.Second)
	for _, n := range c.nodes[:3] {
		if index := n.replicas[testGroup].log.compactedIndex; index != bootstrapIndex {
			t.Errorf("node %d has removed the entries up to index %d, which no replica has applied", n.id, index)
		}
	}
}

// The leader applies the entries too, but may be just as unable to flush them.
func TestFollowerThatCannotFlushKeepsEntriesUntilAnIntactLeaderHasThem(t *testing.T) {
	c := newScriptedCluster(t, 1)
	follower := c.nodes[1]
	r := follower.replicas[testGroup]
	follower.ReportDamage(testGroup, false)
	r.receiver.nextTransferTime, follower.Environment = time.Hour, unflushedEnvironment{follower}
	for range 3 * scriptedLogBytes / 5000 {
		c.mustWrite(c.nodes[0], testGroup, 5000)
	}
	if r.log.compactedIndex != bootstrapIndex {
		t.Fatalf("the follower has removed the unflushed entries up to index %d", r.log.compactedIndex)
	}
	r.receiver.intactIndex = r.log.appliedIndex
	c.runUntil(time.Second, "the removal of entries", func() bool { return r.log.compactedIndex > bootstrapIndex })
}

type unflushedEnvironment struct{ Environment }

func (unflushedEnvironment) GetDurableIndex(base.GroupID) uint64 { return 0 }
