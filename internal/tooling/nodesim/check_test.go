package nodesim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/history"
)

const inheritedKey, deletedKey = "plain:earlier:1", "plain:earlier:2"

// newTestRecord returns a record in which write N is sent at N+1 seconds, and acknowledged 0.1 s later.
// The writes 0 to 3 are transfers, 4 is plain, and 5 expires.
func newTestRecord() *record {
	r := newRecord("test", 1)
	r.inherited, r.deletedKeys, r.hasChecksum = state{inheritedKey: "1", deletedKey: "2"}, []string{deletedKey}, true
	for index, class := range []uint8{classTransfer, classTransfer, classTransfer, classTransfer, classPlain, classExpiring} {
		sendTime := time.Duration(index+1) * time.Second
		r.writes = append(r.writes, history.Operation{
			Key: uint32(index), Class: class, IsWrite: true, Outcome: history.OutcomeSucceeded, SendTime: sendTime, EndTime: sendTime + time.Second/10,
		})
	}
	return r
}

func (r *record) buildState(sequences ...history.Sequence) state {
	built, changes := state{inheritedKey: "1"}, map[uint32]int64{}
	for _, sequence := range sequences {
		command := r.getCommand(sequence, r.writes[sequence].Class)
		index := slices.Index(command, "SET")
		built[command[index+1]] = command[index+2]
		if transfer := r.ledger.GetTransfer(sequence); command[0] == "TXN" {
			changes[transfer.From] -= transfer.Amount
			changes[transfer.To] += transfer.Amount
		}
	}
	for account := range uint32(r.ledger.AccountCount) {
		built[r.ledger.GetAccountKey(account)] = fmt.Sprint(r.ledger.OpeningBalance + changes[account])
	}
	return built
}

