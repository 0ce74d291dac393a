package record

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// countedGrant is a pending or applied grant of a counted attempt.
type countedGrant struct {
	id        []byte
	attempt   Attempt
	slot      base.Slot
	isApplied bool
}

func (g *countedGrant) computeTerm() Checksum {
	return ComputeTerm(base.ComputeSlot(g.id), g.attempt, g.slot)
}

func (s *ShardState) addCountedGrant(vote *Intent) {
	if vote.State.IsGrant() && vote.Attempt.IsCounted() {
		s.countedGrants = append(s.countedGrants, countedGrant{slices.Clone(vote.ID), vote.Attempt, vote.Participant.Slot, vote.State == VoteCommitted})
	}
}

// ReadChecksumState returns the part of a ShardState that the checksum needs. records is a state of the shard
// that starts at startSlot.
func ReadChecksumState(records Scanner, startSlot base.Slot) (*ShardState, error) {
	header, err := ReadHeader(records, startSlot)
	if err != nil {
		return nil, err
	}
	state := &ShardState{Header: header, grants: map[grantKey]bool{}}
	return state, VisitVotes(records, startSlot, func(vote Intent) {
		state.grants[grantKey{base.ComputeSlot(vote.ID), vote.Attempt}] = vote.State.IsGrant()
		state.addCountedGrant(&vote)
	})
}

// ChecksumQueryKind says what a ChecksumQuery asks for. The numbers are sent between nodes.
type ChecksumQueryKind uint8

const (
	// queryRecord asks the home for the record of ID.
	queryRecord ChecksumQueryKind = 0
	// queryVote asks a participant for its vote, and has no ID.
	queryVote ChecksumQueryKind = 1
)

// ChecksumQuery asks the shard that owns Slot about Attempt.
type ChecksumQuery struct {
	Kind           ChecksumQueryKind
	Slot, HomeSlot base.Slot
	Attempt        Attempt
	ID             []byte
}

// ChecksumAnswer is the zero value if the shard has no record or no grant of the attempt.
type ChecksumAnswer struct {
	IsCommitted bool
	// StagedSlots has the first slot of each participant, if the record is staged.
	StagedSlots []base.Slot
	IsGranted   bool
}

// AnswerChecksumQueries returns one answer for each of queries. It reads only the shards that they ask.
func AnswerChecksumQueries(cut Cut, queries []ChecksumQuery) (answers []ChecksumAnswer, err error) {
	answers = make([]ChecksumAnswer, len(queries))
	for index := 0; index < len(queries) && err == nil; index++ {
		answers[index], err = queries[index].ReadAnswer(cut)
	}
	return answers, err
}

// ReadAnswer answers q from the shard of cut that owns q.Slot.
func (q *ChecksumQuery) ReadAnswer(cut Cut) (answer ChecksumAnswer, err error) {
	state, err := cut.GetShardState(q.Slot)
	if err != nil {
		return answer, err
	}
	if q.Kind == queryVote {
		return ChecksumAnswer{IsGranted: state.grants[grantKey{q.HomeSlot, q.Attempt}]}, nil
	}
	data, _, err := state.Header.FindTransaction(cut, nil, q.ID)
	if data == nil {
		return answer, err
	}
	transaction, err := DecodeTransaction(data)
	if transaction.IsStaged(q.Attempt) {
		for _, participant := range transaction.Participants {
			answer.StagedSlots = append(answer.StagedSlots, participant.Slot)
		}
	}
	answer.IsCommitted = transaction.Outcome == OutcomeCommitted && transaction.Attempt == q.Attempt
	return answer, err
}

// ComputeChecksum returns what the shards with states contribute to the total of their cut: the sums in their
// headers, corrected to what they would be once the recovery rule has resolved every attempt.
//
//   - An intent whose record is committed adds its term, which the home has already subtracted.
//   - An applied grant whose record is staged and has all grants subtracts its term, which the home has yet to do.
//
// sendQueries returns AnswerChecksumQueries of the same cut, and is called twice. A later state of any
// shard would give a wrong total.
func ComputeChecksum(states []*ShardState, sendQueries func([]ChecksumQuery) ([]ChecksumAnswer, error)) (sum Checksum, err error) {
	// The grants of one attempt share its queries, whose number would otherwise be the square of its participants.
	var attempts []attemptTerms
	var recordQueries []ChecksumQuery
	indexes := map[attemptID]int{}
	for _, state := range states {
		sum += state.Header.TransactionSum
		for _, grant := range state.countedGrants {
			key := attemptID{string(grant.id), grant.attempt}
			index, isKnown := indexes[key]
			if !isKnown {
				homeSlot := base.ComputeSlot(grant.id)
				index, indexes[key], attempts = len(attempts), len(attempts), append(attempts, attemptTerms{})
				recordQueries = append(recordQueries, ChecksumQuery{Kind: queryRecord, Slot: homeSlot, HomeSlot: homeSlot, Attempt: grant.attempt, ID: grant.id})
			}
			attempts[index].addGrant(&grant)
		}
	}
	records, err := sendQueries(recordQueries)
	if err != nil {
		return 0, err
	}
	var voteQueries []ChecksumQuery
	for index, query := range recordQueries {
		if attempts[index].hasAppliedGrant {
			for _, slot := range records[index].StagedSlots {
				voteQueries = append(voteQueries, ChecksumQuery{Kind: queryVote, Slot: slot, HomeSlot: query.HomeSlot, Attempt: query.Attempt})
			}
		}
	}
	votes, err := sendQueries(voteQueries)
	if err != nil {
		return 0, err
	}
	for index, terms := range attempts {
		if records[index].IsCommitted {
			sum += terms.pendingSum
		}
		if voteCount := len(records[index].StagedSlots); terms.hasAppliedGrant && voteCount > 0 {
			if !slices.ContainsFunc(votes[:voteCount], func(vote ChecksumAnswer) bool { return !vote.IsGranted }) {
				sum -= terms.appliedSum
			}
			votes = votes[voteCount:]
		}
	}
	return sum, nil
}

type attemptID struct {
	id      string
	attempt Attempt
}

// attemptTerms sums the terms of the grants of one attempt.
type attemptTerms struct {
	pendingSum, appliedSum Checksum
	hasAppliedGrant        bool
}

func (t *attemptTerms) addGrant(grant *countedGrant) {
	if grant.isApplied {
		t.appliedSum, t.hasAppliedGrant = t.appliedSum+grant.computeTerm(), true
	} else {
		t.pendingSum += grant.computeTerm()
	}
}

// ComputeCutChecksum is ComputeChecksum for a caller that can read all shards of cut.
func ComputeCutChecksum(cut Cut, states ...*ShardState) (Checksum, error) {
	return ComputeChecksum(states, func(queries []ChecksumQuery) ([]ChecksumAnswer, error) { return AnswerChecksumQueries(cut, queries) })
}
