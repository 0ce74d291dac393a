package contentstest

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// AddCountedTransactions adds a staged and a committed transfer, which the payer has applied and the payee has
// only granted, and the headers with their sums. With isPartial, the payee has lost its grants. It returns
// the total of the transaction checksum. The builder needs enough shards to keep payer and payee apart.
func (b *Builder) AddCountedTransactions(isPartial bool) (total record.Checksum) {
	sums := map[base.Slot]record.Checksum{}
	participants := []record.Participant{{Slot: b.findFirstSlot("{payer}")}, {Slot: b.findFirstSlot("{payee}")}}
	for _, id := range []string{"staged", "committed"} {
		homeSlot, attempt := base.ComputeSlot([]byte(id)), record.Attempt{Generation: 1, Term: 2, Sequence: record.CountedFlag}
		payerTerm, payeeTerm := record.ComputeTerm(homeSlot, attempt, participants[0].Slot), record.ComputeTerm(homeSlot, attempt, participants[1].Slot)
		transaction, unmatchedTerm := record.Transaction{Outcome: record.OutcomeStaged, Attempt: attempt, Coordinator: 1, Participants: participants}, payerTerm
		if id == "committed" {
			transaction, unmatchedTerm = record.Transaction{Outcome: record.OutcomeCommitted, Attempt: attempt}, -payeeTerm
			sums[b.findFirstSlot(id)] -= payerTerm + payeeTerm
		}
		b.Decide(id, transaction)
		b.Set("{payer}"+id, "1", 0)
		b.addVote(id, attempt, record.VoteCommitted, "{payer}"+id)
		sums[participants[0].Slot] += payerTerm
		if isPartial {
			total += unmatchedTerm
		} else {
			b.addVote(id, attempt, record.VotePending, "{payee}"+id)
		}
	}
	for slot, sum := range sums {
		b.SetRecord(record.AppendKey(nil, slot, record.KindHeader, nil), record.AppendHeader(nil, record.Header{TransactionSum: sum}))
	}
	return total
}
