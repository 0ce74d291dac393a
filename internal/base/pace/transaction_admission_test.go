package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

// nodeModel finishes capacity transactions in each millisecond, in order, each baseDelay or more after its
// admission. Its backlog stands for the sockets: a request in it is not read while an earlier one waits.
type nodeModel struct {
	baseDelay time.Duration
	capacity  int
	// isBatching adds the service time of all running transactions to baseDelay, so that the rate only approaches capacity.
	isBatching bool

	limit   transactionLimit
	now     time.Duration
	backlog []time.Duration
	running []modelTransaction
}

type modelTransaction struct{ arrivalTime, startTime time.Duration }

// runLoad adds countArrivals() requests in each millisecond. The delays count from arrival.
func (n *nodeModel) runLoad(duration time.Duration, countArrivals func() int) (result loadResult) {
	for range duration.Milliseconds() {
		for range countArrivals() {
			n.backlog = append(n.backlog, n.now)
		}
		for ; len(n.backlog) > 0; n.backlog = n.backlog[1:] {
			if n.limit.tryStart(n.now, 1, true) {
				n.running = append(n.running, modelTransaction{n.backlog[0], n.now})
			} else if n.limit.mayWait(n.now) {
				break
			} else {
				result.refusedCount++
			}
		}
		n.now += time.Millisecond
		n.limit.wallTime = n.now
		minDelay := n.baseDelay
		if n.isBatching {
			minDelay += time.Duration(len(n.running)/n.capacity) * time.Millisecond
		}
		for count := 0; count < n.capacity && len(n.running) > 0 && n.now-n.running[0].startTime >= minDelay; count++ {
			n.limit.finish(1, true)
			n.limit.observeDelay(n.now, n.now-n.running[0].startTime, 1, true)
			result.delays, n.running = append(result.delays, n.now-n.running[0].arrivalTime), n.running[1:]
		}
	}
	return result
}

func (n *nodeModel) runOpenLoop(perMillisecond int, duration time.Duration) loadResult {
	return n.runLoad(duration, func() int { return perMillisecond })
}

func (n *nodeModel) runClosedLoop(concurrency int, duration time.Duration) loadResult {
	return n.runLoad(duration, func() int { return concurrency - len(n.backlog) - len(n.running) })
}

func TestExcessTransactionsAreRefusedAndTheOthersStayFast(t *testing.T) {
	for _, node := range []nodeModel{
		{baseDelay: 5 * time.Millisecond, capacity: 2},
		{baseDelay: 5 * time.Millisecond, capacity: 100},
		{baseDelay: 150 * time.Millisecond, capacity: 10},
	} {
		node.runOpenLoop(3*node.capacity, 3*time.Second)
		overload := node.runOpenLoop(3*node.capacity, 20*time.Second)
		maxDelay := max(3*node.baseDelay, 70*time.Millisecond)
		if len(overload.delays) < node.capacity*20_000*95/100 || overload.getP99() > maxDelay {
			t.Errorf("capacity %d/ms: served %d in 20 s at a p99 of %v, expected 95%% of the capacity within %v", node.capacity, len(overload.delays), overload.getP99(), maxDelay)
		}
		node.runOpenLoop(node.capacity*4/5, time.Second)
		if after := node.runOpenLoop(node.capacity*4/5, 5*time.Second); after.refusedCount > 0 {
			t.Errorf("capacity %d/ms: %d refusals after the overload, expected none", node.capacity, after.refusedCount)
		}
	}
}

func TestNodeThatNeedsLargeBatchesKeepsItsPeakAndLeavesOverload(t *testing.T) {
	node := nodeModel{baseDelay: 20 * time.Millisecond, capacity: 14, isBatching: true}
	node.runOpenLoop(1, time.Second)
	peakCount := len(node.runClosedLoop(2730, 20*time.Second).delays)
	if count := len(node.runOpenLoop(39, 20*time.Second).delays); count < peakCount*85/100 {
		t.Errorf("served %d during overload, expected 85%% of %d", count, peakCount)
	}
	node.runOpenLoop(10, 2*time.Second)
	if result := node.runOpenLoop(10, 5*time.Second); result.refusedCount > 0 {
		t.Errorf("%d refusals at 80%% of the peak, expected none", result.refusedCount)
	}
}

func TestOverloadEndsWhenTheCapacityHasRisen(t *testing.T) {
	node := nodeModel{baseDelay: 5 * time.Millisecond, capacity: 3}
	node.runOpenLoop(1, time.Second)
	node.runOpenLoop(10, 10*time.Second)
	node.baseDelay, node.capacity, node.isBatching = 20*time.Millisecond, 14, true
	node.runOpenLoop(10, 6*time.Second)
	if result := node.runOpenLoop(10, 5*time.Second); result.refusedCount > 0 {
		t.Errorf("%d refusals below the new capacity, expected none", result.refusedCount)
	}
}

