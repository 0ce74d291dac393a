package multiraft

import (
	"bytes"
	"cmp"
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
	// A rebuild is a series of transfers that begins within rebuildStartWindow of the node's start,
	// and has no pause as long as maxRebuildPause.
	rebuildStartWindow = time.Minute
	maxRebuildPause    = time.Second
)

// Transfer asks the environment to fetch a group's applied state from the replica From, for a local
// replica that is damaged, or that needs entries which its leader's log no longer has.
type Transfer struct {
	Group    base.GroupID
	From, To base.ReplicaID
	// MinIndex is the lowest applied index from which a log continues.
	MinIndex uint64
	// IsRepair means that the replica is damaged. Its state is then no base for changes, unless HasRepairBase.
	IsRepair, HasRepairBase bool
	// IsNeededForQuorum means that the replica votes, and the other voters with free space are no quorum.
	IsNeededForQuorum bool
}

// CanUse reports whether the state described by applied is of use to the receiver.
func (t Transfer) CanUse(applied storage.Applied) bool {
	stored, err := decodeMembership(applied.Configuration)
	return err == nil && applied.Index >= t.MinIndex && stored.findReplica(t.To.Node()) == t.To
}

// stateReceiver replaces the state of one replica with that of a peer.
type stateReceiver struct {
	*replica
	// requested is the transfer to start, if it is still recent by requestTime when its turn comes.
	requested                       Transfer
	requestTime                     time.Duration
	isTransferQueued, isReceiving   bool
	nextTransferTime, transferDelay time.Duration
	// attemptCount rotates the source of a transfer.
	attemptCount int
	// hasRepairBase means that a repair has installed an intact state, which the log does not continue.
	hasRepairBase bool
	// haltIndex was the last index of the log when this process halted the replica.
	haltIndex uint64
	// intactIndex was committed before a leader last confirmed that its own replica was intact.
	intactIndex uint64
	// refusedIndex is the first entry of the last append that admitBacklog refused.
	refusedIndex uint64
}

func (s *stateReceiver) handleStateNeeded(from base.ReplicaID, item signal) {
	switch {
	case from != s.leader || item.term != s.hardState.Term:
	case item.round <= s.log.appliedIndex:
		// The acknowledgement of an installed state was lost. Raft answers an old append with its commit index.
		s.stepRaft(&raftpb.Message{Type: raftpb.MsgApp, From: uint64(from), To: uint64(s.id), Term: item.term})
	default:
		s.lag.setCatchingUp(true)
		s.requestTransfer(Transfer{From: from, MinIndex: item.round})
	}
}

// requestRepair runs at each tick of a damaged follower. It tries the leader and the other voters in turn.
func (s *stateReceiver) requestRepair() {
	sources := slices.DeleteFunc(slices.Clone(s.membership.voters), func(id base.ReplicaID) bool { return id == s.id || !s.core.isUp(id) })
	if len(sources) == 0 {
		return
	}
	source := sources[(max(slices.Index(sources, s.leader), 0)+s.attemptCount)%len(sources)]
	s.requestTransfer(Transfer{From: source, MinIndex: s.log.compactedIndex})
}

// requestRequiredEntry runs at each tick of a follower without a leader. If the holder of the required entry is joining or
// has left the group, it cannot be elected, so the voters fetch its state instead.
func (s *stateReceiver) requestRequiredEntry() {
	if !s.lacksRequiredEntry() || !slices.Contains(s.membership.voters, s.id) {
		return
	}
	holder := s.membership.findReplica(s.requiredEntryHolder)
	isElectable := slices.Contains(s.membership.voters, holder) && (len(s.target.Voters) == 0 || slices.Contains(s.target.Voters, holder))
	if !isElectable && s.core.IsPeerUp(s.requiredEntryHolder) {
		// No replica has serial number 0, so the holder ignores Raft's response.
		s.requestTransfer(Transfer{From: base.NewReplicaID(0, s.requiredEntryHolder), MinIndex: s.requiredEntry.Index})
	}
}

func (s *stateReceiver) requestTransfer(transfer Transfer) {
	if s.isReceiving || s.core.now < s.nextTransferTime {
		return
	}
	transfer.Group, transfer.To = s.group, s.id
	s.requested, s.requestTime = transfer, s.core.now
	if s.group == base.SystemGroup {
		s.startTransfer()
	} else if !s.isTransferQueued {
		s.isTransferQueued, s.core.transferQueue = true, append(s.core.transferQueue, s.replica)
	}
}

func (c *Core) startTransfers() {
	if c.transferCount > 0 && (c.now < c.rebuildingUntil || !c.isExpired(c.startTime, rebuildStartWindow)) {
		c.rebuildingUntil = c.now + maxRebuildPause
	}
	for len(c.transferQueue) > 0 && c.transferCount < maxTransferCount {
		r := c.transferQueue[0]
		c.transferQueue = c.transferQueue[1:]
		r.receiver.startTransfer()
	}
}

