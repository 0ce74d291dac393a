package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Volume snapshots of different instants look like a power loss. So a shard whose replicas have all restarted stays silent
// until its leader has compared its commits with those of every other shard that has a leader. Of any two shards, the later
// one makes that comparison, which therefore needs neither all shards nor a coordinator. A mismatch waits for the checksum.

const (
	// comparisonTimeout doubles each time that it has passed.
	comparisonTimeout = 5 * time.Second
	startRetryDelay   = 20 * time.Millisecond
	// peerQueryInterval is how often a follower asks whether its shard has been checked.
	peerQueryInterval = time.Second
	// openTimeCoordinator is no node. Its watermark is the Unix time in milliseconds at which the shard last passed a start check.
	openTimeCoordinator base.NodeID = math.MaxUint32
)

// These need base.FeatureStartCheck.
var (
	startStateMethod = transport.Method[startStateRequest, startState]{Name: "recovery.get_start_state"}
	comparisonMethod = transport.Method[comparisonRequest, comparison]{Name: "recovery.compare_commits"}
	// totalCheckMethod asks the coordinator whether the transaction checksum has its recorded total. If not, a late redo follows.
	totalCheckMethod = transport.Method[totalCheckRequest, bool]{Name: "recovery.check_total"}
)

type startStateRequest struct{ NeedsVotes bool }

type totalCheckRequest struct {
	Generation base.Generation
	// HasMismatch asks for the late redo also if no total can be computed, which the grants of a silent shard can prevent.
	HasMismatch bool
}

// startState describes the replicas of one node.
type startState struct {
	CheckedGroups []base.GroupID
	// Votes has the shards that the node leads, other than those that await a redo.
	Votes []shardVotes
}

// RegisterStartCheck closes the shards of a restarted node. Call it before replication starts.
func (s *Service) RegisterStartCheck() {
	system.HandleFromMember(s.Transport, startStateMethod, s.handleStartStateRequest)
	system.HandleFromMember(s.Transport, comparisonMethod, (&comparisonCache{compare: s.compareCommits}).handleRequest)
	system.HandleFromMember(s.Transport, totalCheckMethod, s.handleTotalCheck)
	system.HandleFromMember(s.Transport, sumMethod, s.handleSumRequest)
	if current := s.Member.GetTopology(); s.IsRestarted && current.ClusterVersion.Supports(base.FeatureStartCheck) && current.GetShardCount() > 1 {
		s.CopyMarker.gate.setState(s.listLocalGroups(current), checkPending)
	}
}

func (s *Service) listLocalGroups(current *topology.Topology) (groups []base.GroupID) {
	for _, shard := range s.listLocalShards(current) {
		groups = append(groups, current.GetGroupID(shard))
	}
	return groups
}

// isComparable reports whether this node leads group, and no redo is to change it.
func (s *Service) isComparable(group base.GroupID) bool {
	_, isServing := s.Host.GetServingTerm(group)
	return isServing && !s.CopyMarker.IsRedoPending(group)
}

func (s *Service) readShardVotes(group base.GroupID) (votes shardVotes, err error) {
	votes.Group, votes.IsUnchecked = group, s.CopyMarker.gate.isClosed(group)
	err = s.readShard(group, func(records record.Scanner) (err error) {
		startSlot, _ := base.GetSlotRange(group.Shard(), s.getShardCount())
		votes.Votes, err = kv.ReadVotes(records, startSlot)
		return err
	})
	return votes, err
}

func (s *Service) handleStartStateRequest(_ context.Context, request startStateRequest) (state startState, err error) {
	gate := &s.CopyMarker.gate
	for _, group := range s.listLocalGroups(s.Member.GetTopology()) {
		if !gate.isClosed(group) && !s.CopyMarker.IsRedoPending(group) {
			state.CheckedGroups = append(state.CheckedGroups, group)
		}
		if !request.NeedsVotes || !s.isComparable(group) {
			continue
		}
		if stored, isStored := gate.startVotes.Load(group); isStored {
			state.Votes = append(state.Votes, stored.(shardVotes))
		} else if votes, err := s.readShardVotes(group); err == nil { // A damaged replica is about to halt.
			state.Votes = append(state.Votes, votes)
		}
	}
	return state, nil
}

// RunStartCheck returns once no local shard awaits that check, or ctx ends.
func (s *Service) RunStartCheck(ctx context.Context) {
	check := startCheck{Service: s, gate: &s.CopyMarker.gate, lastNodeID: s.Member.GetTopology().LastNodeID, timeout: comparisonTimeout}
	for ctx.Err() == nil && len(check.gate.getStates()) > 0 {
		hostChanged, topologyChanged := s.Host.Changes(), s.Member.Changes()
		delay := check.runStep(ctx)
		select {
		case <-hostChanged:
		case <-topologyChanged:
		case <-time.After(delay):
		case <-ctx.Done():
		}
		_ = syncutil.Sleep(ctx, startRetryDelay/10)
	}
}

