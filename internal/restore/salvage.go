package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/topology"
)

// ReplicaState describes a replica that a salvage copy could read.
type ReplicaState struct {
	Shard        base.ShardID
	Node         base.NodeID
	AppliedIndex uint64
	IsServing    bool
}

// SalvageRequest asks a node to export its replicas of Shards.
type SalvageRequest struct {
	Repository string
	SnapshotID string
	Generation base.Generation
	Recipients []string
	Shards     []base.ShardID
}

// salvageShards copies the most recent reachable replica of each replaced shard.
func (c *Coordinator) salvageShards(ctx context.Context, operation Operation, planned storedPlacement) (salvage Salvage, err error) {
	settings, err := c.Snapshots.GetSettings(ctx)
	if err != nil {
		return salvage, err
	}
	sources, err := c.selectSources(ctx, planned)
	if err != nil {
		return salvage, err
	}
	// Objects cannot be overwritten, so a new coordinator starts in a new directory.
	current, startTime := c.term.GetTopology(), c.GetWallTime()
	name := fmt.Sprintf("salvage/%s-restore%d-term%d", current.ClusterID, operation.ID, c.term.GetTerm())
	salvage.Repository = repository.JoinLocation(current.RepositoryURL, name)
	request := SalvageRequest{
		Repository: salvage.Repository, SnapshotID: repository.FormatID(current.ClusterID+"salvage", operation.ID),
		Generation: planned.ReplacedGeneration, Recipients: settings.Recipients,
	}
	var missingShards []base.ShardID
	shardsByNode := map[base.NodeID][]base.ShardID{}
	for index, source := range sources {
		if source.Node == 0 {
			salvage.MissingShardCount++
			missingShards = append(missingShards, base.ShardID(index+1))
			continue
		}
		if slices.Contains(planned.UnavailableShards, source.Shard) {
			salvage.StaleShardCount++
		}
		shardsByNode[source.Node] = append(shardsByNode[source.Node], source.Shard)
	}
	exports, err := c.exportShards(ctx, request, shardsByNode)
	if err != nil {
		return salvage, err
	}
	manifest := repository.Manifest{
		ID: request.SnapshotID, Generation: request.Generation, ShardCount: len(sources),
		CutTime: startTime, CutStartTime: operation.StartTime, CutEndTime: c.GetWallTime(),
	}
	ctx, cancel := c.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	return salvage, c.Repositories.PublishSalvage(ctx, salvage.Repository, manifest, exports, missingShards)
}

// selectSources returns the replica to copy for each shard, which is zero if none is reachable.
// It waits for the leader of each fenced shard, because a follower can lag behind the fence.
func (c *Coordinator) selectSources(ctx context.Context, planned storedPlacement) ([]ReplicaState, error) {
	for deadline := c.GetElapsed() + fenceTimeout; ctx.Err() == nil; sleep(ctx, c, retryDelay) {
		sources := make([]ReplicaState, len(planned.Layout.Shards))
		hasLeader := make([]bool, len(sources))
		for _, replica := range c.locateReplicas(ctx, planned.ReplacedGeneration) {
			index := replica.Shard - 1
			if source := sources[index]; source.Node == 0 || replica.AppliedIndex > source.AppliedIndex ||
				replica.AppliedIndex == source.AppliedIndex && replica.IsServing {
				sources[index] = replica
			}
			hasLeader[index] = hasLeader[index] || replica.IsServing
		}
		shard := (&survey{isSeen: hasLeader}).findUnseenShard(planned.UnavailableShards)
		if shard == 0 {
			return sources, nil
		}
		if c.GetElapsed() > deadline {
			return nil, fmt.Errorf("shard %d has had no leader for %v; run the restore again", shard, fenceTimeout)
		}
	}
	return nil, ctx.Err()
}

// locateReplicas returns the replicas of generation on the nodes that respond.
func (c *Coordinator) locateReplicas(ctx context.Context, generation base.Generation) (replicas []ReplicaState) {
	ctx, cancel := c.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mutex sync.Mutex
	_ = runForEach(ctx, c, c.term.GetTopology().Nodes, func(ctx context.Context, node *topology.Node) error {
		if !node.IsDown {
			located, _ := c.Peers.Locate(ctx, node.ID, generation)
			mutex.Lock()
			defer mutex.Unlock()
			replicas = append(replicas, located...)
		}
		return nil
	})
	return replicas
}

func (c *Coordinator) exportShards(ctx context.Context, request SalvageRequest, shardsByNode map[base.NodeID][]base.ShardID) (exports [][]byte, err error) {
	var mutex sync.Mutex
	err = runForEach(ctx, c, slices.Sorted(maps.Keys(shardsByNode)), func(ctx context.Context, node base.NodeID) error {
		nodeRequest := request
		nodeRequest.Shards = shardsByNode[node]
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		c.Go(func() { cancel(c.waitForSilence(ctx, node)) })
		exported, err := c.Peers.Salvage(ctx, node, nodeRequest)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return fmt.Errorf("node %d: %w", node, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		exports = append(exports, exported)
		return nil
	})
	return exports, err
}

// waitForSilence returns an error once node has not answered for nodeTimeout, or ctx has ended.
func (c *Coordinator) waitForSilence(ctx context.Context, node base.NodeID) error {
	for deadline := c.GetElapsed() + nodeTimeout; ctx.Err() == nil; sleep(ctx, c, time.Second) {
		callContext, cancel := c.WithTimeout(ctx, deadline-c.GetElapsed())
		_, err := c.Peers.Survey(callContext, node, SurveyRequest{Action: actionPing})
		if cancel(); err == nil {
			deadline = c.GetElapsed() + nodeTimeout
		} else if c.GetElapsed() >= deadline {
			return fmt.Errorf("node %d has not answered for %v", node, nodeTimeout)
		}
	}
	return ctx.Err()
}

// HandleLocate lists this node's replicas of generation.
func (c *Core) HandleLocate(_ context.Context, generation base.Generation) (replicas []ReplicaState, err error) {
	for _, replica := range c.Host.ListReplicas() {
		// A replica without voters is still waiting for its first state transfer.
		if replica.Group == base.SystemGroup || replica.Group.Generation() != generation || len(replica.Voters) == 0 {
			continue
		}
		appliedIndex, err := c.Storage.GetAppliedIndex(replica.Group)
		if err != nil {
			return nil, err
		}
		replicas = append(replicas, ReplicaState{replica.Group.Shard(), c.Member.GetID(), appliedIndex, replica.IsServing})
	}
	return replicas, nil
}
