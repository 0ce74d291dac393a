package multiraft

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// In both cases the leader's batches stop, while its data on other lanes still arrives.
func TestActiveLeaderIsReplacedOnlyIfItAcknowledgesNothing(t *testing.T) {
	for _, isAcknowledging := range []bool{false, true} {
		c := newScriptedCluster(t, 1)
		for _, n := range c.nodes {
			n.FailureDetector = transport.NewFailureDetector(func(node base.NodeID) (activity transport.PeerActivity) {
				activity.ReceiveCount, activity.HasUnacknowledgedData = uint64(c.now), true
				if node != 1 || isAcknowledging {
					activity.AcknowledgedBytes = uint64(c.now)
				}
				return activity
			})
		}
		c.isCut = isolateNode(1)
		c.runFor(1500 * time.Millisecond)
		if leader := c.nodes[1].statuses[testGroup].Leader; leader == 0 || leader == 1 != isAcknowledging {
			t.Errorf("leader = %d with isAcknowledging = %t", leader, isAcknowledging)
		}
	}
}
