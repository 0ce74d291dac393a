package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// peerTimeout is the silence after which a peer is down.
	peerTimeout = 800 * time.Millisecond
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
	// flagHandingOver means that the sender is stopping, or that its disk is too slow to lead.
	flagHandingOver
	// flagNeedsPeer asks the receiver for heartbeats.
	flagNeedsPeer
	knownPeerFlags = 1<<iota - 1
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
	// contactUntil is when the peer stops counting as a witness of this node's log.
	contactUntil time.Duration
	clock        clockEstimate

	// batch is empty until something is to be sent. Its array is reused while the peer is busy.
	batch []byte
}

func (p *peer) isDiskFull() bool { return p.flags&flagDiskFull != 0 }

type peerSet struct {
	peers        map[base.NodeID]*peer
	orderedPeers []*peer
	// batching lists the peers with an open batch.
	batching []*peer
	// seenSequences holds the highest durable log sequence that each node has reported.
	seenSequences map[base.NodeID]uint64
	arePeersStale bool
	localClock    clockEstimate
	// initialContacts have checked the disk before the first Flush.
	initialContacts []base.NodeID

	startTime               time.Duration
	hasStarted, isAvailable bool
}

func (c *Core) startPeers(seenSequences map[base.NodeID]uint64) {
	c.peerSet = peerSet{peers: map[base.NodeID]*peer{}, seenSequences: seenSequences, startTime: -1}
}

func (c *Core) getPeer(node base.NodeID) *peer {
	p := c.peers[node]
	if p == nil {
		p = &peer{id: node, sentTime: c.now - tickInterval}
		c.peers[node] = p
		c.orderedPeers = append(c.orderedPeers, p)
	}
	return p
}

// IsPeerUp reports whether node is this node, or a peer with which messages flow both ways.
func (c *Core) IsPeerUp(node base.NodeID) bool {
	p := c.peers[node]
	return node == c.Node || p != nil && p.isUp
}

func (c *Core) isUp(id base.ReplicaID) bool { return c.IsPeerUp(id.Node()) }

func (c *Core) isUpWithout(id base.ReplicaID, excluded peerFlags) bool {
	if id.Node() == c.Node {
		return c.getLocalFlags()&excluded == 0
	}
	p := c.peers[id.Node()]
	return p != nil && p.isUp && p.flags&excluded == 0
}

func (c *Core) isWritable(id base.ReplicaID) bool { return c.isUpWithout(id, flagDiskFull) }

func (c *Core) canLead(id base.ReplicaID) bool {
	return c.isUpWithout(id, flagDiskFull|flagHandingOver)
}

func (c *Core) getLocalFlags() (flags peerFlags) {
	if !c.isAvailable {
		flags |= flagUnavailable
	}
	if c.isDiskFull {
		flags |= flagDiskFull
	}
	if c.isHandingOver || c.now < c.slowDiskUntil {
		flags |= flagHandingOver
	}
	return flags
}

func (c *Core) getFlagsFor(p *peer) peerFlags {
	flags := c.getLocalFlags()
	if !p.isHeard {
		flags |= flagNotHearing
	}
	if p.isNeeded {
		flags |= flagNeedsPeer
	}
	return flags
}

// Receive handles a batch from a peer. It returns ErrOutdatedDisk or ErrDiverged if this node must
// stop, and any other error if the rest of an unreadable batch was dropped.
func (c *Core) Receive(from base.NodeID, payload []byte) error {
	c.now = c.Environment.GetElapsed()
	decoder := base.NewDecoder(payload)
	header := readBatchHeader(&decoder)
	if decoder.Err() != nil || from == c.Node {
		return fmt.Errorf("batch header from node %d: %w", from, cmp.Or(decoder.Err(), base.ErrCorrupt))
	}
	if err := c.sequences.Check(header.seenSequence); err != nil {
		return fmt.Errorf("node %d reports: %w", from, err)
	}
	p := c.recordHeader(from, header)
	if !c.hasStarted {
		c.updateAvailability()
	}
	c.updatePeer(p)
	var message raftpb.Message
	for p.isUp && decoder.Len() > 0 {
		item := readItem(&decoder, from, c.Node, &message)
		if decoder.Err() == nil {
			c.receiveItem(from, item, &message)
		}
	}
	return cmp.Or(c.divergence, decoder.Err())
}