func (s *stateReceiver) startTransfer() {
	s.isTransferQueued = false
	if !s.isRemoved && !s.core.isExpired(s.requestTime, peerTimeout) {
		// A follower may lag or be damaged, so every second attempt asks the leader.
		if s.lastIndex == 0 && s.attemptCount%2 == 0 {
			s.requested.From = s.chooseSource(s.requested.From)
		}
		s.isReceiving, s.requested.IsRepair, s.requested.HasRepairBase = true, s.isDamaged, s.hasRepairBase
		canAcknowledge := s.core.isWritable
		if s.refusedIndex > s.lastIndex {
			canAcknowledge = s.core.isUp // The leader sends entries to nearly full voters too.
		}
		s.requested.IsNeededForQuorum = slices.Contains(s.membership.voters, s.id) &&
			!s.membership.hasQuorum(func(id base.ReplicaID) bool { return id != s.id && canAcknowledge(id) })
		s.core.transferCount++
		s.core.Environment.ReceiveState(s.requested)
	}
}

// chooseSource returns the sender of a new replica's first state: the target's source, or else the voter whose
// node has the fewest unfinished transfers to this one.
func (s *stateReceiver) chooseSource(leader base.ReplicaID) base.ReplicaID {
	if source := s.target.StateSource; source != 0 && source != s.id && s.core.isUp(source) {
		return source
	}
	transferCounts := map[base.NodeID]int{}
	for _, other := range s.core.ordered {
		if other.receiver.isReceiving {
			transferCounts[other.receiver.requested.From.Node()]++
		}
	}
	source := leader
	for _, id := range s.target.Voters {
		if id < s.id && s.core.isUpWithout(id, flagRebuilding|flagHandingOver|flagLastResort) && transferCounts[id.Node()] < transferCounts[source.Node()] {
			source = id
		}
	}
	return source
}

// FinishTransfer reports that a transfer ended, whether or not it succeeded.
func (c *Core) FinishTransfer(transfer Transfer) {
	c.transferCount--
	if r := c.replicas[transfer.Group]; r != nil && r.id == transfer.To {
		r.receiver.delayTransfer()
	}
}

func (s *stateReceiver) delayTransfer() {
	s.transferDelay = min(max(2*s.transferDelay, minTransferDelay), maxTransferDelay)
	s.isReceiving, s.nextTransferTime = false, s.core.Environment.GetElapsed()+s.transferDelay
	s.attemptCount++
}

// ReportDamage starts the repair of a replica whose stored state is corrupt. The replica keeps its
// log and its vote. isHalted means that an apply task has failed, and that the environment discards
// the later ones.
func (c *Core) ReportDamage(group base.GroupID, isHalted bool) {
	c.now = c.Environment.GetElapsed()
	if r := c.replicas[group]; r != nil {
		r.receiver.markDamaged(isHalted)
	}
}

func (s *stateReceiver) markDamaged(isHalted bool) {
	if isHalted {
		if !s.isHalted {
			s.isHalted, s.haltIndex = true, s.lastIndex
		}
		s.proposals.abandonRequests(ErrNotProposed)
	}
	if !s.isDamaged {
		s.isDamaged, s.lag.isCatchingUp, s.attemptCount = true, true, 0
		s.core.writeApplyState(s.replica)
		s.publishStatus()
	}
}

// clearDamage undoes markDamaged, unless the replica has stopped applying entries, or has removed some that were not
// flushed. A start accepts that gap only for a damaged replica.
func (s *stateReceiver) clearDamage() {
	if s.isRemoved || max(s.core.Environment.GetDurableIndex(s.group), bootstrapIndex) < s.log.compactedIndex {
		return
	}
	if s.isDamaged && !s.isHalted {
		s.isDamaged, s.fetcher.copiedBytes = false, 0
		s.core.writeApplyState(s.replica)
		s.publishStatus()
	}
}

// Offer is a state that a follower has received and staged.
type Offer struct {
	Transfer
	Applied storage.Applied
	// Term is the sender's term after it applied the state.
	Term uint64
	// TermEnds describes the sender's log up to Applied. It is empty if the sender's release cannot tell.
	TermEnds []base.TermEnd
	// IsPartial means that only the changes since the local state were received.
	IsPartial bool
	// Done is completed once the Core has decided. If IsAccepted, the environment then finishes the
	// group's apply tasks, installs the state durably and calls FinishInstall.
	Done Completer
	// IsStateUnusable is set before FinishInstall if damage has kept the state from being installed or opened.
	// The log continues from Applied all the same, because Raft has discarded it, and the replica awaits a repair.
	IsStateUnusable bool

	isAccepted bool
	// keepsLog is set for a repair whose state lies within the log, and precedesLog for one whose state is older.
	keepsLog, precedesLog bool
	responses             []raftpb.Message
}

// replacesDamage reports whether nothing of a damaged state remains after the installation.
func (o *Offer) replacesDamage() bool { return !o.IsPartial || o.HasRepairBase }

