package kv

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// testHost leads one shard without replication. Its gate can be held without a timeout.
type testHost struct {
	*Service
	t       *testing.T
	stored  *storage.Group
	machine multiraft.StateMachine

	proposals     chan *multiraft.Proposal
	proposalCount atomic.Int64
	// lacksDigests makes each EXEC that of a cluster without base.FeatureExecDigests.
	lacksDigests bool
	// isFollower makes the node serve nothing, but lets it log a forwarded command.
	isFollower atomic.Bool
	term       atomic.Uint64
	gate       sync.Mutex
	// isHolding is what GetLastHoldTime reports, which a test can set without closing the gate.
	isHolding, isDeposed atomic.Bool
	maxTimeLagMillis     atomic.Int64
	refusesProposals     atomic.Bool
	// reportsUnknown makes applied proposals end as if they had timed out before their commit.
	reportsUnknown atomic.Bool
	holdCount      atomic.Uint64
	// beforeConfirmation runs once, at the start of the next quorum check.
	beforeConfirmation atomic.Pointer[func()]
}

func newTestHost(t *testing.T) *testHost {
	engine, err := storage.Open(t.TempDir(), storage.Options{MemoryBytes: 64 << 20, GetExpiry: record.GetExpiry})
	if err != nil {
		t.Fatal(err)
	}
	h := &testHost{Service: NewService(Config{Engine: engine, GetShardCount: func() int { return 1 }}), t: t, proposals: make(chan *multiraft.Proposal, 1024)}
	if h.stored, err = engine.OpenGroup(testGroup); err == nil {
		h.machine, err = h.OpenStateMachine(testGroup, testkit.MapStore{})
	}
	if err != nil {
		t.Fatal(err)
	}
	h.term.Store(1)
	var applier sync.WaitGroup
	applier.Go(h.applyProposals)
	h.SetTransactionHandler(probeFunc(func([]Pending) (bool, error) { return false, nil }))
	h.Start(testReplication{h})
	t.Cleanup(func() {
		h.Close()
		h.proposals <- nil
		applier.Wait()
		_ = engine.Close()
	})
	return h
}

func (h *testHost) applyProposals() {
	for index := uint64(1); ; index++ {
		proposal := <-h.proposals
		if proposal == nil {
			return
		}
		batch := h.stored.NewBatch()
		proposal.Reply, proposal.Err = h.machine.Apply(batch, multiraft.Command{Data: proposal.Command, Index: index, Term: h.term.Load(), NeedsReply: true})
		h.gate.Lock()
		proposal.Err = errors.Join(proposal.Err, batch.Commit(storage.Applied{Index: index, Term: h.term.Load()}))
		h.gate.Unlock()
		h.machine.Publish()
		if h.reportsUnknown.Load() {
			proposal.Reply, proposal.Err = nil, multiraft.ErrUnknown
		}
		proposal.Done.Complete()
	}
}

// testReplication implements Host.
type testReplication struct{ host *testHost }

func (r testReplication) Propose(proposals ...*multiraft.Proposal) {
	for _, proposal := range proposals {
		r.host.proposalCount.Add(1)
		if r.host.refusesProposals.Load() {
			proposal.Err = multiraft.ErrNotProposed
			proposal.Done.Complete()
			continue
		}
		r.host.proposals <- proposal
	}
}

func (r testReplication) Confirm(confirmations ...*multiraft.Confirmation) {
	if run := r.host.beforeConfirmation.Swap(nil); run != nil {
		(*run)()
	}
	for _, confirmation := range confirmations {
		if r.host.isDeposed.Load() {
			confirmation.Err = multiraft.ErrNotLeader
		}
		confirmation.Done.Complete()
	}
}

func (r testReplication) GetServingTerm(base.GroupID) (uint64, bool) {
	return r.host.term.Load(), !r.host.isFollower.Load()
}
func (testReplication) GetTimeMillis(base.GroupID) (int64, bool) { return time.Now().UnixMilli(), true }
func (testReplication) Changes() <-chan struct{}                 { return nil }

func (testReplication) GetStatus(base.GroupID) (multiraft.ReplicaStatus, bool) {
	return multiraft.ReplicaStatus{Replica: base.NewReplicaID(1, 1)}, true
}

func (r testReplication) GetMaxTimeLagMillis(base.GroupID) int64 {
	return r.host.maxTimeLagMillis.Load()
}

func (r testReplication) GetHoldCount() uint64 { return r.host.holdCount.Load() }

func (r testReplication) GetLastHoldTime() time.Time {
	if r.host.isHolding.Load() {
		return time.Now()
	}
	return time.Time{}
}

// start returns a function that waits for the formatted replies, or the error text.
func (h *testHost) start(operations ...Operation) (wait func() string) {
	done := make(chan struct{})
	request := &Request{Group: testGroup, Operations: operations, Done: multiraft.CompleterFunc(func() { close(done) })}
	h.Submit(request)
	return func() string {
		if <-done; request.Err != nil {
			return request.Err.Error()
		}
		return formatReplies(request.Replies)
	}
}

func (h *testHost) expect(expected string, operations ...Operation) {
	h.t.Helper()
	if actual := h.start(operations...)(); actual != expected {
		h.t.Fatalf("result = %q, expected %q", actual, expected)
	}
}

func (h *testHost) mustExecute(command []byte) Result {
	result, err := h.Execute(testGroup, command)
	if err != nil {
		h.t.Fatal(err)
	}
	return result
}

func TestWriteBehindAStuckIntentIsRefusedAndNeverApplied(t *testing.T) {
	h := newTestHost(t)
	h.mustExecute(encodeTestAction(1, ActionPrepare, "SET a 1"))
	h.expect("nil", newGet("a"))
	h.expect(ErrConflict.Error(), newSet("a", "2", 0, 0))
	h.mustExecute(encodeTestAction(1, ActionAbort, ""))
	h.expect("nil", newGet("a"))
}

// A write that waits for something other than the barrier is refused within its 100 ms, barrier or not.
func TestWriteBehindAnIntentIsRefusedInTimeNearABarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.mustExecute(encodeTestAction(1, ActionPrepare, "SET a 1"))
		h.isHolding.Store(true)
		startTime := time.Now()
		h.expect(ErrConflict.Error(), newIncrement("a", 1))
		if elapsed := time.Since(startTime); elapsed < 80*time.Millisecond || elapsed > 100*time.Millisecond {
			t.Errorf("the write was refused after %v, expected 80 to 100 ms", elapsed)
		}
	})
}

func TestReadOfAnOverdueKeyNeverWaitsForTheGate(t *testing.T) {
	h := newTestHost(t)
	h.Close() // Without the timer, only the read can advance the clock.
	h.expect("OK", newSet("a", "1", FlagExpireAfter, 1))
	time.Sleep(5 * time.Millisecond)
	h.gate.Lock()
	time.AfterFunc(10*time.Millisecond, func() { h.isHolding.Store(true) })
	h.expect("1", newGet("a")) // The hold interrupts this read, and precedes the next.
	h.expect("1", newGet("a"))
	h.isHolding.Store(false)
	h.gate.Unlock()
	h.expect("nil", newGet("a"))
}

func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	h := newTestHost(t)
	h.expect("OK", newSet("a", "1", 0, 0))
	h.isDeposed.Store(true)
	h.expect(multiraft.ErrNotLeader.Error(), newGet("a"))
}

// recordID stores a transaction record for id.
func (h *testHost) recordID(id []byte) {
	h.mustExecute(AppendAction(nil, &Action{Kind: ActionExecute, ID: id, Key: NewAttemptKey(id, record.Attempt{}, 1)}))
}
