package record

import (
	"bytes"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// Cut is the applied state of all shards at one instant.
type Cut interface {
	// Getter reads a record from the shard that owns its slot.
	Getter
	// GetShardState returns the state of the shard that owns slot. It must not resolve any intent.
	GetShardState(slot base.Slot) (*ShardState, error)
}

// ShardState holds the shard-level records of one shard. The zero value has none.
type ShardState struct {
	Header Header
	// Intents lists the votes with VotePending.
	Intents []Intent
	// IsSalvaged is set by the reader of a salvage copy, which is not one instant. A shard that is not
	// fenced there had lost its majority, and may lack its last entries.
	IsSalvaged bool

	// grants has false for a refusal.
	grants map[grantKey]bool
	// lastGrants has the latest granted attempt of each id.
	lastGrants map[string]Attempt
	// countedGrants has the grants for which ComputeChecksum corrects.
	countedGrants []countedGrant
	voteReader    VoteReader
}

type grantKey struct {
	homeSlot base.Slot
	attempt  Attempt
}

// AddRecord adds a copy of a shard-level record, in the order of their keys. It ignores the kinds that affect no contents.
func (s *ShardState) AddRecord(kind Kind, data []byte) (err error) {
	if kind == KindHeader {
		s.Header, err = DecodeHeader(data)
	}
	if !kind.HasVotes() {
		return err
	}
	return s.voteReader.ReadRecord(kind, bytes.Clone(data), s.addVote)
}

func (s *ShardState) addVote(intent Intent, _ VoteLocation) {
	if s.grants == nil {
		s.grants, s.lastGrants = map[grantKey]bool{}, map[string]Attempt{}
	}
	s.grants[grantKey{base.ComputeSlot(intent.ID), intent.Attempt}] = intent.State.IsGrant()
	if intent.State.IsGrant() && s.lastGrants[string(intent.ID)].Compare(intent.Attempt) < 0 {
		s.lastGrants[string(intent.ID)] = intent.Attempt
	}
	s.addCountedGrant(&intent)
	if intent.State == VotePending {
		s.Intents = append(s.Intents, intent)
	}
}

func (s *ShardState) isIncomplete() bool { return s.IsSalvaged && !s.Header.IsFenced }

// IsIntentCommitted is the recovery rule: an attempt is committed if and only if the record of its
// id says so, or that record is staged for it and every participant has granted it. A vote or a staged
// record that an incomplete shard lacks counts as present, because the attempt may have been acknowledged.
func IsIntentCommitted(cut Cut, intent *Intent) (bool, error) {
	homeSlot := base.ComputeSlot(intent.ID)
	home, err := cut.GetShardState(homeSlot)
	if err != nil {
		return false, err
	}
	data, _, err := home.Header.FindTransaction(cut, nil, intent.ID)
	var transaction Transaction
	if data != nil {
		transaction, err = DecodeTransaction(data)
	}
	if err != nil {
		return false, err
	}
	if home.isIncomplete() && !transaction.IsFinal() && transaction.Attempt.Compare(intent.Attempt) < 0 {
		return mayBeAcknowledged(cut, intent)
	}
	if transaction.IsStaged(intent.Attempt) {
		return hasAllGrants(cut, homeSlot, &transaction)
	}
	return IsCommitted(intent, &transaction), nil
}

// mayBeAcknowledged decides an intent of which its incomplete home knows nothing, not even the participants.
// A refusal on any shard, or a later grant for its id, shows that it was aborted.
func mayBeAcknowledged(cut Cut, intent *Intent) (bool, error) {
	// An incomplete shard may lack its last writes anyway, and often lacks an abort.
	if own, err := cut.GetShardState(intent.Participant.Slot); err != nil || own.isIncomplete() {
		return false, err
	}
	key := grantKey{base.ComputeSlot(intent.ID), intent.Attempt}
	var previous *ShardState
	for slot := range base.Slot(base.SlotCount) {
		state, err := cut.GetShardState(slot)
		if err != nil {
			return false, err
		}
		if state == previous {
			continue
		}
		if isGranted, hasVoted := state.grants[key]; hasVoted && !isGranted || state.lastGrants[string(intent.ID)].Compare(intent.Attempt) > 0 {
			return false, nil
		}
		previous = state
	}
	return true, nil
}

func hasAllGrants(cut Cut, homeSlot base.Slot, staged *Transaction) (bool, error) {
	if len(staged.Participants) == 0 {
		return false, fmt.Errorf("a staged transaction of slot %d has no participants: %w", homeSlot, base.ErrCorrupt)
	}
	for _, participant := range staged.Participants {
		state, err := cut.GetShardState(participant.Slot)
		if err != nil {
			return false, err
		}
		if isGranted, hasVoted := state.grants[grantKey{homeSlot, staged.Attempt}]; !isGranted && (hasVoted || !state.isIncomplete()) {
			return false, nil
		}
	}
	return true, nil
}

// ResolveTransaction returns what a restore stores for the transaction record data of homeSlot,
// under the same key, or nil for nothing. The caller skips the records for which Header.IsOmitted.
func ResolveTransaction(cut Cut, homeSlot base.Slot, data []byte) ([]byte, error) {
	transaction, err := DecodeTransaction(data)
	if err != nil || transaction.Outcome != OutcomeStaged {
		return data, err
	}
	isCommitted, err := hasAllGrants(cut, homeSlot, &transaction)
	if !isCommitted {
		return nil, err
	}
	transaction.Outcome, transaction.Participants = OutcomeCommitted, nil
	return AppendTransaction(nil, &transaction), nil
}
