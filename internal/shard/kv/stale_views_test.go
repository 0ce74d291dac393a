package kv

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// holdDuringNextCheck makes the next quorum check apply commands, and then begin a hold, as a late leader does.
func (h *testHost) holdDuringNextCheck(commands ...[]byte) {
	h.beforeConfirmation.Store(new(func() {
		for _, command := range commands {
			h.mustExecute(command)
		}
		h.isHolding.Store(true)
		h.RecordMarks(h.holdCount.Add(1))
	}))
}

func encodeTestSet(key, value string) []byte {
	return appendCheckedCommand(nil, nil, 0, []Operation{newSet(key, value, 0, 0)}, nil)
}

// runRead returns the formatted replies of the request that submit starts, or the error text.
func (h *testHost) runRead(successors SuccessorFinder, submit func(*Request)) string {
	done := make(chan struct{})
	request := &Request{Group: testGroup, Successors: successors, Done: multiraft.CompleterFunc(func() { close(done) })}
	submit(request)
	if <-done; request.Err != nil {
		return request.Err.Error()
	}
	return formatReplies(request.Replies)
}

// submitGet overwrites the key afterwards, as the reader of a connection does.
func (h *testHost) submitGet(request *Request) {
	request.Operations = []Operation{newGet("{t}a")}
	h.Submit(request)
	clear(request.Operations[0].Key)
}

func (h *testHost) expectAgreement(expected bool) {
	h.t.Helper()
	if actual := h.WaitForReads(h.t.Context(), h.holdCount.Load()); actual != expected {
		h.t.Errorf("WaitForReads = %t, expected %t", actual, expected)
	}
}

func TestReadShowsWhatItsLeaderAppliedBeforeALateHold(t *testing.T) {
	for name, submit := range map[string]func(*testHost, *Request){
		"GET": (*testHost).submitGet,
		"MGET": func(h *testHost, request *Request) {
			request.Operations = []Operation{{Code: CodeMultiGet, Keys: [][]byte{[]byte("{t}a"), []byte("{t}b")}}}
			h.Submit(request)
		},
		"PREFIXSCAN": func(h *testHost, request *Request) {
			prefix := []byte("{t}")
			h.SubmitPrefixScan(MaxReplyBytes, request, PrefixScan{Prefix: prefix, Count: 10})
			clear(prefix)
		},
		"TXNSTATUS": func(h *testHost, request *Request) {
			h.SubmitTransactionStatus(request, newTestAction(1, ActionExecute, "").ID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHost(t)
			read := func() string { return h.runRead(nil, func(request *Request) { submit(h, request) }) }
			before := read()
			h.holdDuringNextCheck(encodeTestAction(1, ActionExecute, "SET {t}a 1"))
			if during, after := read(), read(); during != after || during == before {
				t.Errorf("reply = %q, expected %q and not %q", during, after, before)
			}
			h.expectAgreement(true)
		})
	}
}

func TestListingShowsWhatItsLeaderAppliedBeforeALateHold(t *testing.T) {
	h := newTestHost(t)
	h.holdDuringNextCheck(encodeTestSet("a", "1"))
	if page, err := h.ScanKeys(KeyScan{Groups: []base.GroupID{testGroup}, EndSlot: base.SlotCount, Count: 10}); len(page.Keys) != 1 || err != nil {
		t.Errorf("keys = %q, %v, expected [a]", page.Keys, err)
	}
	h.holdDuringNextCheck(encodeTestSet("b", "1"))
	if count, err := h.CountKeys(t.Context(), 1); count != 2 || err != nil {
		t.Errorf("key count = %d, %v, expected 2", count, err)
	}
}

func TestRepeatedReadProbesAnIntentThatItHadOmitted(t *testing.T) {
	h := newTestHost(t)
	h.mustExecute(encodeTestAction(1, ActionPrepare, "SET {t}a 1"))
	h.SetTransactionHandler(probeFunc(func(intents []Pending) (bool, error) {
		return h.GetReplica(testGroup).StoreOutcome(intents[0].Key, true).HasVoted, nil
	}))
	h.holdDuringNextCheck()
	if reply := h.runRead(nil, h.submitGet); reply != "1" {
		t.Errorf("reply = %q, expected 1", reply)
	}
	h.expectAgreement(true)
}

type testSuccessors struct{ hasRead, hasWrite bool }

