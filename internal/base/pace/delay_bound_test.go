package pace

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

const maxWriteDelay = 100 * time.Millisecond

// measureOverloadDelay returns the longest time until a write is admitted or refused, from the start of an overload.
func measureOverloadDelay(t *testing.T, connectionCount int, isPlain bool) (maxDelay time.Duration) {
	runNodeModel(t, func(_ *testing.T, n *nodeModel) {
		load := n.addLoad(&resourceModel{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: 10}, "", connectionCount)
		load.rate, load.isPlain = 30, isPlain
		n.runFor(4 * time.Second)
		maxDelay = max(load.maxRefusalDelay, load.maxAdmissionDelay)
	})
	return maxDelay
}

func TestOverloadAdmitsOrRefusesEachWriteWithin100Milliseconds(t *testing.T) {
	t.Parallel()
	for _, connectionCount := range []int{maxBulkClientCount + 1, 8, 500} {
		for _, isPlain := range []bool{false, true} {
			if delay := measureOverloadDelay(t, connectionCount, isPlain); delay > maxWriteDelay {
				t.Errorf("%d connections, plain writes: %t; longest wait = %v, expected at most %v", connectionCount, isPlain, delay, maxWriteDelay)
			}
		}
	}
}

// The node cannot tell these connections from valkey-cli --pipe, which does not resend.
func TestKnownIssueOverloadOnTwoConnectionsIsDelayedAndNotRefused(t *testing.T) {
	t.Parallel()
	var violation error
	if delay := measureOverloadDelay(t, maxBulkClientCount, true); delay > maxWriteDelay {
		violation = fmt.Errorf("longest wait = %v, expected at most %v", delay, maxWriteDelay)
	}
	testkit.ExpectFailure(t, violation, "^longest wait = [12]")
}

func TestOverloadOfPlainWritesAddsAtMost80MillisecondsToTheBaseDelay(t *testing.T) {
	for _, resource := range []resourceModel{
		{shardCount: 1, baseDelay: 5 * time.Millisecond, capacity: 5},
		{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: 100},
		{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: 30},
		{shardCount: 4, baseDelay: 150 * time.Millisecond, capacity: 20},
	} {
		t.Run(fmt.Sprint(resource.capacity, "/ms"), func(t *testing.T) {
			t.Parallel()
			runNodeModel(t, func(t *testing.T, n *nodeModel) {
				load := n.addLoad(&resource, "", 8)
				load.cost, load.isPlain, load.rate = 1, true, 1
				n.runFor(time.Second)
				load.rate = 3 * resource.capacity
				n.runFor(15 * time.Second)
				n.runFor(20 * time.Second)
				if maxDelay := resource.baseDelay + 80*time.Millisecond; len(load.delays) < resource.capacity*20_000*95/100 || load.getP99() > maxDelay {
					t.Errorf("served %d in 20 s at a p99 of %v, expected 95%% of the capacity within %v", len(load.delays), load.getP99(), maxDelay)
				}
				load.rate = resource.capacity * 4 / 5
				n.runFor(time.Second)
				if n.runFor(5 * time.Second); load.refusedCount > 0 {
					t.Errorf("%d refusals after the overload, expected none", load.refusedCount)
				}
			})
		})
	}
}

func TestOverloadEndsAlthoughTheBaseDelayHasRisen(t *testing.T) {
	t.Parallel()
	runNodeModel(t, func(t *testing.T, n *nodeModel) {
		resource := &resourceModel{shardCount: 30, baseDelay: 20 * time.Millisecond, capacity: 10}
		load := n.addLoad(resource, "", 8)
		load.rate = 30
		n.runFor(3 * time.Second)
		load.rate, resource.baseDelay = 5, 200*time.Millisecond
		n.runFor(4 * time.Second)
		if n.runFor(10 * time.Second); load.refusedCount > 0 {
			t.Errorf("%d refusals at half of the capacity, expected none", load.refusedCount)
		}
	})
}

func TestWaitingWriteIsAdmittedOrTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Options{}).GetAdmission()
		last, client, startTime := fillShard(controller, 1), controller.NewClient(), time.Now()
		if err := client.Admit(new(Permit), newTransfer(1), startTime, 0); !errors.Is(err, ErrOverloaded) || time.Since(startTime) != idleClientTimeout {
			t.Fatalf("error = %v after %v, expected ErrOverloaded after %v", err, time.Since(startTime), idleClientTimeout)
		}
		time.AfterFunc(time.Millisecond, func() { last.Finish(true) })
		if err := client.Admit(new(Permit), newTransfer(1), time.Now(), 0); err != nil {
			t.Fatalf("error = %v, expected the room that another write has freed", err)
		}
	})
}

