package restore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/export"
	"github.com/lirawell/stillpoint/internal/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/syncutil"
	"github.com/lirawell/stillpoint/internal/transport"
)

var (
	// locateMethod lists a node's replicas of a generation.
	locateMethod = transport.Method[base.Generation, []replicaState]{Name: "restore.locate"}
	// salvageMethod exports local replicas, and returns them in the form of repository.EncodeShards.
	salvageMethod = transport.Method[salvageRequest, []byte]{Name: "restore.salvage"}
)

type replicaState struct {
	Shard        base.ShardID
	Node         base.NodeID
	AppliedIndex uint64
	IsServing    bool
}

type salvageRequest struct {
	Repository string
	SnapshotID string
	Generation base.Generation
	Recipients []string
	Shards     []base.ShardID
}

// salvageShards copies the most recent reachable replica of each replaced shard.
func (t *coordinatorTerm) salvageShards(ctx context.Context, operation Operation, planned storedPlacement) (salvage Salvage, err error) {
	settings, err := t.Snapshots.GetSettings(ctx)
	if err != nil {
		return salvage, err
	}
	sources, err := t.selectSources(ctx, planned)
	if err != nil {
		return salvage, err
	}
	// Objects cannot be overwritten, so a new coordinator starts in a new directory.
	current, startTime := t.coordinator.GetTopology(), fault.Now()
	name := fmt.Sprintf("salvage/%s-restore%d-term%d", current.ClusterID, operation.ID, t.coordinator.GetTerm())
	salvage.Repository = repository.JoinLocation(current.RepositoryURL, name)
	request := salvageRequest{
		Repository: salvage.Repository, SnapshotID: repository.FormatID(current.ClusterID+"salvage", operation.ID),
		Generation: planned.ReplacedGeneration, Recipients: settings.Recipients,
	}
	var shards []repository.Shard
	shardsByNode := map[base.NodeID][]base.ShardID{}
	for index, source := range sources {
		if source.Node == 0 {
			salvage.MissingShardCount++
			shards = append(shards, repository.Shard{ID: base.ShardID(index + 1)})
			continue
		}
		if slices.Contains(planned.UnavailableShards, source.Shard) {
			salvage.StaleShardCount++
		}
		shardsByNode[source.Node] = append(shardsByNode[source.Node], source.Shard)
	}
	exported, err := t.exportShards(ctx, request, shardsByNode)
	if err != nil {
		return salvage, err
	}
	manifest := repository.Manifest{
		ID: request.SnapshotID, Generation: request.Generation, ShardCount: len(sources),
		CutTime: startTime, CutStartTime: operation.StartTime, CutEndTime: fault.Now(),
	}
	return salvage, publishSalvage(ctx, salvage.Repository, manifest, append(shards, exported...))
}

// selectSources returns the replica to copy for each shard, which is zero if none is reachable.
// It waits for the leader of each fenced shard, because a follower can lag behind the fence.
func (t *coordinatorTerm) selectSources(ctx context.Context, planned storedPlacement) ([]replicaState, error) {
	for deadline := time.Now().Add(fenceTimeout); ctx.Err() == nil; _ = syncutil.Sleep(ctx, retryDelay) {
		sources := make([]replicaState, len(planned.Layout.Shards))
		hasLeader := make([]bool, len(sources))
		for _, replica := range t.locateReplicas(ctx, planned.ReplacedGeneration) {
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
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("shard %d has had no leader for %v; run the restore again", shard, fenceTimeout)
		}
	}
	return nil, ctx.Err()
}

// locateReplicas returns the replicas of generation on the nodes that respond.
func (t *coordinatorTerm) locateReplicas(ctx context.Context, generation base.Generation) []replicaState {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nodes := t.coordinator.GetTopology().Nodes
	responses := make([][]replicaState, len(nodes))
	var callers sync.WaitGroup
	for index, node := range nodes {
		if !node.IsDown {
			callers.Go(func() { responses[index], _ = locateMethod.Call(ctx, t.Transport, node.ID, generation) })
		}
	}
	callers.Wait()
	return slices.Concat(responses...)
}