func (c *Core) recordHeader(from base.NodeID, header batchHeader) *peer {
	c.recordSeenSequence(from, header.sequence)
	p := c.getPeer(from)
	if !p.isHeard {
		p.clock = clockEstimate{offset: header.wallMillis - c.now.Milliseconds()}
	}
	p.clock.addSample(header.wallMillis, c.now)
	p.hasChecked, p.isHeard, p.heardTime, p.flags = true, true, c.now, header.flags
	if header.flags&flagNeedsPeer != 0 {
		p.requestUntil = c.now + peerIdleTimeout
	}
	if header.flags&(flagNotHearing|flagUnavailable) == 0 {
		p.contactUntil = c.now + peerTimeout
	}
	if header.flags&flagNotHearing != 0 {
		c.openBatch(p)
	}
	return p
}

// listContacts returns the nodes for rollback.Contacts, in ascending order.
func (c *Core) listContacts() (nodes []base.NodeID) {
	for _, node := range c.initialContacts {
		c.getPeer(node).contactUntil = c.now + startupTimeout + peerTimeout
	}
	c.initialContacts = nil
	for _, p := range c.orderedPeers {
		if c.now < p.contactUntil {
			nodes = append(nodes, p.id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

func (c *Core) receiveItem(fromNode base.NodeID, item signal, message *raftpb.Message) {
	r := c.replicas[item.group]
	from := base.NewReplicaID(item.fromSerial, fromNode)
	if item.kind == itemLeaderQuery && (r == nil || !r.isLeader() || r.hardState.Term != item.term) {
		item.kind = itemResignation
		c.sendSignal(from, item)
		return
	}
	if r == nil || r.id.Serial() != item.toSerial || r.install != nil {
		return
	}
	switch item.kind {
	case itemRaft:
		c.receiveMessage(r, message)
	case itemTermQuery:
		c.handleTermQuery(r, from, item)
	case itemTermReply:
		c.handleTermReply(r, from, item)
	case itemResignation:
		if status := r.node.BasicStatus(); base.ReplicaID(status.Lead).Node() == fromNode && status.Term == item.term {
			c.forgetLeader(r)
		}
	case itemLeaderQuery:
		r.isQuiescent = r.isQuiescent && item.round >= r.hardState.Commit
	case itemCatchUpQuery:
		c.handleCatchUpQuery(r, from, item)
	case itemCatchUpReply:
		if r.isLeader() && item.term == r.hardState.Term {
			c.setCurrent(r, from, item.round != 0)
		}
	case itemStateNeeded:
		c.handleStateNeeded(r, from, item)
	case itemCommitNotice:
		c.handleCommitNotice(r, from, item)
	case itemKindEnd:
	}
}

// ReportPeerDown tells the Core that the process of node is gone, without waiting for peerTimeout.
func (c *Core) ReportPeerDown(node base.NodeID) {
	if p := c.peers[node]; p != nil {
		c.now = c.Environment.GetElapsed()
		p.isHeard = false
		c.updatePeer(p)
	}
}

func (c *Core) updatePeer(p *peer) {
	if isUp := c.isAvailable && p.isHeard && p.flags&(flagNotHearing|flagUnavailable) == 0; isUp != p.isUp {
		p.isUp, p.upTime = isUp, c.now
		c.Logger.Debug("peer state changed", "peer", p.id, "is_up", isUp)
		c.handlePeerChange(p.id, isUp)
	}
	if c.getFlagsFor(p) != p.sentFlags && (p.isNeeded || c.now < p.requestUntil) {
		c.openBatch(p)
	}
}

// updateAvailability decides whether this node takes part in its groups. A restarted node does not
// until each peer has checked its disk or startupTimeout has passed.
func (c *Core) updateAvailability() {
	c.refreshPeers()
	if !c.hasStarted {
		if c.startTime < 0 {
			c.startTime = c.now
		}
		isChecked := true
		for _, p := range c.orderedPeers {
			isChecked = isChecked && (p.hasChecked || !p.isNeeded)
		}
		c.hasStarted = (isChecked || c.isExpired(c.startTime, startupTimeout)) && c.finishedWriteCount > 0
	}
	if isAvailable := c.hasStarted && !c.isLogStalled(); isAvailable != c.isAvailable {
		c.isAvailable = isAvailable
		c.scheduleWait(0)
		for _, p := range c.orderedPeers {
			c.updatePeer(p)
		}
	}
}

func (c *Core) refreshPeers() {
	if !c.arePeersStale {
		return
	}
	c.arePeersStale = false
	for _, p := range c.orderedPeers {
		p.isNeeded = false
	}
	for _, r := range c.ordered {
		for _, ids := range [3][]base.ReplicaID{r.membership.voters, r.membership.learners, {r.leader}} {
			for _, id := range ids {
				if id != 0 && id.Node() != c.Node {
					c.getPeer(id.Node()).isNeeded = true
				}
			}
		}
	}
	for _, p := range c.orderedPeers {
		c.updatePeer(p)
	}
}

func (c *Core) tickPeers() {
	// If this process was paused, its peers were not silent: their batches are still unread.
	if pause := c.now - c.nextTickTime; pause > tickInterval {
		for _, p := range c.orderedPeers {
			p.heardTime = min(p.heardTime+pause, c.now)
		}
		c.progressTime = min(c.progressTime+pause, c.now)
	}
	c.updateAvailability()
	for _, p := range c.orderedPeers {
		p.isHeard = p.isHeard && !c.isExpired(p.heardTime, peerTimeout)
		c.updatePeer(p)
		if (p.isNeeded || c.now < p.requestUntil) && c.isExpired(p.sentTime, heartbeatInterval-tickInterval/2) {
			c.openBatch(p)
		}
	}
}

// openBatch makes the current Flush send a batch to p, and returns the batch.
func (c *Core) openBatch(p *peer) []byte {
	if len(p.batch) == 0 {
		p.batch = append(p.batch, make([]byte, batchHeaderBytes)...)
		c.batching = append(c.batching, p)
	}
	return p.batch
}

// queueItem stores batch, which is the result of openBatch with one more item.
func (c *Core) queueItem(p *peer, batch []byte) {
	if p.batch = batch; len(batch) >= maxBatchBytes {
		c.sendBatch(p)
	}
}

func (c *Core) sendSignal(to base.ReplicaID, item signal) {
	if to.Node() == c.Node || !c.isUp(to) {
		return
	}
	item.fromSerial, item.toSerial = 0, to.Serial()
	if r := c.replicas[item.group]; r != nil {
		item.fromSerial = r.id.Serial()
	}
	p := c.getPeer(to.Node())
	c.queueItem(p, appendSignal(c.openBatch(p), item))
}

func (c *Core) sendRaftMessage(group base.GroupID, message *raftpb.Message) {
	if p := c.getPeer(base.ReplicaID(message.To).Node()); p.isUp {
		c.queueItem(p, appendRaftItem(c.openBatch(p), group, message))
	}
}

func (c *Core) sendBatches() {
	for _, p := range c.batching {
		if len(p.batch) > 0 {
			c.sendBatch(p)
		}
	}
	c.batching = c.batching[:0]
}

func (c *Core) sendBatch(p *peer) {
	header := batchHeader{flags: c.getFlagsFor(p), seenSequence: c.seenSequences[p.id], wallMillis: c.now.Milliseconds() + c.localClock.offset}
	if p.hasChecked {
		// Any earlier, the peer would overwrite the record that reveals an outdated disk.
		header.sequence = c.sequences.Durable
	}
	header.put(p.batch)
	if p.batch = c.Environment.Send(p.id, p.batch); cap(p.batch) > 2*maxEntryBytes || c.isExpired(p.sentTime, tickInterval) {
		p.batch = nil
	}
	p.sentFlags, p.sentTime = header.flags, c.now
}
