package pace

import (
	"testing"
	"time"
)

func TestBulkLoadOfLargeWritesStaysWithinTheQueueCapacity(t *testing.T) {
	t.Parallel()
	const shardBytes, nodeBytes, writeBytes = 8 << 20, 16 << 20, 10_000
	for shardCount, maxBytes := range map[int]int{1: shardBytes, 30: nodeBytes} {
		runNodeModel(t, func(t *testing.T, n *nodeModel) {
			n.pacer.GetAdmission().SetQueueCapacity(shardBytes, nodeBytes)
			resource := &resourceModel{shardCount: shardCount, baseDelay: 5 * time.Millisecond, capacity: 15}
			load := n.addLoad(resource, "", maxBulkClientCount)
			load.cost, load.byteCount, load.isPlain, load.concurrency = ComputeWriteCost(1, writeBytes), writeBytes, true, 15_000
			finishedCount := 0
			for range 200 {
				n.runFor(10 * time.Millisecond)
				finishedCount += len(load.delays)
				if byteCount := len(resource.queue) * writeBytes; byteCount > maxBytes*3/2 || load.refusedCount > 0 {
					t.Fatalf("%d shards: %d bytes in progress and %d refusals, expected at most %d and 0", shardCount, byteCount, load.refusedCount, maxBytes*3/2)
				}
			}
			if minCount := resource.capacity * 2000 * 95 / 100; finishedCount < minCount {
				t.Errorf("%d shards: finished count = %d, expected at least %d", shardCount, finishedCount, minCount)
			}
		})
	}
}

func TestFinishedAndRefusedWritesLeaveNoBytesInAWindow(t *testing.T) {
	controller := New(Options{}).GetAdmission()
	controller.SetQueueCapacity(8<<20, 16<<20)
	write := Write{Cost: maxCost, ByteCount: 1 << 20}
	write.AddShard(1, 0)
	permits := make([]Permit, 100)
	admittedCount := 0
	for index := range permits {
		if controller.NewClient().Admit(&permits[index], &write, time.Now().Add(-time.Second), 0) == nil {
			admittedCount++
		}
	}
	for index := range permits {
		permits[index].Finish(true)
	}
	if admittedCount == 0 || admittedCount == len(permits) {
		t.Errorf("admitted count = %d, expected some of %d", admittedCount, len(permits))
	}
	for _, w := range []*window{&controller.node, controller.shards[1]} {
		if w.bytes.cost != 0 || w.bytes.byteCount != 0 {
			t.Errorf("byteLimit of window %d = %+v, expected no cost and no bytes", w.rank, w.bytes)
		}
	}
}

func TestQueueCapacityCausesNoRefusalOfAClosedLoopOnManyConnections(t *testing.T) {
	t.Parallel()
	const writeBytes = 10_000
	runNodeModel(t, func(t *testing.T, n *nodeModel) {
		n.pacer.GetAdmission().SetQueueCapacity(1<<20, 2<<20)
		load := n.addLoad(&resourceModel{shardCount: 1, baseDelay: 5 * time.Millisecond, capacity: 2}, "", 8)
		load.cost, load.byteCount, load.isPlain, load.concurrency = ComputeWriteCost(1, writeBytes), writeBytes, true, 380
		if err := findClosedLoopRefusal(n, load, 3*time.Second); err != nil {
			t.Error(err)
		}
	})
}
