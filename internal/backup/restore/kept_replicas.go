package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// keepReplacedGenerations precedes each erasure of local replicas.
func (s *Service) keepReplacedGenerations(current *topology.Topology) error {
	list, err := readKeptGenerations(current)
	for _, kept := range list {
		err = errors.Join(err, s.Engine.KeepGeneration(kept.Generation))
	}
	return err
}

func (s engineStorage) ReleaseKeptGenerations(isReleased func(base.Generation) bool) error {
	return s.Engine.ReleaseKeptGenerations(isReleased)
}

func (s engineStorage) ListKeptReplicas(kept KeptGeneration) (replicas []ReplicaState, err error) {
	if err := s.Engine.KeepGeneration(kept.Generation); err != nil {
		return nil, err
	}
	err = s.Engine.ReadKeptGeneration(kept.Generation, func(reader *storage.CheckpointReader) error {
		for shard, position := range reader.Shards {
			start, _ := base.GetSlotRange(shard, s.Member.GetTopology().GetShardCount())
			header, err := record.ReadHeader(reader.GetReplica(shard), start)
			if err != nil {
				s.Logger.Warn("a kept replica is unreadable", "group", base.NewGroupID(kept.Generation, shard).String(), "error", err.Error())
				continue
			}
			hasFence := header.IsFenced && header.FenceEpoch == kept.OperationID
			replicas = append(replicas, ReplicaState{Shard: shard, Node: s.Member.GetID(), AppliedIndex: position.Index, IsLeader: hasFence})
		}
		return nil
	})
	if errors.Is(err, storage.ErrNotKept) {
		return nil, nil
	}
	return replicas, err
}

// exportKeptReplicas is export.WriteRanges for the sources of a kept generation.
func (s engineStorage) exportKeptReplicas(ctx context.Context, request export.Request, sources []ReplicaState) (results []export.Result, err error) {
	err = s.Engine.ReadKeptGeneration(request.Generation, func(reader *storage.CheckpointReader) (err error) {
		results, err = export.WriteCheckpoint(ctx, request, reader)
		return err
	})
	if (errors.Is(err, base.ErrCorrupt) || errors.Is(err, storage.ErrUnreadable)) && len(results) < len(sources) {
		err = fmt.Errorf("%w: %w", newUnreadableReplicaError(sources[len(results)]), err)
	}
	return results, err
}