func TestEveryCheckCanFail(t *testing.T) {
	markPartial := func(r *record, c *cut) {
		c.MayHavePartialTransactions, c.committedIDs = true, map[string]bool{}
		for sequence := range history.Sequence(4) {
			c.committedIDs[r.getCommand(sequence, classTransfer)[1]] = true
		}
	}
	loseWritesFrom := func(r *record, start time.Duration) {
		r.rewind = &rewind{start: 10 * time.Second, end: 11 * time.Second, isLost: func(_ base.Slot, endTime time.Duration) bool { return endTime >= start }}
	}
	restoreFirstWrite := func(r *record, c *cut, present ...history.Sequence) {
		r.rewind = &rewind{start: 10 * time.Second, end: 11 * time.Second, source: r.buildState(0), safety: c.state}
		c.state = r.buildState(present...)
	}
	promoteFirstWrite := func(r *record, c *cut, present ...history.Sequence) {
		restoreFirstWrite(r, c, present...)
		r.rewind.isPromotion, r.rewind.generation = true, c.Generation+1
	}
	observeStatusAroundRestore := func(observed observedStatus) func(*record, *cut) {
		return func(r *record, c *cut) {
			restoreFirstWrite(r, c, 0)
			r.statuses = []observedStatus{observed}
		}
	}
	for _, test := range []struct {
		name, expected string
		change         func(*record, *cut)
	}{
		{"correct cut", "", func(*record, *cut) {}},
		{"lost write", "P2: the write of key 3", func(r *record, c *cut) { c.state = r.buildState(0, 1, 2, 4) }},
		{"no single instant", "P2, P6", func(r *record, c *cut) { c.state, c.CutStartTime = r.buildState(0, 2), r.origin }},
		{"refused write", "was not applied", func(r *record, _ *cut) { r.writes[4].Outcome = history.OutcomeFailed }},
		{"half a transfer", "P7", func(r *record, c *cut) { c.state[r.ledger.GetAccountKey(0)] = "1" }},
		{"overdue key", "after its time to live", func(r *record, c *cut) { c.state = r.buildState(0, 1, 2, 3, 4, 5) }},
		{"invented value", "no client wrote", func(r *record, c *cut) { c.state[r.formatKey(plainPrefix, 4)] = "other" }},
		{"lost key of an earlier round", inheritedKey, func(_ *record, c *cut) { delete(c.state, inheritedKey) }},
		{"deleted key", deletedKey, func(_ *record, c *cut) { c.state[deletedKey] = "2" }},

		{"exact restore", "", func(r *record, c *cut) { restoreFirstWrite(r, c, 0) }},
		{"restore without a write of its source", "key 0", func(r *record, c *cut) { restoreFirstWrite(r, c) }},
		{"restore with a later write", "key 1", func(r *record, c *cut) { restoreFirstWrite(r, c, 0, 1) }},
		{"incomplete safety snapshot", "neither in the safety snapshot", func(r *record, c *cut) {
			restoreFirstWrite(r, c, 0)
			r.rewind.safety = r.buildState(0, 1)
		}},

		{"reported loss", "", func(r *record, c *cut) { loseWritesFrom(r, 3*time.Second); c.state = r.buildState(0, 1) }},
		{"unreported loss", "key 1", func(r *record, c *cut) { loseWritesFrom(r, 3*time.Second); c.state = r.buildState(0) }},
		{"PARTIAL without a loss", "no majority was lost", markPartial},
		{"PARTIAL with whole transactions", "is whole", func(r *record, c *cut) { loseWritesFrom(r, 0); markPartial(r, c) }},
		{"PARTIAL with half a transfer", "", func(r *record, c *cut) {
			loseWritesFrom(r, 0)
			markPartial(r, c)
			c.state[r.ledger.GetAccountKey(0)] = "1"
		}},
		{"PARTIAL after a confirmed repair", "was confirmed", func(r *record, c *cut) {
			loseWritesFrom(r, 0)
			markPartial(r, c)
			r.rewind.confirmation = history.Interval{Start: 12 * time.Second, End: 13 * time.Second}
		}},

		{"exact promotion", "", func(r *record, c *cut) { promoteFirstWrite(r, c, 0) }},
		{"promotion without a write of its cut", "key 0", func(r *record, c *cut) { promoteFirstWrite(r, c) }},
		{"promotion with a later write", "key 1", func(r *record, c *cut) { promoteFirstWrite(r, c, 0, 1) }},

		{"read of half a transfer", "the total is 1", func(r *record, _ *cut) { r.totals = []observedTotal{{sum: 1}} }},
		{"correct status", "", func(r *record, _ *cut) { r.statuses = []observedStatus{{1, "COMMITTED", 9 * time.Second}} }},
		{"unknown id", "TXNSTATUS", func(r *record, _ *cut) { r.statuses = []observedStatus{{1, "", 9 * time.Second}} }},
		{"unknown id before a restore", "TXNSTATUS", observeStatusAroundRestore(observedStatus{1, "", 9 * time.Second})},
		{"unknown id during a restore", "", observeStatusAroundRestore(observedStatus{1, "", 10 * time.Second})},
		{"unknown id of the restored cut", "TXNSTATUS", observeStatusAroundRestore(observedStatus{0, "", 12 * time.Second})},
		{"other outcome after a restore", "TXNSTATUS", observeStatusAroundRestore(observedStatus{1, "FAILED", 12 * time.Second})},
		{"stale read", "Porcupine", func(r *record, _ *cut) {
			r.registers = []history.RegisterOperation{{Written: "new", EndTime: 1}, {HasObserved: true, SendTime: 2, EndTime: 3}}
		}},
	} {
		r := newTestRecord()
		c := &cut{state: r.buildState(0, 1, 2, 3, 4)}
		c.CutStartTime, c.CutEndTime = r.origin.Add(20*time.Second), r.origin.Add(21*time.Second)
		test.change(r, c)
		err := errors.Join((&auditor{records: []*record{r}}).checkCut(c), r.checkSafetySnapshot(c.state), r.checkReads())
		if (err == nil) != (test.expected == "") || !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: the violation is %v, expected %q", test.name, err, test.expected)
		}
	}
}

