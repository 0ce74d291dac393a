package recovery

import (
	"bytes"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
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

// ListSuspects returns the transactions that records, a state of shard, has committed and that plan may
// have made partial. Those that are not IsRecorded are partial only if ReadOutcome does not find them
// committed. unlistedUntil is set if evidence that could matter has expired.
func ListSuspects(records record.Scanner, shard base.ShardID, shardCount int, plan cluster.RecoveryPlan) (suspects []Suspect, unlistedUntil time.Time, err error) {
	startSlot, _ := base.GetSlotRange(shard, shardCount)
	header, err := record.ReadHeader(records, startSlot)
	if err != nil {
		return nil, unlistedUntil, err
	}
	lost := make(map[base.ShardID]cluster.ShardRecovery)
	for _, recovery := range plan.Shards {
		if recovery.ID == topology.SystemShard || recovery.IsComplete {
			continue
		}
		lost[recovery.ID] = recovery
		if expiryTime := time.UnixMilli(header.EvidenceStartMillis); header.EvidenceStartSequence != 0 && expiryTime.After(recovery.CompleteTime) {
			unlistedUntil = expiryTime.UTC()
		}
	}
	err = record.VisitEvidence(records, startSlot, func(evidence *record.Evidence) error {
		addSuspect := func(missing base.ShardID, isRecorded bool) {
			suspects = append(suspects, Suspect{bytes.Clone(evidence.ID), evidence.Attempt, shard, missing, isRecorded})
		}
		home := base.FindShard(base.ComputeSlot(evidence.ID), shardCount)
		homeRecovery, isHomeLost := lost[home]
		switch {
		case evidence.IsPending, isHomeLost && evidence.Attempt.Term >= homeRecovery.Term:
		case home == shard:
			for _, participant := range evidence.Participants {
				other := base.FindShard(participant.Slot, shardCount)
				if recovery, isLost := lost[other]; isLost && other != shard && participant.Sequence>>record.SequenceShift > recovery.CompleteIndex {
					addSuspect(other, true)
				}
			}
		// A vote stays stored until its home has logged the outcome, which a lost home may since have lost.
		case evidence.TimeMillis == 0, isHomeLost && evidence.TimeMillis >= homeRecovery.CompleteTime.Add(-clockMargin).UnixMilli():
			addSuspect(home, false)
		}
		return nil
	})
	return suspects, unlistedUntil, err
}

// ReadOutcome returns what records, a state of the id's shard, holds for the attempt of suspect. It is
// record.OutcomeAborted if that is nothing.
func ReadOutcome(records record.Getter, shardCount int, suspect Suspect) (record.Outcome, error) {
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
	return transaction.Outcome, err
}
