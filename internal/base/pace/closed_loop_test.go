package pace

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// deepLoopRefusalPattern accepts only refusals that start after half a second, when the wait of a bounded demand times out.
const deepLoopRefusalPattern = `^\d+ refusals of a closed loop after 5\d0ms,`

// findClosedLoopRefusal runs load for duration, and describes its first refusals.
func findClosedLoopRefusal(n *nodeModel, load *loadModel, duration time.Duration) error {
	startTime := time.Now()
	for range duration / (10 * time.Millisecond) {
		if n.runFor(10 * time.Millisecond); load.refusedCount > 0 {
			return fmt.Errorf("%d refusals of a closed loop after %v, expected none", load.refusedCount, time.Since(startTime))
		}
	}
	return nil
}

// closedLoopShapes keep totalCount transfers outstanding.
var closedLoopShapes = map[string]func(load *loadModel, totalCount int){
	"batches": func(load *loadModel, totalCount int) { load.batchSize = totalCount / len(load.sockets) },
	"sliding": func(load *loadModel, totalCount int) { load.concurrency = totalCount },
}

// runClosedLoopShapes gives test a load on connectionCount connections, of a node that finishes capacity transfers in each millisecond.
func runClosedLoopShapes(t *testing.T, capacity, connectionCount, totalCount int, test func(*testing.T, *nodeModel, *loadModel)) {
	t.Parallel()
	for name, setShape := range closedLoopShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runNodeModel(t, func(t *testing.T, n *nodeModel) {
				load := n.addLoad(&resourceModel{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: capacity}, "", connectionCount)
				setShape(load, totalCount)
				test(t, n, load)
			})
		})
	}
}

func TestClosedLoopOfUnderHalfASecondIsStartedWithin100MillisecondsAndNotRefused(t *testing.T) {
	runClosedLoopShapes(t, 20, 32, 8000, func(t *testing.T, n *nodeModel, load *loadModel) {
		n.runFor(3 * time.Second)
		if load.refusedCount > 0 || load.maxAdmissionDelay > maxWriteDelay || len(load.delays) < 59_000 {
			t.Errorf("served %d, refused %d, longest wait = %v; expected the capacity of 60000, 0, and at most %v",
				len(load.delays), load.refusedCount, load.maxAdmissionDelay, maxWriteDelay)
		}
	})
}

func TestClosedLoopBeyondHalfASecondKeepsItsGoodputAndTheBound(t *testing.T) {
	t.Parallel()
	runNodeModel(t, func(t *testing.T, n *nodeModel) {
		load := n.addLoad(&resourceModel{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: 5}, "", 8)
		load.concurrency = 6400
		n.runFor(measurementDuration + maxWriteDelay)
		load.maxAdmissionDelay = 0
		n.runFor(time.Second)
		if delay := max(load.maxAdmissionDelay, load.maxRefusalDelay); delay > maxWriteDelay || len(load.delays) < 4750 {
			t.Errorf("served %d, longest wait = %v; expected the capacity of 5000 and at most %v", len(load.delays), delay, maxWriteDelay)
		}
	})
}

// The backlog is bounded, but it takes the node 4 s.
func TestKnownIssueClosedLoopWithDeepPipelinesIsRefused(t *testing.T) {
	t.Parallel()
	var violation error
	runNodeModel(t, func(_ *testing.T, n *nodeModel) {
		load := n.addLoad(&resourceModel{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: 2}, "", 8)
		load.concurrency = 8192
		violation = findClosedLoopRefusal(n, load, 5*time.Second)
	})
	testkit.ExpectFailure(t, violation, deepLoopRefusalPattern)
}

// findBulkLoadRefusal keeps concurrency plain writes outstanding on eight connections, of a node that finishes 20 in each millisecond.
func findBulkLoadRefusal(t *testing.T, concurrency int) (violation error) {
	runNodeModel(t, func(_ *testing.T, n *nodeModel) {
		load := n.addLoad(&resourceModel{shardCount: 4, baseDelay: 5 * time.Millisecond, capacity: 20}, "", 8)
		load.cost, load.isPlain, load.concurrency = 1, true, concurrency
		violation = findClosedLoopRefusal(n, load, 6*time.Second)
	})
	return violation
}

