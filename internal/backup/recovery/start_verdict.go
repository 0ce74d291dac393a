package recovery

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// verdict is what the coordinator knows about the checksum rounds since the start of a node.
type verdict uint8

const (
	verdictUnknown verdict = iota
	// verdictRunning means that every shard has a leader, so that a round runs or is about to.
	verdictRunning
	// verdictMatch means that the total shows no new loss. verdictMismatch precedes a late redo.
	verdictMatch
	verdictMismatch
	// verdictOutage means that a group has no leader, and that most of its nodes answer neither directly nor through others.
	verdictOutage
)

const (
	// verdictWaitTimeout is how long the coordinator holds a request that it cannot answer with verdictMatch.
	verdictWaitTimeout = 500 * time.Millisecond
	verdictPollTimeout = 5 * time.Second
)

// verdictMethod needs base.FeatureStartCheck. Its cost does not depend on the size of the cluster.
var verdictMethod = transport.Method[verdictRequest, verdictResponse]{Name: "recovery.get_verdict"}

type verdictRequest struct {
	// MaxAge is the time since the start of the sender. An earlier round says nothing about its disk.
	MaxAge time.Duration
	// NeedsRound asks for a round if there is none.
	NeedsRound bool
}

type verdictResponse struct {
	Verdict verdict
	// TopologyVersion has the recorded total of Verdict, and the shards that refuse clients because of it.
	TopologyVersion uint64
	// LeaderlessCount is the number of shards without a leader, if the request needs a round and there has been none.
	LeaderlessCount int `json:",omitempty"`
}

// verdictPoll is the result of pollVerdict.
type verdictPoll struct {
	verdictResponse
	startTime time.Time
	// isUnanswered means that the result is not from a coordinator.
	isUnanswered bool
}

// roundResult describes a successful checksum round.
type roundResult struct {
	startTime  time.Time
	generation base.Generation
	total      record.Checksum
}

// getVerdict ignores r if it is nil, or has started before minStartTime.
func (r *roundResult) getVerdict(current *topology.Topology, minStartTime time.Time) verdict {
	if r == nil || r.startTime.Before(minStartTime) || r.generation != current.Generation {
		return verdictUnknown
	}
	if recorded, _ := getRecordedTotal(current); r.total != recorded && r.total != 0 {
		return verdictMismatch
	}
	return verdictMatch
}

func (s *Service) handleVerdictRequest(ctx context.Context, request verdictRequest) (verdictResponse, error) {
	minStartTime, timeout := time.Now().Add(-request.MaxAge), time.After(verdictWaitTimeout)
	for {
		roundEnded, coordinator := s.roundEnds.Changes(), s.Member.GetCoordinator()
		if coordinator == nil {
			return verdictResponse{}, system.ErrNotCoordinator
		}
		isRunning, current := s.isRoundRunning.Load(), coordinator.GetTopology()
		response := verdictResponse{Verdict: s.lastRound.Load().getVerdict(current, minStartTime), TopologyVersion: current.Version}
		if response.Verdict == verdictMatch {
			return response, nil
		}
		isAwaited := request.NeedsRound && response.Verdict == verdictUnknown
		if isAwaited {
			s.isRoundAwaited.Store(true)
		}
		if !isRunning && request.NeedsRound {
			s.requestCheck()
		}
		select {
		case <-roundEnded:
		case <-timeout:
			if isAwaited {
				survey, _, _ := s.leaderSurveys.Do("", func() (any, error) { return s.surveyLeaders(coordinator), nil })
				response = survey.(verdictResponse)
			}
			return response, nil
		case <-ctx.Done():
			return response, ctx.Err()
		}
	}
}

// surveyLeaders says what keeps a round from starting. It first sleeps, so that the requests of many nodes share one survey.
func (s *Service) surveyLeaders(coordinator *cluster.Coordinator) verdictResponse {
	_ = syncutil.Sleep(coordinator.Context(), pollInterval/4)
	var leaderless []base.ShardID
	for shard, leader := range listLeaders(coordinator) {
		if leader == 0 {
			leaderless = append(leaderless, shard)
		}
	}
	// A node that has started counts as down until its disk is admitted, so only a probe tells the two apart.
	current := coordinator.GetTopology()
	response := verdictResponse{LeaderlessCount: len(leaderless)}
	if len(leaderless) == 0 {
		response.Verdict = verdictRunning
	} else if lacksMajority(current, leaderless, func(node base.NodeID) bool {
		return current.IsUp(node) || s.Member.ProbeNode(coordinator.Context(), node)
	}) {
		response.Verdict = verdictOutage
	}
	return response
}

// lacksMajority reports whether isRunning fails for half of the replicas of one of shards. It calls that once for each node, concurrently.
func lacksMajority(current *topology.Topology, shards []base.ShardID, isRunning func(base.NodeID) bool) bool {
	isSilent := make(map[base.NodeID]bool)
	for _, shard := range shards {
		for _, node := range current.GetShard(shard).ListNodes() {
			isSilent[node] = true
		}
	}
	for _, node := range syncutil.FilterConcurrently(slices.Sorted(maps.Keys(isSilent)), isRunning) {
		isSilent[node] = false
	}
	return slices.ContainsFunc(shards, func(shard base.ShardID) bool {
		replicas, silentCount := current.GetShard(shard).Replicas, 0
		for _, replica := range replicas {
			if isSilent[replica.Node()] {
				silentCount++
			}
		}
		return 2*silentCount >= len(replicas)
	})
}

// pollVerdict asks the coordinator about the rounds since nodeStartTime. The verdict is verdictUnknown if none answers.
// With checksVoters, it first finds out whether the system group can elect one.
func (s *Service) pollVerdict(ctx context.Context, nodeStartTime time.Time, needsRound, checksVoters bool) verdictPoll {
	poll, current := verdictPoll{startTime: time.Now(), isUnanswered: true}, s.Member.GetTopology()
	if checksVoters && lacksMajority(current, []base.ShardID{topology.SystemShard}, func(node base.NodeID) bool { return s.Member.ProbeNode(ctx, node) }) {
		_ = syncutil.Sleep(ctx, max(verdictWaitTimeout, system.ComputeSpread(current)))
		poll.Verdict = verdictOutage
		return poll
	}
	ctx, cancel := context.WithTimeout(ctx, verdictPollTimeout)
	defer cancel()
	var response verdictResponse
	err := s.Member.CallCoordinator(ctx, func(ctx context.Context, node base.NodeID) (err error) {
		response, err = system.CallAroundDeadLink(ctx, s.Member.Node, node, verdictMethod, verdictRequest{time.Since(nodeStartTime), needsRound})
		return err
	})
	for err == nil && response.Verdict == verdictMatch && s.Member.GetTopology().Version < response.TopologyVersion {
		err = syncutil.Sleep(ctx, pollInterval/10)
	}
	if err != nil {
		<-ctx.Done()
		return poll
	}
	return verdictPoll{verdictResponse: response, startTime: poll.startTime}
}
