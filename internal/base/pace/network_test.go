package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

// lossyNetwork remembers its last lost packet as long as the transport does.
type lossyNetwork struct{ lossTime, coalescingEndTime time.Time }

func (n *lossyNetwork) IsCongested() bool { return time.Since(n.lossTime) < 5*time.Second }

func (n *lossyNetwork) CoalesceWrites(duration time.Duration) {
	n.coalescingEndTime = time.Now().Add(duration)
}

// finishWrites runs one transaction after another for duration, each in 20 ms.
func finishWrites(t *testing.T, client *Client, duration time.Duration) {
	t.Helper()
	for startTime := time.Now(); time.Since(startTime) < duration; {
		var permit Permit
		if !client.TryAdmit(&permit, &Write{Cost: TransferCost}) {
			t.Fatal("the only write of the node has no room")
		}
		time.Sleep(20 * time.Millisecond)
		permit.Finish(true)
	}
}

func TestNetworkLimitEndsWithTheCongestionAndResumesWithOneLostWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, controller := new(lossyNetwork), New(Options{}).GetAdmission()
		controller.SetNetwork(network)
		client := controller.NewClient()
		finishWrites(t, client, time.Second)
		network.lossTime = time.Now()
		for range 2 * lossyCheckThreshold {
			loseWrite(t, client)
		}
		expectLimit := func(step string, expected bool) {
			t.Helper()
			if isLimited := controller.IsNetworkLimited(); isLimited != expected {
				t.Fatalf("%s: IsNetworkLimited = %t, expected %t", step, isLimited, expected)
			}
		}
		for range 2 {
			network.lossTime = time.Now()
			finishWrites(t, client, 500*time.Millisecond)
			expectLimit("only packets are lost", true)
		}
		finishWrites(t, client, 3500*time.Millisecond)
		expectLimit("4 s after the last loss", true)
		finishWrites(t, client, 1500*time.Millisecond)
		expectLimit("5.5 s after the last loss", false)
		network.lossTime = time.Now()
		finishWrites(t, client, 500*time.Millisecond)
		expectLimit("a later packet is lost", false)
		loseWrite(t, client)
		expectLimit("a later write is lost", true)
	})
}

func TestLightLoadIsNotRefusedSixSecondsAfterPacketLoss(t *testing.T) {
	t.Parallel()
	runNodeModel(t, func(t *testing.T, n *nodeModel) {
		network := new(lossyNetwork)
		n.pacer.GetAdmission().SetNetwork(network)
		resource := &resourceModel{shardCount: 1, baseDelay: 5 * time.Millisecond, capacity: 10, peer: 2}
		load := n.addLoad(resource, "", 8)
		load.concurrency = 8
		n.runFor(2 * time.Second)
		resource.baseDelay = 600 * time.Millisecond
		for range 60 {
			network.lossTime = time.Now()
			n.runFor(100 * time.Millisecond)
		}
		if time.Now().After(network.coalescingEndTime) {
			t.Fatal("writes are not coalesced during the loss")
		}
		for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += 100 * time.Millisecond {
			if resource.baseDelay = 5 * time.Millisecond; time.Now().Before(network.coalescingEndTime) {
				resource.baseDelay = 100 * time.Millisecond // Coalescing delays each hop of a transaction.
			}
			if n.runFor(100 * time.Millisecond); elapsed >= 6*time.Second && (load.refusedCount > 0 || len(load.delays) < 100) {
				t.Fatalf("%d refusals and %d commits in 100 ms, %v after the loss; expected none and at least 100", load.refusedCount, len(load.delays), elapsed)
			}
		}
	})
}