// IsAccepted reports whether the state is to be installed.
func (o *Offer) IsAccepted() bool { return o.isAccepted }

// OfferState decides whether offer replaces the replica's state.
func (c *Core) OfferState(offer *Offer) {
	c.now = c.Environment.GetElapsed()
	r := c.replicas[offer.Group]
	if r != nil && r.id == offer.To && c.isAvailable && r.install == nil && (offer.replacesDamage() || !r.isDamaged) {
		r.receiver.considerOffer(offer)
	}
	if r == nil || r.install != offer {
		c.completed = append(c.completed, offer.Done)
	}
}

// considerOffer lets Raft decide, as if its leader had sent the state.
// Raft declines one that the log already covers,
// which is what a repair needs.
func (s *stateReceiver) considerOffer(offer *Offer) {
	stored, err := decodeMembership(offer.Applied.Configuration)
	if !s.screenOffer(offer) || err != nil {
		return
	}
	s.processOutput()
	// A leader of an earlier term than the sender's may lack the state's entries, and must not be told of them.
	hasCurrentLeader := s.leader != 0 && !s.isLeader() && offer.Term <= s.hardState.Term
	isRequired := s.leader == 0 && offer.From.Serial() == 0 && s.lacksRequiredEntry()
	if hasCurrentLeader || isRequired {
		s.stepRaft(&raftpb.Message{
			Type: raftpb.MsgSnap, From: uint64(cmp.Or(s.leader, offer.From)), To: uint64(s.id), Term: max(s.hardState.Term, offer.Term),
			Snapshot: &raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{
				Index: offer.Applied.Index, Term: offer.Applied.Term, ConfState: stored.confState,
			}},
		})
		if isRequired {
			s.election.forgetLeader()
		}
		s.processReady(offer)
	}
	term, err := s.log.Term(offer.Applied.Index)
	isCovered := err == nil && term == offer.Applied.Term && offer.Applied.Index <= s.log.appliedIndex
	switch {
	case s.install != nil || !s.isDamaged || s.isLeader():
		return
	case isCovered && bytes.Equal(offer.Applied.Configuration, s.membership.encoded):
		offer.keepsLog = true
	case offer.Applied.Index < s.log.compactedIndex:
		// The log was truncated during the transfer, as it would be during the next complete one. Changes take less time.
		offer.precedesLog = true
		s.markDamaged(true)
	default:
		return
	}
	s.install = offer
	s.core.writeApplyState(s.replica)
	s.acceptAfterSync(offer)
}

// beginInstall logs the intent first. A crash during the installation then leaves either the old
// state and log, or the new state with a record that explains why the log does not match it.
func (s *stateReceiver) beginInstall(offer *Offer, responses []raftpb.Message) {
	s.install, offer.responses = offer, responses
	s.proposals.abandonRequests(ErrNotLeader)
	s.core.next.payload = base.AppendUvarints(s.core.beginReplicaRecord(recordInstall, s.replica), offer.Applied.Index, offer.Applied.Term)
	s.acceptAfterSync(offer)
}

func (s *stateReceiver) acceptAfterSync(offer *Offer) {
	s.core.next.afterSync = append(s.core.next.afterSync, func() {
		if !s.isRemoved {
			offer.isAccepted = true
			s.core.completed = append(s.core.completed, offer.Done)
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
	return r.receiver.finishInstall(offer)
}

func (s *stateReceiver) finishInstall(offer *Offer) error {
	s.transferDelay, s.hasRepairBase = 0, offer.precedesLog && !offer.IsStateUnusable
	if offer.precedesLog {
		s.install = nil
		s.markDirty()
		s.handleMembershipChange()
		return nil
	}
	if offer.IsStateUnusable {
		// The records below carry the flag, so a restart accepts a log that does not continue the state.
		s.markDamaged(true)
	} else if offer.replacesDamage() {
		s.isDamaged, s.isHalted, s.fetcher.copiedBytes = false, false, 0
	}
	if offer.keepsLog {
		s.install = nil
		s.backlog.queueReplay(offer.Applied.Index, s.log.appliedIndex)
		s.core.writeApplyState(s.replica)
		s.markDirty()
		s.handleMembershipChange()
		return nil
	}
	members, err := loadMembership(s.group, offer.Applied, nil)
	if err != nil {
		return err
	}
	index := offer.Applied.Index
	s.membership = members
	s.log.reset(index, offer.Applied.Term)
	s.log.compactedTermEnds = offer.TermEnds[:max(len(offer.TermEnds)-1, 0)]
	s.log.appliedIndex, s.lastIndex, s.hardState.Commit = index, index, index
	s.core.writeReset(s.replica)
	s.core.next.afterSync = append(s.core.next.afterSync, func() {
		s.install = nil
		if !s.isRemoved {
			s.deliverResponses(offer.responses)
			s.handleMembershipChange()
		}
	})
	return nil
}
