package recovery

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// clockMargin allows for the difference between the clocks of two shards.
const clockMargin = time.Minute

// Suspect is a transaction that one shard has committed, and another may lack.
type Suspect struct {
	ID      TransactionID  `json:"id"`
	Attempt record.Attempt `json:"attempt"`
	// CommittedShard has applied its part. MissingShard may not have.
	CommittedShard base.ShardID `json:"committed_shard"`
	MissingShard   base.ShardID `json:"missing_shard"`
	// IsRecorded is set if the id's shard has the outcome, so that a resend applies nothing. Otherwise
	// that shard is MissingShard, and a resend applies the part of CommittedShard a second time.
	IsRecorded bool `json:"is_recorded"`
	// IsPending means that CommittedShard had only granted its part, and may have discarded it since.
	IsPending bool `json:"is_pending,omitempty"`
}

// outcomeUnaffected is the outcome of a staged attempt that involves no incomplete shard.
const outcomeUnaffected record.Outcome = 0

// IsCleared reports whether outcome, read right after ListSuspects, shows that s is not partial.
// isReformed tells whether plan has been carried out. A complete home can then have committed with a
// grant that it received before the loss, which only its evidence shows.
func (s Suspect) IsCleared(outcome record.Outcome, plan reform.RecoveryPlan, isReformed bool) bool {
	if outcome == record.OutcomeCommitted {
		return !isReformed || isIncomplete(plan, s.MissingShard)
	}
	return outcome == outcomeUnaffected || s.IsPending && outcome != record.OutcomeStaged
}

func isIncomplete(plan reform.RecoveryPlan, shard base.ShardID) bool {
	return slices.ContainsFunc(plan.Shards, func(recovery reform.ShardRecovery) bool { return recovery.ID == shard && !recovery.IsComplete })
}

// TransactionID is text in JSON. Bytes that are not printable UTF-8, backslashes and quotes have Go's escapes.
type TransactionID []byte

// MarshalText implements encoding.TextMarshaler.
func (id TransactionID) MarshalText() ([]byte, error) {
	quoted := strconv.AppendQuote(nil, string(id))
	return quoted[1 : len(quoted)-1], nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TransactionID) UnmarshalText(text []byte) error {
	unquoted, err := strconv.Unquote(`"` + string(text) + `"`)
	*id = TransactionID(unquoted)
	return err
}

