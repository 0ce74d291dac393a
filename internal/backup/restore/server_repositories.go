package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// serverRepositories implements Repositories with the keys of a server.
type serverRepositories struct{ service *Service }

func (r serverRepositories) ReadManifest(ctx context.Context, request Request) (manifest repository.Manifest, err error) {
	keys := r.service.Keys
	if !request.SkipsSignatureCheck {
		settings, err := r.service.Snapshots.GetSettings(ctx)
		if err != nil {
			return manifest, err
		}
		keys = snapshot.AddTrustedKeys(keys, &settings)
	}
	source, err := repository.Open(ctx, request.Repository, keys)
	if err != nil {
		return manifest, err
	}
	defer func() { _ = source.Close() }()
	manifest, err = repository.NewSelector(source).ResolveRestoreSource(ctx, request.SnapshotID, request.SourceCluster)
	switch {
	case errors.Is(err, repository.ErrBadSignature) && len(r.service.Keys.PublicKeys) > 0:
		return manifest, fmt.Errorf("%w; the servers restore only what a key of their own --public-key setting has signed, so add the other cluster's key to that setting", err)
	case errors.Is(err, repository.ErrBadSignature):
		return manifest, fmt.Errorf("%w; this cluster signs its snapshots, so give --public-key for another cluster's key, or --allow-unsigned", err)
	case err != nil:
		return manifest, fmt.Errorf("read repository %s: %w", request.Repository, err)
	case request.ManifestHash != (repository.Hash{}) && manifest.GetLink().Hash != request.ManifestHash:
		return manifest, fmt.Errorf("the manifest of snapshot %s does not have the expected hash", manifest.ID)
	}
	snapshot, err := contents.OpenManifest(ctx, source, manifest)
	if err == nil && len(manifest.Recipients) == 0 && len(keys.Identities) > 0 {
		manifest.Recipients, err = deriveRecipients(ctx, snapshot, keys.ListRecipients())
	}
	if err != nil {
		return manifest, err
	}
	// This only refuses a restore early. Staging checks every byte.
	return manifest, snapshot.CheckPacksWithin(ctx, repositoryTimeout/6)
}

// deriveRecipients returns the public keys of identities if snapshot is encrypted. A manifest of release
// 0.1 does not list its recipients.
func deriveRecipients(ctx context.Context, snapshot *contents.Snapshot, recipients []string) ([]string, error) {
	isEncrypted := false
	err := snapshot.VisitShards(ctx, func(shard repository.Shard) error {
		isEncrypted = isEncrypted || slices.ContainsFunc(shard.Pieces, func(piece repository.Piece) bool { return piece.Pack.KeyID != "" })
		return nil
	})
	if !isEncrypted {
		return nil, err
	}
	return recipients, errors.Join(err, repository.ValidateRecipients(recipients))
}

func (r serverRepositories) PublishSalvage(ctx context.Context, location string, manifest repository.Manifest, exports [][]byte, missingShards []base.ShardID) error {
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
	destination, err := repository.Open(ctx, location, r.service.Keys)
	if err != nil {
		return err
	}
	defer func() { _ = destination.Close() }()
	_, err = destination.WriteSnapshot(ctx, manifest, shards)
	return err
}
