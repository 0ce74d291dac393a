package txn

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// versionTermShift makes the versions of different terms differ.
	versionTermShift = 36
	// starvationTimeout is how long the keys of a read keep changing before its holds refuse plain writes.
	// Delaying those keeps the keys unchanged for less than a long round trip.
	starvationTimeout = 400 * time.Millisecond
)

// readServer answers the rounds of read-only transactions for the shards that this node leads.
type readServer struct {
	*network
	prober   *prober
	proposer *proposer
	sessions map[sessionKey]*readSession
	// sessionList is in order of arrival, and includes closed sessions until the next tick.
	sessionList  []*readSession
	versionCount uint64
}

type sessionKey struct {
	number uint64
	group  base.GroupID
	reader base.NodeID
}

type readSession struct {
	*kv.ReadSession
	key                   sessionKey
	replica               *kv.Replica
	term, version         uint64
	startTime, expiryTime time.Duration
	// holdEndTime is 0 without a read hold.
	holdEndTime time.Duration
	// postponed is the request that waits for due keys to expire, at most until a barrier.
	postponed            *message
	hasExpired, isClosed bool
	// next is the latest request that arrived while isReading was set.
	next      *message
	isReading bool
	// confirmedRound is the last round in which a quorum check has succeeded.
	confirmedRound uint64
	// These are from before the last read of the keys. A read that follows a quorum check of its round is never stale.
	holdCount    uint64
	followsCheck bool
}

func (s *readServer) handleRequest(from base.NodeID, received *message) {
	key := sessionKey{number: received.number, group: received.group, reader: from}
	session := s.sessions[key]
	replica, term := s.getServingReplica(received.group)
	if session != nil && (received.kind == messageEndRead || session.replica != replica || session.term != term) {
		s.closeSession(session)
		session = nil
	}
	switch {
	case received.kind == messageEndRead:
	case s.checkClientAccess(received.group) != nil: // The reader has another topology, and repeats its request.
	case replica == nil:
		if received.flags&flagBroadcast == 0 {
			s.sendResult(from, received, message{refusal: refusalNotLeader})
		}
	default:
		if session == nil {
			session = &readSession{ReadSession: replica.OpenReadSession(decodeKeys(received.operations)), key: key, replica: replica, term: term, startTime: s.now}
			s.sessions[key], s.sessionList = session, append(s.sessionList, session)
		}
		session.expiryTime = s.now + prepareTimeout
		if received.holdMillis > 0 && session.holdEndTime == 0 {
			session.holdEndTime = s.now + time.Duration(min(received.holdMillis, uint64(maxReadHold.Milliseconds())))*time.Millisecond
			session.StartHold()
		}
		s.readKeys(session, new(*received))
	}
}

func decodeKeys(encoded []byte) (keys [][]byte) {
	for decoder := base.NewDecoder(bytes.Clone(encoded)); decoder.Len() > 0; {
		keys = append(keys, decoder.ReadBytes())
	}
	return keys
}

func (s *readServer) sendResult(to base.NodeID, request *message, reply message) {
	reply.kind, reply.group, reply.number, reply.round = messageReadResult, request.group, request.number, request.round
	s.send(to, &reply)
}

// barrierTimeSource is an Environment whose HasRecentBarrier stays true after the barrier.
type barrierTimeSource interface {
	// HasBarrierSince reports whether the apply gate has been closed at or after elapsed, a result of GetElapsed.
	HasBarrierSince(elapsed time.Duration) bool
}

// overlapsBarrier reports whether session returns due keys, because it must not wait for a barrier.
func (s *readServer) overlapsBarrier(session *readSession) bool {
	source, isSource := s.Environment.(barrierTimeSource)
	return s.HasRecentBarrier() && (!isSource || source.HasBarrierSince(session.startTime))
}

func (s *readServer) readKeys(session *readSession, request *message) {
	switch {
	case session.isClosed:
	case session.replica.IsFenced():
		s.sendResult(session.key.reader, request, message{refusal: refusalLoading})
	case session.postponed != nil:
		if request.round > session.postponed.round {
			session.postponed = request
		}
	case session.isReading:
		session.next = request
	default:
		var read kv.SessionRead
		var err error
		nowMillis, byteLimit := s.GetTimeMillis(session.key.group), int(min(request.byteLimit, kv.MaxTransactionReplyBytes))
		mayExpire := !s.overlapsBarrier(session)
		if session.hasExpired {
			nowMillis = 0
		}
		session.isReading, session.holdCount, session.followsCheck = true, s.GetHoldCount(), session.confirmedRound >= request.round
		s.RunRead(func() { read, err = session.Read(nowMillis, byteLimit, mayExpire) }, func() {
			next := session.next
			session.isReading, session.next = false, nil
			s.updateTime()
			s.finishRead(session, request, &read, err)
			if next != nil && next.round > request.round {
				s.readKeys(session, next)
			}
		})
	}
}

