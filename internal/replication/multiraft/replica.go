package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// ErrReplicaRemoved means that the replica id, or a later one, was removed from this node.
var ErrReplicaRemoved = errors.New("the replica was removed")

// bootstrapIndex is the index and term of a new group's initial state. It is not 0, so that a
// replica added later always needs a state transfer: a restored group starts with data.
const bootstrapIndex = 1

// replica is the Core's state for one group.
type replica struct {
	group base.GroupID
	id    base.ReplicaID
	node  *raft.RawNode
	log   *replicaLog
	core  *Core

	// hardState is Raft's latest. It may not be durable yet.
	hardState raftpb.HardState
	role      raft.StateType
	leader    base.ReplicaID
	// lastLeader is the latest non-zero value of leader.
	lastLeader base.ReplicaID
	// lastIndex includes entries that are not durable yet.
	lastIndex uint64
	// lastWrite numbers the latest log write that has a record of this replica.
	lastWrite uint64
	// requiredEntry and the node that has it are set by Host.RequireEntries.
	requiredEntry       EntryID
	requiredEntryHolder base.NodeID

	// initialVoters is the membership until the first entry is applied.
	initialVoters []base.ReplicaID
	membership    membership
	target        Target

	// Each part does one job for the replica, and refers back to it.
	proposals    proposalQueue
	quorumChecks confirmationQueue
	election     electionTimer
	leadership   leadership
	lag          lagTracker
	backlog      applyBacklog
	fetcher      fetcher
	catchUp      catchUpSender
	receiver     stateReceiver
	clock        groupClock
	load         groupLoad
	// install is set while a received state replaces the replica, which then ignores messages.
	install *Offer

	// A damaged replica goes on applying until that fails. It is then halted, and applies nothing.
	isDamaged, isHalted bool
	isDirty, isRemoved  bool
}

func (r *replica) isLeader() bool { return r.role == raft.StateLeader }

// CreateReplica starts a replica. initialVoters is empty for one that waits for a state transfer.
// done is completed once the replica is durable.
func (c *Core) CreateReplica(group base.GroupID, id base.ReplicaID, initialVoters []base.ReplicaID, done Completer) error {
	c.now = c.Environment.GetElapsed()
	if _, err := c.createReplica(group, id, initialVoters, storage.Applied{}); err != nil {
		return err
	}
	c.next.waiters = append(c.next.waiters, done)
	return nil
}

func (c *Core) createReplica(group base.GroupID, id base.ReplicaID, initialVoters []base.ReplicaID, applied storage.Applied) (*replica, error) {
	if err := c.checkNewReplica(group, id); err != nil {
		return nil, err
	}
	stored := &storedReplica{id: id, initialVoters: slices.Sorted(slices.Values(initialVoters)), applied: applied}
	if len(initialVoters) > 0 {
		stored.hardState = raftpb.HardState{Term: max(applied.Term, bootstrapIndex), Commit: max(applied.Index, bootstrapIndex)}
		stored.log.reset(stored.hardState.Commit, stored.hardState.Term)
	}
	r := c.addReplica(group, stored, newMembership(stored.initialVoters))
	c.writeReset(r)
	return r, nil
}

func (c *Core) checkNewReplica(group base.GroupID, id base.ReplicaID) error {
	switch existing := c.replicas[group]; {
	case id.Node() != c.Node:
		return fmt.Errorf("create replica %#x of %s: it belongs to node %d, not node %d", uint64(id), group, id.Node(), c.Node)
	case id <= c.removed[group]:
		return fmt.Errorf("create replica %#x of %s: %w", uint64(id), group, ErrReplicaRemoved)
	case existing != nil:
		return fmt.Errorf("create replica %#x of %s: this node already has replica %#x", uint64(id), group, uint64(existing.id))
	}
	return nil
}

// RemoveReplica stops a replica for good. done is completed once the removal is durable; only then
// may the applied state be erased.
func (c *Core) RemoveReplica(group base.GroupID, id base.ReplicaID, done Completer) {
	if r := c.replicas[group]; r != nil && r.id <= id {
		if r.install != nil && !r.install.isAccepted {
			c.completed = append(c.completed, r.install.Done)
		}
		c.deleteReplica(r)
		r.proposals.abandonRequests(ErrNotLeader)
	}
	c.removed[group] = max(c.removed[group], id)
	c.writeRemoval(group)
	c.next.waiters = append(c.next.waiters, done)
}

func (c *Core) deleteReplica(r *replica) {
	r.isRemoved, c.arePeersStale = true, true
	r.catchUp.closeStreams()
	delete(c.replicas, r.group)
	index := c.findOrderedIndex(r.group)
	c.ordered = slices.Delete(c.ordered, index, index+1)
}