// ListSuspects returns the transactions that records, a state of shard, has granted and that plan may
// have made partial. Those that are not IsRecorded must be checked with ReadOutcome and
// Suspect.IsCleared. unlistedUntil is set if evidence that could matter has expired.
func ListSuspects(records record.Scanner, shard base.ShardID, shardCount int, plan reform.RecoveryPlan) (suspects []Suspect, unlistedUntil time.Time, err error) {
	startSlot, _ := base.GetSlotRange(shard, shardCount)
	header, err := record.ReadHeader(records, startSlot)
	if err != nil {
		return nil, unlistedUntil, err
	}
	lost := make(map[base.ShardID]reform.ShardRecovery)
	var ownRecovery reform.ShardRecovery
	for _, recovery := range plan.Shards {
		if recovery.ID == shard && ownRecovery.ID != shard {
			ownRecovery = recovery
		}
		if recovery.ID == topology.SystemShard || recovery.IsComplete {
			continue
		}
		// A shard's unfinished earlier recovery follows its newest one. Attempts between the two can be lost too.
		if newer, isListed := lost[recovery.ID]; isListed {
			recovery.Term, recovery.CompleteIndex = max(recovery.Term, newer.Term), min(recovery.CompleteIndex, newer.CompleteIndex)
			if newer.CompleteTime.Before(recovery.CompleteTime) {
				recovery.CompleteTime = newer.CompleteTime
			}
		}
		lost[recovery.ID] = recovery
		if expiryTime := time.UnixMilli(header.EvidenceStartMillis); header.EvidenceStartSequence != 0 && expiryTime.After(recovery.CompleteTime) {
			unlistedUntil = expiryTime.UTC()
		}
	}
	if len(lost) == 0 {
		return nil, unlistedUntil, nil
	}
	storedVotes := make(map[uint64]bool)
	if err := record.VisitVotes(records, startSlot, func(vote record.Intent) { storedVotes[vote.Participant.Sequence] = true }); err != nil {
		return nil, unlistedUntil, err
	}
	// A vote stays stored until its home has logged the outcome. Those in the end of a survivor's log can
	// be released before they are first read.
	mayHaveBeenUndecided := func(sequence uint64) bool {
		if index := sequence >> record.SequenceShift; ownRecovery.ID == shard && index > ownRecovery.CommitIndex {
			return index <= ownRecovery.LastIndex
		}
		return storedVotes[sequence]
	}
	err = record.VisitEvidence(records, startSlot, func(evidence *record.Evidence) error {
		addSuspect := func(missing base.ShardID, isRecorded bool) {
			suspects = append(suspects, Suspect{bytes.Clone(evidence.ID), evidence.Attempt, shard, missing, isRecorded, evidence.IsPending})
		}
		home := base.FindShard(base.ComputeSlot(evidence.ID), shardCount)
		homeRecovery, isHomeLost := lost[home]
		switch {
		// A re-formed home asks for every vote again.
		case isHomeLost && (evidence.IsPending || evidence.Attempt.Term >= homeRecovery.Term):
		case evidence.Participants != nil:
			for _, participant := range evidence.Participants {
				other := base.FindShard(participant.Slot, shardCount)
				if recovery, isLost := lost[other]; isLost && other != shard && participant.Sequence>>record.SequenceShift > recovery.CompleteIndex {
					addSuspect(other, true)
				}
			}
		case !isHomeLost && mayHaveBeenUndecided(evidence.Sequence),
			isHomeLost && (storedVotes[evidence.Sequence] || evidence.TimeMillis >= homeRecovery.CompleteTime.Add(-clockMargin).UnixMilli()):
			addSuspect(home, false)
		}
		return nil
	})
	return suspects, unlistedUntil, err
}

// visitAttemptTerms visits each attempt of which records, a state of shard, has a vote or evidence.
func visitAttemptTerms(records record.Scanner, shard base.ShardID, shardCount int, visit func(home base.ShardID, term uint64)) error {
	startSlot, _ := base.GetSlotRange(shard, shardCount)
	visitAttempt := func(id []byte, attempt record.Attempt) {
		visit(base.FindShard(base.ComputeSlot(id), shardCount), attempt.Term)
	}
	if err := record.VisitVotes(records, startSlot, func(vote record.Intent) { visitAttempt(vote.ID, vote.Attempt) }); err != nil {
		return err
	}
	return record.VisitEvidence(records, startSlot, func(evidence *record.Evidence) error {
		visitAttempt(evidence.ID, evidence.Attempt)
		return nil
	})
}

// ReadOutcome returns what records, a state of the id's shard, holds for the attempt of suspect. It is
// record.OutcomeAborted if that is nothing.
func ReadOutcome(records record.Getter, shardCount int, plan reform.RecoveryPlan, suspect Suspect) (record.Outcome, error) {
	startSlot, _ := base.GetSlotRange(suspect.MissingShard, shardCount)
	header, err := record.ReadHeader(records, startSlot)
	if err != nil {
		return 0, err
	}
	data, _, err := header.FindTransaction(records, nil, suspect.ID)
	if data == nil {
		return record.OutcomeAborted, err
	}
	transaction, err := record.DecodeTransaction(data)
	if transaction.Attempt != suspect.Attempt {
		return record.OutcomeAborted, err
	}
	isAffected := func(participant record.Participant) bool {
		return isIncomplete(plan, base.FindShard(participant.Slot, shardCount))
	}
	if transaction.Outcome == record.OutcomeStaged && !isIncomplete(plan, suspect.MissingShard) && !slices.ContainsFunc(transaction.Participants, isAffected) {
		return outcomeUnaffected, err
	}
	return transaction.Outcome, err
}
