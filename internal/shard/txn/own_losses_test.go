package txn

import (
	"testing"
	"testing/synctest"
	"time"
)

// ownLinks implements pace.Network for one node, which sees only the losses of its own connections.
type ownLinks struct{ *cappedReceiver }

func (ownLinks) CoalesceWrites(time.Duration) {}

func (l ownLinks) IsCongested() bool {
	for _, peer := range l.network.receivers {
		if l.now-max(peer.stallTimes[l.id], l.stallTimes[peer.id]) < 5*time.Second {
			return true
		}
	}
	return false
}

// A node that sees no loss must keep its network limit while others are still saturated.
func TestPacketLimitedClusterRecoversIfEachNodeSeesOnlyItsOwnLosses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const normalRate = 24
		c := newCappedNetwork(t, 24)
		for index, controller := range c.controllers {
			controller.SetNetwork(ownLinks{c.receivers[index]})
		}
		c.offerLoad(normalRate, 2*time.Second)
		burstRate := c.offerLoad(4*normalRate, 10*time.Second)
		backlogRate := c.offerLoad(normalRate, 20*time.Second)
		finalRate := c.offerLoad(normalRate, 10*time.Second)
		t.Logf("commits a tick: %.1f in the burst, %.1f with a backlog, %.1f after it", burstRate, backlogRate, finalRate)
		if burstRate < 0.6*normalRate || backlogRate < normalRate || finalRate < 0.99*normalRate || len(c.retries) > 10 {
			t.Errorf("resends are due in %d ticks, expected at most 10, and 60%%, 100%% and 99%% of %d commits a tick", len(c.retries), normalRate)
		}
	})
}
