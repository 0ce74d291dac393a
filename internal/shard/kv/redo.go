package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// RedoKind selects what a RedoStep does. The numbers are a stored format.
type RedoKind uint8

// The kinds of steps. Each is idempotent.
const (
	// RedoCommit applies the intent of the attempt, and RedoAbort discards it. If the attempt is applied
	// already, RedoCommit writes its evidence, which a shard that was loaded from a cut lacks.
	RedoCommit RedoKind = 1
	RedoAbort  RedoKind = 2
	// RedoWrite applies this shard's part of the WriteSet, and stores a grant. The shard must have no intents.
	RedoWrite RedoKind = 3
	// RedoUndo reverts the part of an aborted attempt, and replaces its grant by a refusal.
	RedoUndo RedoKind = 4
	// RedoRecord stores the id as committed.
	RedoRecord RedoKind = 5
	// RedoRelease is ActionRelease.
	RedoRelease RedoKind = 6
	// RedoSeal raises the watermark of Key.Coordinator above Key.Sequence, so that no later redo covers those attempts.
	RedoSeal RedoKind = 7
	// RedoRefuse stores a refusal unless the attempt has a vote, so that RedoWrite applies it although it is below the watermark.
	RedoRefuse RedoKind = 8
	// RedoRecordReuse is RedoRecord for a home that has no commit which a recovery has discarded. An earlier committed record
	// is then that of an earlier use of the id, and stays in the checksum. It needs base.FeatureReusedIDs.
	RedoRecordReuse RedoKind = 9
)

// RedoStep is one change by which `shard recover` makes the transactions of a re-formed shard atomic again.
type RedoStep struct {
	Kind RedoKind
	Key  AttemptKey
	// ID is not set for RedoRelease and RedoSeal.
	ID []byte
	// WriteSet, an encoded record.WriteSet, is set for RedoWrite, RedoUndo, RedoRecord and RedoRecordReuse.
	WriteSet []byte
	// Replaced, if not zero, is an aborted attempt with the same operations that the shard has applied.
	// RedoWrite then takes over its writes.
	Replaced AttemptKey
}

// maxVoteDelayMillis is well above the time after which an attempt without all its votes is withdrawn.
const maxVoteDelayMillis = 4000

// maxClockLeadMillis is how far the entries before a vote normally take the clock beyond the start of its attempt.
// The uncommitted entries of a deposed leader can take it further, and delete keys that the vote has found.
const maxClockLeadMillis = 100

// maxRedoCommandBytes is the size at which a redo command takes no more steps.
const maxRedoCommandBytes = 256 << 10

// EncodeRedoCommand returns a command with the first of steps, which needs
// SetActionsTime. Its Result.Number counts the executed steps, and its status is StatusFailed if one of
// them has left record.EvidenceOfSkippedWrites or record.EvidenceOfUncertainExpiry.
func EncodeRedoCommand(steps []RedoStep) []byte {
	command := binary.LittleEndian.AppendUint64(appendCommandKind(nil, commandRedo), 0)
	for index := 0; index < len(steps) && len(command) < maxRedoCommandBytes; index++ {
		step := &steps[index]
		command = AppendAttemptKey(AppendAttemptKey(append(command, byte(step.Kind)), step.Key), step.Replaced)
		command = base.AppendBytes(base.AppendBytes(command, step.ID), step.WriteSet)
	}
	return command
}

func readRedoStep(decoder *base.Decoder) RedoStep {
	step := RedoStep{Kind: RedoKind(decoder.ReadUint8()), Key: ReadAttemptKey(decoder), Replaced: ReadAttemptKey(decoder), ID: decoder.ReadBytes(), WriteSet: decoder.ReadBytes()}
	if step.Kind < RedoCommit || step.Kind > RedoRecordReuse {
		decoder.FailUnknown("redo step", uint64(step.Kind))
	}
	storesAttempt := (step.Kind >= RedoWrite && step.Kind <= RedoRecord) || step.Kind >= RedoRefuse
	if storesAttempt && (step.Key.Coordinator == 0 || step.Key.Slot != base.ComputeSlot(step.ID)) {
		decoder.Fail("attempt key")
	}
	return step
}

func (m *Machine) executeRedo(c *command) (result Result) {
	decoder := base.NewDecoder(c.actions)
	if decoder.Len() > 0 {
		m.evidence.begin() // The record has the time of the command, which the steps set back.
	}
	for ; decoder.Len() > 0 && m.exec.err == nil && m.exec.entryOutputBytes < maxEntryOutputBytes; result.Number++ {
		if step := readRedoStep(&decoder); decoder.Err() == nil && m.executeRedoStep(&step, c.timeMillis) {
			result.Status = StatusFailed
		}
	}
	m.exec.fail(decoder.Err())
	return result
}

