package multiraft

import (
	"maps"
	"slices"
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

func TestSuspendedReplicasElectNoLeaderUntilTheyAreResumed(t *testing.T) {
	c := newScriptedCluster(t, 1)
	for _, target := range []Target{{IsSuspended: true}, {Voters: listTestVoters(1, 2, 3)}} {
		for _, node := range c.nodes[:2] {
			node.SetTarget(testGroup, target)
		}
		c.runFor(10 * time.Second)
		for _, node := range c.nodes[:3] {
			if hasLeader := node.statuses[testGroup].Leader != 0; hasLeader == target.IsSuspended {
				t.Errorf("node %d has a leader with the target %+v: %t, expected %t", node.id, target, hasLeader, !hasLeader)
			}
		}
	}
}

func TestVotersFetchARequiredEntryFromAHolderThatCannotBeElected(t *testing.T) {
	c := newScriptedCluster(t, 1)
	holder, earlier := c.nodes[0], c.nodes[1:3]
	var saved []scriptedNode
	for _, node := range earlier {
		saved = append(saved, scriptedNode{frames: slices.Clone(node.frames), firstSegment: node.firstSegment, states: maps.Clone(node.states)})
	}
	for range 10 {
		c.mustWrite(holder, testGroup, 1)
	}
	committed := holder.ordered[0].hardState
	holder.SetTarget(testGroup, Target{IsSuspended: true})
	for index, node := range earlier {
		node.frames, node.firstSegment, node.states = saved[index].frames, saved[index].firstSegment, saved[index].states
		node.startCore()
		node.sequences.Abandon(node.sequences.GetRunStart() - 1)
		node.SetTarget(testGroup, Target{Voters: listTestVoters(2, 3)})
		node.ordered[0].requiredEntry, node.ordered[0].requiredEntryHolder = EntryID{Group: testGroup, Index: committed.Commit, Term: committed.Term}, holder.id
	}
	c.runUntil(10*time.Second, "a leader with the writes of the holder", func() bool {
		return slices.ContainsFunc(earlier, func(node *scriptedNode) bool { return node.ordered[0].isLeader() && node.getCount(testGroup) == 10 })
	})
}

func TestLeaderStepsDownIfItsOtherVotersAreUnlisted(t *testing.T) {
	c := newScriptedCluster(t, 1)
	c.mustWrite(c.nodes[0], testGroup, 1)
	c.nodes[0].SetTarget(testGroup, Target{Voters: listTestVoters(1)})
	for _, node := range c.nodes[1:3] {
		node.SetTarget(testGroup, Target{IsSuspended: true})
	}
	c.runUntil(10*time.Second, "the leader to step down", func() bool { return !c.nodes[0].ordered[0].isLeader() })
}