// addReplica starts a replica whose applied state has the given members.
func (c *Core) addReplica(group base.GroupID, stored *storedReplica, members membership) *replica {
	r := &replica{
		core: c, group: group, id: stored.id, log: &stored.log, hardState: stored.hardState, membership: members,
		initialVoters: stored.initialVoters, lastIndex: stored.log.getLastIndex(), isDamaged: stored.isDamaged, isHalted: stored.isHalted,
	}
	r.proposals.replica, r.quorumChecks.replica, r.election.replica, r.leadership.replica = r, r, r, r
	r.lag.replica, r.backlog.replica, r.fetcher.replica, r.catchUp.replica, r.receiver.replica = r, r, r, r, r
	r.lag.isCatchingUp = true
	c.replicas[group] = r
	c.ordered = slices.Insert(c.ordered, c.findOrderedIndex(group), r)
	r.replayCommitted(max(stored.applied.Index, r.log.compactedIndex), stored.changes)
	r.handleMembershipChange()
	r.election.armElectionTimer(initialElectionStagger)
	r.markDirty()
	return r
}

// replayCommitted starts Raft at the commit index, and queues the entries from appliedIndex up to it
// without loading them. changes must include their membership changes.
func (r *replica) replayCommitted(appliedIndex uint64, changes []raftpb.Entry) {
	r.hardState.Commit = max(r.hardState.Commit, appliedIndex)
	r.log.appliedIndex = r.hardState.Commit
	r.log.evictApplied()
	r.startRaft()
	for _, entry := range changes {
		if entry.Index <= appliedIndex || entry.Index > r.hardState.Commit {
			continue
		}
		r.backlog.queueReplay(appliedIndex, entry.Index-1)
		appliedIndex = entry.Index - 1
		change := decodeMembershipChange(&entry)
		if voter := findForcedVoter(change); voter != 0 {
			r.membership = buildMembership(raftpb.ConfState{Voters: []uint64{uint64(voter)}}, r.membership.targetVersion, voter)
			r.startRaft()
		} else {
			r.applyMembershipChange(change)
		}
	}
	r.backlog.queueReplay(appliedIndex, r.hardState.Commit)
}

func (r *replica) startRaft() {
	r.log.initialHardState, r.log.initialConfState = r.hardState, r.membership.confState
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.id), Storage: r.log, Applied: r.log.appliedIndex,
		// Only leaders are ticked. Followers rely on node liveness; see election.go.
		ElectionTick: 10, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxEntryBytes, MaxInflightMsgs: 1024, MaxInflightBytes: 8 * maxEntryBytes,
		MaxCommittedSizePerReady: 4 * maxEntryBytes,
		Logger:                   newRaftLogger(r.core.Logger, r.group),
	})
	if err != nil {
		panic(fmt.Sprintf("start %s: %v", r.group, err))
	}
	r.node = node
}

func loadMembership(group base.GroupID, applied storage.Applied, initialVoters []base.ReplicaID) (membership, error) {
	if len(applied.Configuration) == 0 {
		return newMembership(initialVoters), nil
	}
	members, err := decodeMembership(applied.Configuration)
	if err != nil {
		return members, fmt.Errorf("load the membership of %s: %w", group, err)
	}
	return members, nil
}

func (r *replica) publishStatus() {
	r.core.Environment.UpdateStatus(ReplicaStatus{
		Group: r.group, Replica: r.id, Term: r.hardState.Term, Leader: r.leader.Node(),
		Voters: r.membership.voters, Learners: r.membership.learners, TargetVersion: r.membership.targetVersion, HighestReplica: r.membership.highestID,
		VoterSets:     [2][]base.ReplicaID{r.membership.incoming, r.membership.outgoing},
		IsSettled:     r.isLeader() && (r.leadership.isSettled || r.membership.targetVersion == 0),
		LaggingVoters: r.lag.listLaggingVoters(), IsCatchingUp: r.lag.isCatchingUp, IsDamaged: r.isDamaged, clock: &r.clock,
	})
}

// stepRaft passes message to Raft. Raft returns an error only for a message that it ignores.
func (r *replica) stepRaft(message *raftpb.Message) {
	_ = r.node.Step(*message)
	r.markDirty()
}

// processOutput carries out everything that Raft has ready.
func (r *replica) processOutput() {
	for !r.isRemoved && r.install == nil && r.node.HasReady() {
		r.processReady(nil)
	}
	if r.isRemoved {
		return
	}
	r.leadership.allowsEmptyAppend = false
	r.catchUp.updateStreams()
	r.lag.answerCatchUpQuery()
	r.quorumChecks.sendConfirmationRequests()
}

