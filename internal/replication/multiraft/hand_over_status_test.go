package multiraft

import (
	"slices"
	"testing"
	"time"
)

func TestGroupIsNotStableWhileItsLeadershipIsHandedOver(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	isListed := func() bool { return slices.Contains(leader.ListStableGroups(), testGroup) }
	if !isListed() {
		t.Fatal("the group is not listed before the hand-over")
	}
	leader.SetTarget(testGroup, Target{Version: 1, Voters: listTestVoters(1, 2, 3), Leader: 2})
	c.runUntil(10*time.Second, "the start of the hand-over", func() bool { return !isListed() })
	leader.SuspendChanges(time.Minute)
	if node := leader.statuses[testGroup].Leader; node != 1 {
		t.Fatalf("node %d leads when the group leaves the list, expected node 1", node)
	}
	c.runUntil(time.Second, "the new leader", func() bool { return leader.statuses[testGroup].Leader == 2 && isListed() })
}