func TestBulkLoadOfUnderHalfASecondOnEightConnectionsIsNotRefused(t *testing.T) {
	t.Parallel()
	if err := findBulkLoadRefusal(t, 8000); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueBulkLoadOnEightConnectionsIsRefused(t *testing.T) {
	t.Parallel()
	testkit.ExpectFailure(t, findBulkLoadRefusal(t, 80_000), deepLoopRefusalPattern)
}

func TestClosedLoopDoesNotSustainTheOverloadOfAFlood(t *testing.T) {
	runClosedLoopShapes(t, 10, 8, 2400, func(t *testing.T, n *nodeModel, load *loadModel) {
		flood := n.addLoad(n.resources[0], "", 8)
		flood.rate = 30
		if n.runFor(2 * time.Second); flood.refusedCount == 0 || load.refusedCount == 0 {
			t.Fatalf("%d and %d refusals of the flood and the closed loop, expected some of each", flood.refusedCount, load.refusedCount)
		}
		flood.rate = 0
		n.runFor(4 * time.Second) // Early refusals last a second, and the target of a light client two more.
		if n.runFor(2 * time.Second); load.refusedCount > 0 {
			t.Errorf("%d refusals from 4 s after the flood, expected none", load.refusedCount)
		}
	})
}

// Until the node has measured its rate, it cannot tell which part of the first batches is an excess.
func TestKnownIssueExcessOfTheFirstBatchesIsRefusedLate(t *testing.T) {
	t.Parallel()
	var violation error
	runNodeModel(t, func(_ *testing.T, n *nodeModel) {
		load := n.addLoad(&resourceModel{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: 5}, "", 8)
		load.batchSize = 2000
		if n.runFor(measurementDuration); load.maxRefusalDelay > maxWriteDelay {
			violation = fmt.Errorf("slowest refusal = %v, expected at most %v", load.maxRefusalDelay, maxWriteDelay)
		}
	})
	testkit.ExpectFailure(t, violation, `^slowest refusal = 50\dms`)
}

// findFirstRefusalBehindFullPipelines runs four clients for 3 s. getBacklog describes the oldest unread write of each at a time.
// It returns the longest delay at which one of them is first refused, or 0 if none is.
func findFirstRefusalBehindFullPipelines(t *testing.T, getBacklog func(elapsed time.Duration) (delay time.Duration, backlog Backlog)) (maxDelay time.Duration) {
	synctest.Test(t, func(*testing.T) {
		controller, startTime := New(Options{}).GetAdmission(), time.Now()
		var readers sync.WaitGroup
		var delays [4]time.Duration
		for index := range delays {
			client := controller.NewClient()
			client.SetBacklogSource(func() Backlog {
				_, backlog := getBacklog(time.Since(startTime))
				return backlog
			})
			readers.Go(func() {
				time.Sleep(time.Duration(index) * time.Millisecond)
				for delays[index] == 0 && time.Since(startTime) < 3*time.Second {
					delay, _ := getBacklog(time.Since(startTime))
					arrivalTime := time.Now().Add(-delay)
					if client.WaitForPipeline(arrivalTime, func() { time.Sleep(10 * time.Millisecond) }) != nil {
						delays[index] = time.Since(arrivalTime)
					}
				}
			})
		}
		readers.Wait()
		maxDelay = max(delays[0], delays[1], delays[2], delays[3])
	})
	return maxDelay
}

func TestOnlyARisingBacklogBehindFullPipelinesIsRefusedWithin100Milliseconds(t *testing.T) {
	for name, bufferCost := range map[string]int{"large buffer": 1 << 20, "buffer that fills": 5000} {
		delay := findFirstRefusalBehindFullPipelines(t, func(elapsed time.Duration) (time.Duration, Backlog) {
			cost := 100 * (1 + int(elapsed.Milliseconds()))
			return elapsed / 2, Backlog{Cost: min(cost, bufferCost), IsTruncated: cost > bufferCost}
		})
		if delay == 0 || delay > maxWriteDelay {
			t.Errorf("open loop, %s: first refusal after %v, expected one within %v", name, delay, maxWriteDelay)
		}
	}
	delay := findFirstRefusalBehindFullPipelines(t, func(elapsed time.Duration) (time.Duration, Backlog) {
		return min(elapsed, maxBacklogDelay/2), Backlog{Cost: 5000 + 10*int(elapsed.Milliseconds()), IsTruncated: true}
	})
	if delay != 0 {
		t.Errorf("bulk load: refusal after %v, expected none", delay)
	}
}

// The node cannot start these writes before the earlier ones of their connections have finished.
func TestKnownIssueBoundedBacklogBehindFullPipelinesIsRefusedLate(t *testing.T) {
	var violation error
	delay := findFirstRefusalBehindFullPipelines(t, func(elapsed time.Duration) (time.Duration, Backlog) { return elapsed, Backlog{Cost: 5000} })
	if delay > maxWriteDelay {
		violation = fmt.Errorf("first refusal after %v, expected one within %v", delay, maxWriteDelay)
	}
	testkit.ExpectFailure(t, violation, `^first refusal after 1(\.0\d*)?s`)
}
