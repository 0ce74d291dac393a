package multiraft

import (
	"testing"
	"time"
)

func TestHaltedReplicaIsRepairedOnlyAfterItsStateWasRead(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	count, leader := c.write(1)
	follower := c.nodes[leader%3+1]
	c.waitForCount(follower.config.Node, count)
	must(t, follower.HaltReplica(testGroup, func(*ApplyTask) error {
		stored := follower.replicas.get(testGroup).storage
		haltIndex := stored.GetApplied().Index
		for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(tickInterval) {
			count, _ = c.write(1)
		}
		if index := stored.GetApplied().Index; index != haltIndex {
			t.Errorf("applied index = %d while the state is read, expected %d", index, haltIndex)
		}
		return nil
	}))
	c.waitForCount(follower.config.Node, count)
}