func (s *readServer) finishRead(session *readSession, request *message, read *kv.SessionRead, err error) {
	group, reader := session.key.group, session.key.reader
	if session.isClosed {
		return // It may have missed a change.
	}
	if read.IsChanged && s.now-session.startTime >= starvationTimeout {
		session.MarkStarving()
	}
	if err != nil || read.IsChanged || session.version == 0 {
		s.versionCount++
		session.version = session.term<<versionTermShift + s.versionCount
	}
	switch {
	case err != nil:
		s.sendResult(reader, request, message{refusal: classifyError(err)})
	case read.Values == nil:
		s.sendResult(reader, request, message{refusal: refusalTooLarge, exchange: exchange{byteLimit: uint64(read.ByteCount)}})
	case len(read.ExpiryCommands) > 0:
		session.hasExpired, session.postponed = true, request
		for _, command := range read.ExpiryCommands[:len(read.ExpiryCommands)-1] {
			s.Propose(group, command, true, ignoreResult)
		}
		s.Propose(group, read.ExpiryCommands[len(read.ExpiryCommands)-1], true, func(_ kv.Result, err error) {
			if postponed := session.postponed; err != nil && postponed != nil {
				session.postponed = nil
				s.sendResult(reader, postponed, message{refusal: classifyError(err)})
			}
			session.hasExpired = err == nil
			s.resumeRequest(session)
		})
	case request.version != session.version:
		s.sendResult(reader, request, message{exchange: exchange{version: session.version}, result: kv.Result{Number: uint64(len(read.Undecided)), Payload: kv.EncodeReplies(read.Values)}})
	default:
		s.confirmUnchanged(session, request, read.Undecided)
	}
}

func (s *readServer) resumeRequest(session *readSession) {
	if request := session.postponed; request != nil {
		session.postponed = nil
		s.readKeys(session, request)
	}
}

// confirmUnchanged reports that the keys are unchanged once a quorum has confirmed the leadership, and
// none of intents has turned out to be committed. It reads them again if a hold has begun before that confirmation.
func (s *readServer) confirmUnchanged(session *readSession, request *message, intents []kv.Pending) {
	missingCount, isOutdated, holdCount, followsCheck := 1, false, session.holdCount, session.followsCheck
	var firstErr error
	finishCheck := func(needsNewRead bool, err error) {
		missingCount, isOutdated, firstErr = missingCount-1, isOutdated || needsNewRead, cmp.Or(firstErr, err)
		switch {
		case missingCount > 0:
		case isOutdated && firstErr == nil:
			s.readKeys(session, request)
		default:
			s.sendResult(session.key.reader, request, message{flags: flagUnchanged, refusal: classifyError(firstErr)})
		}
	}
	if len(intents) > 0 {
		missingCount++
		s.prober.startProbe(session.key.group, intents, finishCheck)
	}
	s.ConfirmLeadership(session.key.group, session.term, func(err error) {
		isStale := holdCount != s.GetHoldCount() && !followsCheck
		if err == nil {
			session.confirmedRound = max(session.confirmedRound, request.round)
		}
		finishCheck(isStale, err)
	})
}

func (s *readServer) closeSession(session *readSession) {
	session.isClosed = true
	session.Close()
	delete(s.sessions, session.key)
	if session.holdEndTime != 0 {
		s.proposer.expedite(session.key.group)
	}
}

func (s *readServer) tick() (isActive bool) {
	for _, session := range s.sessionList {
		if session.postponed != nil && s.overlapsBarrier(session) {
			s.resumeRequest(session)
		}
		switch {
		case session.isClosed:
		case s.now >= session.expiryTime:
			s.closeSession(session)
		case session.holdEndTime != 0 && s.now >= session.holdEndTime:
			session.holdEndTime = 0
			session.EndHold()
		}
	}
	s.sessionList = slices.DeleteFunc(s.sessionList, func(session *readSession) bool { return session.isClosed })
	return len(s.sessionList) > 0
}
