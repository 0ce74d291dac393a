package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	accountCount = 6
	// minBalance is the bound that every debit guards. Accounts start absent, so the total is 0.
	minBalance = -100
	// maxOpenTransferCount bounds the load that builds up while the cluster is unavailable.
	maxOpenTransferCount = 24
	// clientTimeout is when a client gives up on a reply and resends.
	clientTimeout = 2 * time.Second
)

// pairKeys are set together by some transfers, which makes those exclude each other on two shards.
var pairKeys = [][]byte{[]byte("pair:a"), []byte("pair:b")}

// ledgerWorkload runs guarded transfers through the production state machine and coordinator.
// Account 0 takes part in half of them. Clients resend after unknown outcomes.
type ledgerWorkload struct {
	*simulation
	// isSplit sends each transfer as separate writes, which the checks must notice.
	isSplit bool
	// isIntensive adds late duplicates and a check of the state at many instants, each as if it were a cut.
	isIntensive bool
	// retention is that of the ids. Clients stop resending a transfer after half of it.
	retention, maxReadGap time.Duration
	// probeCount counts the GETs that met an inherited intent, and totalReadCount the read-only TXNs.
	probeCount, totalReadCount int
	ledgerNodes                map[*process]*ledgerNode
	transfers                  []*ledgerTransfer
	openCount                  int
	// latestStates has the most advanced state of each shard that checkInstant has seen.
	latestStates []groupState
	// pendingSince holds when each pending attempt was first seen in a cluster without faults.
	pendingSince map[pendingID]time.Duration
}

type ledgerTransfer struct {
	id, journalKey []byte
	from, to       int
	amount         int64
	steps          []kv.Operation
	// sendTime is that of the first send, and ackTime that of the first OK.
	sendTime, ackTime time.Duration
	// lastMissTime is the latest start of a read that has missed the journal key, and firstReadTime the end
	// of the first that has found it. Each is 0 without such a read.
	lastMissTime, firstReadTime time.Duration
	// reply is the first final outcome.
	reply *kv.Reply
	// uncertainCount is the number of sends that were not refused.
	uncertainCount int
	// wasRead means that a GET has found the journal key, and wasInCut that a checked instant had it.
	isClosed, wasRead, wasInCut bool
}

func newLedgerWorkload(s *simulation) *ledgerWorkload {
	s.enableChecksum()
	return &ledgerWorkload{simulation: s, retention: txn.DefaultRetention, maxReadGap: 400 * time.Millisecond, ledgerNodes: map[*process]*ledgerNode{}}
}

func formatAccountKey(account int) []byte { return fmt.Appendf(nil, "account:%d", account) }

func (w *ledgerWorkload) findGroup(key []byte) base.GroupID {
	return base.NewGroupID(w.getGeneration(), base.FindShard(base.ComputeSlot(key), w.shardCount))
}

func (w *ledgerWorkload) openStateMachine(p *process, group base.GroupID, reader storage.Reader) (multiraft.StateMachine, error) {
	return w.getLedgerNode(p).openReplica(group, reader)
}

func (w *ledgerWorkload) start() {
	w.checkOrphans()
	w.sendRequests()
	w.sendReads()
	if w.isIntensive {
		w.checkInstant()
	}
}

func (w *ledgerWorkload) sendRequests() {
	if w.isLoadStopped {
		return
	}
	// Bursts make transfers meet each other, and the barriers.
	gap := 200 * time.Millisecond
	if w.drawChance(60) {
		gap = 3 * time.Millisecond
	}
	w.schedule(w.drawDuration(0, gap), w.sendRequests)
	switch {
	case w.drawChance(10):
		w.sendPlainWrite()
	case w.openCount >= maxOpenTransferCount:
	case w.isSplit:
		w.sendSplitTransfer(w.addTransfer())
	default:
		w.openCount++
		w.sendTransfer(w.addTransfer())
	}
}

func (w *ledgerWorkload) addTransfer() *ledgerTransfer {
	accounts := w.random.Perm(accountCount)
	t := &ledgerTransfer{
		id: fmt.Appendf(nil, "t%d", len(w.transfers)), journalKey: fmt.Appendf(nil, "journal:%d", len(w.transfers)),
		from: accounts[0], to: accounts[1], amount: 1 + w.random.Int64N(80), sendTime: w.now, ackTime: never,
	}
	if t.from != 0 && t.to != 0 && w.drawChance(25) {
		*[]*int{&t.from, &t.to}[w.random.IntN(2)] = 0
	}
	t.steps = []kv.Operation{
		{Code: kv.CodeIfAtLeast, Key: formatAccountKey(t.from), Integer: minBalance + t.amount},
		{Code: kv.CodeIncrement, Key: formatAccountKey(t.from), Integer: -t.amount},
		{Code: kv.CodeIncrement, Key: formatAccountKey(t.to), Integer: t.amount},
		{Code: kv.CodeSet, Key: t.journalKey},
	}
	if w.drawChance(25) {
		for _, key := range pairKeys {
			t.steps = append(t.steps, kv.Operation{Code: kv.CodeSet, Key: key, Value: t.id})
		}
	}
	w.transfers = append(w.transfers, t)
	return t
}

// runOnLeader runs request in a process that believes that it leads the shard of key, if any does.
func (w *ledgerWorkload) runOnLeader(key []byte, request func(*ledgerNode, base.GroupID)) (isSent bool) {
	group := w.findGroup(key)
	p := w.findLeader(group)
	if n := w.nodes[w.random.IntN(len(w.nodes))]; n.process != nil && n.process.GetLeader(group) == n.id {
		p = n.process // It may be deposed.
	}
	if p != nil {
		p.schedule(0, func() { request(w.getLedgerNode(p), group) })
	}
	return p != nil
}