func TestResendWithAnotherOutcomeIsAViolation(t *testing.T) {
	r := newTestRecord()
	replyWith := func(kind resp.Kind, text string) func(time.Duration, ...string) response {
		return func(time.Duration, ...string) response {
			return response{Reply: resp.Reply{Kind: kind, Text: []byte(text)}}
		}
	}
	accept, decline := replyWith(resp.KindSimpleString, "OK"), replyWith(resp.KindError, "GUARDFAILED IFGE")
	if r.resendTransfers(accept, r.buildState(0)) != nil || r.resendTransfers(decline, r.buildState(0)) == nil {
		t.Error("the resend of an applied transfer must get OK, and nothing else")
	}
	r.writes[0].Outcome = history.OutcomeFailed
	if r.resendTransfers(accept, r.buildState()) != nil || r.resendTransfers(replyWith(resp.KindError, "IDCONFLICT failed"), r.buildState()) == nil {
		t.Error("the id of a refused transfer must be unused")
	}
	r.writes[0].Outcome = history.OutcomeRejected
	if r.resendTransfers(decline, r.buildState()) != nil || r.resendTransfers(accept, r.buildState()) == nil {
		t.Error("the resend of a declined transfer must get GUARDFAILED, and nothing else")
	}
}

func TestWrongFeedIsAViolation(t *testing.T) {
	const set, deletion, id = `{"type":"set","key":"journal:a:1","value":"v"}` + "\n", `{"type":"delete","key":"old"}` + "\n", `{"type":"transaction","id":"pay:a:1"}` + "\n"
	before, after := &cut{state: state{"old": "v"}}, &cut{state: state{"journal:a:1": "v"}}
	for lines, isCorrect := range map[string]bool{set + deletion + id: true, deletion + id: false, set + id: false, set + deletion: false, set + deletion + id + id: false} {
		if err := checkFeedLines([]byte(lines), before, after, false); (err == nil) != isCorrect {
			t.Errorf("the violation is %v for the lines\n%s", err, lines)
		}
	}
}

func TestSecondPrimaryIsAViolation(t *testing.T) {
	first, second := new(site), new(site)
	roles, earlyTime, lateTime := &roleMonitor{primary: first}, time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	if roles.observeAnswer(second, earlyTime) == nil {
		t.Error("a standby must not answer before a command promotes it")
	}
	roles.permitTakeover(second)
	if err := errors.Join(roles.observeAnswer(first, earlyTime), roles.observeAnswer(second, earlyTime), roles.observeAnswer(first, earlyTime)); err != nil {
		t.Errorf("the violation is %v for a delayed answer of the former primary, expected none", err)
	}
	if roles.observeAnswer(first, lateTime) == nil {
		t.Error("a former primary must not answer a request that was sent after its successor's first answer")
	}
}

func TestStandbyCutThatDiffersFromItsSourceIsAViolation(t *testing.T) {
	source, own := &cut{state: state{"key": "v"}}, &cut{state: state{"key": "v"}}
	own.SourceCut.ID = "source"
	a := &auditor{other: &auditor{cuts: map[string]*cut{"source": source}}}
	if err := a.compareWithSourceCut(t.Context(), own); err != nil {
		t.Errorf("the violation is %v for equal cuts, expected none", err)
	}
	if own.state["other"] = "v"; a.compareWithSourceCut(t.Context(), own) == nil {
		t.Error("a standby's cut must have no key that its source lacks")
	}
}

func TestUndecidedTransferIsAViolation(t *testing.T) {
	r, interval := newTestRecord(), history.Interval{Start: time.Second, End: 2 * time.Second}
	r.writes[2].Outcome = history.OutcomeFailed
	if err := r.checkTransfersDecided(interval); err != nil {
		t.Errorf("the violation is %v for a failure after the interval, expected none", err)
	}
	if r.writes[1].IsAmbiguous = true; r.checkTransfersDecided(interval) == nil {
		t.Error("a transfer of the interval must not need a resend after UNKNOWN")
	}
}

func TestWrongPrefixScanIsAViolation(t *testing.T) {
	for texts, isCorrect := range map[string]bool{"": true, "a 1 b 1": true, "a 1": false, "b 1 a 1": false, "a 1 b 2": false, "a 1 b 1 c 1": false} {
		var page []resp.Reply
		for text := range strings.FieldsSeq(texts) {
			page = append(page, resp.Reply{Text: []byte(text)})
		}
		if isWholePage(page, []string{"a", "b"}) != isCorrect {
			t.Errorf("isWholePage(%q) = %t, expected %t", texts, !isCorrect, isCorrect)
		}
	}
}
