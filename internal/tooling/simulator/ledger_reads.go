package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// checkVisible reads the journal key of a transfer as a client would. It must exist once the transfer
// was acknowledged, or an earlier read has found it.
func (w *ledgerWorkload) checkVisible(t *ledgerTransfer) {
	mustExist, sendTime := t.ackTime != never || t.wasRead, w.now
	w.runOnLeader(t.journalKey, func(n *ledgerNode, group base.GroupID) {
		n.readValues(group, &kv.Selection{Operations: []kv.Operation{{Code: kv.CodeGet, Key: t.journalKey}}}, func(values records) {
			found := len(values) > 0
			w.ReadCount++
			t.wasRead = t.wasRead || found
			t.recordRead(sendTime, w.now, found)
			if mustExist && !found {
				w.fail(fmt.Errorf("transfer %s was acknowledged or read, but a later read misses its journal key", t.id))
			}
		})
	})
}

// recordRead records whether a read from sendTime to endTime has found the journal key of t.
func (t *ledgerTransfer) recordRead(sendTime, endTime time.Duration, found bool) {
	if !found {
		t.lastMissTime = max(t.lastMissTime, sendTime)
	} else if t.firstReadTime == 0 {
		t.firstReadTime = endTime
	}
}

// checkReadsOfCut checks that a cut with values has an instant that follows the start of each read that
// has missed one of its transfers, and precedes the end of each read or acknowledgement of another.
func (w *ledgerWorkload) checkReadsOfCut(values map[string]record.Value) {
	var startTime time.Duration
	for _, t := range w.transfers {
		if _, isPresent := values[string(t.journalKey)]; isPresent {
			startTime = max(startTime, t.sendTime, t.lastMissTime)
		}
	}
	for _, t := range w.transfers {
		if _, isPresent := values[string(t.journalKey)]; !isPresent && (t.ackTime < startTime || t.firstReadTime != 0 && t.firstReadTime < startTime) {
			w.fail(fmt.Errorf("P6: reads show that a snapshot is no earlier than %v, but it lacks transfer %s, which was visible before", startTime, t.id))
		}
	}
}

// readValues takes the steps of a GET or a scan in kv.Service, which blocks for them. done is not called after an error.
func (n *ledgerNode) readValues(group base.GroupID, selection *kv.Selection, done func(records)) {
	term, isServing := n.GetServingTerm(group)
	if !isServing {
		return
	}
	var view kv.View
	values, holdCount := records{}, n.GetHoldCount()
	selection.Term = term
	n.simulation.fail(n.GetReplica(group).View(&view, selection, func(view *kv.View) error {
		if selection.IsRange {
			return view.Scan(nil, nil, func(key, data []byte) bool {
				values[string(key)] = data
				return true
			})
		}
		key := record.AppendValueKey(nil, selection.Operations[0].Key)
		data, found, err := view.Get(key)
		if found {
			values[string(key)] = data
		}
		return err
	}))
	finishProbe := func(hasCommit bool, err error) {
		if hasCommit {
			n.schedule(0, func() { n.readValues(group, selection, done) })
		} else if err == nil {
			n.ConfirmLeadership(group, term, func(err error) {
				if err == nil && holdCount != n.GetHoldCount() {
					n.schedule(0, func() { n.readValues(group, selection, done) })
				} else if err == nil {
					done(values)
				}
			})
		}
	}
	if len(view.Undecided) == 0 {
		finishProbe(false, nil)
		return
	}
	n.workload.probeCount++
	n.transactions.Probe(group, view.Undecided, finishProbe)
	n.finishInput()
}

// sendReads checks one of the latest transfers with a GET, and all accounts with a read-only TXN.
func (w *ledgerWorkload) sendReads() {
	if w.isLoadStopped || w.isSplit {
		return
	}
	w.schedule(w.drawDuration(0, w.maxReadGap), w.sendReads)
	recent := slices.Clone(w.transfers[max(len(w.transfers)-4, 0):])
	if len(recent) == 0 {
		return
	}
	w.checkVisible(recent[w.random.IntN(len(recent))])
	if w.drawChance(75) {
		return
	}
	var operations []kv.Operation
	for account := range accountCount {
		operations = append(operations, kv.Operation{Code: kv.CodeGet, Key: formatAccountKey(account)})
	}
	for _, t := range recent {
		operations = append(operations, kv.Operation{Code: kv.CodeGet, Key: t.journalKey})
	}
	sendTime := w.now
	w.runOnLeader(recent[0].id, func(n *ledgerNode, group base.GroupID) {
		read := txn.NewRead(group, w.shardCount, operations)
		read.Done = func(reply kv.Reply, err error) {
			if err != nil {
				return
			}
			w.totalReadCount++
			var total int64
			for _, value := range reply.Elements[:accountCount] {
				balance, _ := base.ParseInteger(value.Bytes)
				total += balance
				if balance < minBalance {
					w.fail(fmt.Errorf("a read-only TXN found the balance %d, expected at least %d", balance, minBalance))
				}
			}
			if total != 0 {
				w.fail(fmt.Errorf("the total of a read-only TXN is %d, expected 0", total))
			}
			for index, t := range recent {
				t.recordRead(sendTime, w.now, reply.Elements[accountCount+index].Kind != kv.ReplyNull)
				if t.ackTime < sendTime && reply.Elements[accountCount+index].Kind == kv.ReplyNull {
					w.fail(fmt.Errorf("a read-only TXN misses the acknowledged transfer %s", t.id))
				}
			}
		}
		n.transactions.BeginRead(read)
		n.finishInput()
	})
}
