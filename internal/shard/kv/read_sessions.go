package kv

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
)

// MaxTransactionReplyBytes bounds the values that a read-only TXN returns.
const MaxTransactionReplyBytes = 16 << 20

// ReadSession follows the keys of a read-only TXN on one leader, between two reads of them. It is
// not replicated. While it has a read hold, the leader delays proposals that write the keys.
type ReadSession struct {
	replica    *Replica
	operations []Operation
	// foundCount is the number of keys that the last read found. Expiry changes nothing else.
	foundCount int
	// holdsSlot marks the read hold of a plain read, which delays the transactions on all keys of slot.
	holdsSlot bool
	slot      base.Slot

	// The remaining fields are guarded by the mutex of the Machine.
	isChanged bool
	// readIndex is the index of the last read. No entry after writeIndex has written a key.
	readIndex, writeIndex uint64
	hasNewCommit          bool
	// holdNumber is 0 without a read hold. holdEnded is closed at the end of the hold.
	holdNumber uint64
	holdEnded  chan struct{}
	isStarving bool
}

// sessionTable has the open ReadSessions of a replica. It is not replicated, and every access needs the mutex.
type sessionTable struct {
	mutex *sync.Mutex
	byKey map[string][]*ReadSession
	count atomic.Int32
	// executingIndex is the highest index that Apply has started.
	executingIndex atomic.Uint64
	// holding lists the sessions that have a read hold, oldest hold first.
	holding        []*ReadSession
	lastHoldNumber uint64
	// readHoldCount counts the read holds. The machines of a Service share it.
	readHoldCount *atomic.Int32
}

// noteWrite records that the entry at index has written key.
func (t *sessionTable) noteWrite(key []byte, index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, session := range t.byKey[string(key)] {
		session.writeIndex = index
	}
}

func (t *sessionTable) noteCommitLocked(committed *intent) {
	committed.commitIndex = t.executingIndex.Load()
	if t.count.Load() == 0 {
		return
	}
	for index := range committed.holders {
		held := &committed.holders[index]
		if !held.effect.IsWrite() {
			continue
		}
		for _, session := range t.byKey[string(held.effect.Key)] {
			session.hasNewCommit = true
		}
	}
}

// OpenReadSession retains keys until Close.
func (r *Replica) OpenReadSession(keys [][]byte) *ReadSession {
	session := &ReadSession{replica: r, operations: make([]Operation, len(keys))}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, key := range keys {
		session.operations[index] = Operation{Code: CodeGet, Key: key}
		r.sessions.byKey[string(key)] = append(r.sessions.byKey[string(key)], session)
	}
	r.sessions.count.Add(1)
	r.readCount.Add(1)
	// The entries that are executed but not applied yet may have written the keys unobserved.
	session.writeIndex = r.sessions.executingIndex.Load()
	return session
}

// Close ends the session and its read hold.
func (s *ReadSession) Close() {
	s.EndHold()
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range s.operations {
		key := string(s.operations[index].Key)
		r.sessions.byKey[key] = slices.DeleteFunc(r.sessions.byKey[key], func(other *ReadSession) bool { return other == s })
		if len(r.sessions.byKey[key]) == 0 {
			delete(r.sessions.byKey, key)
		}
	}
	r.sessions.count.Add(-1)
}

// observeLocked can run several times for one Read, which resets isChanged.
func (s *ReadSession) observeLocked(index uint64) {
	s.isChanged = s.isChanged || s.hasNewCommit || (index != s.readIndex && s.writeIndex > s.readIndex)
	s.readIndex, s.hasNewCommit = index, false
}

// SessionRead is the result of ReadSession.Read.
type SessionRead struct {
	// Values is nil if ByteCount, their size, exceeds the limit. Counting stops past MaxTransactionReplyBytes.
	Values    []Reply
	ByteCount int
	// IsChanged is false only if no key has changed since the previous read, not even temporarily.
	IsChanged bool
	// Undecided lists all intents on the keys that have no known outcome.
	Undecided []Pending
	// ExpiryCommands is set if a key is due. It expires once they are applied. No client may get Values then.
	ExpiryCommands [][]byte
}

