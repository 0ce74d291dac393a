package contentstest

import (
	"math"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// AddStagedTransactions adds one transfer for each case of the recovery rule. It returns the contents, and
// the outcomes that a restore stores. The builder needs enough shards to keep the keys of a transfer apart.
func (b *Builder) AddStagedTransactions() (map[string]record.Value, map[string]record.Outcome) {
	const clockMillis = 1000
	header := record.Header{ClockMillis: clockMillis, HasExpiries: true, Buckets: record.Buckets{OpenBucket: 9, ClosedBuckets: []record.ClosedBucket{{Bucket: 8}}}}
	for _, shard := range b.shards {
		start, _ := base.GetSlotRange(shard.ID, len(b.shards))
		b.SetRecord(record.AppendKey(nil, start, record.KindHeader, nil), record.AppendHeader(nil, header))
	}
	attempt := record.Attempt{Generation: 1, Term: 2}
	values, outcomes := map[string]record.Value{}, map[string]record.Outcome{}
	bothPending := []record.VoteState{record.VotePending, record.VotePending}
	for id, test := range map[string]struct {
		votes                       []record.VoteState
		outcome                     record.Outcome
		bucket                      record.Bucket
		isOtherAttempt, isCommitted bool
	}{
		"granted":       {votes: bothPending, outcome: record.OutcomeStaged, bucket: 9, isCommitted: true},
		"half-resolved": {votes: []record.VoteState{record.VotePending, record.VoteCommitted}, outcome: record.OutcomeStaged, bucket: 8, isCommitted: true},
		"final":         {votes: bothPending, outcome: record.OutcomeCommitted, bucket: 8, isCommitted: true},
		"missing-vote":  {votes: bothPending[:1], outcome: record.OutcomeStaged, bucket: 9},
		"refused":       {votes: []record.VoteState{record.VotePending, record.VoteFailed}, outcome: record.OutcomeStaged, bucket: 9},
		"other-attempt": {votes: bothPending, outcome: record.OutcomeStaged, bucket: 9, isOtherAttempt: true},
		"not-staged":    {votes: bothPending},
		"retired":       {votes: bothPending, outcome: record.OutcomeCommitted, bucket: 7},
	} {
		attempt.Sequence += 2
		transaction := record.Transaction{Outcome: test.outcome, Attempt: attempt}
		for index, key := range []string{"{payer}" + id, "{payee}" + id} {
			stored, resolved := "100", "100"
			if index < len(test.votes) {
				b.addVote(id, attempt, test.votes[index], key)
				if test.votes[index] == record.VoteCommitted {
					stored = "101"
				}
			}
			if test.isCommitted {
				resolved, outcomes[id] = "101", record.OutcomeCommitted
			}
			b.Set(key, stored, 0)
			values[key] = record.Value{Data: []byte(resolved)}
			if test.outcome == record.OutcomeStaged {
				transaction.Coordinator, transaction.Participants = 1, append(transaction.Participants, record.Participant{Slot: b.findFirstSlot(key)})
			}
		}
		if test.isOtherAttempt {
			transaction.Attempt.Sequence++
		}
		if test.outcome != 0 {
			b.SetRecord(test.bucket.AppendKey(nil, base.ComputeSlot([]byte(id)), []byte(id)), record.AppendTransaction(nil, &transaction))
		}
	}
	// A pending intent keeps its key from expiring, even if it never commits.
	b.Set("expired", "5", clockMillis)
	b.Set("locked", "5", clockMillis)
	b.addVote("locking", record.Attempt{Term: 3}, record.VotePending, "locked")
	values["locked"] = record.Value{Data: []byte("5"), ExpiresAtMillis: clockMillis}
	// A committed one does so only if its attempt is not counted.
	for id, sequence := range map[string]uint64{"due": record.CountedFlag, "due-uncounted": 1} {
		committed := record.Transaction{Outcome: record.OutcomeCommitted, Attempt: record.Attempt{Term: 3, Sequence: sequence}}
		b.Set(id, "5", clockMillis)
		b.addVote(id, committed.Attempt, record.VotePending, id)
		b.SetRecord(header.OpenBucket.AppendKey(nil, base.ComputeSlot([]byte(id)), []byte(id)), record.AppendTransaction(nil, &committed))
		outcomes[id] = record.OutcomeCommitted
	}
	header.TransactionSum -= record.ComputeTerm(base.ComputeSlot([]byte("due")), record.Attempt{Term: 3, Sequence: record.CountedFlag}, b.findFirstSlot("due"))
	b.SetRecord(record.AppendKey(nil, b.findFirstSlot("due"), record.KindHeader, nil), record.AppendHeader(nil, header))
	values["due-uncounted"] = record.Value{Data: []byte("6"), ExpiresAtMillis: clockMillis}
	return values, outcomes
}

func (b *Builder) findFirstSlot(key string) base.Slot {
	start, _ := base.GetSlotRange(base.FindShard(base.ComputeSlot([]byte(key)), len(b.shards)), len(b.shards))
	return start
}

// addVote stores a vote on adding 1 to key.
func (b *Builder) addVote(id string, attempt record.Attempt, state record.VoteState, key string) {
	b.intentCount++
	intent := record.Intent{
		State: state, Coordinator: 1, ID: []byte(id), Attempt: attempt, Participant: record.Participant{Slot: b.findFirstSlot(key), Sequence: uint64(b.intentCount)},
		ClockMillis: 900, Effects: []record.Effect{{Kind: record.EffectIncrement, Key: []byte(key), Credit: 1, Minimum: math.MinInt64, Maximum: 500}},
	}
	b.SetRecord(record.AppendKey(nil, intent.Participant.Slot, record.KindIntent, []byte(strconv.Itoa(b.intentCount))), record.AppendIntent(nil, &intent))
}
