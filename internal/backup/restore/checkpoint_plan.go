package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// findCheckpointTarget returns nil unless the nodes may stage manifest from their checkpoints. A dry run checks every byte.
func (c *Coordinator) findCheckpointTarget(ctx context.Context, request Request, manifest repository.Manifest) (*CheckpointTarget, error) {
	if request.DryRun || !c.term.GetTopology().ClusterVersion.Supports(base.FeatureCheckpoints) {
		return nil, nil
	}
	if isOwn, err := c.Snapshots.IsOwnCut(ctx, request.Repository, manifest); !isOwn {
		return nil, err
	}
	return new(newCheckpointTarget(manifest)), nil
}

// findStatementHash returns StageRequest.StatementHash, or zero if the statement of manifest has expired or is not authentic.
func (c *Coordinator) findStatementHash(ctx context.Context, manifest repository.Manifest) repository.Hash {
	if !c.term.GetTopology().ClusterVersion.Supports(base.FeatureRestoreChecks) {
		return repository.Hash{}
	}
	ctx, cancel := c.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	hash, err := c.Snapshots.ReadStatementHash(ctx, manifest)
	if err != nil && !errors.Is(err, repository.ErrNotFound) {
		c.Logger.Warn("the restore uses no checkpoint from before the last base of a shard", "snapshot", manifest.ID, "error", err)
		c.Snapshots.ReportReadFailure(ctx, err)
	}
	return hash
}

// listCheckpointHolders returns the nodes with a checkpoint of shard i+1 at index i, its current replicas first.
func (s *shardQueryResult) listCheckpointHolders(current *topology.Topology) [][]base.NodeID {
	holders := make([][]base.NodeID, current.GetShardCount())
	for node, shards := range s.checkpointShards {
		for _, shard := range shards {
			holders[shard-1] = append(holders[shard-1], node)
		}
	}
	for index, nodes := range holders {
		shard := current.GetShard(base.ShardID(index + 1))
		slices.SortFunc(nodes, func(first, second base.NodeID) int {
			return cmp.Or(cmp.Compare(min(shard.FindReplica(second), 1), min(shard.FindReplica(first), 1)), cmp.Compare(first, second))
		})
	}
	return holders
}