func (m *Machine) executeRedoStep(step *RedoStep, timeMillis int64) (hasFindings bool) {
	switch key := step.Key; step.Kind {
	case RedoCommit, RedoAbort:
		if applied := m.votes.find(key); applied != nil && applied.state == record.VoteCommitted {
			m.evidence.addParticipant(step.ID, key.GetAttempt(m.group), applied.sequence)
		}
		m.beginRequest(0)
		m.resolveIntent(key, step.Kind == RedoCommit)
		return false
	case RedoRelease:
		m.votes.release(key)
		return false
	case RedoSeal:
		m.votes.raiseWatermark(key)
		return false
	case RedoRefuse:
		if m.votes.find(key) == nil {
			m.beginRequest(0)
			m.votes.storeRefusal(&Action{Key: key, ID: step.ID})
		}
		return false
	}
	set, err := record.DecodeWriteSet(step.WriteSet)
	if err != nil {
		m.exec.fail(err)
		return false
	}
	// Expiry is evaluated at the time of the attempt, so the shard's clock must not have passed that.
	m.beginRequest(min(set.TimeMicros/1000, timeMillis))
	switch action := (&Action{Key: step.Key, ID: step.ID, WriteSet: step.WriteSet}); step.Kind {
	case RedoWrite:
		return m.redoGrant(action, &set, step.Replaced)
	case RedoUndo:
		return m.revokeGrant(step.Key, step.ID) && m.applyWriteSet(action, &set, true)
	default:
		m.ids.redoRecord(action, &set, step.Kind == RedoRecord)
		return false
	}
}

// redoGrant does nothing if the shard has applied the attempt. Without a vote, the watermark shows that:
// a shard whose watermark had passed the attempt would have refused it.
func (m *Machine) redoGrant(action *Action, set *record.WriteSet, replaced AttemptKey) (hasFindings bool) {
	if result, _ := m.votes.findResult(action.Key); result.Status == StatusPrepared || result.Status == StatusCommitted || result.Status == StatusReclaimed {
		return false
	}
	if m.revokeGrant(replaced, action.ID) {
		m.records.uncountPart(replaced)
		m.records.countPart(action.Key)
	} else {
		hasFindings = m.applyWriteSet(action, set, false)
	}
	m.evidence.addWriteSet(action)
	m.votes.replace(action, record.VoteCommitted)
	return hasFindings
}

// revokeGrant reports false unless the shard has an applied grant of key.
func (m *Machine) revokeGrant(key AttemptKey, id []byte) bool {
	if existing := m.votes.find(key); existing == nil || existing.state != record.VoteCommitted || key.Slot != base.ComputeSlot(id) {
		return false
	}
	revoked := &Action{Key: key, ID: id}
	m.evidence.addRedoFinding(record.EvidenceOfRevocation, revoked)
	m.votes.replace(revoked, record.VoteRefused)
	return true
}

// applyWriteSet applies the part of this shard in set. It reports whether it has left evidence that the result may be wrong.
func (m *Machine) applyWriteSet(action *Action, set *record.WriteSet, isInverted bool) (hasFindings bool) {
	if part := set.FindPart(m.group.Shard()); part != nil && !part.OmitsWrites {
		operations, err := DecodeWrites(part.Writes)
		hasFindings = m.noteUncertainExpiries(action, operations, set.TimeMicros/1000)
		if err == nil && m.applyWrites(action.Key, operations, isInverted) {
			return hasFindings
		}
	}
	m.evidence.addRedoFinding(record.EvidenceOfSkippedWrites, action)
	return true
}

// noteUncertainExpiries adds evidence of each key that operations read, and that expires about when their
// lost vote was evaluated. The attempt began at startMillis.
func (m *Machine) noteUncertainExpiries(action *Action, operations []Operation, startMillis int64) (isFound bool) {
	for index, operation := range operations {
		hasSameKey := func(earlier Operation) bool { return bytes.Equal(earlier.Key, operation.Key) }
		if operation.Code == CodeSet || operation.Code == CodeDeleteIf || slices.ContainsFunc(operations[:index], hasSameKey) {
			continue
		}
		value, isStored := m.values.loadValue(operation.Key)
		isNearExpiry := value.ExpiresAtMillis > max(startMillis-maxVoteDelayMillis, 0) && value.ExpiresAtMillis < startMillis+maxVoteDelayMillis
		clockMillis := m.records.header.ClockMillis
		hasExpiredSince := value.ExpiresAtMillis > startMillis && value.IsExpired(clockMillis)
		mayHaveExpiredSince := clockMillis > startMillis+maxClockLeadMillis && (!isStored || hasExpiredSince)
		if isNearExpiry || mayHaveExpiredSince {
			m.evidence.addUncertainExpiry(action, operation.Key)
			isFound = true
		}
	}
	return isFound
}

// applyWrites applies all of operations, which are the part of key, or their inverses, or else none.
func (m *Machine) applyWrites(key AttemptKey, operations []Operation, isInverted bool) (isApplied bool) {
	for index := 0; isInverted && index < len(operations); index++ {
		if operations[index].Code != CodeIncrement || operations[index].Integer == math.MinInt64 {
			return false
		}
		operations[index].Integer *= -1
	}
	outcome := m.evaluator.evaluateOperations(operations, nil)
	if outcome.isBlocked || outcome.failure != nil {
		return false
	}
	m.applyEffects(outcome.effects)
	if isInverted {
		m.records.uncountPart(key)
	} else {
		m.records.countPart(key)
	}
	return true
}
