package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// serverRepositories implements Repositories with the keys of a server.
type serverRepositories struct{ service *Service }

func (r serverRepositories) ReadManifest(ctx context.Context, request Request) (repository.Manifest, error) {
	source, snapshot, err := r.service.openSnapshot(ctx, request.Repository, request.SnapshotID, request.ManifestHash)
	if err != nil {
		return repository.Manifest{}, err
	}
	defer func() { _ = source.Close() }()
	missing, err := source.FindMissingPacks(ctx, repository.ListPacks(snapshot.Shards))
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("snapshot %s is damaged: %s is missing or has the wrong size", snapshot.Manifest.ID, missing[0].GetPath())
	}
	return snapshot.Manifest, err
}

func (r serverRepositories) CountClusters(ctx context.Context, location string) (int, error) {
	source, err := repository.Open(ctx, location, r.service.Keys)
	if err != nil {
		return 0, err
	}
	defer func() { _ = source.Close() }()
	return source.CountClusters(ctx)
}

func (serverRepositories) PublishSalvage(ctx context.Context, location string, manifest repository.Manifest, exports [][]byte, missingShards []base.ShardID) error {
	var shards []repository.Shard
	for _, id := range missingShards {
		shards = append(shards, repository.Shard{ID: id})
	}
	for _, encoded := range exports {
		exported, err := repository.DecodeShards(encoded)
		if err != nil {
			return err
		}
		shards = append(shards, exported...)
	}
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

// openSnapshot opens a snapshot with this node's keys. The caller closes the repository. Unless
// expectedHash is zero the manifest must have it, so all replicas stage the same contents.
func (s *Service) openSnapshot(ctx context.Context, location, id string, expectedHash repository.Hash) (*repository.Repository, *contents.Snapshot, error) {
	source, err := repository.Open(ctx, location, s.Keys)
	if err != nil {
		return nil, nil, err
	}
	snapshot, err := contents.Open(ctx, source, id)
	if err == nil && expectedHash != (repository.Hash{}) && snapshot.Manifest.GetLink().Hash != expectedHash {
		err = fmt.Errorf("the manifest of snapshot %s does not have the expected hash", snapshot.Manifest.ID)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("read repository %s: %w", location, err), source.Close())
	}
	return source, snapshot, nil
}
