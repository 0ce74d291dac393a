package txn

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// role is one half of a Core. The two share no state, so they can run concurrently.
type role interface {
	// receivePacket takes ownership of packet.
	receivePacket(from base.NodeID, packet []byte) error
	// receiveHandover takes ownership of received.
	receiveHandover(received *handover)
	// tick is like Core.Tick.
	tick() (isActive bool)
	// flush calls passHandover if the other role has an input, and then sends the packets.
	flush(passHandover func(*handover))
}

type roleIndex uint8

const (
	roleCoordinator roleIndex = iota
	roleParticipant
	roleCount
)

// coordinatorRole runs the requests of this node's clients, and recovers the attempts of its homes.
type coordinatorRole struct {
	network     *network
	coordinator *coordinator
	reader      *reader
	window      messageWindow
}

func newCoordinatorRole(node base.NodeID, environment Environment) *coordinatorRole {
	n := newNetwork(node, roleCoordinator, environment)
	return &coordinatorRole{network: n, coordinator: newCoordinator(n), reader: &reader{network: n, reads: map[uint64]*Read{}}}
}

func (r *coordinatorRole) receivePacket(from base.NodeID, packet []byte) error {
	r.network.updateTime()
	delete(r.network.suspects, from)
	prefetch := func(received *message) { r.coordinator.jobs.prefetchJob(received.key) }
	return r.window.decodePacket(packet, prefetch, func(received *message) { r.handleMessage(from, received) })
}

func (r *coordinatorRole) handleMessage(from base.NodeID, received *message) {
	switch received.kind {
	case messageVote:
		r.coordinator.handleVote(from, received)
	case messageAcknowledge:
		r.coordinator.handleAcknowledgement(from, received)
	case messageInquire:
		r.coordinator.handleInquiry(received)
	case messageQueryResult:
		r.coordinator.handleQueryResult(from, received)
	case messageReadResult:
		r.reader.handleResult(from, received)
	}
}

func (r *coordinatorRole) receiveHandover(received *handover) {
	r.network.updateTime()
	for results := range slices.Chunk(received.results, len(r.window)) {
		for index := range results {
			r.coordinator.jobs.prefetchJob(results[index].key)
		}
		for index := range results {
			r.coordinator.handleResult(&results[index])
		}
	}
	for messages := range slices.Chunk(received.messages, len(r.window)) {
		for index := range messages {
			r.coordinator.jobs.prefetchJob(messages[index].key)
		}
		for index := range messages {
			r.handleMessage(r.network.node, &messages[index])
		}
	}
	received.recycle()
}

func (r *coordinatorRole) tick() (isActive bool) {
	return r.network.runTicks(r.coordinator.tick, r.reader.tick)
}

func (r *coordinatorRole) flush(passHandover func(*handover)) {
	r.network.updateTime()
	r.network.receiveOwnMessages(r.handleMessage)
	r.coordinator.advanceRunnable()
	r.network.flush(passHandover)
}

// participantRole acts for the shards that this node leads. It proposes all actions, also the coordinator's.
type participantRole struct {
	network     *network
	participant *participant
	proposer    *proposer
	prober      *prober
	readServer  *readServer
	orphans     *orphanSearch
	reclaimer   *reclaimer
	window      messageWindow
}

func newParticipantRole(node base.NodeID, environment Environment, retention time.Duration) *participantRole {
	n := newNetwork(node, roleParticipant, environment)
	r := &participantRole{network: n, proposer: &proposer{network: n, queues: map[base.GroupID]*proposalQueue{}, reserves: diskReserves{}}}
	r.participant = &participant{network: n, proposer: r.proposer, forwarder: forwarder{network: n, pending: map[kv.AttemptKey]pendingForward{}}}
	r.prober = &prober{network: n, participant: r.participant, probes: map[uint64]*probe{}, stalled: map[intentKey]stalledIntent{}}
	r.readServer = &readServer{network: n, prober: r.prober, proposer: r.proposer, sessions: map[sessionKey]*readSession{}}
	r.orphans = &orphanSearch{network: n}
	r.reclaimer = &reclaimer{network: n, retention: retention, reserves: r.proposer.reserves}
	r.proposer.handleResult = r.participant.handleResult
	return r
}

func (r *participantRole) receivePacket(from base.NodeID, packet []byte) error {
	r.network.updateTime()
	return r.window.decodePacket(packet, func(*message) {}, func(received *message) { r.handleMessage(from, received) })
}

func (r *participantRole) handleMessage(from base.NodeID, received *message) {
	if r.network.isRedoPending(received.group) {
		return
	}
	switch received.kind {
	case messagePrepare, messageWrite:
		// A shard that refuses clients grants nothing new. The home then withdraws the attempt with messageRefuse.
		if r.network.checkClientAccess(received.group) == nil {
			r.participant.handleVoteRequest(from, received)
		}
	case messageRefuse:
		r.participant.handleVoteRequest(from, received)
	case messageForward:
		r.participant.forwarder.handleForward(received)
	case messageLastVote:
		r.participant.relayVote(received)
	case messageCommit, messageAbort, messageRelease:
		r.participant.handleOutcome(from, received)
	case messageQuery:
		r.participant.handleQuery(from, received)
	case messageAnswer:
		r.network.refundResendToken(from, roleCoordinator)
		r.prober.handleAnswer(received)
	case messageRead, messageEndRead:
		r.readServer.handleRequest(from, received)
	case messageVoteIndexRequest:
		r.reclaimer.handleRequest(from, received)
	case messageVoteIndex:
		r.reclaimer.handleVoteIndex(received)
	}
}

// receiveHandover takes the actions first, because a request for a vote may have to follow an ActionExecute.
func (r *participantRole) receiveHandover(received *handover) {
	r.network.updateTime()
	for _, hint := range received.leaderHints {
		r.network.setLeaderHint(hint.group, hint.leaderHint)
	}
	commands := received.encodedActions
	for index := range received.actions {
		action := &received.actions[index]
		r.proposeHomeAction(action, commands[:action.byteCount])
		commands = commands[action.byteCount:]
	}
	for index := range received.messages {
		r.handleMessage(r.network.node, &received.messages[index])
	}
	received.recycle()
}

func (r *participantRole) proposeHomeAction(action *homeAction, command []byte) {
	switch action.kind {
	case 0:
		r.proposer.expedite(action.group)
		return
	case kv.ActionStage:
		if r.network.omitsWrites(action.group) {
			command = kv.OmitWritesOfAction(command)
		}
	case kv.ActionExecute:
		// The leader of an intermediate term may have evaluated a successor.
		if term, _ := r.network.GetServingTerm(action.group); term != action.key.Term {
			r.network.handover.addResult(homeResult{kind: action.kind, key: action.key, err: multiraft.ErrNotLeader})
			return
		}
	}
	r.proposer.addEncodedAction(action, command)
}

func (r *participantRole) tick() (isActive bool) {
	return r.network.runTicks(r.participant.tick, r.participant.forwarder.tick, r.prober.tick, r.readServer.tick, r.orphans.tick, r.reclaimer.tick, r.proposer.tick)
}

func (r *participantRole) flush(passHandover func(*handover)) {
	r.network.receiveOwnMessages(r.handleMessage)
	r.proposer.flush()
	r.network.flush(passHandover)
}
