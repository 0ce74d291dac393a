package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// peerTimeout is the silence after which a peer is down.
	peerTimeout = transport.SilenceTimeout
	// peerIdleTimeout is how long a node keeps answering a peer with which it shares no group.
	peerIdleTimeout = 3 * time.Second
	// startupTimeout bounds how long a restarted node waits for all peers to check its disk.
	startupTimeout = time.Second
	// stallTimeout is how long a log write may wait before the node declares itself unavailable.
	stallTimeout = 2 * time.Second
	// maxBatchBytes is the size at which a batch is sent without waiting for the end of the Flush.
	// It stays in the processor's cache, and the follower starts on it while the next one is built.
	maxBatchBytes = 128 << 10
)

// peerFlags is the state that a node reports in the header of each batch.
type peerFlags uint8

const (
	// flagNotHearing means that the sender has not heard from the receiver for peerTimeout. It makes
	// a one-way partition visible from both sides.
	flagNotHearing peerFlags = 1 << iota
	// flagUnavailable means that the sender is starting, or that its disk is stalled.
	flagUnavailable
	flagDiskFull
	// flagHandingOver means that the sender is stopping.
	flagHandingOver
	// flagNeedsPeer asks the receiver for heartbeats.
	flagNeedsPeer
	// flagRebuilding means that the sender is receiving or applying what it missed while it was down.
	flagRebuilding
	// flagLastResort means that the sender should lead only where no other voter can, because it has no lease.
	// Before base.FeatureRelief, it also means that its disk is slow.
	flagLastResort
	// flagTagged means that the batch ends with a barrier tag.
	flagTagged
)

// peer is another node with which this one exchanges batches.
type peer struct {
	id base.NodeID
	// isUp means that both nodes are available and hear each other. Only then do messages flow.
	isUp, isHeard bool
	// hasChecked is set once the peer's record of this node's log sequence has been verified.
	hasChecked bool
	// isNeeded means that the peer shares a group with this node.
	isNeeded                                  bool
	flags, sentFlags                          peerFlags
	heardTime, sentTime, upTime, requestUntil time.Duration
	// sentMillis is the peer's wall time when it sent the last batch that has arrived.
	sentMillis int64
	// contactUntil is when the peer stops counting as a witness of this node's log.
	contactUntil time.Duration
	// isContactExtended is set if a pause of this process has postponed contactUntil since the peer last renewed it.
	isContactExtended bool
	clock             peerClock
	catchUp           catchUpWindow
	queueDelay        queueDelayMeter
	queries           queryLatency
	delay             peerDelay
	relief            peerRelief

	// batch is empty until something is to be sent. Its array is reused while the peer is busy.
	batch []byte
	// isUrgent is unset while batch has only replies to quorum checks.
	isUrgent bool
	// isPrompt is unset while batch has only what a leader of shards sends to a follower, which may wait if that is slow.
	isPrompt bool
	// awaitsAcknowledgement is set from the arrival of entries to the next batch to the peer.
	awaitsAcknowledgement bool
}

// peerTable knows which peers are up, and collects the messages for each into batches.
type peerTable struct {
	core         *Core
	peers        map[base.NodeID]*peer
	orderedPeers []*peer
	// batching lists the peers with an open batch.
	batching []*peer
	// nextSendTime is when the first batch that waits for a slow peer is due, or 0.
	nextSendTime time.Duration
	// seenSequences holds the highest durable log sequence that each node has reported.
	seenSequences map[base.NodeID]uint64
	arePeersStale bool
	schedule      roundSchedule
	localClock    clockEstimate
	neighborClock neighborClock
	// initialContacts have checked the disk before the first Flush.
	initialContacts []base.NodeID
	barrierTag      []byte

	// resumeTime is the end of this process's last pause that outlasted peerTimeout, or 0.
	resumeTime time.Duration

	startTime               time.Duration
	hasStarted, isAvailable bool
	// isLeaseMissing is the argument of the last Host.SetLeaseMissing.
	isLeaseMissing bool
}

