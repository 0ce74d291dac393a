package recovery

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// maxPageBytes is the size at which a message takes no more attempts or steps. Each counts
	// elementOverheadBytes, beside its id and write set.
	maxPageBytes         = 4 << 20
	elementOverheadBytes = 128
	// attemptOverheadBytes is about the memory that a redo needs for an attempt, beside its id and write set.
	attemptOverheadBytes = 1 << 10
)

var (
	redoMethod = transport.Method[redoRequest, redoResponse]{Name: "recovery.redo"}

	errPageFull       = errors.New("the page has maxPageBytes")
	errRedoSuperseded = errors.New("the node does not have the topology of this recovery")
)

// redoOperation selects what a redoRequest does.
type redoOperation uint8

const (
	// operationReadVotes returns Votes and EvidenceStartSequence.
	operationReadVotes redoOperation = iota + 1
	// operationFindCommits returns the Attempts that match Filter, from the one with the index Offset on.
	operationFindCommits
	// operationReadStates returns the States of Attempts.
	operationReadStates
	// operationExecute executes Steps.
	operationExecute
)

// redoRequest goes to the leader of Group.
type redoRequest struct {
	Operation redoOperation
	// Epoch is that of topology.PendingRedo.
	Epoch  uint64
	Group  base.GroupID
	Filter *attemptFilter `json:",omitempty"`
	Offset int            `json:",omitempty"`
	// OmitsLargeWrites applies loggedAttempt.omitLargeWrites to the response.
	OmitsLargeWrites bool            `json:",omitempty"`
	Attempts         []loggedAttempt `json:",omitempty"`
	Steps            []kv.RedoStep   `json:",omitempty"`
	// NeedsEvidenceStart asks operationReadStates for EvidenceStartMillis. It needs base.FeatureEvidenceStart.
	NeedsEvidenceStart bool `json:",omitempty"`
}

type redoResponse struct {
	Votes    kv.Votes
	Attempts []loggedAttempt
	// NextOffset is the Offset of the next page of Attempts, or 0. It is valid while EvidenceStartSequence stays the same.
	NextOffset            int
	EvidenceStartSequence uint64
	States                []attemptState
	// EvidenceStartMillis is that of the shard's record.Header.
	EvidenceStartMillis int64 `json:",omitempty"`
	// HasFindings means that a step has left evidence for the report.
	HasFindings bool
}

// attemptID identifies an attempt within a generation.
type attemptID struct {
	homeSlot       base.Slot
	term, sequence uint64
}

func newAttemptID(id []byte, attempt record.Attempt) attemptID {
	return attemptID{base.ComputeSlot(id), attempt.Term, attempt.Sequence}
}

func convertAttemptKey(key kv.AttemptKey) attemptID {
	return attemptID{key.Slot, key.Term, key.Sequence}
}

// loggedAttempt is an attempt of which a shard has a vote or evidence.
type loggedAttempt struct {
	Key kv.AttemptKey
	ID  []byte
	// WriteSet is an encoded record.WriteSet, or nil if that is unknown.
	WriteSet []byte `json:",omitempty"`
}

func (a *loggedAttempt) measureBytes() int { return attemptOverheadBytes + len(a.ID) + len(a.WriteSet) }

func (a *loggedAttempt) omitLargeWrites() {
	if len(a.WriteSet) > attemptOverheadBytes {
		a.WriteSet = kv.OmitWrites(a.WriteSet, 0)
	}
}

// attemptFilter selects the attempts that a re-formed shard may lack.
type attemptFilter struct {
	// MinSequences has, for each shard that awaits the redo and each coordinator, the lowest sequence
	// of an attempt whose vote that shard has not released.
	MinSequences map[base.ShardID]map[base.NodeID]uint64
	// StartMillis is that of topology.PendingRedo.
	StartMillis int64
	// Leaders has the leader of each shard in MinSequences.
	Leaders map[base.ShardID]base.NodeID
}

// attemptState is what one shard holds of one attempt.
type attemptState struct {
	// HasVote is set for any stored vote, and IsPending for an intent.
	HasVote   bool `json:",omitempty"`
	IsPending bool `json:",omitempty"`
	IsApplied bool `json:",omitempty"`
	// IsBelowWatermark means that the shard has no vote, and would give none.
	IsBelowWatermark bool `json:",omitempty"`
	// HasWriteSet shows that a participant has granted the attempt at some time.
	HasWriteSet      bool            `json:",omitempty"`
	HasSkippedWrites bool            `json:",omitempty"`
	UncertainKeys    []TransactionID `json:",omitempty"`
	// WouldOverwrite is the result of wouldOverwrite, if the request has the write set.
	WouldOverwrite bool `json:",omitempty"`
	// Sequence is that of the grant.
	Sequence uint64 `json:",omitempty"`

	// The remaining fields are set by the home. Outcome is 0 if the id is not stored with this attempt.
	Outcome         record.Outcome       `json:",omitempty"`
	HasLaterAttempt bool                 `json:",omitempty"`
	Participants    []record.Participant `json:",omitempty"`
	CommitMillis    int64                `json:",omitempty"`
	// IsRetired means that the record is absent because its retention has ended, and not because it was lost.
	IsRetired bool `json:",omitempty"`
}

