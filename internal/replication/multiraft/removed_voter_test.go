package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestLastContactTimePrecedesTheWritesThatARemovedVoterMissed(t *testing.T) {
	for name, test := range map[string]struct {
		voters []base.NodeID
		// losesBatches drops all batches to the removed voter for 300 ms from the commit of its removal.
		losesBatches bool
	}{
		"Move":                {voters: []base.NodeID{1, 2, 4}},
		"MoveWithLostBatches": {voters: []base.NodeID{1, 2, 4}, losesBatches: true},
		"Removal":             {voters: []base.NodeID{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, 1)
			leader, removed, removedID := c.nodes[0], c.nodes[2], listTestVoters(3)[0]
			isRemoved := func() bool { return !slices.Contains(leader.replicas[testGroup].membership.voters, removedID) }
			if test.losesBatches {
				c.isCut = func(_, to base.NodeID) bool { return to == removed.id && isRemoved() }
			}
			must(t, c.nodes[3].CreateReplica(testGroup, listTestVoters(4)[0], nil, CompleterFunc(func() {})))
			leader.SetTarget(testGroup, Target{Version: 2, Voters: listTestVoters(test.voters...), Leader: 1})
			c.runUntil(5*time.Second, "the removal of node 3", isRemoved)
			c.mustWrite(leader, testGroup, 1)
			writeTime := removed.GetWallTime()
			c.runFor(300 * time.Millisecond)
			c.isCut = nil
			c.runFor(20 * time.Second)
			if count := removed.getCount(testGroup); count != 0 {
				t.Fatalf("count on the removed voter = %d, expected 0", count)
			}
			description, _ := removed.DescribeLog(testGroup)
			if actual := description.LastContactTime; !actual.Before(writeTime) || writeTime.Sub(actual) > 4*time.Second {
				t.Errorf("LastContactTime = %v, expected at most 4 s before the missed write at %v", actual, writeTime)
			}
		})
	}
}
