package simulator

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// maxOrphanAge is how long an attempt may stay pending while all shards are available.
const maxOrphanAge = 2 * time.Second

type pendingID struct {
	group    base.GroupID
	key      kv.AttemptKey
	sequence uint64
}

// listPendingAttempts returns the intents and waiters, and if hasAllVotes is set, the other votes too.
func (w *ledgerWorkload) listPendingAttempts(hasAllVotes bool) (pending []pendingID) {
	for _, group := range w.listShardGroups() {
		if leader := w.findLeader(group); leader != nil {
			list, _ := w.getLedgerNode(leader).GetReplica(group).ListPending(kv.AllPending)
			for _, listed := range list {
				if hasAllVotes || !listed.IsSettled {
					pending = append(pending, pendingID{group, listed.Key, listed.Sequence})
				}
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
	for _, pending := range w.listPendingAttempts(false) {
		since, wasPending := previous[pending]
		if !wasPending {
			since = w.now
		}
		w.pendingSince[pending] = since
		if w.now-since >= maxOrphanAge {
			w.fail(fmt.Errorf("attempt %+v has been pending on %s for %v without faults", pending.key, pending.group, w.now-since))
		}
	}
}

// checkInstant checks the most advanced applied state of each shard, which a barrier could cut now.
func (w *ledgerWorkload) checkInstant() {
	if w.isLoadStopped {
		return
	}
	w.schedule(w.drawDuration(0, 60*time.Millisecond), w.checkInstant)
	w.latestStates = append(w.latestStates, make([]groupState, w.shardCount-len(w.latestStates))...)
	shards := make([]records, w.shardCount)
	for index, group := range w.listShardGroups() {
		for _, n := range w.nodes {
			if state := n.disk.groups[group].current; state.applied.Index > w.latestStates[index].applied.Index {
				w.latestStates[index] = state
			}
		}
		// A crash may have reverted the latest state. A serving leader has applied it again.
		leader := w.findLeader(group)
		if leader == nil || leader.node.disk.groups[group].current.applied.Term < w.latestStates[index].applied.Term {
			return
		}
		if _, isServing := leader.GetServingTerm(group); !isServing {
			return
		}
		shards[index] = w.latestStates[index].records
	}
	if len(w.listPendingAttempts(false)) == 0 {
		return
	}
	values := w.checkLedger("an instant", w.now, shards)
	w.checkChecksum("an instant", w.getGeneration(), shards)
	for _, t := range w.transfers {
		_, isPresent := values[string(t.journalKey)]
		if !isPresent && (t.wasInCut || t.wasRead) {
			w.fail(fmt.Errorf("transfer %s was committed at an earlier instant, but is absent now", t.id))
		}
		t.wasInCut = isPresent
	}
}

// simulatedCut implements record.Cut.
type simulatedCut struct {
	shards []records
	states []record.ShardState
}

func (c *simulatedCut) Get(recordKey []byte) ([]byte, bool, error) {
	slot, _, _, err := record.ParseKey(recordKey)
	if err != nil {
		return nil, false, err
	}
	return c.shards[base.FindShard(slot, len(c.shards))-1].Get(recordKey)
}

func (c *simulatedCut) GetShardState(slot base.Slot) (*record.ShardState, error) {
	return &c.states[base.FindShard(slot, len(c.shards))-1], nil
}

// resolveValues applies the recovery rule to the records of all shards.
func (w *ledgerWorkload) resolveValues(shards []records) map[string]record.Value {
	return w.resolveCut(shards, false)
}

func (w *ledgerWorkload) resolveCut(shards []records, isSalvaged bool) map[string]record.Value {
	values, cut := map[string]record.Value{}, &simulatedCut{shards, make([]record.ShardState, len(shards))}
	var intents []record.Intent
	for index, shard := range shards {
		for _, key := range slices.Sorted(maps.Keys(shard)) {
			data := shard[key]
			_, kind, name, err := record.ParseKey([]byte(key))
			if kind == record.KindValue {
				values[string(name)], err = record.DecodeValue(data)
			} else if err == nil {
				err = cut.states[index].AddRecord(kind, data)
			}
			w.fail(err)
		}
		cut.states[index].IsSalvaged, intents = isSalvaged, append(intents, cut.states[index].Intents...)
	}
	for _, intent := range intents {
		isCommitted, err := record.IsIntentCommitted(cut, &intent)
		w.fail(err)
		for index := 0; index < len(intent.Effects) && isCommitted; index++ {
			effect := &intent.Effects[index]
			stored, found := values[string(effect.Key)]
			value, exists, err := effect.Apply(stored, found)
			w.fail(err)
			if exists {
				values[string(effect.Key)] = value
			}
		}
	}
	return values
}

// checkLedger checks a state that must include all transfers acknowledged before cutoff, and returns its values.
func (w *ledgerWorkload) checkLedger(description string, cutoff time.Duration, shards []records) map[string]record.Value {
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
	return values
}

func (w *ledgerWorkload) checkSnapshot(requestTime time.Duration, shards []records) {
	values := w.checkLedger("a snapshot", requestTime, shards)
	w.checkReadsOfCut(values)
	for _, t := range w.transfers {
		_, isPresent := values[string(t.journalKey)]
		t.wasRead = t.wasRead || isPresent
	}
}

func (w *ledgerWorkload) checkFinalState(shards []records) {
	w.checkLedger("the final state", w.now, shards)
}
