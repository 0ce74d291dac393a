package timeline

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
)

const (
	surveyInterval = 250 * time.Millisecond
	// Silent nodes are excluded silenceTimeout after the last change of the answers, so that an operator can start one node
	// after another. givenUpTimeout replaces it if the operator has accepted a disk that was waiting for all of them.
	silenceTimeout = 30 * time.Second
	givenUpTimeout = 15 * time.Second
)

var (
	surveyMethod   = transport.Method[surveyRequest, surveyResponse]{Name: "timeline.survey", IsProbe: true}
	prepareMethod  = transport.Method[proposal, struct{}]{Name: "timeline.prepare"}
	obstacleMethod = transport.Method[obstacle, struct{}]{Name: "timeline.report_obstacle"}
	// exclusionMethod asks the coordinator to mark nodes as lost, and returns its whole topology.
	exclusionMethod = transport.Method[[]base.NodeID, []byte]{Name: "timeline.exclude_nodes"}
)

type surveyRequest struct {
	// LostNodes must be lost in the callee's stored topology before it answers.
	LostNodes []base.NodeID
	// Groups are those whose last entries the caller needs.
	Groups []base.GroupID
}

type surveyResponse struct {
	// IsStarting is set until the disk has passed its checks.
	IsStarting bool
	// Acceptance is zero unless the callee needs a branch.
	Acceptance acceptance
	// IsIncomplete is set if the callee runs, but cannot fulfil the request yet. That is no reason for its exclusion.
	IsIncomplete bool
	// AwaitsCoordinator is set if the shards of an accepted disk resume without an operator once a coordinator runs.
	AwaitsCoordinator bool
	// HasCoordinator is set if the callee is a voter of the system group that knows its leader.
	HasCoordinator bool
	LastEntries    []rollback.EntryID
}

// isIntact reports whether the callee's votes continue the log of its timeline.
func (r surveyResponse) isIntact() bool { return !r.IsStarting && !r.Acceptance.isPending() }

// Listen serves this package's calls. getTerm returns nil unless this node is the coordinator.
func (k *Keeper) Listen(getTerm func() *Term) {
	system.HandleWithRelay(k.Transport, surveyMethod, k.handleSurvey)
	system.HandleWithRelay(k.Transport, prepareMethod, k.handlePrepare)
	system.HandleWithRelay(k.Transport, obstacleMethod, k.handleObstacle)
	system.HandleAsCoordinator(k.Transport, getTerm, exclusionMethod, (*Term).handleExclusion)
}

func (k *Keeper) handleSurvey(_ context.Context, request surveyRequest) (response surveyResponse, err error) {
	current := k.GetTopology()
	if current == nil {
		return response, system.ErrNotInitialized
	}
	// CheckDisk stores an acceptance before it clears IsChecking.
	if response.IsStarting = k.IsChecking.Load(); k.needsBranch(current) {
		response.Acceptance = k.stored.Load().Acceptance
	}
	if k.Engine.Load() != nil {
		status, _ := k.Host.GetStatus(base.SystemGroup)
		response.HasCoordinator = status.Leader != 0
	}
	response.AwaitsCoordinator = k.AreShardsSuspended.Load() && !response.Acceptance.IsRevoked && (k.obstacle.Load() == nil || !k.needsBranch(current))
	if k.StaysOut.Load() {
		return response, nil
	}
	lacksExclusion := slices.ContainsFunc(request.LostNodes, func(id base.NodeID) bool { return !slices.Contains(current.LostNodes, id) })
	if response.IsIncomplete = lacksExclusion || len(request.Groups) > 0 && k.Engine.Load() == nil; response.IsIncomplete {
		return response, nil
	}
	if len(request.LostNodes) > 0 {
		k.Transport.RecheckPeers()
		err = k.SaveVersion(current)
	}
	response.LastEntries = k.listLastEntries(current, request.Groups)
	return response, err
}