func (s testSuccessors) FindSuccessors(operations []Operation) (hasRead, hasWrite bool) {
	hasKey := string(operations[0].Key) == "{t}a"
	return hasKey && s.hasRead, hasKey && s.hasWrite
}

func TestReadKeepsItsViewIfANewOneCouldBreakTheOrderOfItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		successors         testSuccessors
		newValue, expected string
		agreesWithMarks    bool
	}{
		"no successor":                 {testSuccessors{}, "new", "new", true},
		"later read of the same value": {testSuccessors{hasRead: true}, "old", "old", true},
		"later read":                   {testSuccessors{hasRead: true}, "new", "old", false},
		"later write":                  {testSuccessors{hasWrite: true}, "new", "old", false},
		// That write may have restored the value.
		"later write of the same value": {testSuccessors{hasWrite: true}, "old", "old", false},
		"value above the reservation":   {testSuccessors{}, string(make([]byte, 2*repeatedReadGrowthBytes)), "old", false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHost(t)
			h.mustExecute(encodeTestSet("{t}a", "old"))
			h.holdDuringNextCheck(encodeTestSet("{t}a", test.newValue))
			if reply := h.runRead(test.successors, h.submitGet); reply != test.expected {
				t.Errorf("reply = %.20q, expected %q", reply, test.expected)
			}
			h.expectAgreement(test.agreesWithMarks)
			h.holdCount.Add(1)
			h.expectAgreement(true)
		})
	}
}

func TestViewThatIsTheMarkAgreesWithItDespiteALaterWrite(t *testing.T) {
	h := newTestHost(t)
	h.mustExecute(encodeTestSet("{t}a", "old"))
	h.beforeConfirmation.Store(new(func() {
		h.RecordMarks(h.holdCount.Add(1))
		h.mustExecute(encodeTestSet("{t}a", "new"))
	}))
	if reply := h.runRead(testSuccessors{hasWrite: true}, h.submitGet); reply != "old" {
		t.Errorf("reply = %q, expected old", reply)
	}
	h.expectAgreement(true)
}

func TestMarkOfAnEarlierHoldSparesNoViewAfterALateHold(t *testing.T) {
	h := newTestHost(t)
	h.mustExecute(encodeTestSet("{t}a", "old"))
	h.beforeConfirmation.Store(new(func() {
		h.RecordMarks(h.holdCount.Add(1))
		h.mustExecute(encodeTestSet("{t}a", "new"))
		h.holdCount.Add(1)
	}))
	if reply := h.runRead(nil, h.submitGet); reply != "new" {
		t.Errorf("reply = %q, expected new", reply)
	}
}

func TestReadKeepsItsViewIfTheProbeOfANewOneFails(t *testing.T) {
	h := newTestHost(t)
	h.mustExecute(encodeTestAction(1, ActionPrepare, "SET {t}a 1"))
	isProbing, mayFail := make(chan struct{}), make(chan struct{})
	h.SetTransactionHandler(probeFunc(func([]Pending) (bool, error) {
		close(isProbing)
		<-mayFail
		return false, ErrUndecided
	}))
	h.holdDuringNextCheck()
	wait := h.start(newGet("{t}a"))
	<-isProbing
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if h.WaitForReads(ctx, 1) || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Error("WaitForReads has returned before the read or the timeout")
	}
	close(mayFail)
	if reply := wait(); reply != "nil" {
		t.Errorf("reply = %q, expected nil", reply)
	}
	h.expectAgreement(false)
}

func TestReadThatIsRefusedOrNotStartedDelaysNoBarrier(t *testing.T) {
	h := newTestHost(t)
	h.mustExecute(encodeTestSet("{t}a", "large"))
	getCount, _ := h.SubmitWithin(1, &Request{Group: testGroup, Operations: []Operation{newGet("{t}a")}})
	scanCount, _ := h.SubmitPrefixScan(1, &Request{Group: testGroup}, PrefixScan{Prefix: []byte("{t}"), Count: 1})
	if getCount+scanCount != 0 {
		t.Fatalf("%d reads above their budget have started, expected 0", getCount+scanCount)
	}
	h.isFollower.Store(true)
	h.expect(multiraft.ErrNotLeader.Error(), newGet("a"))
	h.runRead(nil, func(request *Request) { h.SubmitTransactionStatus(request, []byte("a")) })
	h.runRead(nil, func(request *Request) { h.SubmitPrefixScan(1, request, PrefixScan{Prefix: []byte("{t}")}) })
	h.holdCount.Add(1)
	h.expectAgreement(true)
}
