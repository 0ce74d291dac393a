package kv

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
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
	gate          sync.Mutex
	// isHolding is what GetLastHoldTime reports, which a test can set without closing the gate.
	isHolding, isDeposed atomic.Bool
}

func newTestHost(t *testing.T) *testHost {
	engine, err := storage.Open(t.TempDir(), storage.Options{MemoryBytes: 64 << 20})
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
	var applier sync.WaitGroup
	applier.Go(h.applyProposals)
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
		proposal.Reply, proposal.Err = h.machine.Apply(batch, multiraft.Command{Data: proposal.Command, Index: index, NeedsReply: true})
		h.gate.Lock()
		proposal.Err = errors.Join(proposal.Err, batch.Commit(storage.Applied{Index: index, Term: 1}))
		h.gate.Unlock()
		h.machine.Publish()
		proposal.Done.Complete()
	}
}

// testReplication implements Host.
type testReplication struct{ host *testHost }

func (r testReplication) Propose(proposals ...*multiraft.Proposal) {
	for _, proposal := range proposals {
		r.host.proposalCount.Add(1)
		r.host.proposals <- proposal
	}
}

func (r testReplication) Confirm(confirmations ...*multiraft.Confirmation) {
	for _, confirmation := range confirmations {
		if r.host.isDeposed.Load() {
			confirmation.Err = multiraft.ErrNotLeader
		}
		confirmation.Done.Complete()
	}
}

func (testReplication) GetServingTerm(base.GroupID) (uint64, bool) { return 1, true }
func (testReplication) Changes() <-chan struct{}                   { return nil }

func (testReplication) GetStatus(base.GroupID) (multiraft.ReplicaStatus, bool) {
	return multiraft.ReplicaStatus{}, true
}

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

func (h *testHost) countValueRecords() (count int) {
	if _, err := h.getShard(testGroup).visitValues(nil, func([]byte, record.Value, bool) bool { count++; return true }); err != nil {
		h.t.Fatal(err)
	}
	return count
}

func TestWriteBehindAStuckIntentIsRefusedAndNeverApplied(t *testing.T) {
	h := newTestHost(t)
	h.mustExecute(encodeTestPrepare(1, PrepareNoWait, 0, "SET a 1"))
	h.expect("nil", newGet("a"))
	h.expect(ErrConflict.Error(), newSet("a", "2", 0, 0))
	h.mustExecute(EncodeResolveCommand(getTestAttempt(1), 0))
	h.expect("nil", newGet("a"))
}

func TestHoldNeverRefusesAWriteThatWaitsForAnIntent(t *testing.T) {
	h := newTestHost(t)
	sequence := h.mustExecute(encodeTestPrepare(1, PrepareNoWait, 0, "SET a 1")).Number
	h.isHolding.Store(true)
	wait := h.start(newIncrement("a", 1))
	time.Sleep(2 * conflictTimeout)
	h.mustExecute(EncodeResolveCommand(getTestAttempt(1), sequence))
	if actual := wait(); actual != "2" {
		t.Errorf("result = %q, expected 2", actual)
	}
}

func TestReadOfAnOverdueKeyNeverWaitsForTheGate(t *testing.T) {
	h := newTestHost(t)
	h.Close() // Without the timer, only the read can advance the clock.
	h.expect("OK", newSet("a", "1", FlagExpireAfter, 1))
	time.Sleep(5 * time.Millisecond)
	h.gate.Lock()
	wait := h.start(newGet("a"))
	h.isHolding.Store(true)
	if actual := wait(); actual != "1" {
		t.Errorf("read that a hold interrupted = %q, expected 1", actual)
	}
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
	if _, keys, err := h.Scan(1, 0, nil, 10); err == nil {
		t.Errorf("scan = %q, expected an error", keys)
	}
}