// startCheck is the state of RunStartCheck.
type startCheck struct {
	*Service
	gate *startGate
	// lastNodeID is that of the topology at the start. A node that has joined since then has not seen a later state.
	lastNodeID base.NodeID
	timeout    time.Duration
	// queryTime is when the peers were last asked, and failureTime when the comparisons began to fail.
	queryTime, failureTime time.Time
}

func (c *startCheck) setState(groups []base.GroupID, state checkState) {
	if len(groups) > 0 {
		c.gate.setState(groups, state)
		c.Member.NotifyWatchers() // The node's next report lists these shards.
	}
}

// runStep returns the longest delay until the next one.
func (c *startCheck) runStep(ctx context.Context) time.Duration {
	current := c.Member.GetTopology()
	c.setState(c.gate.handOverGroups(current, c.listLocalShards(current)), checkEnded)
	listUncompared := func() []base.GroupID {
		return c.gate.listClosed(func(group base.GroupID, state checkState) bool {
			return state != checkMismatched && c.isComparable(group)
		})
	}
	if len(listUncompared()) > 0 || time.Since(c.queryTime) >= peerQueryInterval {
		c.queryTime = time.Now()
		// The nodes are asked after the election, so that a leader which is missed makes its own comparison later.
		led := listUncompared()
		nodes := c.queryNodes(ctx, current, len(led) > 0)
		if led = slices.DeleteFunc(led, func(group base.GroupID) bool { return !c.gate.isClosed(group) }); len(led) > 0 {
			c.recordResult(ctx, led, c.compareGroups(ctx, current, nodes, led))
		}
	}
	if unresolved := c.gate.listClosed(func(group base.GroupID, state checkState) bool { return state != checkPending && c.isComparable(group) }); len(unresolved) > 0 {
		c.checkTotal(ctx, current.Generation, unresolved)
	}
	return pollInterval
}

// recordResult repeats a failed comparison for c.timeout before it lets the checksum decide.
func (c *startCheck) recordResult(ctx context.Context, groups []base.GroupID, err error) {
	if err == nil {
		c.failureTime = time.Time{}
		return
	}
	if c.failureTime = cmp.Or(c.failureTime, c.queryTime); time.Since(c.failureTime) >= c.timeout && ctx.Err() == nil {
		c.Logger.Warn("restarted shards do not serve until their transactions are compared with those of the others", "error", err)
		c.setState(slices.DeleteFunc(groups, func(group base.GroupID) bool { return c.gate.getStates()[group] != checkPending }), checkFailed)
		c.timeout, c.failureTime = min(2*c.timeout, time.Hour), time.Time{}
	}
	_ = syncutil.Sleep(ctx, startRetryDelay)
}

// queryNodes opens each shard that another replica has checked, or that has kept running. It returns the nodes that
// have answered, among all nodes if needsAllNodes, and otherwise among those of the closed shards.
func (c *startCheck) queryNodes(ctx context.Context, current *topology.Topology, needsAllNodes bool) (responders []base.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, markerCallTimeout)
	defer cancel()
	var nodes []base.NodeID
	for shard := range current.Shards {
		if needsAllNodes || c.gate.isClosed(current.GetGroupID(shard)) {
			nodes = append(nodes, listReplicaNodes(current, shard)...)
		}
	}
	var mutex sync.Mutex
	_, _ = syncutil.CallConcurrently(slices.Compact(slices.Sorted(slices.Values(nodes))), func(node base.NodeID) (struct{}, error) {
		state, err := startStateMethod.Call(ctx, c.Transport, node, startStateRequest{})
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			responders = append(responders, node)
		}
		if err == nil && node <= c.lastNodeID {
			c.setState(slices.DeleteFunc(state.CheckedGroups, func(group base.GroupID) bool { return !c.gate.isClosed(group) }), checkEnded)
		}
		return struct{}{}, err
	})
	return slices.Sorted(slices.Values(responders))
}

// compareGroups opens those of groups that agree with all shards that nodes lead.
func (c *startCheck) compareGroups(ctx context.Context, current *topology.Topology, nodes []base.NodeID, groups []base.GroupID) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	results, errs := syncutil.CallConcurrently(nodes, func(node base.NodeID) (comparison, error) {
		return comparisonMethod.Call(ctx, c.Transport, node, comparisonRequest{current.Generation, nodes, c.timeout})
	})
	ownIndex := slices.Index(nodes, c.Member.GetID())
	if err := cmp.Or(errs...); err != nil || ownIndex < 0 || results[ownIndex].HasSilentNode {
		return cmp.Or(err, errors.New("this node has not read the votes of all nodes that answer"))
	}
	var matched, mismatched []base.GroupID
	var omissionErr error
	for _, group := range groups {
		switch {
		case slices.ContainsFunc(results, func(result comparison) bool { return slices.Contains(result.MismatchedShards, group.Shard()) }):
			mismatched = append(mismatched, group)
		case slices.ContainsFunc(results, func(result comparison) bool { return result.Leaders[group.Shard()] != c.Member.GetID() }):
			omissionErr = fmt.Errorf("a node has not compared shard %d", group.Shard())
		default:
			matched = append(matched, group)
		}
	}
	if c.setState(mismatched, checkMismatched); len(mismatched) > 0 {
		c.Logger.Error("restarted shards have part of a transaction, as after volume snapshots of different instants; they serve after a redo, which needs a leader for every shard", "groups", mismatched)
	}
	return cmp.Or(c.openGroups(matched), omissionErr)
}

