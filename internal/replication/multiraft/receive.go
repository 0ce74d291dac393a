package multiraft

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// Receive handles a batch from a peer. It returns ErrOutdatedDisk or ErrDiverged if this node must
// stop, and any other error if the rest of an unreadable batch was dropped. The caller must have handled its barrier tag.
func (c *Core) Receive(from base.NodeID, payload []byte) error {
	c.now = c.Environment.GetElapsed()
	_, payload = SplitBarrierTag(payload)
	decoder := base.NewDecoder(payload)
	header := readBatchHeader(&decoder)
	if decoder.Err() != nil || from == c.Node {
		return fmt.Errorf("batch header from node %d: %w", from, cmp.Or(decoder.Err(), base.ErrCorrupt))
	}
	if err := c.sequences.Check(header.seenSequence); err != nil && !c.isLossSuperseded(from, header.seenSequence) {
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
		switch {
		case decoder.Err() != nil:
		case item.kind == itemDelayReport:
			if report := readDelayReport(&decoder); decoder.Err() == nil {
				p.delay.recordReport(report, header.wallMillis, c.now)
			}
		case item.group == clockQueryGroup && item.kind == itemResignation:
			c.handleClockEcho(p, item, header.wallMillis)
		default:
			p.awaitsAcknowledgement = p.awaitsAcknowledgement || item.kind == itemRaft && len(message.Entries) > 0
			c.receiveItem(from, item, &message)
		}
	}
	return cmp.Or(c.divergence, decoder.Err())
}

func (c *Core) receiveItem(fromNode base.NodeID, item signal, message *raftpb.Message) {
	r := c.replicas[item.group]
	from := base.NewReplicaID(item.fromSerial, fromNode)
	if item.kind == itemLeaderQuery && (r == nil || !r.isLeader() || r.hardState.Term != item.term) {
		item.kind = itemResignation
		c.sendSignal(from, item)
		return
	}
	if item.kind == itemTermReply {
		c.getPeer(fromNode).queries.observeReply(item.round, c.now)
	}
	if r == nil || r.id.Serial() != item.toSerial || r.install != nil || r.target.IsSuspended {
		return
	}
	switch item.kind {
	case itemRaft:
		c.relief.observeMessage(item.group, message)
		r.receiveMessage(message)
	case itemTermQuery:
		r.quorumChecks.handleTermQuery(from, item)
	case itemTermReply:
		r.quorumChecks.handleTermReply(from, item)
	case itemResignation:
		if status := r.node.BasicStatus(); base.ReplicaID(status.Lead).Node() == fromNode && status.Term == item.term {
			r.election.forgetLeader()
		}
	case itemLeaderQuery:
		r.leadership.isQuiescent = r.leadership.isQuiescent && item.round >= r.hardState.Commit
		r.lag.sendRemovalNotice(from)
	case itemCatchUpQuery:
		r.lag.handleCatchUpQuery(from, item)
	case itemCatchUpReply:
		r.lag.handleCatchUpReply(from, item)
	case itemStateNeeded:
		r.receiver.handleStateNeeded(from, item)
	case itemCommitNotice:
		r.election.handleCommitNotice(from, item)
	case itemDelayReport, itemKindEnd:
	}
}