func TestExpiredKeysAreReclaimedAndThenTheShardIsIdle(t *testing.T) {
	h := newTestHost(t)
	operations := []Operation{newSet("persistent", "1", 0, 0), newSet("later", "1", FlagExpireAfter, 3_600_000)}
	for index := range 3 * maxChunkCount {
		operations = append(operations, newSet(fmt.Sprint(index), "1", FlagExpireAfter, 20))
	}
	h.start(operations...)()
	local := h.getShard(testGroup)
	for deadline := time.Now().Add(time.Minute); local.getEarliestExpiry() <= time.Now().UnixMilli()+60_000; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d records remain, expected 2", h.countValueRecords())
		}
	}
	time.Sleep(tickInterval)
	proposalCount := h.proposalCount.Load()
	time.Sleep(5 * tickInterval)
	if recordCount, idleCount := h.countValueRecords(), h.proposalCount.Load()-proposalCount; recordCount != 2 || idleCount != 0 {
		t.Errorf("records = %d and idle proposals = %d, expected 2 and 0", recordCount, idleCount)
	}
}

func TestScanReturnsEveryStableKeyInBoundedCalls(t *testing.T) {
	h := newTestHost(t)
	const keyCount, count = 1000, 7
	var operations []Operation
	for index := range keyCount {
		// Half of the keys share a slot, which also has a long run of other records.
		operations = append(operations, newSet(fmt.Sprintf("%sstable:%d", []string{"", "{t1}"}[index%2], index), "v", 0, 0))
		id := fmt.Appendf(nil, "{t1}stable:id:%d", index)
		h.mustExecute(EncodeDecideCommand(id, &record.Transaction{Outcome: record.OutcomeCommitted, Attempt: getTestAttempt(1).Attempt}))
	}
	h.start(operations...)()
	if total, err := h.CountKeys(t.Context(), 1); total != keyCount || err != nil {
		t.Errorf("key count = %d, %v, expected %d", total, err, keyCount)
	}
	seen := map[string]bool{}
	for cursor, callCount := uint64(0), 0; cursor != 0 || callCount == 0; callCount++ {
		if callCount%101 == 100 {
			h.cursors.take(cursor) // As after an eviction.
		}
		var keys [][]byte
		var err error
		if cursor, keys, err = h.Scan(1, cursor, []byte("*stable:*"), count); err != nil || len(keys) > count || cursor >= 1<<53 || callCount > 2*keyCount {
			t.Fatalf("call %d = cursor %d, %d keys, %v", callCount, cursor, len(keys), err)
		}
		for _, key := range keys {
			seen[string(key)] = true
		}
		h.start(newSet(fmt.Sprint("{t1}other:", callCount), "v", 0, 0), newMultiKey(CodeDelete, fmt.Sprint("{t1}other:", callCount-3)))()
	}
	if len(seen) != keyCount {
		t.Errorf("distinct keys = %d, expected %d", len(seen), keyCount)
	}
}

func TestCursorTableIsBoundedAndKeepsASlowScan(t *testing.T) {
	var table cursorTable
	slow := table.add([]byte("\x00\x05slow"))
	for range 100_000 {
		table.take(table.add([]byte("\x00\x01fast")))
	}
	if slot, key := table.take(slow); slot != 5 || string(key) != "\x00\x05slow" {
		t.Errorf("slow cursor = slot %d and %q, expected its own position", slot, key)
	}
	for range 1000 {
		table.add(make([]byte, MaxKeyBytes))
	}
	if table.byteCount > maxCursorBytes || len(table.elements) != table.order.Len() {
		t.Errorf("table has %d bytes and %d cursors, expected at most %d bytes", table.byteCount, len(table.elements), maxCursorBytes)
	}
}

func TestPatterns(t *testing.T) {
	for _, test := range []struct {
		pattern, text string
		isMatch       bool
	}{
		{"", "", true}, {"", "a", false}, {"*", "", true}, {"a*b*c", "aXbXbc", true}, {"a*b", "abX", false},
		{"h?llo", "hello", true}, {"h[ae]llo", "hallo", true}, {"h[^e]llo", "hello", false}, {"[z-a]", "m", true},
		{`\*`, "*", true}, {`\*`, "a", false}, {`[\]]`, "]", true}, {"[ab", "b", true}, {"[]", "a", false}, {`a\`, `a\`, true},
		{strings.Repeat("a*", 40) + "b", strings.Repeat("a", 200), false},
	} {
		stepCount := 0
		if actual := matchPattern([]byte(test.pattern), []byte(test.text), &stepCount); actual != test.isMatch || stepCount > 1000 {
			t.Errorf("match(%q, %q) = %t in %d steps, expected %t", test.pattern, test.text, actual, stepCount, test.isMatch)
		}
	}
}
