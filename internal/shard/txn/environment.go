package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// minLinearNodeCount is the size of cluster from which few messages share a packet, so that saving
	// messages is worth more rounds. journal/commit-protocol.md has the comparison.
	minLinearNodeCount = 16
	// barrierBacklogTime is how long after a barrier the transactions that it delayed may still be running.
	barrierBacklogTime = 20 * time.Millisecond
	// maxInlinePacketBytes is the largest packet that a role's owner writes to a socket itself while inputs wait.
	maxInlinePacketBytes = 256
)

// nodeEnvironment implements Environment for one role on a real node.
type nodeEnvironment struct {
	*Config
	service   *Service
	runner    *roleRunner
	startTime time.Time
	replicas  replicaCache
	// unchargedBytes is the change of the current batch to Config.Memory, which all goroutines share.
	unchargedBytes int64
	// latestProposals has the last proposal of each group, until its result.
	latestProposals map[base.GroupID]*proposal
	// proposals and confirmations are submitted together, so that they share a log write and packets.
	proposals     []*multiraft.Proposal
	confirmations []*multiraft.Confirmation
}

func (e *nodeEnvironment) GetElapsed() time.Duration { return time.Since(e.startTime) }

func (e *nodeEnvironment) GetWallTime() time.Time { return fault.Now() }

func (e *nodeEnvironment) GetTimeMillis(group base.GroupID) int64 {
	return e.Store.EstimateTimeMillis(group)
}

func (e *nodeEnvironment) GetShardCount() int { return e.GetTopology().GetShardCount() }

func (e *nodeEnvironment) GetNodeCount() int { return len(e.GetTopology().Nodes) }

// PrefersLinearSchedule lets a fault point invert its answer, for tests and comparisons.
func (e *nodeEnvironment) PrefersLinearSchedule() bool {
	return (e.GetNodeCount() >= minLinearNodeCount) != (fault.Inject("txn.other-schedule") != nil)
}

func (e *nodeEnvironment) HasRecentBarrier() bool {
	return time.Since(e.Host.GetLastHoldTime()) < barrierBacklogTime
}

func (e *nodeEnvironment) GetHoldCount() uint64 { return e.Host.GetHoldCount() }

// HasBarrierSince implements barrierTimeSource.
func (e *nodeEnvironment) HasBarrierSince(elapsed time.Duration) bool {
	return !e.Host.GetLastHoldTime().Before(e.startTime.Add(elapsed))
}

// GetMaxTimeLagMillis implements timeLagSource.
func (e *nodeEnvironment) GetMaxTimeLagMillis(group base.GroupID) int64 {
	return e.Store.GetMaxTimeLagMillis(group)
}

func (e *nodeEnvironment) IsSuspected(node base.NodeID) bool {
	return e.Transport.IsSuspected(transport.LaneTransaction, node)
}

// IsPathSlow implements pathDelaySource.
func (e *nodeEnvironment) IsPathSlow(node base.NodeID) bool {
	return e.Transport.IsPathSlow(transport.LaneTransaction, node)
}

func (e *nodeEnvironment) GetServingTerm(group base.GroupID) (uint64, bool) {
	local := e.findLocalReplica(group)
	return local.term, local.serving != nil
}

func (e *nodeEnvironment) GetLeader(group base.GroupID) base.NodeID {
	if local := e.findLocalReplica(group); local.hasMembership {
		return local.leader
	}
	if current := e.GetTopology(); current.HasGroup(group) {
		return current.GetLeader(group.Shard())
	}
	return 0
}

func (e *nodeEnvironment) ListReplicaNodes(group base.GroupID) []base.NodeID {
	current := e.GetTopology()
	if !current.HasGroup(group) {
		return nil
	}
	shard := current.GetShard(group.Shard())
	nodes := shard.ListNodes()
	for _, replica := range shard.Departing {
		nodes = append(nodes, replica.Node())
	}
	return nodes
}

func (e *nodeEnvironment) GetReplica(group base.GroupID) *kv.Replica {
	if serving := e.findLocalReplica(group).serving; serving != nil {
		return serving
	}
	return e.Store.GetReplica(group)
}

