package multiraft

import (
	"errors"
	"testing"
	"time"
)

func TestResumedLeaderLogsNothingWithoutAQuorumCheck(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	before, _ := leader.DescribeLog(testGroup)
	leader.isDead, c.nodes[1].isDead, c.nodes[2].isDead = true, true, true
	c.runFor(5 * time.Second)
	leader.isDead = false
	proposal := leader.propose(testGroup, 1)
	c.runFor(3 * time.Second)
	if after, _ := leader.DescribeLog(testGroup); after.LastIndex != before.LastIndex || !errors.Is(proposal.Err, ErrNotProposed) {
		t.Errorf("last index = %d, error = %v, expected %d and ErrNotProposed", after.LastIndex, proposal.Err, before.LastIndex)
	}
}

func TestResumedLeaderWithAQuorumProposesAtOnce(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	leader.isDead = true
	c.runFor(maxUncheckedPause + 2*heartbeatInterval)
	leader.isDead = false
	proposal := leader.propose(testGroup, 1)
	if c.runFor(20 * time.Millisecond); proposal.Err != nil || leader.getCount(testGroup) != 1 {
		t.Errorf("error = %v, count = %d, expected one applied command", proposal.Err, leader.getCount(testGroup))
	}
}
