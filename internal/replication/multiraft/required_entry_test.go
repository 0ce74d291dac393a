package multiraft

import (
	"testing"
	"time"
)

func TestReplicasCampaignOnlyOnceTheirRequiredEntryIsGivenUp(t *testing.T) {
	c := newScriptedCluster(t, 1)
	var followers []*replica
	for _, node := range c.nodes[:3] {
		if r := node.ordered[0]; r.isLeader() {
			node.isDead = true
		} else {
			followers = append(followers, r)
		}
	}
	for _, required := range []EntryID{{Index: 1000, Term: 1}, {}} {
		followers[0].requiredEntry, followers[1].requiredEntry = required, required
		c.runFor(5 * time.Second)
		if hasLeader := followers[0].isLeader() || followers[1].isLeader(); hasLeader != (required.Index == 0) {
			t.Errorf("the group has a leader with the required entry %v: %t, expected %t", required, hasLeader, !hasLeader)
		}
	}
}
