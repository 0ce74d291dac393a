package recovery

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// Volume snapshots of different instants look like a power loss. So a shard whose replicas have all restarted refuses clients
// until a checksum round shows no new loss. All nodes share that round. It needs a coordinator and every shard, and one group
// without a majority must not stop the others. So a shard serves without a round once it is known that none is possible.

const (
	// openTimeCoordinator is no node. Its watermark is the Unix time in milliseconds at which the shard last began to serve without a round.
	openTimeCoordinator base.NodeID = math.MaxUint32
)

// openGroupsMethod returns those groups of the request whose replica on the receiver needs no start check. It needs base.FeatureStartCheck.
var openGroupsMethod = transport.Method[[]base.GroupID, []base.GroupID]{Name: "recovery.list_open_groups"}

// RegisterStartCheck closes the shards of a restarted node. Call it before replication starts.
func (s *Service) RegisterStartCheck() {
	system.HandleFromMember(s.Transport, openGroupsMethod, s.handleOpenGroupsRequest)
	system.HandleFromMember(s.Transport, verdictMethod, s.handleVerdictRequest)
	system.HandleFromMember(s.Transport, sumMethod, s.handleSumRequest)
	system.ServeRelay(s.Transport, verdictMethod)
	system.ServeRelay(s.Transport, sumMethod)
	if current := s.Member.GetTopology(); s.IsRestarted && current.ClusterVersion.Supports(base.FeatureStartCheck) && current.GetShardCount() > 1 {
		var groups []base.GroupID
		for _, shard := range s.listLocalShards(current) {
			groups = append(groups, current.GetGroupID(shard))
		}
		s.CopyMarker.gate.closeGroups(groups, current)
	}
}

func (s *Service) handleOpenGroupsRequest(_ context.Context, groups []base.GroupID) ([]base.GroupID, error) {
	return slices.DeleteFunc(groups, func(group base.GroupID) bool {
		isClosed := s.CopyMarker.gate.isClosed(group) // It is cleared after the topology has changed.
		return isClosed || s.CopyMarker.IsRedoPending(group) || !s.hasLocalReplica(s.Member.GetTopology(), group)
	}), nil
}

func (s *Service) hasLocalReplica(current *topology.Topology, group base.GroupID) bool {
	return current.HasGroup(group) && slices.Contains(listReplicaNodes(current, group.Shard()), s.Member.GetID())
}

// startCheck is the state of RunStartCheck.
type startCheck struct {
	*Service
	gate *startGate
	// electionTimes has the time at which this node was first seen to lead each closed group.
	electionTimes map[base.GroupID]time.Time
	// queryTime is when the peers were last asked about all closed groups.
	queryTime time.Time
	wait      startWait
	// leadsClosedGroup omits the groups that this step has asked the peers about for the first time as their leader.
	leadsClosedGroup bool
}