// processReady carries out one Ready. offer is the state that Raft was just offered, if any.
func (r *replica) processReady(offer *Offer) {
	ready := r.node.Ready()
	previous := r.hardState
	if !raft.IsEmptyHardState(ready.HardState) {
		r.hardState = ready.HardState
		r.leadership.isQuiescent = false
	}
	if ready.SoftState != nil || r.hardState.Term != previous.Term {
		r.election.handleRoleChange(ready.SoftState, previous.Term)
	}
	for index := range ready.Messages {
		switch message := &ready.Messages[index]; {
		case message.Type == raftpb.MsgStorageAppend && message.Snapshot != nil:
			r.hardState.Commit = previous.Commit
			r.receiver.beginInstall(offer, message.Responses)
		case message.Type == raftpb.MsgStorageAppend:
			if len(message.Entries) > 0 {
				r.core.Environment.PrefetchEntries(r.group, message.Entries)
			}
			r.core.writeEntries(r, message.Entries, raft.MustSync(r.hardState, previous, len(message.Entries)), message.Responses)
		case message.Type == raftpb.MsgStorageApply:
			r.backlog.queueApply(message.Entries)
			// The Core does its own flow control, so Raft need not wait for the state machine.
			r.deliverResponses(message.Responses)
		default:
			r.sendMessage(message)
		}
	}
	if !r.catchUp.isReadingTail() {
		r.log.evictApplied()
	}
}

func (r *replica) deliverResponses(responses []raftpb.Message) {
	for index := range responses {
		if message := &responses[index]; message.To == uint64(r.id) {
			r.stepRaft(message)
		} else {
			r.sendMessage(message)
		}
	}
}

// withholdsEntries reports whether follower gets no entries, because its disk is full and the others form a quorum.
func (r *replica) withholdsEntries(follower base.ReplicaID) bool {
	return !r.core.isWritable(follower) && r.group != base.SystemGroup && r.membership.hasQuorum(r.core.isWritable)
}

func (r *replica) sendMessage(message *raftpb.Message) {
	if message.Type == raftpb.MsgAppResp && !message.Reject {
		r.addCommittedTerm(message)
	}
	switch isAppend := message.Type == raftpb.MsgApp; {
	case isAppend && len(message.Entries) == 0 && !r.leadership.allowsEmptyAppend:
		// Raft announces each commit with an empty append, which doubles the message count. The next
		// append or heartbeat carries the commit index instead; only leaders answer clients.
	case isAppend && r.withholdsEntries(base.ReplicaID(message.To)):
	case message.Type == raftpb.MsgAppResp && !message.Reject && r.backlog.withholdAcknowledgement(message):
	case message.Type == raftpb.MsgHeartbeatResp && slices.Equal(message.Context, noResponseContext):
	case message.Type == raftpb.MsgHeartbeat && !r.leadership.needsResponses:
		message.Context = noResponseContext
		r.core.sendRaftMessage(r.group, message)
	default:
		r.core.sendRaftMessage(r.group, message)
	}
}

// receiveMessage handles a Raft message from a peer.
func (r *replica) receiveMessage(message *raftpb.Message) {
	from := base.ReplicaID(message.From)
	switch {
	case !r.screenMessage(message):
		return
	case message.Type == raftpb.MsgPreVote && r.role == raft.StateCandidate && r.lastWrite > r.core.finishedWriteCount:
		return // The response would wait for the sync that elects this replica, and then depose it.
	case message.Type == raftpb.MsgPreVote:
		if senderTerm := message.Term - 1; r.isLeader() && message.Term > r.hardState.Term+1 {
			// A leader that missed a membership change may know no live replica that could depose it.
			r.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(r.id), To: uint64(r.id), Term: senderTerm})
			r.processOutput()
		}
		r.election.handlePreVote(from, message.Index, message.LogTerm)
	case message.Type == raftpb.MsgVoteResp && !message.Reject:
		// Raft lets the other voters elect a candidate whose own term is not durable yet. After a crash,
		// it could win that term again and give an index other contents, so votes wait for its log.
		r.core.writeEntries(r, nil, false, []raftpb.Message{*message})
		return
	case message.Type == raftpb.MsgVoteResp && r.id < from:
		r.election.voteDeadline = 0 // After a split vote, only one of the two candidates campaigns again.
	case len(message.Entries) > 0 && (r.backlog.mustDropEntries() || !r.admitBacklog(message)):
		return // The leader sends the entries again after its next heartbeat or rejected append.
	case message.Type == raftpb.MsgHeartbeatResp, message.Type == raftpb.MsgAppResp && message.Reject:
		r.leadership.allowsEmptyAppend = true
	case from == r.leader:
		r.election.leaderQueryTime = r.core.now + leaderQueryInterval
	}
	r.stepRaft(message)
}

// isExpired reports whether timeout has passed since start.
func (c *Core) isExpired(start, timeout time.Duration) bool { return c.now-start >= timeout }
