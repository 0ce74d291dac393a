package multiraft

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// maxTransferCount bounds the states that one node asks for at a time. The environment limits
	// large ones further.
	maxTransferCount = 64
	// minTransferDelay gives the follower's acknowledgement time to reach the leader. The delay
	// before another transfer doubles until one succeeds.
	minTransferDelay = 200 * time.Millisecond
	maxTransferDelay = 3200 * time.Millisecond
)

// Transfer asks the environment to fetch a group's applied state from the replica From, for a local
// replica that is damaged, or that needs entries which its leader's log no longer has.
type Transfer struct {
	Group    base.GroupID
	From, To base.ReplicaID
	// Term is the term in which From leads, or 0 if it is a follower.
	Term uint64
	// MinIndex is the lowest applied index from which a log continues.
	MinIndex uint64
	// IsRepair means that the local state is no base for changes.
	IsRepair bool
}

// CanUse reports whether the state described by applied is of use to the receiver.
func (t Transfer) CanUse(applied storage.Applied) bool {
	stored, err := decodeMembership(applied.Configuration)
	return err == nil && applied.Index >= t.MinIndex && (t.Term == 0 || applied.Term <= t.Term) && stored.findReplica(t.To.Node()) == t.To
}

// stateReceiver replaces the state of one replica with that of a peer.
type stateReceiver struct {
	// requested is the transfer to start, if it is still recent by requestTime when its turn comes.
	requested                       Transfer
	requestTime                     time.Duration
	isTransferQueued, isReceiving   bool
	nextTransferTime, transferDelay time.Duration
	// repairCount rotates the source of a repair.
	repairCount int
}

func (c *Core) handleStateNeeded(r *replica, from base.ReplicaID, item signal) {
	switch {
	case from != r.leader || item.term != r.hardState.Term:
	case item.round <= r.log.appliedIndex:
		// The acknowledgement of an installed state was lost. Raft answers an old append with its commit index.
		c.stepReplica(r, &raftpb.Message{Type: raftpb.MsgApp, From: uint64(from), To: uint64(r.id), Term: item.term})
	default:
		c.setCatchingUp(r, true)
		c.requestTransfer(r, Transfer{From: from, Term: item.term, MinIndex: item.round})
	}
}

// requestRepair runs at each tick of a damaged follower. It tries the leader and the other voters in turn.
func (c *Core) requestRepair(r *replica) {
	sources := slices.DeleteFunc(slices.Clone(r.membership.voters), func(id base.ReplicaID) bool { return id == r.id || !c.isUp(id) })
	if len(sources) == 0 {
		return
	}
	transfer := Transfer{From: sources[(max(slices.Index(sources, r.leader), 0)+r.repairCount)%len(sources)], MinIndex: r.log.compactedIndex}
	if transfer.From == r.leader {
		transfer.Term = r.hardState.Term
	}
	c.requestTransfer(r, transfer)
}

func (c *Core) requestTransfer(r *replica, transfer Transfer) {
	if r.isReceiving || c.now < r.nextTransferTime {
		return
	}
	transfer.Group, transfer.To = r.group, r.id
	r.requested, r.requestTime = transfer, c.now
	if r.group == base.SystemGroup {
		c.startTransfer(r)
	} else if !r.isTransferQueued {
		r.isTransferQueued, c.transferQueue = true, append(c.transferQueue, r)
	}
}

func (c *Core) startTransfers() {
	for len(c.transferQueue) > 0 && c.transferCount < maxTransferCount && !c.isDiskFull {
		r := c.transferQueue[0]
		c.transferQueue = c.transferQueue[1:]
		c.startTransfer(r)
	}
}

func (c *Core) startTransfer(r *replica) {
	r.isTransferQueued = false
	if !r.isRemoved && !c.isExpired(r.requestTime, peerTimeout) {
		r.isReceiving, r.requested.IsRepair = true, r.isDamaged
		c.transferCount++
		c.Environment.ReceiveState(r.requested)
	}
}

// FinishTransfer reports that a transfer ended, whether or not it succeeded.
func (c *Core) FinishTransfer(transfer Transfer) {
	c.transferCount--
	if r := c.replicas[transfer.Group]; r != nil && r.id == transfer.To {
		c.delayTransfer(r)
	}
}

func (c *Core) delayTransfer(r *replica) {
	r.transferDelay = min(max(2*r.transferDelay, minTransferDelay), maxTransferDelay)
	r.isReceiving, r.nextTransferTime = false, c.Environment.GetElapsed()+r.transferDelay
	r.repairCount++
}

// ReportDamage starts the repair of a replica whose stored state is corrupt. The replica keeps its
// log and its vote. isHalted means that an apply task has failed, and that the environment discards
// the later ones.
func (c *Core) ReportDamage(group base.GroupID, isHalted bool) {
	c.now = c.Environment.GetElapsed()
	if r := c.replicas[group]; r != nil {
		c.markDamaged(r, isHalted)
	}
}