// RunStartCheck returns once no local shard awaits that check, or ctx ends.
func (s *Service) RunStartCheck(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := startCheck{Service: s, gate: &s.CopyMarker.gate, electionTimes: make(map[base.GroupID]time.Time)}
	startTime, responses, isPolling := time.Now(), make(chan verdictPoll, 1), false
	var lastPoll verdictPoll
	for ctx.Err() == nil && len(c.gate.listClosed()) > 0 {
		hostChanged, topologyChanged, gateChanged := s.Host.Changes(), s.Member.Changes(), c.gate.changes.Changes()
		c.runStep(ctx)
		if !isPolling && (c.leadsClosedGroup || time.Since(startTime) >= time.Second) {
			isPolling = true
			go func(needsRound, checksVoters bool) {
				responses <- s.pollVerdict(ctx, startTime, needsRound, checksVoters)
			}(c.leadsClosedGroup, c.leadsClosedGroup && lastPoll.isUnanswered)
		}
		select {
		case lastPoll = <-responses:
			isPolling = false
			if c.wait.addPoll(lastPoll); lastPoll.Verdict == verdictMatch {
				c.endCheck(c.gate.listClosed())
			}
		case <-hostChanged:
		case <-topologyChanged:
		case <-gateChanged:
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
	}
}

func (s *Service) endCheck(groups []base.GroupID) {
	if s.CopyMarker.gate.openGroups(groups) {
		s.Member.NotifyWatchers() // The node's next report shows that.
	}
}

func (c *startCheck) runStep(ctx context.Context) {
	current := c.Member.GetTopology()
	if c.wait.leaseTime.IsZero() && c.Member.CheckServing() == nil {
		c.wait.leaseTime = time.Now()
	}
	var ended, elected, expired []base.GroupID
	c.leadsClosedGroup = false
	for _, group := range c.gate.listClosed() {
		_, isServing := c.Host.GetServingTerm(group)
		electionTime, wasElected := c.electionTimes[group]
		switch {
		case current.IsRedoPending(group):
			c.gate.redoEpochs.Store(group, current.GetPendingRedo().Epoch)
			ended = append(ended, group)
		case !c.hasLocalReplica(current, group):
			ended = append(ended, group)
		case !isServing || c.CopyMarker.IsSet():
		case !wasElected:
			c.electionTimes[group], elected = time.Now(), append(elected, group)
		case c.wait.isRoundImpossible(electionTime, time.Now()):
			expired = append(expired, group)
		default:
			c.leadsClosedGroup = true
		}
	}
	c.endCheck(ended)
	// The interval keeps the rate of these calls in the whole cluster independent of its size.
	if time.Since(c.queryTime) >= system.ScaleInterval(pollInterval, 20*time.Millisecond, len(current.Nodes)) {
		c.queryTime, elected = time.Now(), c.gate.listClosed()
	}
	c.queryPeers(ctx, elected)
	if len(expired) > 0 && fault.Inject("recovery.open_without_round") == nil {
		c.openWithoutRound(expired)
	}
}

// queryPeers opens, in the background, those of groups that another replica has opened or never closed. It asks only the
// replicas from before the start, because a new one says nothing about the state that it has received.
func (c *startCheck) queryPeers(ctx context.Context, groups []base.GroupID) {
	groupsByNode := make(map[base.NodeID][]base.GroupID)
	for _, group := range groups {
		for _, node := range listReplicaNodes(c.gate.startTopology, group.Shard()) {
			groupsByNode[node] = append(groupsByNode[node], group)
		}
	}
	delete(groupsByNode, c.Member.GetID())
	for _, node := range slices.Sorted(maps.Keys(groupsByNode)) {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, markerCallTimeout)
			defer cancel()
			if open, err := openGroupsMethod.Call(ctx, c.Transport, node, groupsByNode[node]); err == nil {
				c.endCheck(open)
			}
		}()
	}
}

// openWithoutRound first logs the time in each of groups, which tells a late redo that it may have served since.
func (c *startCheck) openWithoutRound(groups []base.GroupID) {
	_, errs := syncutil.CallConcurrently(groups, func(group base.GroupID) (struct{}, error) {
		openMillis := c.Store.EstimateTimeMillis(group)
		step := kv.RedoStep{Kind: kv.RedoSeal, Key: kv.AttemptKey{Coordinator: openTimeCoordinator, Sequence: uint64(openMillis)}}
		_, err := c.executeCommand(group, kv.EncodeRedoCommand([]kv.RedoStep{step}))
		if err == nil && openMillis != 0 {
			c.endCheck([]base.GroupID{group})
		}
		return struct{}{}, err
	})
	if cmp.Or(errs...) == nil {
		c.Logger.Warn("restarted shards serve before the transaction checksum, which needs a coordinator and a leader for every shard",
			"reason", c.wait.describeObstacle(), "groups", groups)
	}
}

func (s *Service) wasClosedUntilRedo(group base.GroupID, epoch uint64) bool {
	return s.CopyMarker.gate.wasClosedUntilRedo(group, epoch)
}