// listLastEntries omits the groups in which this node cannot be elected.
func (k *Keeper) listLastEntries(current *topology.Topology, groups []base.GroupID) (entries []rollback.EntryID) {
	for _, group := range groups {
		status, _ := k.Host.GetStatus(group)
		isVoter := current.HasGroup(group) && current.GetShard(group.Shard()).FindReplica(k.GetID()) == status.Replica && slices.Contains(status.Voters, status.Replica)
		if log, exists := k.Host.DescribeLog(group); exists && isVoter && !log.IsDamaged {
			entries = append(entries, rollback.EntryID{Group: group, Index: log.LastIndex, Term: log.LastTerm})
		}
	}
	return entries
}

// callNode calls method on id, which may be this node. A node of release 0.3.1 answers with the zero value.
func callNode[Request, Response any](ctx context.Context, k *Keeper, id base.NodeID, method transport.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	response, err := system.CallAroundDeadLink(ctx, k.Node, id, method, request)
	if k.isEarlierRelease(err) {
		err = nil
	} else if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		k.TrackLink(id)
	}
	return response, err
}

func (k *Keeper) isEarlierRelease(callErr error) bool {
	return errors.Is(callErr, transport.ErrNoHandler) && !k.GetTopology().ClusterVersion.Supports(base.FeatureTimelines)
}

// survey repeats surveyMethod until the silence of the nodes that do not answer is long enough for their exclusion.
type survey struct {
	*Keeper
	responses map[base.NodeID]surveyResponse
	// changeTime is the end of the last round in which other nodes answered than in the one before.
	changeTime time.Time
}

// askNodes runs one round, and returns the nodes that have not answered. isFinal is set if none of them is worth waiting for.
func (s *survey) askNodes(ctx context.Context, nodes []base.NodeID, request surveyRequest) (silentNodes []base.NodeID, isFinal bool) {
	results, errs := syncutil.CallConcurrently(nodes, func(id base.NodeID) (surveyResponse, error) {
		return callNode(ctx, s.Keeper, id, surveyMethod, request)
	})
	responses := map[base.NodeID]surveyResponse{}
	for index, id := range nodes {
		if errs[index] == nil {
			responses[id] = results[index]
		} else {
			silentNodes = append(silentNodes, id)
		}
	}
	if s.responses == nil || !maps.EqualFunc(responses, s.responses, func(surveyResponse, surveyResponse) bool { return true }) {
		s.changeTime = time.Now()
	}
	s.responses = responses
	return silentNodes, ctx.Err() == nil && time.Since(s.changeTime) >= s.computeTimeout(silentNodes)
}

func (s *survey) computeTimeout(silentNodes []base.NodeID) time.Duration {
	givenUp := slices.Clone(s.stored.Load().Acceptance.GivenUpNodes)
	for _, response := range s.responses {
		givenUp = append(givenUp, response.Acceptance.GivenUpNodes...)
	}
	switch {
	case len(silentNodes) == 0:
		return 0
	case slices.ContainsFunc(silentNodes, func(id base.NodeID) bool { return !slices.Contains(givenUp, id) }):
		return silenceTimeout
	}
	return givenUpTimeout
}

// WaitForAcceptances returns once no coordinator is about to exclude the silent peers of an accepted disk among nodes, or after
// more time than it needs. hasWaited is set if one was.
func (k *Keeper) WaitForAcceptances(ctx context.Context, nodes []base.NodeID) (hasWaited bool) {
	all := survey{Keeper: k}
	for deadline := time.Now().Add(3 * silenceTimeout); time.Now().Before(deadline); hasWaited = true {
		all.askNodes(ctx, nodes, surveyRequest{})
		var awaitsCoordinator, hasCoordinator bool
		for _, response := range all.responses {
			awaitsCoordinator, hasCoordinator = awaitsCoordinator || response.AwaitsCoordinator, hasCoordinator || response.HasCoordinator
		}
		if !awaitsCoordinator || !hasCoordinator || syncutil.Sleep(ctx, system.RetryInterval) != nil {
			break
		}
	}
	return hasWaited
}

// listNodes returns the nodes of current that are lost, or those that are not.
func listNodes(current *topology.Topology, isLost bool) (ids []base.NodeID) {
	for _, node := range current.Nodes {
		if node.Mode == topology.ModeLost == isLost {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