func (e *nodeEnvironment) ReadLogTail(group base.GroupID, appliedIndex uint64) (multiraft.LogTail, bool) {
	return e.Host.ReadLogTail(group, appliedIndex)
}

func (e *nodeEnvironment) ListServingReplicas() []*kv.Replica { return e.Store.ListServingReplicas() }

// proposal passes its outcome to the Core.
type proposal struct {
	multiraft.Proposal
	submissionNumber multiraft.SubmissionNumber
	runner           *roleRunner
	done             func(kv.Result, error)
}

func (p *proposal) Complete() { p.runner.enqueue(input{proposal: p}) }

func (e *nodeEnvironment) finishProposal(completed *proposal) {
	e.unchargedBytes -= int64(len(completed.Command))
	if e.latestProposals[completed.Group] == completed {
		delete(e.latestProposals, completed.Group)
	}
	if completed.Err != nil {
		completed.done(kv.Result{}, completed.Err)
	} else {
		completed.done(kv.DecodeResult(completed.Reply))
	}
}

func (e *nodeEnvironment) Propose(group base.GroupID, command []byte, isEssential bool, done func(kv.Result, error)) {
	added := &proposal{Proposal: multiraft.Proposal{Group: group, Command: command, IsEssential: isEssential, Compress: kv.CompressCommand}, runner: e.runner, done: done}
	e.unchargedBytes += int64(len(command))
	if !isEssential && !e.Store.HasIntentMemory(group) {
		added.Err = errIntentMemoryFull
		added.Complete()
		return
	}
	added.Done, e.proposals = added, append(e.proposals, &added.Proposal)
	e.latestProposals[group] = added
}

// TryExtendProposal implements proposalExtender.
func (e *nodeEnvironment) TryExtendProposal(group base.GroupID, command []byte, extend func() []byte) (isExtended bool) {
	latest := e.latestProposals[group]
	if latest == nil || &latest.Command[0] != &command[0] || !e.Host.TryExtendProposal(&latest.Proposal, latest.submissionNumber, extend) {
		return false
	}
	e.unchargedBytes += int64(len(latest.Command) - len(command))
	return true
}

func (e *nodeEnvironment) updateMemory() {
	if e.unchargedBytes > 0 {
		e.Memory.ChargeBytes(e.unchargedBytes)
	} else if e.unchargedBytes < 0 {
		e.Memory.ReleaseBytes(-e.unchargedBytes)
	}
	e.unchargedBytes = 0
}

func (e *nodeEnvironment) ConfirmLeadership(group base.GroupID, term uint64, done func(error)) {
	added := &multiraft.Confirmation{Group: group, Term: term}
	added.Done = multiraft.CompleterFunc(func() { e.runner.enqueue(input{run: func() { done(added.Err) }}) })
	e.confirmations = append(e.confirmations, added)
}

func (e *nodeEnvironment) RunRead(read, done func()) {
	s := e.service
	s.background.Go(func() {
		if s.readPermits.Acquire(s.lifetime, 1) != nil {
			return
		}
		read()
		e.runner.enqueue(input{run: func() {
			defer s.readPermits.Release(1)
			done()
		}})
	})
}

func (e *nodeEnvironment) submitRequests() {
	if len(e.proposals) > 0 {
		number := e.Host.ProposeExtensible(e.proposals...)
		for _, submitted := range e.proposals {
			e.latestProposals[submitted.Group].submissionNumber = number
		}
	}
	if len(e.confirmations) > 0 {
		e.Host.Confirm(e.confirmations...)
	}
	clear(e.proposals)
	clear(e.confirmations)
	e.proposals, e.confirmations = e.proposals[:0], e.confirmations[:0]
}

// Send starts the log write first, because it may write to the socket from this goroutine.
func (e *nodeEnvironment) Send(to base.NodeID, packet []byte) {
	e.submitRequests()
	if e.runner.executor.hasQueued.Load() {
		e.Transport.SendWithInlineLimit(transport.LaneTransaction, to, packet, maxInlinePacketBytes)
	} else {
		e.Transport.Send(transport.LaneTransaction, to, packet)
	}
}