func (c *Core) startPeers(seenSequences map[base.NodeID]uint64) {
	c.FailureDetector = cmp.Or(c.FailureDetector, transport.NewFailureDetector(nil))
	c.peerTable = peerTable{core: c, peers: map[base.NodeID]*peer{}, seenSequences: seenSequences, startTime: -1}
}

func (t *peerTable) getPeer(node base.NodeID) *peer {
	p := t.peers[node]
	if p == nil {
		p = &peer{id: node, sentTime: t.core.now - tickInterval}
		t.peers[node] = p
		t.orderedPeers = append(t.orderedPeers, p)
	}
	return p
}

// IsPeerUp reports whether node is this node, or a peer with which messages flow both ways.
func (t *peerTable) IsPeerUp(node base.NodeID) bool {
	p := t.peers[node]
	return node == t.core.Node || p != nil && p.isUp
}

func (t *peerTable) isUp(id base.ReplicaID) bool { return t.IsPeerUp(id.Node()) }

func (t *peerTable) isUpWithout(id base.ReplicaID, excluded peerFlags) bool {
	if id.Node() == t.core.Node {
		return t.getLocalFlags()&excluded == 0
	}
	p := t.peers[id.Node()]
	return p != nil && p.isUp && p.flags&excluded == 0
}

func (t *peerTable) isWritable(id base.ReplicaID) bool { return t.isUpWithout(id, flagDiskFull) }

func (t *peerTable) canLead(id base.ReplicaID) bool {
	return t.isUpWithout(id, flagDiskFull|flagHandingOver|flagLastResort)
}

func (t *peerTable) canLeadAsFallback(id base.ReplicaID) bool {
	return t.isUpWithout(id, flagDiskFull|flagHandingOver)
}

func (t *peerTable) getLocalFlags() (flags peerFlags) {
	if !t.isAvailable {
		flags |= flagUnavailable
	}
	if t.core.isDiskFull {
		flags |= flagDiskFull
	}
	if t.core.isHandingOver {
		flags |= flagHandingOver
	}
	if t.isLeaseMissing {
		flags |= flagLastResort
	}
	if t.core.now < t.core.rebuildingUntil {
		flags |= flagRebuilding
	}
	return flags
}

func (t *peerTable) getFlagsFor(p *peer) peerFlags {
	flags := t.getLocalFlags()
	if !t.core.relief.sendsReports && t.core.relief.state == reliefSlow {
		flags |= flagLastResort
	}
	if !p.isHeard {
		flags |= flagNotHearing
	}
	if p.isNeeded {
		flags |= flagNeedsPeer
	}
	return flags
}

func (t *peerTable) recordHeader(from base.NodeID, header batchHeader) *peer {
	t.core.recordSeenSequence(from, header.sequence)
	p := t.getPeer(from)
	t.addClockSample(p, header.wallMillis)
	t.core.rounds.arrivals.add(1, p.queueDelay.measure(header.wallMillis, t.core.now))
	p.sentMillis = header.wallMillis
	p.hasChecked, p.isHeard, p.heardTime, p.flags = true, true, t.core.now, header.flags
	if header.flags&flagNeedsPeer != 0 {
		p.requestUntil = t.core.now + peerIdleTimeout
	}
	if header.flags&(flagNotHearing|flagUnavailable) == 0 {
		p.contactUntil, p.isContactExtended = t.core.now+peerTimeout, false
	}
	if header.flags&flagNotHearing != 0 {
		t.openBatch(p)
	}
	return p
}

