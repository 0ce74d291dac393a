package pace

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// assertCountersAreZero checks every sum to which a client of a contributes.
func assertCountersAreZero(t *testing.T, a *AdmissionController) {
	t.Helper()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	counters := map[string]int{
		"clientCost": a.clientCost, "backlogCost": a.backlogCost, "unpipelinedCost": a.unpipelinedCost,
		"activeUserCount": a.activeUserCount, "waiterCount": a.contention.waiterCount,
	}
	for name, user := range a.users {
		counters["activeClientCount of "+name] = user.activeClientCount
	}
	for name, value := range counters {
		if value != 0 {
			t.Errorf("%s = %d, expected 0", name, value)
		}
	}
	windows := append([]*window{&a.node}, a.shards[:]...)
	for _, peer := range a.peers {
		windows = append(windows, peer)
	}
	for _, w := range windows {
		if w != nil && (w.cost != 0 || w.writeCount != 0 || w.waiters.Len() != 0 || w.bytes.cost != 0 || w.bytes.byteCount != 0) {
			t.Errorf("window %d: cost = %d, writeCount = %d, waiters = %d, bytes = %+v; expected 0", w.rank, w.cost, w.writeCount, w.waiters.Len(), w.bytes)
		}
	}
}

func TestBacklogCountsOnlyWhileItsClientWritesOrWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, permit := New(Options{}).GetAdmission(), new(Permit)
		client := controller.NewClient()
		client.SetBacklogSource(func() Backlog { return Backlog{Cost: 1000} })
		if !client.TryAdmit(permit, &Write{Cost: 1}) {
			t.Fatal("the first write has no room")
		}
		if err := client.WaitForPipeline(time.Now(), func() { permit.Finish(true) }); err != nil {
			t.Fatal(err)
		}
		assertCountersAreZero(t, controller)
		if !client.TryAdmit(permit, &Write{Cost: 1}) || controller.backlogCost != 999 {
			t.Errorf("backlogCost = %d during the next write, expected 999", controller.backlogCost)
		}
		permit.Finish(true)
		assertCountersAreZero(t, controller)
	})
}

// runRandomConnection calls client as a connection does, and stops after a random step, as an aborted one does.
func runRandomConnection(client *Client, random *rand.Rand) {
	var writes sync.WaitGroup
	defer writes.Wait()
	backlog := Backlog{Cost: random.IntN(20_000), IsTruncated: random.IntN(2) == 0}
	client.SetBacklogSource(func() Backlog { return backlog })
	for range 1 + random.IntN(60) {
		write, permit := &Write{Cost: 1 + random.IntN(maxCost), ByteCount: random.IntN(1 << 16), IsPlain: random.IntN(2) == 0, NodeCount: 3}, new(Permit)
		for range 1 + random.IntN(3) {
			write.AddShard(base.ShardID(random.IntN(4)), base.NodeID(random.IntN(3)))
		}
		delay, outcome := time.Duration(random.IntN(400))*time.Millisecond, random.IntN(4)
		endWrite := func() {
			time.Sleep(delay)
			if outcome == 0 {
				permit.Cancel()
			}
			permit.Finish(outcome > 1)
		}
		switch step := random.IntN(12); {
		case step == 0:
			client.SetUser([]string{"payments", "reports"}[random.IntN(2)])
		case step == 1:
			_ = client.WaitForPipeline(time.Now(), writes.Wait)
		case step == 2: // A deferred transaction asks from another goroutine, and reserves no credit.
			writes.Go(func() {
				if client.Admit(permit, write, time.Now(), 0) == nil {
					endWrite()
				}
			})
		case client.TryAdmit(permit, write):
			writes.Go(endWrite)
		case client.Admit(permit, write, time.Now(), random.IntN(4096)) == nil:
			writes.Go(endWrite)
			client.ReleaseCredit()
		}
	}
}

func TestCountersReturnToZeroAfterRandomConnections(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			controller := New(Options{}).GetAdmission()
			var connections sync.WaitGroup
			for index := range uint64(40) {
				connections.Go(func() { runRandomConnection(controller.NewClient(), rand.New(rand.NewPCG(seed, index))) })
			}
			connections.Wait()
			assertCountersAreZero(t, controller)
		})
	}
}
