package multiraft

import (
	"testing"
	"time"
)

func TestLogTailHasTheEntriesThatAFollowerHasNotApplied(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader, follower := c.nodes[0], c.nodes[1]
	appliedIndex := follower.states[testGroup].applied.Index
	leader.propose(testGroup, 7)
	for follower.GetLastIndex(testGroup) == appliedIndex {
		c.runFor(time.Millisecond)
	}
	leader.isDead = true
	c.runFor(100 * time.Millisecond)
	if tail, isValid := follower.ReadLogTail(testGroup, appliedIndex); !isValid || tail.QuorumSize != 2 || len(tail.Commands) != 1 || len(tail.Commands[0]) != 7 {
		t.Errorf("tail = %+v, %t, expected one command of 7 bytes and a quorum size of 2", tail, isValid)
	}
	c.runFor(3 * time.Second)
	if tail, isValid := follower.ReadLogTail(testGroup, appliedIndex); isValid {
		t.Errorf("tail after index %d = %+v, expected none once its entries have left memory", appliedIndex, tail)
	}
}