func (t *coordinatorTerm) exportShards(ctx context.Context, request salvageRequest, shardsByNode map[base.NodeID][]base.ShardID) (shards []repository.Shard, err error) {
	var mutex sync.Mutex
	nodes, ctx := errgroup.WithContext(ctx)
	for node, ids := range shardsByNode {
		nodeRequest := request
		nodeRequest.Shards = ids
		nodes.Go(func() error {
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			go t.cancelWhenSilent(ctx, node, cancel)
			encoded, err := salvageMethod.Call(ctx, t.Transport, node, nodeRequest)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			} else if err != nil {
				return fmt.Errorf("node %d: %w", node, err)
			}
			exported, err := repository.DecodeShards(encoded)
			mutex.Lock()
			defer mutex.Unlock()
			shards = append(shards, exported...)
			return err
		})
	}
	err = nodes.Wait()
	return shards, err
}

// cancelWhenSilent calls cancel once node has not answered for nodeTimeout.
func (t *coordinatorTerm) cancelWhenSilent(ctx context.Context, node base.NodeID, cancel context.CancelCauseFunc) {
	timer := time.AfterFunc(nodeTimeout, func() { cancel(fmt.Errorf("node %d has not answered for %v", node, nodeTimeout)) })
	defer timer.Stop()
	for ; ctx.Err() == nil; _ = syncutil.Sleep(ctx, time.Second) {
		if _, err := surveyMethod.Call(ctx, t.Transport, node, surveyRequest{Action: actionPing}); err == nil {
			timer.Reset(nodeTimeout)
		}
	}
}

func publishSalvage(ctx context.Context, location string, manifest repository.Manifest, shards []repository.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	destination, err := repository.Open(ctx, location, repository.Options{})
	if err != nil {
		return err
	}
	defer func() { _ = destination.Close() }()
	if manifest, err = destination.StageManifest(ctx, manifest, shards); err != nil {
		return err
	}
	return destination.Publish(ctx, manifest)
}

func (s *Service) handleLocate(_ context.Context, from base.NodeID, generation base.Generation) (replicas []replicaState, err error) {
	if from == 0 {
		return nil, errNotMember
	}
	for _, replica := range s.Host.ListReplicas() {
		// A replica without voters is still waiting for its first state transfer.
		if replica.Group == base.SystemGroup || replica.Group.Generation() != generation || len(replica.Voters) == 0 {
			continue
		}
		group, err := s.Engine.OpenGroup(replica.Group)
		if err != nil {
			return nil, err
		}
		replicas = append(replicas, replicaState{replica.Group.Shard(), s.Member.GetID(), group.GetApplied().Index, replica.IsServing})
	}
	return replicas, nil
}

func (s *Service) handleSalvage(ctx context.Context, from base.NodeID, request salvageRequest) ([]byte, error) {
	if from == 0 {
		return nil, errNotMember
	}
	if err := fault.Inject("restore.member.salvage"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("the export made no progress for %v", stallTimeout)) })
	defer stallTimer.Stop()
	destination, err := repository.Open(ctx, request.Repository, repository.Options{})
	if err != nil {
		return nil, err
	}
	defer func() { _ = destination.Close() }()
	var groups []base.GroupID
	var shards, exported []repository.Shard
	for _, id := range request.Shards {
		groups, shards = append(groups, base.NewGroupID(request.Generation, id)), append(shards, repository.Shard{ID: id})
	}
	pin, err := s.Engine.Pin(groups)
	if err != nil {
		return nil, err
	}
	defer pin.Close()
	err = export.Run(ctx, export.Request{
		Pin: pin, Repository: destination, SnapshotID: request.SnapshotID, Node: s.Member.GetID(), Generation: request.Generation,
		Recipients: request.Recipients, Shards: shards,
		OnShards:   func(finished []repository.Shard) { exported = append(exported, finished...) },
		OnProgress: func(int) { stallTimer.Reset(stallTimeout) },
	})
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return repository.EncodeShards(exported), err
}