func (s *attemptState) hasGrant() bool { return s.IsPending || s.IsApplied }

func (s *suspectSearch) handleRedo(ctx context.Context, request redoRequest) (response redoResponse, err error) {
	// Even an empty command confirms the leadership, applies the whole log, and ends the waiters of earlier terms.
	for steps, isFirst := request.Steps, true; isFirst || len(steps) > 0; isFirst = false {
		if s.getRedoEpoch() != request.Epoch {
			return response, errRedoSuperseded
		}
		result, err := s.executeCommand(request.Group, kv.EncodeRedoCommand(steps))
		if err != nil {
			return response, err
		}
		steps, response.HasFindings = steps[result.Number:], response.HasFindings || result.Status == kv.StatusFailed
	}
	if request.Operation == operationExecute {
		return response, nil
	}
	err = s.readShard(request.Group, func(records record.Scanner) error {
		startSlot, _ := base.GetSlotRange(request.Group.Shard(), s.getShardCount())
		votes, err := kv.ReadVotes(records, startSlot)
		switch {
		case err != nil:
		case request.Operation == operationReadVotes:
			var header record.Header
			header, err = record.ReadHeader(records, startSlot)
			response.Votes, response.EvidenceStartSequence = votes, header.EvidenceStartSequence
		case request.Operation == operationFindCommits && request.Filter != nil:
			response, err = s.findCommits(ctx, records, votes, request)
		default:
			response.States, err = readAttemptStates(records, votes, request.Group, s.getShardCount(), request.Attempts)
			if err == nil && s.wasClosedUntilRedo(request.Group, request.Epoch) {
				permitOverwrites(response.States, request.Attempts, votes)
			}
			if err == nil && request.NeedsEvidenceStart {
				var header record.Header
				header, err = record.ReadHeader(records, startSlot)
				response.EvidenceStartMillis = header.EvidenceStartMillis
			}
		}
		return err
	})
	return response, err
}

