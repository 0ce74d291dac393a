package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/storage"
)

// sourceSeparator separates the id of a cut from the hash of its manifest in cluster.Backup.ID. With the
// hash, a node loads the very cut whose signature the coordinator has checked.
const sourceSeparator = "#"

// readBackup returns the cluster's newest cut, or the zero value if it has none of the current generation.
func (s *Service) readBackup(ctx context.Context, current *topology.Topology) (backup cluster.Backup, err error) {
	ctx, cancel := context.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	// Only the coordinator's plan is carried out. Another node's is a preview, which lacks the catalog.
	series, previousSeries, keys := "", "", s.Keys
	if s.Member.GetCoordinator() != nil {
		status, statusErr := s.Snapshots.GetStatus(ctx)
		settings, settingsErr := s.Snapshots.GetSettings(ctx)
		previousSeries, err = s.Snapshots.GetPreviousSeries(ctx)
		if err := cmp.Or(statusErr, settingsErr, err); err != nil {
			return backup, err
		}
		series, keys.PublicKeys = status.Series, slices.Concat(keys.PublicKeys, snapshot.ListTrustedKeys(&settings))
	}
	source, err := repository.Open(ctx, current.RepositoryURL, keys)
	if err != nil {
		return backup, err
	}
	defer func() { _ = source.Close() }()
	if series == "" {
		series, err = findNewestSeries(ctx, source, current.ClusterID)
		if err != nil {
			return backup, err
		}
	}
	manifest, err := source.ResolveInSeries(ctx, "@now", series)
	if errors.Is(err, repository.ErrNotFound) && current.GetShard(topology.SystemShard).RecoveredReplica != 0 {
		// A re-formed system group that lacks the last decisions starts a new series.
		manifest, err = source.ResolveInSeries(ctx, "@now", cmp.Or(previousSeries, current.ClusterID))
	}
	if errors.Is(err, repository.ErrNotFound) || err == nil && manifest.Generation != current.Generation {
		return backup, nil
	} else if err != nil {
		return backup, err
	}
	positions, err := source.ReadPositions(ctx, manifest)
	hash, _ := manifest.GetLink().Hash.MarshalText()
	backup = cluster.Backup{ID: manifest.ID + sourceSeparator + string(hash), CutTime: manifest.CutStartTime, Positions: make(map[base.ShardID]cluster.LogPosition)}
	for _, shard := range positions {
		backup.Positions[shard.ID] = cluster.LogPosition{Term: shard.Term, Index: shard.AppliedIndex}
	}
	return backup, err
}

// findNewestSeries returns clusterID, or the continuation of it that has the newest cut.
func findNewestSeries(ctx context.Context, source *repository.Repository, clusterID string) (string, error) {
	ids, err := source.ListClusters(ctx, clusterID)
	if errors.Is(err, repository.ErrNotFound) {
		err = nil
	}
	newest, newestTime := clusterID, time.Time{}
	for _, id := range ids {
		// A series that the cluster has left may be unreadable, or signed with a former key.
		if head, _ := source.ReadHead(ctx, id); head.Manifest != nil && head.Manifest.CutTime.After(newestTime) {
			newest, newestTime = id, head.Manifest.CutTime
		}
	}
	return newest, err
}

// loadShard is a cluster.ShardLoader. Unlike a restore, it keeps the intents, because the other shards decide them.
func (s *Service) loadShard(ctx context.Context, group base.GroupID, sourceID string) (*storage.Loader, error) {
	id, hash, _ := strings.Cut(sourceID, sourceSeparator)
	link := repository.Link{ID: id}
	if err := link.Hash.UnmarshalText([]byte(hash)); err != nil {
		return nil, err
	}
	source, err := repository.Open(ctx, s.Member.GetTopology().RepositoryURL, s.Keys)
	if err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }()
	cut, err := contents.OpenLink(ctx, source, link)
	if err != nil {
		return nil, err
	}
	shard, err := cut.ReadShard(ctx, group.Shard())
	if err != nil {
		return nil, err
	}
	loader, err := s.Engine.NewLoader(group)
	if err != nil {
		return nil, err
	}
	err = cut.OpenShardState(shard.ID)(ctx, loader.AddRecord)
	if err == nil {
		err = loader.Finish(storage.Applied{Index: shard.AppliedIndex, Term: shard.Term})
	}
	if err != nil {
		loader.Discard()
		return nil, err
	}
	return loader, nil
}
