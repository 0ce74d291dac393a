package barrier

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func cutLink(c *testCluster, first, second base.NodeID) {
	c.intercept = func(from base.NodeID, send Send) time.Duration {
		if from == first && send.To == second || from == second && send.To == first {
			return Never
		}
		return 0
	}
}

func TestFirstAttemptSucceedsAcrossAnyDeadLink(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		for _, serverCount := range []base.NodeID{3, 5, treeServerCount} {
			for first := base.NodeID(1); first <= serverCount; first++ {
				for second := first + 1; second <= serverCount; second++ {
					t.Run(fmt.Sprintf("%d to %d of %d", first, second, serverCount), func(t *testing.T) {
						c := newTestCluster(t, int(serverCount))
						cutLink(c, first, second)
						c.expectSuccess()
					})
				}
			}
		}
	})
}

func TestNodeWithoutShardsRelaysAcrossADeadLink(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		delete(c.getServer(2).terms, 2)
		c.electLeader(3, 2, true)
		cutLink(c, 1, 3)
		c.expectSuccess()
	})
}

func TestCoordinatorNeverGetsARelay(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 2)
		delete(c.getServer(2).terms, 2)
		c.electLeader(1, 2, true)
		c.intercept = func(_ base.NodeID, send Send) time.Duration {
			if send.To == 1 && send.Message.Kind == KindPrepare && send.Message.Round == 1 {
				return Never
			}
			return 0
		}
		c.expectSuccess()
	})
}
