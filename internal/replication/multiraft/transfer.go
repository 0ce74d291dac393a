package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// maxTransferCount bounds the states that one node sends at a time.
	maxTransferCount = 4
	// transferRetryDelay gives the follower's acknowledgement time to arrive before another transfer.
	transferRetryDelay = 300 * time.Millisecond
)

// Transfer asks the environment to send a group's applied state to a follower that needs entries
// which the log no longer has.
type Transfer struct {
	Group    base.GroupID
	From, To base.ReplicaID
	Term     uint64
}

// CanSend reports whether the state described by applied is of use to the follower.
func (t Transfer) CanSend(applied storage.Applied) bool {
	stored, err := decodeMembership(applied.Configuration)
	return err == nil && applied.Term <= t.Term && stored.findReplica(t.To.Node()) == t.To
}

type pendingTransfer struct {
	to               base.ReplicaID
	firstNeededIndex uint64
	// retryTime is 0 until the transfer ends.
	retryTime time.Duration
}

func (c *Core) startTransfer(r *replica, to base.ReplicaID) {
	isRunning := slices.ContainsFunc(r.transferring, func(transfer pendingTransfer) bool { return transfer.to == to })
	if isRunning || r.group != base.SystemGroup && (c.transferCount >= maxTransferCount || !c.isWritable(to)) {
		return
	}
	c.transferCount++
	r.transferring = append(r.transferring, pendingTransfer{to: to, firstNeededIndex: r.log.compactedIndex + 1})
	c.Environment.SendState(Transfer{Group: r.group, From: r.id, To: to, Term: r.hardState.Term})
}

// FinishTransfer reports that a transfer ended, whether or not it succeeded.
func (c *Core) FinishTransfer(transfer Transfer) {
	c.transferCount--
	if r := c.replicas[transfer.Group]; r != nil {
		for index := range r.transferring {
			if r.transferring[index].to == transfer.To {
				r.transferring[index].retryTime = c.Environment.GetElapsed() + transferRetryDelay
			}
		}
	}
}

func (c *Core) expireTransfers(r *replica) {
	r.transferring = slices.DeleteFunc(r.transferring, func(transfer pendingTransfer) bool {
		return transfer.retryTime != 0 && c.now >= transfer.retryTime
	})
}

// Offer is a state that a follower has received and staged.
type Offer struct {
	Transfer
	Applied storage.Applied
	// Done is completed once the Core has decided. If IsAccepted, the environment then finishes the
	// group's apply tasks, installs the state durably and calls FinishInstall.
	Done Completer

	isAccepted bool
	responses  []raftpb.Message
}

// IsAccepted reports whether the state is to be installed.
func (o *Offer) IsAccepted() bool { return o.isAccepted }

// OfferState lets Raft decide whether offer replaces the replica's state and log.
func (c *Core) OfferState(offer *Offer) {
	c.now = c.Environment.GetElapsed()
	r := c.replicas[offer.Group]
	stored, err := decodeMembership(offer.Applied.Configuration)
	if r != nil && offer.Term >= r.hardState.Term {
		c.checkLeaderEntry(r, offer.Applied.Index, offer.Applied.Term) // The next Receive reports a conflict.
	}
	if r != nil && r.id == offer.To && c.isAvailable && err == nil && c.divergence == nil {
		if c.processReplica(r); r.install == nil {
			c.stepReplica(r, &raftpb.Message{
				Type: raftpb.MsgSnap, From: uint64(offer.From), To: uint64(offer.To), Term: offer.Term,
				Snapshot: &raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{
					Index: offer.Applied.Index, Term: offer.Applied.Term, ConfState: stored.confState,
				}},
			})
			c.processReady(r, offer)
		}
	}
	if r == nil || r.install != offer {
		c.completed = append(c.completed, offer.Done)
	}
}

// beginInstall logs the intent first. A crash during the installation then leaves either the old
// state and log, or the new state with a record that explains why the log does not match it.
func (c *Core) beginInstall(r *replica, offer *Offer, responses []raftpb.Message) {
	r.install, offer.responses = offer, responses
	c.abandonRequests(r, ErrNotLeader)
	c.next.payload = base.AppendUvarints(c.beginReplicaRecord(recordInstall, r), offer.Applied.Index, offer.Applied.Term)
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
	if err := r.loadMembership(offer.Applied); err != nil {
		return err
	}
	index := offer.Applied.Index
	r.log.reset(index, offer.Applied.Term)
	r.log.appliedIndex, r.lastIndex, r.hardState.Commit = index, index, index
	c.writeReset(r)
	c.next.afterSync = append(c.next.afterSync, func() {
		if r.install = nil; !r.isRemoved {
			c.deliverResponses(r, offer.responses)
			c.handleMembershipChange(r)
		}
	})
	return nil
}