// listContacts returns the nodes for rollback.Contacts, in ascending order.
func (t *peerTable) listContacts() (nodes []base.NodeID) {
	for _, node := range t.initialContacts {
		t.getPeer(node).contactUntil = t.core.now + startupTimeout + peerTimeout
	}
	t.initialContacts = nil
	var lastContactTime time.Duration
	for _, p := range t.orderedPeers {
		lastContactTime = max(lastContactTime, p.contactUntil-peerTimeout)
	}
	for _, p := range t.orderedPeers {
		if min(t.core.now, lastContactTime) < p.contactUntil {
			nodes = append(nodes, p.id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// ReportPeerDown tells the Core that the process of node is gone, without waiting for peerTimeout.
func (t *peerTable) ReportPeerDown(node base.NodeID) {
	if p := t.peers[node]; p != nil {
		t.core.now = t.core.Environment.GetElapsed()
		p.isHeard = false
		t.updatePeer(p)
	}
}

func (t *peerTable) updatePeer(p *peer) {
	if isUp := t.isAvailable && p.isHeard && p.flags&(flagNotHearing|flagUnavailable) == 0; isUp != p.isUp {
		p.isUp, p.upTime, p.delay = isUp, t.core.now, peerDelay{}
		if isUp {
			t.core.Logger.Debug("replication with a peer started", "peer", p.id)
		} else {
			t.core.Logger.Info("replication with a peer stopped", "peer", p.id, "cause", t.explainPeerDown(p))
		}
		t.core.handlePeerChange(p.id, isUp)
	}
	if t.getFlagsFor(p) != p.sentFlags && (p.isNeeded || t.core.now < p.requestUntil) {
		t.openBatch(p)
	}
}

func (t *peerTable) explainPeerDown(p *peer) string {
	switch {
	case !t.isAvailable:
		return "the local log is stalled"
	case !p.isHeard:
		return "the peer is silent"
	case p.flags&flagUnavailable != 0:
		return "the peer is starting or its log is stalled"
	}
	return "the peer does not hear this node"
}

// updateAvailability decides whether this node takes part in its groups. A restarted node does not
// until each peer has checked its disk or startupTimeout has passed.
func (t *peerTable) updateAvailability() {
	t.refreshPeers()
	if !t.hasStarted {
		if t.startTime < 0 {
			t.startTime = t.core.now
		}
		isChecked := true
		for _, p := range t.orderedPeers {
			isChecked = isChecked && (p.hasChecked || !p.isNeeded)
		}
		t.hasStarted = (isChecked || t.core.isExpired(t.startTime, startupTimeout)) && t.core.finishedWriteCount > 0
	}
	if isAvailable := t.hasStarted && !t.core.isLogStalled(); isAvailable != t.isAvailable {
		t.isAvailable = isAvailable
		t.core.scheduleWait(0)
		for _, p := range t.orderedPeers {
			t.updatePeer(p)
		}
	}
}

func (t *peerTable) refreshPeers() {
	if !t.arePeersStale {
		return
	}
	t.arePeersStale = false
	for _, p := range t.orderedPeers {
		p.isNeeded = false
	}
	for _, r := range t.core.ordered {
		for _, ids := range [3][]base.ReplicaID{r.membership.voters, r.membership.learners, {r.leader}} {
			for _, id := range ids {
				if id != 0 && id.Node() != t.core.Node {
					t.getPeer(id.Node()).isNeeded = true
				}
			}
		}
	}
	for _, p := range t.orderedPeers {
		t.updatePeer(p)
	}
}

func (t *peerTable) tickPeers() {
	// If this process was paused, its peers were not silent: their batches are still unread.
	if pause := t.core.now - t.core.nextTickTime; pause > tickInterval {
		for _, p := range t.orderedPeers {
			p.heardTime = min(p.heardTime+pause, t.core.now)
			if deadline := t.core.now + peerTimeout/2; t.core.nextTickTime < p.contactUntil && p.contactUntil < deadline && !p.isContactExtended {
				p.contactUntil, p.isContactExtended = deadline, true
			}
		}
		t.core.progressTime = min(t.core.progressTime+pause, t.core.now)
		if pause > peerTimeout {
			t.resumeTime = t.core.now
		}
	}
	t.updateAvailability()
	for _, p := range t.orderedPeers {
		p.catchUp.resetIfIdle(t.core.now)
		if p.catchUp.isStarved() {
			t.core.Admission.YieldNetwork()
		}
		p.isHeard = p.isHeard && !t.core.FailureDetector.IsDown(p.id, p.heardTime, t.core.now)
		t.updatePeer(p)
		if (p.isNeeded || t.core.now < p.requestUntil) && t.core.isExpired(p.sentTime, heartbeatInterval-tickInterval/2) {
			t.openBatch(p)
		}
	}
}

// openBatch makes the current Flush send a batch to p, and returns the batch.
func (t *peerTable) openBatch(p *peer) []byte {
	if len(p.batch) == 0 {
		p.batch = append(p.batch, make([]byte, batchHeaderBytes)...)
		t.batching = append(t.batching, p)
	}
	p.isUrgent, p.isPrompt = true, true
	return p.batch
}

// queueItem stores batch, which is the result of openBatch with one more item.
func (t *peerTable) queueItem(p *peer, batch []byte) {
	p.batch = batch
	if len(batch) >= maxBatchBytes {
		t.sendBatch(p)
	}
}

func (t *peerTable) sendSignal(to base.ReplicaID, item signal) {
	if to.Node() == t.core.Node || !t.isUp(to) {
		return
	}
	item.fromSerial, item.toSerial = 0, to.Serial()
	if r := t.core.replicas[item.group]; r != nil {
		item.fromSerial = r.id.Serial()
	}
	p := t.getPeer(to.Node())
	isUrgent := p.isUrgent || item.kind != itemTermReply
	isPrompt := p.isPrompt || item.kind != itemTermQuery || item.group == base.SystemGroup
	t.queueItem(p, appendSignal(t.openBatch(p), item))
	p.isUrgent, p.isPrompt = p.isUrgent && isUrgent, p.isPrompt && isPrompt
}

func (t *peerTable) sendRaftMessage(group base.GroupID, message *raftpb.Message) {
	if p := t.getPeer(base.ReplicaID(message.To).Node()); p.isUp {
		isPrompt := p.isPrompt || message.Type != raftpb.MsgApp && message.Type != raftpb.MsgHeartbeat || group == base.SystemGroup
		t.queueItem(p, appendRaftItem(t.openBatch(p), group, message))
		p.isPrompt = p.isPrompt && isPrompt
	}
}

// startRound makes the next Flush send every open batch. In rounds, the reply to a later quorum check
// waits for the next batch to that leader if one is expected, but at most for the next call.
func (t *peerTable) startRound(schedule roundSchedule) {
	t.schedule = schedule
	for _, p := range t.batching {
		p.isUrgent = len(p.batch) > 0
	}
}

func (t *peerTable) sendBatches() {
	t.nextSendTime = 0
	t.batching = slices.DeleteFunc(t.batching, func(p *peer) bool {
		if sendTime := p.sentTime + p.delay.getBatchInterval(); len(p.batch) > 0 && !p.isPrompt && t.core.now < sendTime {
			t.nextSendTime = selectLowest(t.nextSendTime, sendTime)
			return false
		}
		expectsBatch := t.schedule.isExclusive || t.schedule.interval != 0 && p.awaitsAcknowledgement
		if len(p.batch) > 0 && (p.isUrgent || !expectsBatch) {
			t.sendBatch(p)
		}
		return len(p.batch) == 0
	})
}

func (t *peerTable) sendBatch(p *peer) {
	header := batchHeader{flags: t.getFlagsFor(p), seenSequence: t.seenSequences[p.id], wallMillis: t.core.now.Milliseconds() + t.localClock.offset}
	if p.hasChecked {
		// Any earlier, the peer would overwrite the record that reveals an outdated disk.
		header.sequence = t.core.sequences.Durable
	}
	header.put(p.batch)
	if relief := &t.core.relief; relief.sendsReports {
		p.batch = appendDelayReport(p.batch, relief.buildReport(p, relief.getReportedState(), t.core.now))
	}
	p.batch = t.core.Environment.Send(p.id, appendBarrierTag(p.batch, t.barrierTag))
	if cap(p.batch) > 2*maxEntryBytes || t.core.isExpired(p.sentTime, tickInterval) {
		p.batch = nil
	}
	p.sentFlags, p.sentTime, p.isUrgent, p.isPrompt, p.awaitsAcknowledgement = header.flags, t.core.now, false, false, false
}
