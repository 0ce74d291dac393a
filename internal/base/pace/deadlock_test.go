package pace

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func newTransfer(shards ...base.ShardID) *Write {
	write := &Write{Cost: TransferCost, NodeCount: 3}
	for _, shard := range shards {
		write.AddShard(shard, 0)
	}
	return write
}

// fillShard lowers the limit of shard to one transfer, and returns the permit that occupies it.
func fillShard(controller *AdmissionController, shard base.ShardID) *Permit {
	permit := new(Permit)
	controller.NewClient().TryAdmit(permit, newTransfer(shard))
	controller.shards[shard].limit, controller.shards[shard].limitEndTime = TransferCost, controller.getTime()+time.Hour
	return permit
}

// startAdmission runs Admit for a pipelined write, which finishes at once. The channel receives the result.
func startAdmission(client *Client, write *Write) <-chan error {
	result := make(chan error, 1)
	go func() {
		var permit Permit
		err := client.Admit(&permit, write, time.Now(), TransferCost)
		client.ReleaseCredit()
		permit.Cancel()
		result <- err
	}()
	synctest.Wait()
	return result
}

func expectAdmission(t *testing.T, result <-chan error, timeout time.Duration, expectedErr error) {
	t.Helper()
	select {
	case err := <-result:
		if !errors.Is(err, expectedErr) {
			t.Errorf("error = %v, expected %v", err, expectedErr)
		}
	case <-time.After(timeout):
		t.Fatalf("Admit has not returned after %v", timeout)
	}
}

// The reader of a connection and its submitter of deferred calls share one Client.
func TestWritesThatListShardsInOppositeOrdersDoNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Options{}).GetAdmission()
		first, second, client := fillShard(controller, 1), fillShard(controller, 2), controller.NewClient()
		forward, backward := startAdmission(client, newTransfer(1, 2)), startAdmission(client, newTransfer(2, 1))
		first.Cancel()
		second.Cancel()
		expectAdmission(t, forward, time.Millisecond, nil)
		expectAdmission(t, backward, time.Millisecond, nil)
	})
}

func TestWaitOfABulkLoadHasADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Options{}).GetAdmission()
		client := fillShard(controller, 1).client
		expectAdmission(t, startAdmission(client, newTransfer(1)), 2100*time.Millisecond, ErrOverloaded)
	})
}

func TestEndOfAPauseAdmitsAWaitingWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Options{}).GetAdmission()
		fillShard(controller, 1).Cancel()
		controller.shards[1].pauseEndTime = 5 * time.Millisecond
		expectAdmission(t, startAdmission(controller.NewClient(), newTransfer(1)), 20*time.Millisecond, nil)
	})
}

func TestRefusedWriteLeavesNoCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Options{}).GetAdmission()
		first, client := fillShard(controller, 1), controller.NewClient()
		fillShard(controller, 2)
		time.AfterFunc(time.Millisecond, func() {
			controller.mutex.Lock()
			controller.shards[1].limit = initialLimit
			controller.mutex.Unlock()
			first.Cancel()
		})
		err := client.Admit(new(Permit), newTransfer(1, 2), time.Now(), 100*TransferCost)
		if cost := controller.shards[1].cost; !errors.Is(err, ErrOverloaded) || cost != 0 {
			t.Errorf("error = %v, and the first shard has a cost of %d; expected ErrOverloaded and 0", err, cost)
		}
	})
}

func TestRoundRaisesALimitToItsFloor(t *testing.T) {
	w := window{limit: 1}
	w.addSample(time.Second, time.Second, minQueueDelay)
	if w.endRound(time.Second, minQueueDelay, bounds{minLimit: minNodeLimit, maxBaseDelay: maxBaseDelay}); w.limit != minNodeLimit {
		t.Errorf("limit = %v, expected %d", w.limit, minNodeLimit)
	}
}