// findCommits returns one page of the attempts that records shows as committed or pending, and that match request.Filter.
func (s *suspectSearch) findCommits(ctx context.Context, records record.Scanner, votes kv.Votes, request redoRequest) (page redoResponse, err error) {
	filter, shardCount := request.Filter, s.getShardCount()
	startSlot, _ := base.GetSlotRange(request.Group.Shard(), shardCount)
	header, err := record.ReadHeader(records, startSlot)
	if err != nil {
		return page, err
	}
	page.EvidenceStartSequence = header.EvidenceStartSequence
	hasVote := make(map[attemptID]bool)
	for _, vote := range votes.Stored {
		hasVote[convertAttemptKey(vote.Key)] = true
	}
	type match struct {
		loggedAttempt
		pageBytes   int
		mayLackPart bool
	}
	// Only the homes of unrecorded can lack those attempts.
	var unrecorded []Suspect
	granted, unrecordedAttempts := make(map[attemptID]match), make(map[attemptID]loggedAttempt)
	entryCount, byteCount := 0, 0
	err = record.VisitAllEvidence(records, startSlot, func(evidence *record.Evidence) error {
		if evidence.IsPending {
			return nil
		}
		entryCount++
		id := newAttemptID(evidence.ID, evidence.Attempt)
		home := base.FindShard(id.homeSlot, shardCount)
		if evidence.Kind == record.EvidenceOfWriteSet {
			set, err := record.DecodeWriteSet(evidence.WriteSet)
			mayLackPart := slices.ContainsFunc(set.Parts, func(part record.WriteSetPart) bool {
				return filter.Leaders[part.Shard] != 0 && id.sequence >= filter.MinSequences[part.Shard][evidence.Coordinator]
			})
			if mayLackPart || filter.Leaders[home] != 0 && (hasVote[id] || evidence.TimeMillis >= filter.StartMillis-clockMargin.Milliseconds()) {
				logged := loggedAttempt{kv.NewAttemptKey(evidence.ID, evidence.Attempt, evidence.Coordinator), bytes.Clone(evidence.ID), evidence.WriteSet}
				if request.OmitsLargeWrites {
					logged.omitLargeWrites()
				}
				logged.WriteSet = bytes.Clone(logged.WriteSet)
				granted[id] = match{logged, elementOverheadBytes + len(logged.ID) + len(logged.WriteSet), mayLackPart}
			}
			return err
		}
		found, isFound := granted[id]
		delete(granted, id)
		if !isFound || entryCount <= request.Offset {
			return nil
		}
		if found.mayLackPart {
			page.Attempts = append(page.Attempts, found.loggedAttempt)
		} else {
			unrecorded, unrecordedAttempts[id] = append(unrecorded, Suspect{ID: found.ID, Attempt: evidence.Attempt, MissingShard: home}), found.loggedAttempt
		}
		if byteCount += found.pageBytes; byteCount >= maxPageBytes {
			page.NextOffset = entryCount
			return errPageFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errPageFull) {
		return page, err
	}
	// The shards that have applied an attempt may lack its write set, or the writes in it.
	for _, vote := range votes.Stored {
		if found, isFound := granted[convertAttemptKey(vote.Key)]; isFound && vote.State == record.VotePending && page.NextOffset == 0 && byteCount < 8*maxPageBytes {
			page.Attempts, byteCount = append(page.Attempts, found.loggedAttempt), byteCount+found.pageBytes
		}
	}
	unrecorded, _, err = s.dropCleared(ctx, lookupRequest{Generation: request.Group.Generation(), Suspects: unrecorded}, filter.Leaders,
		func(_ Suspect, outcome record.Outcome) bool { return outcome == record.OutcomeCommitted })
	for _, suspect := range unrecorded {
		page.Attempts = append(page.Attempts, unrecordedAttempts[newAttemptID(suspect.ID, suspect.Attempt)])
	}
	return page, err
}

// readAttemptStates returns the state of each of attempts in records, a state of group that has votes.
func readAttemptStates(records record.Scanner, votes kv.Votes, group base.GroupID, shardCount int, attempts []loggedAttempt) ([]attemptState, error) {
	startSlot, _ := base.GetSlotRange(group.Shard(), shardCount)
	states, statesByID := make([]attemptState, len(attempts)), make(map[attemptID]*attemptState, len(attempts))
	header, err := record.ReadHeader(records, startSlot)
	if err != nil {
		return nil, err
	}
	for index, attempt := range attempts {
		state := &states[index]
		statesByID[convertAttemptKey(attempt.Key)], state.IsBelowWatermark = state, attempt.Key.Sequence < votes.Watermarks[attempt.Key.Coordinator]
		if attempt.WriteSet != nil {
			if state.WouldOverwrite, err = wouldOverwrite(records, group.Shard(), attempt.WriteSet); err != nil {
				return nil, err
			}
		}
		if base.FindShard(attempt.Key.Slot, shardCount) != group.Shard() {
			continue
		}
		stored, err := kv.ReadTransaction(records, startSlot, attempt.ID)
		if err != nil {
			return nil, err
		}
		order := stored.Attempt.Compare(attempt.Key.GetAttempt(group))
		if state.HasLaterAttempt = order > 0; order == 0 {
			state.Outcome, state.Participants = stored.Outcome, stored.Participants
		}
		state.IsRetired = order != 0 && header.HasRetired(attempt.Key.GetAttempt(group))
	}
	err = record.VisitAllEvidence(records, startSlot, func(evidence *record.Evidence) error {
		if state := statesByID[newAttemptID(evidence.ID, evidence.Attempt)]; state != nil {
			state.addEvidence(evidence)
		}
		return nil
	})
	for _, vote := range votes.Stored {
		if state := statesByID[convertAttemptKey(vote.Key)]; state != nil {
			state.HasVote, state.IsBelowWatermark, state.Sequence = true, false, vote.Sequence
			state.IsPending, state.IsApplied = vote.State == record.VotePending, vote.State == record.VoteCommitted
		}
	}
	return states, err
}

func (s *attemptState) addEvidence(evidence *record.Evidence) {
	switch evidence.Kind {
	case record.EvidenceOfHome:
		s.Outcome, s.Participants, s.CommitMillis = record.OutcomeCommitted, evidence.Participants, evidence.TimeMillis
	case record.EvidenceOfParticipant:
		s.IsApplied, s.Sequence = true, evidence.Sequence
	case record.EvidenceOfWriteSet:
		s.HasWriteSet = true
	case record.EvidenceOfRevocation:
		s.IsApplied = false
	case record.EvidenceOfSkippedWrites:
		s.HasSkippedWrites = true
	case record.EvidenceOfUncertainExpiry:
		s.UncertainKeys = append(s.UncertainKeys, bytes.Clone(evidence.Key))
	}
}

// dropRedoable removes the suspects of which records, a state of shard, has the write set or a revocation. The redo
// completes or reverts those, or else lists them.
func dropRedoable(records record.Scanner, shard base.ShardID, shardCount int, suspects []Suspect) ([]Suspect, error) {
	if len(suspects) == 0 {
		return nil, nil
	}
	remaining := make(map[attemptID]bool, len(suspects))
	for _, suspect := range suspects {
		remaining[newAttemptID(suspect.ID, suspect.Attempt)] = true
	}
	startSlot, _ := base.GetSlotRange(shard, shardCount)
	err := record.VisitAllEvidence(records, startSlot, func(evidence *record.Evidence) error {
		if evidence.Kind == record.EvidenceOfWriteSet || evidence.Kind == record.EvidenceOfRevocation {
			delete(remaining, newAttemptID(evidence.ID, evidence.Attempt))
		}
		return nil
	})
	return slices.DeleteFunc(suspects, func(suspect Suspect) bool { return !remaining[newAttemptID(suspect.ID, suspect.Attempt)] }), err
}
