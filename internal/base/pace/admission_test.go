package pace

import (
	"fmt"
	"testing"
	"time"
)

func TestOverloadKeepsThroughputAndBoundsDelay(t *testing.T) {
	for _, resource := range []resourceModel{
		{shardCount: 1, baseDelay: 5 * time.Millisecond, capacity: 2},
		{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: 30},
		{shardCount: 4, baseDelay: 150 * time.Millisecond, capacity: 10},
	} {
		t.Run(fmt.Sprint(resource.capacity, "/ms"), func(t *testing.T) {
			t.Parallel()
			runNodeModel(t, func(t *testing.T, n *nodeModel) {
				load := n.addLoad(&resource, "", 8)
				load.rate = 3 * resource.capacity
				n.runFor(8 * time.Second) // A window takes seconds to learn a long base delay.
				n.runFor(5 * time.Second)
				maxDelay := pipelineTimeout + max(5*resource.baseDelay/2, 100*time.Millisecond)
				if len(load.delays) < resource.capacity*5000*95/100 || load.getP99() > maxDelay {
					t.Errorf("served %d in 5 s at a p99 of %v, expected 95%% of the capacity within %v", len(load.delays), load.getP99(), maxDelay)
				}
				if load.maxRefusalDelay != pipelineTimeout || !n.pacer.GetAdmission().IsSaturated() {
					t.Errorf("slowest refusal = %v, expected %v on a saturated node", load.maxRefusalDelay, pipelineTimeout)
				}
				load.rate = resource.capacity * 4 / 5
				n.runFor(time.Second)
				n.runFor(3 * time.Second)
				if load.refusedCount > 0 || load.getP99() > resource.baseDelay+time.Millisecond || n.pacer.GetAdmission().IsSaturated() {
					t.Errorf("1 s after the overload: %d refusals and a p99 of %v, expected none and the base delay", load.refusedCount, load.getP99())
				}
			})
		})
	}
}

func TestOverloadEndsAfterAChangeOfTheResource(t *testing.T) {
	for name, changed := range map[string]resourceModel{
		"higher capacity":   {baseDelay: 20 * time.Millisecond, capacity: 14},
		"higher base delay": {baseDelay: 200 * time.Millisecond, capacity: 20},
	} {
		runNodeModel(t, func(t *testing.T, n *nodeModel) {
			resource := &resourceModel{shardCount: 4, baseDelay: 5 * time.Millisecond, capacity: 3}
			load := n.addLoad(resource, "", 8)
			load.rate = 10
			n.runFor(4 * time.Second)
			resource.baseDelay, resource.capacity = changed.baseDelay, changed.capacity
			n.runFor(6 * time.Second)
			n.runFor(5 * time.Second)
			if load.refusedCount > 0 {
				t.Errorf("%s: %d refusals below the new capacity, expected none", name, load.refusedCount)
			}
		})
	}
}

func TestSlowShardOrPeerCausesNoRefusalOfOtherWrites(t *testing.T) {
	for name, slow := range map[string]resourceModel{
		"overloaded shard": {shardCount: 1, capacity: 1},
		"overloaded peer":  {shardCount: 30, capacity: 1, peer: 2},
		"stalled shard":    {shardCount: 1},
		"stalled peer":     {shardCount: 30, peer: 2},
	} {
		runNodeModel(t, func(t *testing.T, n *nodeModel) {
			excess := n.addLoad(&slow, "", 4)
			other := n.addLoad(&resourceModel{firstShard: 30, shardCount: 8, baseDelay: 5 * time.Millisecond, capacity: 10}, "", 4)
			excess.rate, other.rate = 9, 8
			n.runFor(5 * time.Second)
			if excess.refusedCount == 0 || other.refusedCount > 0 || other.getP99() > 10*time.Millisecond {
				t.Errorf("%s: %d refusals, and %d of other writes at a p99 of %v; expected some, and none within 10 ms", name, excess.refusedCount, other.refusedCount, other.getP99())
			}
		})
	}
}

func TestClientWithinItsShareIsServedBesideAFlood(t *testing.T) {
	for name, flooder := range map[string]struct {
		userName        string
		connectionCount int
	}{"same user": {"payments", 4}, "other user with many connections": {"reports", 500}} {
		runNodeModel(t, func(t *testing.T, n *nodeModel) {
			resource := &resourceModel{shardCount: 10, baseDelay: 5 * time.Millisecond, capacity: 20}
			fair, flood := n.addLoad(resource, "payments", 1), n.addLoad(resource, flooder.userName, flooder.connectionCount)
			fair.rate, flood.rate = 3, 60
			n.runFor(2 * time.Second)
			n.runFor(4 * time.Second)
			if fair.refusedCount > 0 || fair.getP99() >= 100*time.Millisecond || len(flood.delays) < 16*4000 {
				t.Errorf("%s: %d refusals, a p99 of %v, and %d of the flood served; expected none, under 100 ms, and the remaining capacity",
					name, fair.refusedCount, fair.getP99(), len(flood.delays))
			}
		})
	}
}

func TestBurstAndBulkLoadAreNotRefused(t *testing.T) {
	for name, excess := range map[string]struct {
		connectionCount int
		duration        time.Duration
	}{"burst": {16, 300 * time.Millisecond}, "bulk load": {maxBulkClientCount, 3 * time.Second}} {
		runNodeModel(t, func(t *testing.T, n *nodeModel) {
			load := n.addLoad(&resourceModel{shardCount: 10, baseDelay: 5 * time.Millisecond, capacity: 20}, "", excess.connectionCount)
			load.rate = 60
			n.runFor(excess.duration)
			servedCount := len(load.delays)
			load.rate = 0
			n.runFor(excess.duration * 22 / 10)
			if servedCount += len(load.delays); servedCount != load.sentCount {
				t.Errorf("%s: served count = %d, expected %d", name, servedCount, load.sentCount)
			}
		})
	}
}

func TestClosedGateCausesNoRefusal(t *testing.T) {
	for _, isGateReported := range []bool{true, false} {
		runNodeModel(t, func(t *testing.T, n *nodeModel) {
			resource := &resourceModel{shardCount: 1, baseDelay: 5 * time.Millisecond}
			load, refusedCount := n.addLoad(resource, "", 10_000), 0
			load.rate = 100
			for range 2 {
				resource.capacity = 400
				n.runFor(300 * time.Millisecond)
				refusedCount += load.refusedCount
				resource.capacity = 0
				n.pacer.SetGateClosed(isGateReported)
				n.runFor(200 * time.Millisecond)
				refusedCount += load.refusedCount
				n.pacer.SetGateClosed(false)
			}
			if (refusedCount == 0) != isGateReported {
				t.Errorf("gate reported: %t; refusal count = %d, expected refusals only for an unreported gate", isGateReported, refusedCount)
			}
		})
	}
}

func TestIdleClientsAreAdmittedWithWritesOfAnySize(t *testing.T) {
	controller := New(Options{}).GetAdmission()
	for index := range 64 {
		if !controller.NewClient().TryAdmit(new(Permit), &Write{Cost: maxCost}) {
			t.Fatalf("the write of client %d has no room", index)
		}
	}
}
