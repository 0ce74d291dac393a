package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	reclaimTimeout      = 30 * time.Second
	sweepTimeout        = time.Hour
	deletionParallelism = 8
	// deletionCostDivisor converts the size of a deleted object into paced bytes: freeing extents
	// costs far less than writing them.
	deletionCostDivisor = 64
)

// ownSnapshots lists the snapshots of this cluster. A shared repository holds those of others too.
type ownSnapshots struct {
	// complete is oldest first.
	complete []repository.Manifest
	// damagedIDs holds the snapshots that are FAILED, unreadable, or missing without a deletion record.
	damagedIDs []string
	unreadable []repository.UnreadableManifest
}

func (c *coordinator) isOwnID(id string) bool { return strings.HasPrefix(id, c.clusterID+"-") }

func (c *coordinator) listOwnSnapshots(ctx context.Context, store *repository.Repository) (ownSnapshots, error) {
	listing, err := store.ListSnapshots(ctx)
	if err != nil {
		return ownSnapshots{}, err
	}
	own := ownSnapshots{
		complete:   slices.DeleteFunc(listing.Manifests, func(manifest repository.Manifest) bool { return !c.isOwnID(manifest.ID) }),
		damagedIDs: slices.DeleteFunc(listing.FailedIDs, func(id string) bool { return !c.isOwnID(id) }),
		unreadable: slices.DeleteFunc(listing.Unreadable, func(manifest repository.UnreadableManifest) bool { return !c.isOwnID(manifest.ID) }),
	}
	for _, manifest := range own.unreadable {
		own.damagedIDs = append(own.damagedIDs, manifest.ID)
	}
	missingIDs, err := store.FindMissingPredecessors(ctx, own.complete, own.listIDs())
	own.damagedIDs = append(own.damagedIDs, missingIDs...)
	return own, err
}

// listIDs returns the ids of all snapshots whose objects must be kept, oldest first.
func (o *ownSnapshots) listIDs() []string {
	ids := slices.Clone(o.damagedIDs)
	for _, manifest := range o.complete {
		ids = append(ids, manifest.ID)
	}
	slices.SortFunc(ids, func(a, b string) int { return cmp.Compare(getAttemptNumber(a), getAttemptNumber(b)) })
	return ids
}

func (c *coordinator) sweep(action catalog.Sweep) error {
	ctx, cancel := context.WithTimeout(c.ctx, sweepTimeout)
	defer cancel()
	store, err := c.openRepository(ctx)
	if err != nil {
		return err
	}
	if _, err := c.checkSigningKey(new(c.getHeader().Settings)); err != nil && len(action.Deletions) > 0 {
		return err
	}
	var failures []error
	for _, deletion := range action.Deletions {
		if err := store.DeleteSnapshot(ctx, repository.Deletion{ID: deletion.ID, Reason: deletion.Reason}); err != nil && len(failures) < 3 {
			failures = append(failures, err)
		}
	}
	own, err := c.listOwnSnapshots(ctx, store)
	if err != nil {
		return err
	}
	remainingIDs := own.listIDs()
	if action.BaseID != "" && !slices.Contains(remainingIDs, action.BaseID) {
		return fmt.Errorf("the repository does not list the newest snapshot %s, so no object is deleted", action.BaseID)
	}
	garbage, err := findGarbage(ctx, store, c.clusterID, remainingIDs, action.FirstProtectedNumber)
	if err != nil {
		return err
	}
	failures = append(failures, c.deleteObjects(ctx, store, garbage), store.DeleteUnfinishedWrites(ctx, c.clusterID, action.FirstProtectedNumber))
	return errors.Join(failures...)
}

// findGarbage applies catalog.FindGarbage to the repository. remainingIDs is oldest first.
func findGarbage(ctx context.Context, store *repository.Repository, clusterID string, remainingIDs []string, firstProtectedNumber uint64) ([]repository.Object, error) {
	stored := map[catalog.Object]repository.Object{}
	if err := store.ListObjects(ctx, clusterID+"-", func(object repository.Object) error {
		stored[catalog.Object{Number: getAttemptNumber(object.SnapshotID), Name: object.Name}] = object
		return nil
	}); err != nil {
		return nil, err
	}
	remainingNumbers := make([]uint64, len(remainingIDs))
	for index, id := range remainingIDs {
		remainingNumbers[index] = getAttemptNumber(id)
	}
	garbage, err := catalog.FindGarbage(slices.Collect(maps.Keys(stored)), remainingNumbers, firstProtectedNumber, func(number uint64) ([]catalog.Object, error) {
		var needed []repository.Object
		manifest, err := store.ReadFailedManifest(ctx, repository.FormatID(clusterID, number))
		if err == nil {
			needed, err = store.ListReferences(ctx, manifest)
		}
		if repository.IsDamage(err) {
			return nil, catalog.ErrUnknownReferences
		}
		references := make([]catalog.Object, len(needed))
		for index, object := range needed {
			references[index] = catalog.Object{Number: getAttemptNumber(object.SnapshotID), Name: object.Name}
		}
		return references, err
	})
	objects := make([]repository.Object, len(garbage))
	for index, object := range garbage {
		objects[index] = stored[object]
	}
	return objects, err
}

// readPacks returns the packs that a COMPLETE or FAILED snapshot refers to.
func readPacks(ctx context.Context, store *repository.Repository, id string) ([]repository.Pack, error) {
	manifest, err := store.ReadFailedManifest(ctx, id)
	if err != nil {
		return nil, err
	}
	shards, err := store.ReadShards(ctx, manifest)
	return repository.ListPacks(shards), err
}

// deleteAttemptObjects deletes everything that failed attempts wrote.
func (s *Service) deleteAttemptObjects(ctx context.Context, ids []string) error {
	store, err := s.openRepository(ctx)
	if err != nil {
		return err
	}
	var objects []repository.Object
	for _, id := range ids {
		if err := store.ListObjects(ctx, id+"/", func(object repository.Object) error {
			objects = append(objects, object)
			return nil
		}); err != nil {
			return err
		}
	}
	return s.deleteObjects(ctx, store, objects)
}

// deleteObjects continues after an error, since an object lock may cover only some of objects.
func (s *Service) deleteObjects(ctx context.Context, store *repository.Repository, objects []repository.Object) error {
	var group errgroup.Group
	group.SetLimit(deletionParallelism)
	for _, object := range objects {
		if err := s.config.Pacer.Wait(ctx, int(object.Size/deletionCostDivisor)); err != nil || ctx.Err() != nil {
			return errors.Join(group.Wait(), cmp.Or(err, ctx.Err()))
		}
		group.Go(func() error {
			if err := fault.Inject(PointCoordinatorDelete); err != nil {
				return err
			}
			return store.DeleteObject(ctx, object.SnapshotID, object.Name)
		})
	}
	return group.Wait()
}