// Read reads the keys, possibly from disk. Its calls must not overlap each other.
// nowMillis is the leader's estimate of the shard's time, or 0 once the clock has been advanced for this
// session. Only a known outcome can then make a key expire. Without mayExpire, it reads due keys too.
func (s *ReadSession) Read(nowMillis int64, byteLimit int, mayExpire bool) (read SessionRead, err error) {
	source := viewSource{startSlot: s.replica.startSlot, budget: MaxReplyBytes, nowMillis: nowMillis}
	err = s.replica.View(&source.view, &Selection{Operations: s.operations, Term: math.MaxUint64, session: s}, func(view *View) error {
		foundCount := 0
		for index := 0; index < len(s.operations) && read.ByteCount <= MaxTransactionReplyBytes; index++ {
			reply := executeRead(&source, &s.operations[index], &source.budget)
			if reply.Kind != ReplyNull {
				foundCount++
			}
			read.Values, read.ByteCount = append(read.Values, reply), read.ByteCount+len(reply.Bytes)
			if read.ByteCount > byteLimit {
				read.Values = nil
			}
		}
		read.IsChanged, read.Undecided = s.isChanged || foundCount != s.foundCount, view.Undecided
		s.foundCount, s.isChanged = foundCount, false
		if mayExpire && source.hasDueKey() && (nowMillis != 0 || s.replica.encodeKnownOutcomes(source.dueKeys) != nil) {
			return errKeyIsDue
		}
		return source.err
	})
	if errors.Is(err, errKeyIsDue) {
		read.ExpiryCommands, err = s.replica.encodeExpiryCommands(source.dueKeys, nowMillis), nil
	}
	return read, err
}

// encodeExpiryCommands returns the commands that make dueKeys expire, unless they have undecided intents.
func (r *Replica) encodeExpiryCommands(dueKeys [][]byte, nowMillis int64) (commands [][]byte) {
	if outcomes := r.encodeKnownOutcomes(dueKeys); outcomes != nil {
		commands = append(commands, outcomes)
	}
	return append(commands, encodeReclaimCommand(nowMillis, nil))
}

// StartHold starts a read hold. The session must have none.
func (s *ReadSession) StartHold() {
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sessions.lastHoldNumber++
	s.holdNumber, s.holdEnded, r.sessions.holding = r.sessions.lastHoldNumber, make(chan struct{}), append(r.sessions.holding, s)
	r.sessions.readHoldCount.Add(1)
}

// MarkStarving makes the plain writes that time out on a read hold of the session fail, instead of passing it.
func (s *ReadSession) MarkStarving() {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	s.isStarving = true
}

// EndHold ends the read hold of the session, if it has one.
func (s *ReadSession) EndHold() {
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.holdNumber != 0 {
		s.holdNumber, r.sessions.holding = 0, slices.DeleteFunc(r.sessions.holding, func(other *ReadSession) bool { return other == s })
		close(s.holdEnded)
		r.sessions.readHoldCount.Add(-1)
	}
}

// FindReadHold returns the number of the newest read hold on a key of the encoded command, or 0.
func (r *Replica) FindReadHold(encoded []byte) (holdNumber uint64) {
	if r.sessions.readHoldCount.Load() == 0 {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if decoded := new(command); len(r.sessions.holding) > 0 && decoded.decode(encoded) == nil {
		decoded.visitKeys(func(key []byte) {
			for _, session := range r.sessions.byKey[string(key)] {
				holdNumber = max(holdNumber, session.holdNumber)
			}
			slot := base.ComputeSlot(key)
			for _, session := range r.sessions.holding {
				if session.holdsSlot && session.slot == slot {
					holdNumber = max(holdNumber, session.holdNumber)
				}
			}
		})
	}
	return holdNumber
}

// HasReadHold reports whether a read hold up to holdNumber remains.
func (r *Replica) HasReadHold(holdNumber uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.sessions.holding) > 0 && r.sessions.holding[0].holdNumber <= holdNumber
}

// listReadHolds returns the channels that the read holds on the keys of operations close at their end.
func (r *Replica) listReadHolds(operations []Operation) (holds []chan struct{}, hasStarvingRead bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := 0; index < len(operations) && len(r.sessions.holding) > 0; index++ {
		operations[index].VisitKeys(func(key []byte) {
			for _, session := range r.sessions.byKey[string(key)] {
				if session.holdNumber != 0 {
					holds, hasStarvingRead = append(holds, session.holdEnded), hasStarvingRead || session.isStarving
				}
			}
		})
	}
	return holds, hasStarvingRead
}
