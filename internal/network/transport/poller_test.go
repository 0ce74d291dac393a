package transport

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// startPolling starts the poller of transport as if the process were busy.
func startPolling(transport *Transport) {
	transport.poller.isBusy.Store(true)
	transport.PrioritizeBarrierLane(time.Hour)
}

func TestPollerAndReaderShareAConnectionInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		sender, receiver := network.startNode(1), network.startNode(2)
		messages := collectMessages(receiver, LaneBarrier)
		mustWarm(t, sender, LaneBarrier, 2)
		var pollers sync.WaitGroup
		var isDone atomic.Bool
		defer pollers.Wait()
		defer isDone.Store(true)
		startPolling(receiver)
		defer receiver.PrioritizeBarrierLane(0)
		pollers.Go(func() {
			for !isDone.Load() {
				receiver.poller.poll()
				runtime.Gosched()
			}
		})
		// The larger messages arrive in parts, so either goroutine resumes the other's frame.
		buildPayload := func(index int) []byte {
			return bytes.Repeat([]byte{byte(index)}, []int{0, 30, 40 << 10, 1 << 20}[index%4])
		}
		const messageCount = 100
		for index := range messageCount {
			sender.Send(LaneBarrier, 2, buildPayload(index))
		}
		for index := range messageCount {
			if payload, expected := receiveValue(t, messages), buildPayload(index); !bytes.Equal(payload, expected) {
				t.Fatalf("message %d has %d bytes, expected %d bytes of value %d", index, len(payload), len(expected), index)
			}
		}
	})
}

func TestPollerHandlesMessagesWhileEveryProcessorIsBusy(t *testing.T) {
	network := &testNetwork{TB: t}
	sender, receiver := network.startNode(1), network.startNode(2)
	isPolled := make(chan bool, 1)
	receiver.Receive(LaneBarrier, func(base.NodeID, []byte) {
		stack := make([]byte, 4096)
		isPolled <- bytes.Contains(stack[:runtime.Stack(stack, false)], []byte("(*poller).poll"))
	})
	mustWarm(t, sender, LaneBarrier, 2)
	defer saturateProcessors()()
	startPolling(receiver)
	defer receiver.PrioritizeBarrierLane(0)
	const messageCount = 100
	for delayedCount, deadline := 0, time.Now().Add(testTimeout); delayedCount < messageCount && time.Now().Before(deadline); {
		sendTime := time.Now()
		if sender.Send(LaneBarrier, 2, nil); receiveValue(t, isPolled) {
			return
		}
		// While the kernel preempts the thread with the busy goroutines, the reader is faster than the poller.
		if time.Since(sendTime) > pollInterval {
			delayedCount++
		}
	}
	t.Errorf("the poller handled no message, expected it to handle one of %d that wait longer than %v", messageCount, pollInterval)
}

// saturateProcessors keeps the run queues of two processors filled with goroutines that run for 100 µs at a time.
func saturateProcessors() (stop func()) {
	previousCount := runtime.GOMAXPROCS(2)
	var workers sync.WaitGroup
	var isDone atomic.Bool
	for range 32 {
		workers.Go(func() {
			for !isDone.Load() {
				for startTime := time.Now(); time.Since(startTime) < 100*time.Microsecond; {
				}
				runtime.Gosched()
			}
		})
	}
	return func() {
		isDone.Store(true)
		workers.Wait()
		runtime.GOMAXPROCS(previousCount)
	}
}

// BenchmarkRoundTripInABusyProcess measures the barrier lane while every processor has runnable goroutines.
func BenchmarkRoundTripInABusyProcess(b *testing.B) {
	for _, name := range []string{"ordinary", "prioritized"} {
		b.Run(name, func(b *testing.B) {
			network := &testNetwork{TB: b}
			client, server := network.startNode(1), network.startNode(2)
			server.Receive(LaneBarrier, func(from base.NodeID, payload []byte) { server.Send(LaneBarrier, from, payload) })
			replies := collectMessages(client, LaneBarrier)
			mustWarm(b, client, LaneBarrier, 2)
			defer saturateProcessors()()
			for _, transport := range []*Transport{client, server} {
				if name == "prioritized" {
					startPolling(transport)
					defer transport.PrioritizeBarrierLane(0)
				}
			}
			for b.Loop() {
				client.Send(LaneBarrier, 2, nil)
				<-replies
			}
		})
	}
}
