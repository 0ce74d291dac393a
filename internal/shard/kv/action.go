package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// AttemptKey identifies one transaction attempt within a generation.
type AttemptKey struct {
	// Sequence increases with each attempt that Coordinator starts.
	Sequence uint64
	// Term is the term in which Coordinator led the home shard.
	Term uint64
	// Coordinator is 0 for an attempt of release 0.1.
	Coordinator base.NodeID
	// Slot is that of the transaction id. It selects the home shard.
	Slot base.Slot
}

// NewAttemptKey returns the key of an attempt that is stored with id and coordinator.
func NewAttemptKey(id []byte, attempt record.Attempt, coordinator base.NodeID) AttemptKey {
	return AttemptKey{Sequence: attempt.Sequence, Term: attempt.Term, Coordinator: coordinator, Slot: base.ComputeSlot(id)}
}

// GetAttempt returns the stored form of k in the generation of group.
func (k AttemptKey) GetAttempt(group base.GroupID) record.Attempt {
	return record.Attempt{Generation: group.Generation(), Term: k.Term, Sequence: k.Sequence}
}

// AppendAttemptKey appends the encoding of key to buffer.
func AppendAttemptKey(buffer []byte, key AttemptKey) []byte {
	return base.AppendUvarints(binary.LittleEndian.AppendUint64(buffer, key.Sequence), key.Term, uint64(key.Coordinator), uint64(key.Slot))
}

// ReadAttemptKey reads a field written by AppendAttemptKey.
func ReadAttemptKey(decoder *base.Decoder) AttemptKey {
	return AttemptKey{
		Sequence: decoder.ReadUint64(), Term: decoder.ReadUvarint(),
		Coordinator: base.NodeID(decoder.ReadUvarint()), Slot: base.Slot(decoder.ReadUvarint() % base.SlotCount),
	}
}

// ActionKind selects what an Action does. The numbers are a stored format.
type ActionKind uint8

// The actions of the home shard, with the fields of Action that each uses beside Key.
const (
	// ActionExecute runs and records a transaction whose id and keys are all in this shard.
	ActionExecute ActionKind = 1 // ID, Digest, Operations
	// ActionStage stores a staged record if the id has none, and only in the term of the attempt.
	ActionStage ActionKind = 2 // ID, Digest, Participants
	// ActionFinalize replaces the staged record of its own attempt, or deletes it for OutcomeAborted.
	ActionFinalize ActionKind = 3 // ID, Outcome, Participants, Failure
)

// The actions of a participant. A shard votes once on an attempt, and then repeats that vote.
const (
	// ActionPrepare votes. A grant stores an intent.
	ActionPrepare ActionKind = 4 // ID, Predecessors, Operations
	// ActionWrite votes after all other participants have granted. A grant writes the keys directly.
	ActionWrite ActionKind = 5 // ID, Predecessors, Operations
	// ActionRefuse votes against the attempt.
	ActionRefuse ActionKind = 6 // ID
	// ActionAbort discards the intent, or else acts like ActionRefuse.
	ActionAbort ActionKind = 7 // ID
	// ActionCommit applies the intent.
	ActionCommit ActionKind = 8
	// ActionRelease deletes the vote, unless it is an intent, and raises the watermark of the
	// coordinator above the attempt. The attempt must be neither staged nor about to be.
	ActionRelease ActionKind = 9
)

// HasResult reports whether an action of this kind adds a Result to the Payload of its command.
func (k ActionKind) HasResult() bool { return k <= ActionRefuse }

// Action is one logged step of the commit protocol.
type Action struct {
	Kind         ActionKind
	Outcome      record.Outcome
	Key          AttemptKey
	ID           []byte
	Digest       record.Digest
	Participants []record.Participant
	Failure      []byte
	// Predecessors must have reached this shard before, and must not be refused there.
	Predecessors []AttemptKey
	// Operations is written by AppendTransactionOperation.
	Operations []byte
	// WriteSet, unless empty, is an encoded record.WriteSet that a grant or a staged record adds to the
	// evidence.
	WriteSet []byte
}

// writeSetFlag is set in the first byte of an encoded action that has a WriteSet.
const writeSetFlag = 0x80

// actionsOffset is the length of an actions command before its first action.
const actionsOffset = 10

// AppendAction appends action to an actions command, which it starts if command is empty.
func AppendAction(command []byte, action *Action) []byte {
	if len(command) == 0 {
		command = binary.LittleEndian.AppendUint64(appendCommandKind(command, commandActions), 0)
	}
	command = append(command, byte(action.Kind))
	if len(action.WriteSet) > 0 {
		command[len(command)-1] |= writeSetFlag
		command = base.AppendBytes(command, action.WriteSet)
	}
	command = AppendAttemptKey(command, action.Key)
	if action.Kind >= ActionCommit {
		return command
	}
	command = base.AppendBytes(command, action.ID)
	switch action.Kind {
	case ActionExecute:
		return base.AppendBytes(base.AppendBytes(command, action.Digest[:]), action.Operations)
	case ActionStage:
		return record.AppendParticipants(base.AppendBytes(command, action.Digest[:]), action.Participants)
	case ActionFinalize:
		return base.AppendBytes(record.AppendParticipants(append(command, byte(action.Outcome)), action.Participants), action.Failure)
	case ActionPrepare, ActionWrite:
		return AppendOperationsField(AppendAttemptKeys(command, action.Predecessors), action.Operations, action.WriteSet)
	default:
		return command
	}
}