// openGroups first logs the time in each of groups, which tells a late redo that it may have served since.
func (c *startCheck) openGroups(groups []base.GroupID) error {
	_, errs := syncutil.CallConcurrently(groups, func(group base.GroupID) (struct{}, error) {
		openMillis := c.Store.EstimateTimeMillis(group)
		step := kv.RedoStep{Kind: kv.RedoSeal, Key: kv.AttemptKey{Coordinator: openTimeCoordinator, Sequence: uint64(openMillis)}}
		if _, err := c.executeCommand(group, kv.EncodeRedoCommand([]kv.RedoStep{step})); err != nil || openMillis == 0 {
			return struct{}{}, cmp.Or(err, fmt.Errorf("this node has not led shard %d throughout", group.Shard()))
		}
		votes, err := c.readShardVotes(group)
		if votes.IsUnchecked, votes.OpenMillis = false, openMillis; err == nil {
			c.gate.startVotes.Store(group, votes)
		}
		return struct{}{}, err
	})
	var opened []base.GroupID
	for index, group := range groups {
		if errs[index] == nil {
			opened = append(opened, group)
		}
	}
	c.setState(opened, checkEnded)
	return cmp.Or(errs...)
}

// checkTotal opens groups if the checksum shows no new loss.
func (c *startCheck) checkTotal(ctx context.Context, generation base.Generation, groups []base.GroupID) {
	ctx, cancel := context.WithTimeout(ctx, 2*checksumTimeout)
	defer cancel()
	topologyChanged, hostChanged := c.Member.Changes(), c.Host.Changes()
	go func() { // Another shard, or the redo, may need the next step.
		defer cancel()
		for hasNewWork := false; !hasNewWork && ctx.Err() == nil; {
			select {
			case <-topologyChanged:
			case <-hostChanged:
			case <-ctx.Done():
			}
			topologyChanged, hostChanged = c.Member.Changes(), c.Host.Changes()
			hasNewWork = len(c.gate.listClosed(func(group base.GroupID, state checkState) bool {
				return c.CopyMarker.IsRedoPending(group) || state == checkPending && c.isComparable(group)
			})) > 0
		}
	}()
	request := totalCheckRequest{generation, slices.ContainsFunc(groups, func(group base.GroupID) bool { return c.gate.getStates()[group] == checkMismatched })}
	var isRecordedTotal bool
	if err := c.Member.CallCoordinator(ctx, func(ctx context.Context, node base.NodeID) (err error) {
		isRecordedTotal, err = totalCheckMethod.Call(ctx, c.Transport, node, request)
		return err
	}); err == nil && isRecordedTotal {
		_ = c.openGroups(groups) // The next step repeats that.
	} else {
		_ = syncutil.Sleep(ctx, peerQueryInterval)
	}
}

func (s *Service) handleTotalCheck(ctx context.Context, request totalCheckRequest) (bool, error) {
	coordinator := s.Member.GetCoordinator()
	if coordinator == nil {
		return false, system.ErrNotCoordinator
	}
	if failure := s.roundFailure.Load(); failure != nil && time.Now().Before(failure.retryTime) || slices.Contains(slices.Collect(maps.Values(listLeaders(coordinator))), 0) {
		return false, nil
	}
	// The round outlasts a caller that gives up, which would count as a failure.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*checksumTimeout)
	defer cancel()
	if len(coordinator.GetTopology().GetPendingRedo().Shards) > 0 {
		return false, nil
	}
	report, err := loadReport(coordinator)
	if err != nil {
		return false, err
	}
	total, err := s.computeTotalWithBackoff(ctx, coordinator, request.Generation)
	if err != nil && request.HasMismatch {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		current := coordinator.GetTopology()
		if current.Generation == request.Generation && !current.IsReplacing && !report.isPending() && checkReportUnchanged(coordinator, report) == nil {
			defer s.changes.Notify()
			return false, s.scheduleLateRedo(coordinator, report)
		}
	}
	recorded, _ := getRecordedTotal(coordinator.GetTopology())
	if err == nil && total != recorded {
		s.requestCheck()
	}
	return err == nil && total == recorded, err
}

func (s *Service) wasClosedUntilRedo(group base.GroupID, epoch uint64) bool {
	return s.CopyMarker.gate.wasClosedUntilRedo(group, epoch)
}
