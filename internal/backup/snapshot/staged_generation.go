package snapshot

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

const parentReadTimeout = 10 * time.Second

// StagedRestore says that a restore is staging Source, from Repository, as Generation.
type StagedRestore struct {
	Source     repository.Link
	Repository string
	Generation base.Generation
	// These are the fields of catalog.StagedGeneration.
	IsEncrypted, IsUnpaced bool
}

// SetStagedRestore prepares the chains of a new generation. It must follow Hold. The zero value discards them, after a
// failure of the restore.
func (s *Service) SetStagedRestore(ctx context.Context, restore StagedRestore) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Header, error) {
		if restore.Generation != 0 && restore.Generation != c.getHeader().Staged.Generation {
			c.verified.Store(newVerifiedPieces())
			c.damagedParent.Store(nil)
		}
		if !c.system.GetTopology().ClusterVersion.Supports(base.FeatureRestoredBases) {
			return catalog.Header{}, nil
		}
		parent, err := c.readParent(ctx, restore)
		if ctx.Err() != nil {
			return catalog.Header{}, ctx.Err()
		}
		c.logFailure("later cuts cannot build on the restored one, so its data is uploaded again", err)
		return c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
			return c.manager.SetStagedGeneration(now, catalog.StagedGeneration{
				Generation: restore.Generation, Parent: parent, IsEncrypted: restore.IsEncrypted, IsUnpaced: restore.IsUnpaced,
			}), nil
		})
	})
	return err
}

// readParent returns the source of restore if this cluster's hold protects it, and otherwise nil.
func (c *coordinator) readParent(ctx context.Context, restore StagedRestore) (*repository.Manifest, error) {
	stored := c.getCatalog()
	if !isOwnSource(&stored.Header, restore.Repository, restore.Source.ID) {
		return nil, nil
	}
	// The repository still lists a recovery point whose expiry was decided before the hold, and is not published yet.
	if _, isSnapshot := stored.FindSnapshot(restore.Source.ID); !isSnapshot && stored.Window.OldestNumber > stored.Head.OldestNumber {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, parentReadTimeout)
	defer cancel()
	store, err := c.openRepository(ctx, stored.Repository)
	if err != nil {
		return nil, err
	}
	manifest, err := store.ReadLinkedManifest(ctx, restore.Source)
	if err != nil {
		return nil, err
	}
	return &manifest, nil
}

// UploadStagedShards is catalog.Manager.UploadStagedShards.
func (s *Service) UploadStagedShards(ctx context.Context, generation base.Generation, node base.NodeID, shards []base.ShardID) (isDone bool, err error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (isDone bool, _ error) {
		c.handle(func(now catalog.Clock) (actions []catalog.Action) {
			actions, isDone = c.manager.UploadStagedShards(now, generation, node, shards)
			return actions
		})
		return isDone, nil
	})
}
