package barrier

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// Plan.ListReplicas is a hint from the topology, which lacks the source or the destination of a running move.
func TestPrepareFindsALeaderThatListReplicasOmits(t *testing.T) {
	const successorID = lateID + 1
	c := newReplicatedCluster(t, treeServerCount, 3)
	c.plan.ListReplicas = func(base.ShardID) []base.NodeID { return []base.NodeID{lateID, lateID + 2} }
	delete(c.getServer(lateID).terms, base.ShardID(lateID))
	c.schedule(30*time.Millisecond, func() { c.electLeader(successorID, base.ShardID(lateID), true) })
	c.expectSuccess()
}
