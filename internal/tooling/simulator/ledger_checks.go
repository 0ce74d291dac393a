package simulator

import (
	"bytes"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// maxOrphanAge is how long an attempt may stay pending while all shards are available.
const maxOrphanAge = 2 * time.Second

type pendingID struct {
	group    base.GroupID
	sequence uint64
}

func (w *ledgerWorkload) listPendingAttempts() (pending []pendingID) {
	for _, group := range w.listShardGroups() {
		if leader := w.findLeader(group); leader != nil {
			machine, _ := leader.replicas[group].machine.(*kv.Machine)
			for _, listed := range machine.ListAttempts() {
				pending = append(pending, pendingID{group, listed.Sequence})
			}
		}
	}
	return pending
}

func (w *ledgerWorkload) checkOrphans() {
	w.schedule(100*time.Millisecond, w.checkOrphans)
	previous := w.pendingSince
	w.pendingSince = map[pendingID]time.Duration{}
	if w.now < max(w.faults.endTime, w.faults.slowSyncEndTime) || !w.isWhole() {
		return
	}
	for _, pending := range w.listPendingAttempts() {
		since, wasPending := previous[pending]
		if !wasPending {
			since = w.now
		}
		if w.pendingSince[pending] = since; w.now-since >= maxOrphanAge {
			w.fail(fmt.Errorf("attempt %d of %s has been pending for %v without faults", pending.sequence, pending.group, w.now-since))
		}
	}
}

// checkVisible reads the journal key of an acknowledged transfer as a client would.
func (w *ledgerWorkload) checkVisible(t *ledgerTransfer) {
	w.runOnLeader(t.journalKey, func(n *ledgerNode, group base.GroupID) {
		term, isServing := n.GetServingTerm(group)
		if !isServing {
			return
		}
		_, found := n.getRecords(group)[string(record.AppendValueKey(nil, t.journalKey))]
		confirmation := &multiraft.Confirmation{Group: group, Term: term}
		confirmation.Done = multiraft.CompleterFunc(func() {
			if w.ReadCount++; confirmation.Err == nil && !found {
				w.fail(fmt.Errorf("transfer %s was acknowledged, but a later read misses its journal key", t.id))
			}
		})
		n.Confirm(confirmation)
	})
}

// resolveValues applies the recovery rule to the records of all shards.
func (w *ledgerWorkload) resolveValues(shards []records) map[string]record.Value {
	values := map[string]record.Value{}
	var intents []record.Intent
	for _, shard := range shards {
		w.fail(shard.Scan(nil, nil, func(key, data []byte) bool {
			_, kind, name, err := record.ParseKey(key)
			switch kind {
			case record.KindValue:
				values[string(name)], err = record.DecodeValue(data)
			case record.KindIntent:
				var intent record.Intent
				intent, err = record.DecodeIntent(data)
				intents = append(intents, intent)
			}
			w.fail(err)
			return true
		}))
	}
	for _, intent := range intents {
		transaction, err := kv.ReadTransaction(shards[w.findGroup(intent.ID).Shard()-1], intent.ID)
		if w.fail(err); !record.IsCommitted(&intent, &transaction) {
			continue
		}
		for _, effect := range intent.Effects {
			stored, found := values[string(effect.Key)]
			value, exists, err := effect.Apply(stored, found)
			if w.fail(err); exists {
				values[string(effect.Key)] = value
			}
		}
	}
	return values
}

// checkLedger checks a state that must include all transfers acknowledged before cutoff.
func (w *ledgerWorkload) checkLedger(description string, cutoff time.Duration, shards []records) {
	values := w.resolveValues(shards)
	isPresent := func(t *ledgerTransfer) bool {
		_, found := values[string(t.journalKey)]
		return found
	}
	var balances, expected [accountCount]int64
	var total int64
	for account := range balances {
		balances[account], _ = base.ParseInteger(values[string(formatAccountKey(account))].Data)
		total += balances[account]
	}
	if total != 0 {
		w.fail(fmt.Errorf("P7: the total of %s is %d, expected 0", description, total))
	}
	for _, t := range w.transfers {
		if isPresent(t) {
			expected[t.from], expected[t.to], cutoff = expected[t.from]-t.amount, expected[t.to]+t.amount, max(cutoff, t.sendTime)
			if t.uncertainCount == 0 || (t.reply != nil && t.reply.Kind == kv.ReplyError) {
				w.fail(fmt.Errorf("%s has transfer %s, which was refused or failed", description, t.id))
			}
		}
	}
	for _, t := range w.transfers {
		if t.ackTime < cutoff && !isPresent(t) {
			w.fail(fmt.Errorf("P2: %s is no earlier than %v, but lacks transfer %s, acknowledged at %v", description, cutoff, t.id, t.ackTime))
		}
	}
	if balances != expected {
		w.fail(fmt.Errorf("P7: the balances of %s are %v, expected %v from its journal keys", description, balances, expected))
	}
	for account, balance := range balances {
		if balance < minBalance && !w.isSplit {
			w.fail(fmt.Errorf("account %d of %s is %d, expected at least %d", account, description, balance, minBalance))
		}
	}
	if first, second := values[string(pairKeys[0])].Data, values[string(pairKeys[1])].Data; !bytes.Equal(first, second) {
		w.fail(fmt.Errorf("P7: the pair of %s is %q and %q, expected equal values", description, first, second))
	}
}

func (w *ledgerWorkload) checkSnapshot(requestTime time.Duration, shards []records) {
	w.checkLedger("a snapshot", requestTime, shards)
}

func (w *ledgerWorkload) checkFinalState(shards []records) {
	w.checkLedger("the final state", w.now, shards)
}