func (w *ledgerWorkload) closeTransfer(t *ledgerTransfer) {
	if !t.isClosed {
		t.isClosed = true
		w.openCount--
	}
}

func (w *ledgerWorkload) sendTransfer(t *ledgerTransfer) {
	isResent := false
	resend := func() {
		if !isResent && !t.isClosed {
			isResent = true
			w.sendTransfer(t)
		}
	}
	isSent := w.runOnLeader(t.id, func(n *ledgerNode, group base.GroupID) {
		if w.now-t.sendTime > w.retention/2 {
			w.closeTransfer(t)
			return
		}
		t.uncertainCount++
		transaction, pipeline := txn.NewTransaction(group, w.shardCount, t.id, t.steps), new([]*pipelinedTransfer)
		if w.drawChance(75) {
			pipeline = &n.pipelines[w.random.IntN(len(n.pipelines))]
		}
		sent := &pipelinedTransfer{t, transaction}
		transaction.Predecessors, *pipeline = listPredecessors(*pipeline, t), append(*pipeline, sent)
		transaction.Done = func(reply kv.Reply, err error) {
			*pipeline = slices.DeleteFunc(*pipeline, func(other *pipelinedTransfer) bool { return other == sent })
			if err == nil {
				w.receiveOutcome(t, reply)
				return
			}
			if !errors.Is(err, multiraft.ErrUnknown) {
				t.uncertainCount--
			}
			if w.drawChance(10) {
				w.closeTransfer(t) // The client gives up.
			}
			w.schedule(w.drawDuration(0, 100*time.Millisecond), resend)
		}
		n.transactions.Begin(transaction)
		n.finishInput()
	})
	if !isSent || w.drawChance(5) {
		w.schedule(w.drawDuration(0, 100*time.Millisecond), resend)
	} else {
		w.schedule(clientTimeout, resend)
	}
}

// listPredecessors returns the transfers of pipeline that change an account that t guards, or the reverse.
func listPredecessors(pipeline []*pipelinedTransfer, t *ledgerTransfer) (predecessors []txn.Predecessor) {
	for _, earlier := range pipeline {
		if earlier.from == t.from || earlier.to == t.from {
			predecessors = append(predecessors, txn.Predecessor{Transaction: earlier.transaction, Slot: base.ComputeSlot(formatAccountKey(t.from))})
		}
		if earlier.from == t.to {
			predecessors = append(predecessors, txn.Predecessor{Transaction: earlier.transaction, Slot: base.ComputeSlot(formatAccountKey(t.to))})
		}
	}
	return predecessors
}

func (w *ledgerWorkload) receiveOutcome(t *ledgerTransfer, reply kv.Reply) {
	w.closeTransfer(t)
	if t.reply != nil && !bytes.Equal(t.reply.Bytes, reply.Bytes) {
		w.fail(fmt.Errorf("transfer %s got %q, expected its first outcome %q", t.id, reply.Bytes, t.reply.Bytes))
	}
	t.reply = &reply
	if reply.Kind == kv.ReplyStatus {
		t.ackTime = min(t.ackTime, w.now)
		w.AcknowledgedCount++
		w.checkVisible(t)
	} else if !bytes.HasPrefix(reply.Bytes, []byte("GUARDFAILED ")) {
		w.fail(fmt.Errorf("transfer %s got %q, expected OK or GUARDFAILED", t.id, reply.Bytes))
	}
	if w.drawChance(10) {
		w.schedule(w.drawDuration(0, time.Second), func() { w.sendTransfer(t) })
	}
}

// sendPlainWrite adds 0 to an account, which has to wait for all of its intents.
func (w *ledgerWorkload) sendPlainWrite() {
	key := formatAccountKey(w.random.IntN(accountCount))
	w.runOnLeader(key, func(n *ledgerNode, group base.GroupID) {
		n.execute(group, kv.Operation{Code: kv.CodeIncrement, Key: key}, func(reply kv.Reply, err error) {
			if err == nil && !w.isSplit && (reply.Kind != kv.ReplyInteger || reply.Integer < minBalance) {
				w.fail(fmt.Errorf("INCRBY %s 0 = %+v, expected at least %d", key, reply, minBalance))
			}
		})
	})
}

// sendSplitTransfer sends each write after the previous one was acknowledged.
func (w *ledgerWorkload) sendSplitTransfer(t *ledgerTransfer) {
	var sendFirst func(operations []kv.Operation)
	sendFirst = func(operations []kv.Operation) {
		w.runOnLeader(operations[0].Key, func(n *ledgerNode, group base.GroupID) {
			n.execute(group, operations[0], func(_ kv.Reply, err error) {
				if err == nil && len(operations) > 1 {
					w.schedule(w.drawDuration(0, 50*time.Millisecond), func() { sendFirst(operations[1:]) })
				}
			})
		})
	}
	t.uncertainCount++
	sendFirst([]kv.Operation{
		{Code: kv.CodeIncrement, Key: formatAccountKey(t.from), Integer: -t.amount},
		{Code: kv.CodeIncrement, Key: formatAccountKey(t.to), Integer: t.amount},
		{Code: kv.CodeSet, Key: t.journalKey},
	})
}

func (w *ledgerWorkload) isSettled() bool {
	return w.openCount == 0 && len(w.listPendingAttempts(true)) == 0
}