func (c *Core) markDamaged(r *replica, isHalted bool) {
	if isHalted {
		r.isHalted = true
		c.abandonRequests(r, ErrNotProposed)
	}
	if !r.isDamaged {
		r.isDamaged, r.isCatchingUp, r.repairCount = true, true, 0
		c.writeApplyState(r)
		c.publishStatus(r)
	}
}

// Offer is a state that a follower has received and staged.
type Offer struct {
	Transfer
	Applied storage.Applied
	// IsPartial means that only the changes since the local state were received.
	IsPartial bool
	// Done is completed once the Core has decided. If IsAccepted, the environment then finishes the
	// group's apply tasks, installs the state durably and calls FinishInstall.
	Done Completer

	isAccepted bool
	// keepsLog is set for a repair whose state lies within the log.
	keepsLog  bool
	responses []raftpb.Message
}

// IsAccepted reports whether the state is to be installed.
func (o *Offer) IsAccepted() bool { return o.isAccepted }

// OfferState decides whether offer replaces the replica's state.
func (c *Core) OfferState(offer *Offer) {
	c.now = c.Environment.GetElapsed()
	r := c.replicas[offer.Group]
	if r != nil && r.id == offer.To && c.isAvailable && r.install == nil && (!offer.IsPartial || !r.isDamaged) {
		c.considerOffer(r, offer)
	}
	if r == nil || r.install != offer {
		c.completed = append(c.completed, offer.Done)
	}
}

// considerOffer lets Raft decide on a leader's state. Raft declines one that the log already covers,
// which is what a repair needs.
func (c *Core) considerOffer(r *replica, offer *Offer) {
	stored, err := decodeMembership(offer.Applied.Configuration)
	if offer.Term >= r.hardState.Term {
		c.checkLeaderEntry(r, offer.Applied.Index, offer.Applied.Term) // The next Receive reports a conflict.
	}
	if err != nil || c.divergence != nil {
		return
	}
	c.processReplica(r)
	if offer.Term != 0 {
		c.stepReplica(r, &raftpb.Message{
			Type: raftpb.MsgSnap, From: uint64(offer.From), To: uint64(offer.To), Term: offer.Term,
			Snapshot: &raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{
				Index: offer.Applied.Index, Term: offer.Applied.Term, ConfState: stored.confState,
			}},
		})
		c.processReady(r, offer)
	}
	term, err := r.log.Term(offer.Applied.Index)
	isCovered := err == nil && term == offer.Applied.Term && offer.Applied.Index <= r.log.appliedIndex
	if r.install == nil && r.isDamaged && !r.isLeader() && isCovered && bytes.Equal(offer.Applied.Configuration, r.membership.encoded) {
		r.install, offer.keepsLog = offer, true
		c.writeApplyState(r)
		c.acceptAfterSync(r, offer)
	}
}

// beginInstall logs the intent first. A crash during the installation then leaves either the old
// state and log, or the new state with a record that explains why the log does not match it.
func (c *Core) beginInstall(r *replica, offer *Offer, responses []raftpb.Message) {
	r.install, offer.responses = offer, responses
	c.abandonRequests(r, ErrNotLeader)
	c.next.payload = base.AppendUvarints(c.beginReplicaRecord(recordInstall, r), offer.Applied.Index, offer.Applied.Term)
	c.acceptAfterSync(r, offer)
}

func (c *Core) acceptAfterSync(r *replica, offer *Offer) {
	c.next.afterSync = append(c.next.afterSync, func() {
		if !r.isRemoved {
			offer.isAccepted = true
			c.completed = append(c.completed, offer.Done)
		}
	})
}

// FinishInstall reports that the state of an accepted offer is durable in the engine.
func (c *Core) FinishInstall(offer *Offer) error {
	c.now = c.Environment.GetElapsed()
	r := c.replicas[offer.Group]
	if r == nil || r.install != offer {
		return nil
	}
	return c.finishInstall(r, offer)
}

func (c *Core) finishInstall(r *replica, offer *Offer) error {
	r.transferDelay = 0
	if !offer.IsPartial {
		r.isDamaged, r.isHalted = false, false
	}
	if offer.keepsLog {
		r.install = nil
		c.queueReplay(r, offer.Applied.Index, r.log.appliedIndex)
		c.writeApplyState(r)
		c.markDirty(r)
		c.handleMembershipChange(r)
		return nil
	}
	members, err := loadMembership(r.group, offer.Applied, nil)
	if err != nil {
		return err
	}
	index := offer.Applied.Index
	r.membership = members
	r.log.reset(index, offer.Applied.Term)
	r.log.appliedIndex, r.lastIndex, r.hardState.Commit = index, index, index
	c.writeReset(r)
	c.next.afterSync = append(c.next.afterSync, func() {
		r.install = nil
		if !r.isRemoved {
			c.deliverResponses(r, offer.responses)
			c.handleMembershipChange(r)
		}
	})
	return nil
}
