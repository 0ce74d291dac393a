package kv

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

func TestReadProbesAnIntentThatALaterWriteMayDependOn(t *testing.T) {
	for name, writeLater := range map[string]func(*replicaPair){
		"direct write": func(p *replicaPair) { p.act("committed", 2, ActionWrite, "INCRBY a 1") },
		"logged commit": func(p *replicaPair) {
			p.act("prepared", 2, ActionPrepare, "INCRBY a 1")
			p.commit(2)
		},
		"commit in memory": func(p *replicaPair) {
			p.act("prepared", 2, ActionPrepare, "INCRBY a 1")
			p.replica.StoreOutcome(getTestAttempt(2), true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newReplicaPair(t)
			p.act("prepared", 1, ActionPrepare, "INCRBY a -1")
			p.expectRead("nil", "a")
			p.expectRead("nil nil?", "a b")
			writeLater(p)
			p.act("prepared", 3, ActionPrepare, "INCRBY a 5")
			p.expectRead("1?", "a")
		})
	}
}

// probeFunc implements TransactionHandler.
type probeFunc func(intents []Pending) (hasCommit bool, err error)

func (probeFunc) HandleEvents(base.GroupID, Events) {}

func (f probeFunc) Probe(_ base.GroupID, intents []Pending, done func(bool, error)) { done(f(intents)) }

func TestReadProbesAnIntentThatACutMayHave(t *testing.T) {
	h := newTestHost(t)
	h.SetTransactionHandler(probeFunc(func([]Pending) (bool, error) { return false, ErrUndecided }))
	h.mustExecute(encodeTestAction(1, ActionPrepare, "SET a 1"))
	h.expect("nil", newGet("a"))
	h.isHolding.Store(true)
	h.expect(ErrUndecided.Error(), newGet("a"))
	if count, err := h.CountKeys(t.Context(), 1); count != 0 || err != nil {
		t.Errorf("key count = %d, %v, expected 0 without a probe", count, err)
	}
}

func TestIntentIsOutsideCutsUntilABarrier(t *testing.T) {
	h, isOutsideCuts := newTestHost(t), false
	h.SetTransactionHandler(probeFunc(func(intents []Pending) (bool, error) {
		isOutsideCuts = intents[0].IsOutsideCuts
		return false, nil
	}))
	h.mustExecute(encodeTestAction(1, ActionPrepare, "SET {a}1 1"))
	for _, isHolding := range []bool{false, true} {
		h.isHolding.Store(isHolding)
		h.expect("[nil nil]", newMultiKey(CodeMultiGet, "{a}1 {a}2"))
		if isOutsideCuts == isHolding {
			t.Errorf("IsOutsideCuts = %t with isHolding = %t, expected the opposite", isOutsideCuts, isHolding)
		}
	}
}

func TestGetNeedsNoProbeOfAnIntentThatKeepsTheValue(t *testing.T) {
	h := newTestHost(t)
	h.SetTransactionHandler(probeFunc(func([]Pending) (bool, error) { return false, ErrUndecided }))
	h.expect("OK OK", newSet("a", "1", 0, 0), newSet("b", "1", 0, 0))
	h.mustExecute(encodeTestAction(1, ActionPrepare, "SET a 1 SET b 2"))
	h.isHolding.Store(true)
	h.expect("1", newGet("a"))
	h.expect(ErrUndecided.Error(), newOperation(CodeTTL, "a"))
	h.expect(ErrUndecided.Error(), newGet("b"))
}

// Each probe finds a commit, and meanwhile another intent is granted unless a read hold delays it.
func TestPlainReadFinishesOnBusyKeys(t *testing.T) { checkReadOfBusyKeys(t, 0) }

func TestPlainReadFinishesOnBusyKeysWithSlowProbes(t *testing.T) {
	checkReadOfBusyKeys(t, 100*time.Millisecond)
}

func checkReadOfBusyKeys(t *testing.T, probeDuration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		h, number := newTestHost(t), 1
		replica := h.GetReplica(testGroup)
		encodePrepare := func() []byte { return encodeTestAction(number, ActionPrepare, "INCRBY {a}1 1") }
		h.SetTransactionHandler(probeFunc(func(intents []Pending) (bool, error) {
			time.Sleep(probeDuration)
			replica.StoreOutcome(intents[0].Key, true)
			if number++; number < 100 && replica.FindReadHold(encodePrepare()) == 0 {
				h.proposeAndIgnore(testGroup, encodePrepare())
				synctest.Wait()
			}
			return true, nil
		}))
		h.mustExecute(encodePrepare())
		h.expect("[2 nil]", newMultiKey(CodeMultiGet, "{a}1 {a}2"))
		if holdNumber := replica.FindReadHold(encodePrepare()); holdNumber != 0 {
			t.Errorf("read hold %d remains after the read", holdNumber)
		}
	})
}

// cuttingStore starts a cut during the first view.
type cuttingStore struct{ *replicaPair }

func (s cuttingStore) View(read func(storage.Reader) error) error {
	s.leader.values.cutClock.CompareAndSwap(nil, new(cutClock))
	return s.replicaPair.View(read)
}

func TestReadSessionReportsAChangeAcrossTheStartOfACut(t *testing.T) {
	p := newReplicaPair(t)
	session := p.replica.OpenReadSession([][]byte{[]byte("a")})
	defer session.Close()
	if _, err := session.Read(0, 100, true); err != nil {
		t.Fatal(err)
	}
	for _, value := range []string{"1", "2"} {
		p.expect("OK", newSet("a", value, 0, 0))
		if read, err := session.Read(0, 100, true); err != nil || !read.IsChanged {
			t.Fatalf("read after SET a %s = %+v, %v, expected a change", value, read, err)
		}
		p.replica.store = cuttingStore{p}
	}
}

func TestPlainWritePassesAReadHoldUnlessTheReadIsStarving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		session := h.GetReplica(testGroup).OpenReadSession([][]byte{[]byte("a")})
		session.StartHold()
		h.expect("1", newIncrement("a", 1))
		session.MarkStarving()
		h.expect(ErrConflict.Error(), newIncrement("a", 1))
		session.Close()
		h.expect("2", newIncrement("a", 1))
	})
}

func TestStalledIntentFailsNoOtherReadOfItsPipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, probeErrors := newTestHost(t), []error{ErrUndecided, nil}
		h.SetTransactionHandler(probeFunc(func([]Pending) (hasCommit bool, err error) {
			err, probeErrors = probeErrors[0], probeErrors[1:]
			return false, err
		}))
		h.mustExecute(encodeTestAction(1, ActionPrepare, "SET {a}1 1"))
		h.mustExecute(encodeTestAction(2, ActionPrepare, "SET {b}1 1"))
		newRead := func(keys string) *Request {
			return &Request{Group: testGroup, Operations: []Operation{newMultiKey(CodeMultiGet, keys)}, Done: multiraft.CompleterFunc(func() {})}
		}
		stalled, healthy := newRead("{a}1 {a}2"), newRead("{b}1 {b}2")
		h.Submit(stalled, healthy)
		synctest.Wait()
		if stalled.Err == nil || healthy.Err != nil {
			t.Errorf("errors = %v and %v, expected one for the first read only", stalled.Err, healthy.Err)
		}
	})
}