// fillNode admits pipelined transfers until the window of the node is full, and finishes none.
func fillNode(controller *AdmissionController) (client *Client) {
	client = controller.NewClient()
	for isAdmitted := true; isAdmitted; {
		isAdmitted = client.TryAdmit(new(Permit), newTransfer())
	}
	return client
}

func TestClosedGateCausesNoRefusalOfTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New(Options{})
		client := fillNode(pacer.GetAdmission())
		// The gate closes while a transaction waits at the limit.
		time.AfterFunc(idleClientTimeout/2, func() { pacer.SetGateClosed(true) })
		startTime := time.Now()
		for index := range 10 * initialLimit / TransferCost {
			if err := client.Admit(new(Permit), newTransfer(), startTime, 0); err != nil || time.Since(startTime) > maxWriteDelay {
				t.Fatalf("transaction %d: error = %v after %v, expected none within %v", index, err, time.Since(startTime), maxWriteDelay)
			}
		}
	})
}

func TestUnpipelinedReserveOutlastsAFallingLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reserveCount = 512
		controller := New(Options{}).GetAdmission()
		fillNode(controller)
		controller.node.limit, controller.contention.overloadEndTime = minNodeLimit, time.Second
		permits := make([]Permit, initialLimit)
		admittedCount := 0
		for controller.NewClient().TryAdmit(&permits[admittedCount], newTransfer()) {
			admittedCount++
		}
		// The first write of the pipeline was the only one of its client too.
		if admittedCount+1 != reserveCount {
			t.Fatalf("%d admitted beside stalled pipelines, expected %d", admittedCount, reserveCount-1)
		}
		permits[0].Cancel()
		if !controller.NewClient().TryAdmit(new(Permit), newTransfer()) {
			t.Error("a finished transaction did not return its share of the reserve")
		}
	})
}

func TestStalledHeavyTransactionsLeaveRoomOnlyForLightOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heavyCost, heavyLimit = 32 * TransferCost, initialLimit / (32 * TransferCost)
		controller := New(Options{}).GetAdmission()
		admitAll := func(client *Client, cost int) (permits []*Permit) {
			for permit := new(Permit); client.TryAdmit(permit, &Write{Cost: cost}); permit = new(Permit) {
				permits = append(permits, permit)
			}
			return permits
		}
		client := controller.NewClient()
		heavy := admitAll(client, heavyCost)
		time.Sleep(2 * stallTimeout)
		if count := len(admitAll(client, heavyCost)); len(heavy) != heavyLimit || count != 0 {
			t.Errorf("%d heavy transactions admitted, and %d beside the stalled ones; expected %d and 0", len(heavy), count, heavyLimit)
		}
		var light Permit
		if !controller.NewClient().TryAdmit(&light, &Write{Cost: TransferCost}) {
			t.Error("a light transaction has no room beside the stalled heavy ones")
		}
		for _, permit := range append(heavy, &light) {
			permit.Cancel()
		}
		if count := len(admitAll(client, heavyCost)); count != heavyLimit {
			t.Errorf("%d heavy transactions admitted after the stall, expected %d", count, heavyLimit)
		}
	})
}

// A limit that returned to initialLimit would make writes wait that the node serves within its target delay.
func TestClosedLoopWithinTheTargetDelayWaitsOnlyAtItsStart(t *testing.T) {
	t.Parallel()
	runNodeModel(t, func(t *testing.T, n *nodeModel) {
		load := n.addLoad(&resourceModel{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: 60}, "", 8)
		load.concurrency = 8192
		n.runFor(500 * time.Millisecond)
		load.maxAdmissionDelay = 0
		if n.runFor(3 * time.Second); load.maxAdmissionDelay > 0 || load.refusedCount > 0 {
			t.Errorf("longest wait = %v and refusal count = %d, expected 0 and 0", load.maxAdmissionDelay, load.refusedCount)
		}
	})
}

func TestHeavyWritesOfIdleClientsExceedALimitOnlyByABoundedFactor(t *testing.T) {
	controller := New(Options{}).GetAdmission()
	for range 1000 {
		controller.NewClient().TryAdmit(new(Permit), &Write{Cost: maxCost})
	}
	if cost := controller.node.cost; cost > maxIdleExcessFactor*initialLimit {
		t.Errorf("admitted cost = %d, expected at most %d", cost, maxIdleExcessFactor*initialLimit)
	}
}