// AppendActions appends the actions of the actions command other to command, which must not be empty.
func AppendActions(command, other []byte) []byte { return append(command, other[actionsOffset:]...) }

// SetActionsTime stores the proposer's estimate of the shard's time in an actions command. Without
// one, no operation is evaluated, because it could miss an expiry or set a wrong one.
func SetActionsTime(command []byte, timeMillis int64) {
	binary.LittleEndian.PutUint64(command[actionsOffset-8:], uint64(timeMillis))
}

// AppendAttemptKeys appends the encoding of keys to buffer.
func AppendAttemptKeys(buffer []byte, keys []AttemptKey) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(keys)))
	for _, key := range keys {
		buffer = AppendAttemptKey(buffer, key)
	}
	return buffer
}

// ReadAttemptKeys reads a field written by AppendAttemptKeys.
func ReadAttemptKeys(decoder *base.Decoder) (keys []AttemptKey) {
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		keys = append(keys, ReadAttemptKey(decoder))
	}
	return keys
}

// read sets the fields that the next action uses, and reuses the capacity of a.Participants.
func (a *Action) read(decoder *base.Decoder) {
	a.Kind, a.WriteSet = ActionKind(decoder.ReadUint8()), nil
	if a.Kind&writeSetFlag != 0 {
		a.Kind, a.WriteSet = a.Kind&^writeSetFlag, decoder.ReadBytes()
	}
	if a.Kind < ActionExecute || a.Kind > ActionRelease {
		decoder.FailUnknown("transaction action", uint64(a.Kind))
	}
	a.Key, a.Predecessors, a.Operations = ReadAttemptKey(decoder), nil, nil
	if a.Kind < ActionCommit {
		a.ID = decoder.ReadBytes()
	}
	switch a.Kind {
	case ActionExecute:
		a.Digest, a.Operations = record.ReadDigest(decoder), decoder.ReadBytes()
	case ActionStage:
		a.Digest, a.Participants = record.ReadDigest(decoder), record.ReadParticipants(decoder, a.Participants[:0])
	case ActionFinalize:
		a.Outcome, a.Participants, a.Failure = record.Outcome(decoder.ReadUint8()), record.ReadParticipants(decoder, a.Participants[:0]), decoder.ReadBytes()
		if a.Outcome < record.OutcomeAborted || a.Outcome > record.OutcomeFailed {
			decoder.FailUnknown("transaction outcome", uint64(a.Outcome))
		}
	case ActionPrepare, ActionWrite:
		a.Predecessors, a.Operations = ReadAttemptKeys(decoder), ReadOperationsField(decoder, a.WriteSet)
	}
	lacksCoordinator := a.Kind < ActionAbort && a.Key.Coordinator == 0
	hasWrongSlot := a.Kind < ActionCommit && a.Key.Slot != base.ComputeSlot(a.ID)
	if lacksCoordinator || hasWrongSlot {
		decoder.Fail("attempt key")
	}
}

// executeActions runs the actions of c in order. The Payload of the result lists their results.
func (m *Machine) executeActions(c *command) Result {
	m.exec.acquireLookahead()
	defer m.exec.releaseLookahead()
	m.votes.stored.prefetch()
	var results []byte
	decoder, timeMillis := base.NewDecoder(c.actions), c.timeMillis
	if m.exec.needsReply {
		results = make([]byte, 0, min(len(c.actions)/12, 4096)+resultTrailerLength)
	}
	for decoder.Len() > 0 && m.exec.err == nil {
		cpucache.PrefetchElements(c.actions[len(c.actions)-decoder.Len():], prefetchedCommandBytes)
		actions := m.exec.lookahead.decodeActions(&decoder, timeMillis)
		m.prefetchActions(actions)
		for index := 0; index < len(actions) && m.exec.err == nil; index++ {
			next := &actions[index]
			m.beginRequest(timeMillis)
			result := Result{Status: StatusOutOfOrder}
			if timeMillis != 0 || len(next.operations) == 0 {
				result = m.executeAction(next)
			}
			if m.exec.needsReply && next.action.Kind.HasResult() {
				results = AppendResult(results, result)
			}
			next.clearReferences()
		}
	}
	m.exec.fail(decoder.Err())
	m.votes.storeChanges()
	m.evidence.store()
	return Result{Payload: results}
}

func (m *Machine) executeAction(c *command) Result {
	switch action := &c.action; action.Kind {
	case ActionExecute:
		return m.executeOrWait(c, nil)
	case ActionStage:
		return m.ids.stage(action)
	case ActionFinalize:
		return m.ids.finalize(action)
	case ActionPrepare, ActionWrite:
		return m.requestVote(c)
	case ActionRefuse:
		return m.refuseAttempt(action)
	case ActionAbort:
		if !m.resolveIntent(action.Key, false) && action.Key.Coordinator != 0 {
			m.refuseAttempt(action)
		}
	case ActionCommit:
		m.resolveIntent(action.Key, true)
	case ActionRelease:
		m.votes.release(action.Key)
	}
	return Result{}
}