func TestClosedLoopIsNotRefusedFromAColdStartOrAfterAStall(t *testing.T) {
	node := nodeModel{baseDelay: 5 * time.Millisecond}
	for _, capacity := range []int{50, 50, 0, 50, 50} {
		node.capacity = capacity
		if result := node.runClosedLoop(8192, 300*time.Millisecond); result.refusedCount > 0 {
			t.Fatalf("%d refusals until %v, expected none", result.refusedCount, node.now)
		}
	}
}

func TestOverloadEndsAlthoughTheBaseDelayHasRisen(t *testing.T) {
	node := nodeModel{baseDelay: 20 * time.Millisecond, capacity: 10}
	node.runOpenLoop(30, 3*time.Second)
	node.baseDelay = 200 * time.Millisecond
	node.runOpenLoop(5, 4*time.Second)
	if result := node.runOpenLoop(5, 10*time.Second); result.refusedCount > 0 {
		t.Errorf("%d refusals at half of the capacity, expected none", result.refusedCount)
	}
}

func TestClosedGateCausesNoRefusalOfTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New(Options{})
		// The gate closes while a transaction waits at the limit.
		time.AfterFunc(saturationWaitTimeout/2, func() { pacer.SetGateClosed(true) })
		for index := range 10 * minBurstCount {
			if _, err := pacer.AdmitTransaction(1, true, func() {}); err != nil {
				t.Fatalf("transaction %d: %v", index, err)
			}
		}
	})
}

func TestUnpipelinedReserveOutlastsAFallingLimit(t *testing.T) {
	var limit transactionLimit
	for range initialBurstCount {
		limit.tryStart(0, 1, true)
	}
	limit.saturation = saturation{endTime: time.Second, overloadLimit: minOverloadCount}
	admittedCount := 0
	for limit.tryStart(0, 1, false) {
		admittedCount++
	}
	if admittedCount != unpipelinedReserve {
		t.Errorf("%d admitted beside stalled pipelines, expected %d", admittedCount, unpipelinedReserve)
	}
	limit.finish(1, false)
	if !limit.tryStart(0, 1, false) {
		t.Error("a finished transaction did not return its share of the reserve")
	}
}

// admitUntilRefused returns the permits of up to maxCount pipelined transactions.
func admitUntilRefused(pacer *Pacer, weight, maxCount int) (permits []Permit) {
	for len(permits) < maxCount {
		permit, err := pacer.AdmitTransaction(weight, true, func() {})
		if err != nil {
			break
		}
		permits = append(permits, permit)
	}
	return permits
}

func TestHeavyTransactionsCauseTheRefusalOfOnlyHeavyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const weight, limit = 32, initialBurstCount / 32
		pacer := New(Options{})
		heavy := admitUntilRefused(pacer, weight, 2*limit)
		if count := len(admitUntilRefused(pacer, 1, initialBurstCount)); len(heavy) != limit || count != initialBurstCount {
			t.Errorf("%d heavy and %d light transactions admitted, expected %d and %d", len(heavy), count, limit, initialBurstCount)
		}
		for index := range heavy {
			heavy[index].MarkStalled()
		}
		if count := len(admitUntilRefused(pacer, weight, limit)); count != 0 {
			t.Errorf("%d heavy transactions admitted beside the stalled ones, expected 0", count)
		}
		for index := range heavy {
			heavy[index].Cancel()
		}
		if count := len(admitUntilRefused(pacer, weight, 2*limit)); count != limit {
			t.Errorf("%d heavy transactions admitted after the stall, expected %d", count, limit)
		}
	})
}

func TestSixteenUnpipelinedTransactionsOfAnySizeAreAdmitted(t *testing.T) {
	var limit transactionLimit
	for index := range 16 {
		if !limit.tryStart(0, maxWeight, false) {
			t.Fatalf("transaction %d was refused", index)
		}
	}
}

func TestClosedGateExemptsABoundedWeightOfHeavyTransactions(t *testing.T) {
	const weight, expectedCount = 32, initialBurstCount / 2 / 32
	var limit transactionLimit
	for barrier := range 2 {
		count := 0
		for count <= expectedCount && limit.tryExempt(0, weight, true) {
			count++
		}
		if isLightExempt := limit.tryExempt(0, 1, true); count != expectedCount || !isLightExempt {
			t.Errorf("barrier %d: count = %d and isLightExempt = %v, expected %d and true", barrier, count, isLightExempt, expectedCount)
		}
		if limit.tryExempt(0, weight, false) {
			t.Error("a transaction is exempt without a barrier")
		}
	}
}
