package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// replayTimeout bounds one call of keepGeneration, during which the node follows no change of the topology. Its callers retry.
const replayTimeout = 5 * time.Second

// keepReplacedGenerations precedes each erasure of local replicas.
func (s *Service) keepReplacedGenerations(current *topology.Topology) error {
	list, err := readKeptGenerations(current)
	for _, kept := range list {
		err = errors.Join(err, s.keepGeneration(kept.Generation))
	}
	return err
}

// keepGeneration keeps the local replicas of generation once they have applied their committed entries. Until then only
// their logs, which are erased with them, have the last writes. A replica that damage keeps from applying them is saved before
// its erasure; see system.MustSaveReplica.
func (s *Service) keepGeneration(generation base.Generation) error {
	if err := fault.Inject("restore.member.keep"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), replayTimeout)
	defer cancel()
	for _, replica := range s.Host.ListReplicas() {
		if replica.Group == base.SystemGroup || replica.Group.Generation() != generation {
			continue
		}
		if err := s.Host.WaitUntilApplied(ctx, replica.Group); err != nil {
			return fmt.Errorf("keep generation %d: %w", generation, err)
		}
	}
	return s.Engine.KeepGeneration(generation)
}

func (s engineStorage) ReleaseKeptGenerations(isReleased func(base.Generation) bool) error {
	return s.Engine.ReleaseKeptGenerations(isReleased)
}

func (s engineStorage) ListKeptReplicas(kept KeptGeneration) (replicas []ReplicaState, err error) {
	if err := s.keepGeneration(kept.Generation); err != nil {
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
		s.Logger.Warn("a kept replica is unreadable", "group", base.NewGroupID(request.Generation, sources[len(results)].Shard).String(), "error", err.Error())
		err = fmt.Errorf("%w: %w", newUnreadableReplicaError(sources[len(results)]), err)
	}
	return results, err
}

// KeptReplicaDumper durably saves the keys of replica that it can read. It fails if it has met any damage.
type KeptReplicaDumper func(ctx context.Context, group base.GroupID, replica storage.CheckpointReplica) error

// SetKeptReplicaDumper sets the function that saveKeptReplicas calls. Call it before Member.Start.
func (s *Service) SetKeptReplicaDumper(dump KeptReplicaDumper) { s.dumpKeptReplica = dump }

// saveKeptReplicas returns nil once this node has nothing unsaved of the shards of request.Sources, which a salvage copy does
// not have whole.
func (s engineStorage) saveKeptReplicas(ctx context.Context, request SalvageRequest) error {
	if generation := s.Member.GetTopology().Generation; generation <= request.Generation {
		return fmt.Errorf("it has generation %d, expected more than %d", generation, request.Generation)
	}
	var saveErr error
	for _, source := range request.Sources {
		// Its log can have writes that the kept files lack. The node saves those before the erasure; see system.MustSaveReplica.
		if _, exists := s.Host.GetStatus(base.NewGroupID(request.Generation, source.Shard)); exists {
			saveErr = fmt.Errorf("the replaced replica of shard %d is not saved and erased yet", source.Shard)
		}
	}
	err := s.Engine.ReadKeptGeneration(request.Generation, func(reader *storage.CheckpointReader) error {
		for _, source := range request.Sources {
			if _, isKept := reader.Shards[source.Shard]; !isKept || source.Node == s.Member.GetID() {
				continue
			}
			if err := s.dumpKeptReplica(ctx, base.NewGroupID(request.Generation, source.Shard), reader.GetReplica(source.Shard)); err != nil {
				saveErr = fmt.Errorf("save the kept replica of shard %d: %w", source.Shard, err)
			}
		}
		return nil
	})
	if errors.Is(err, storage.ErrNotKept) {
		return saveErr
	}
	return errors.Join(err, saveErr)
}
