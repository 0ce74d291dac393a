package recovery

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// sourceSeparator separates the id of a cut from the hash of its manifest in reform.Backup.ID. With the
// hash, a node loads the very cut whose signature the coordinator has checked.
const sourceSeparator = "#"

// readBackup describes the cluster's newest cut. The result has no positions if that is not of the current generation.
func (s *Service) readBackup(planContext context.Context, current *topology.Topology, sourceCluster string) (backup reform.Backup, err error) {
	ctx, cancel := context.WithTimeout(planContext, repositoryTimeout)
	defer cancel()
	// Only the coordinator's plan re-forms shards. Another node lacks the catalog.
	series, err := s.openSeries(ctx, current, s.Member.GetCoordinator() != nil, sourceCluster)
	if err != nil {
		return backup, err
	}
	defer series.close()
	if err := cmp.Or(series.ambiguity, series.checkNotMoved(ctx, current)); err != nil {
		return backup, err
	}
	manifest, err := series.readNewestCut(ctx)
	if err != nil && !errors.Is(err, repository.ErrNoCandidate) {
		return backup, err
	}
	lastGeneration, err := series.readRestoredGeneration(ctx)
	if err == nil && manifest.Generation == current.Generation {
		var positions []repository.Shard
		positions, err = series.source.ReadPositions(ctx, manifest)
		backup = describeCut(manifest, positions)
		if (err == nil || repository.IsDamage(err)) && series.isDamaged(ctx, manifest) {
			backup.FindIntact, err = series.newIntactCutFinder(planContext, current.RepositoryURL, manifest), nil
		}
	}
	backup.LastGeneration = max(lastGeneration, manifest.Generation)
	return backup, err
}

func describeCut(manifest repository.Manifest, shards []repository.Shard) reform.Backup {
	hash, _ := manifest.GetLink().Hash.MarshalText()
	backup := reform.Backup{ID: manifest.ID + sourceSeparator + string(hash), CutTime: manifest.CutStartTime, Positions: map[base.ShardID]reform.LogPosition{}, PrecedesEvidence: manifest.Kind == ""}
	backup.IsPartial = manifest.IsPartial()
	for _, shard := range shards {
		backup.Positions[shard.ID] = reform.LogPosition{Term: shard.Term, Index: shard.AppliedIndex}
		backup.LastNodeID = max(backup.LastNodeID, shard.Node)
	}
	return backup
}

func parseSourceID(sourceID string) (repository.Link, error) {
	id, hash, _ := strings.Cut(sourceID, sourceSeparator)
	link := repository.Link{ID: id}
	err := link.Hash.UnmarshalText([]byte(hash))
	return link, err
}

// openCut opens the cut that has the reform.Backup.ID sourceID.
func openCut(ctx context.Context, source *repository.Repository, sourceID string) (*contents.Snapshot, error) {
	link, err := parseSourceID(sourceID)
	if err != nil {
		return nil, err
	}
	cut, err := contents.OpenLink(ctx, source, link)
	if series, _, _ := repository.ParseID(link.ID); repository.IsDamage(err) || errors.Is(err, repository.ErrFailed) {
		if head, _ := source.ReadHead(ctx, series); head.Manifest != nil && head.Manifest.GetLink() == link {
			cut, err = contents.OpenManifest(ctx, source, *head.Manifest)
		}
	}
	return cut, err
}

// damageMethod passes the text of a failed load to the coordinator.
var damageMethod = transport.Method[string, struct{}]{Name: "recovery.report_damage"}

func (s *Service) handleDamageReport(ctx context.Context, text string) (struct{}, error) {
	s.Snapshots.ReportReadFailure(ctx, errors.New(text))
	return struct{}{}, nil
}

// loadShard is a cluster.ShardLoader. The catalog learns of the damage that it meets, so that the next plan avoids that cut.
func (s *Service) loadShard(ctx context.Context, group base.GroupID, sourceID string) (*storage.Loader, error) {
	loader, err := s.readShardFromCut(ctx, group, sourceID)
	if repository.IsDamage(err) {
		ctx, cancel := context.WithTimeout(ctx, repositoryTimeout)
		defer cancel()
		coordinator, _ := s.Member.GetTopology().GetCoordinator()
		_, _ = damageMethod.Call(ctx, s.Transport, coordinator, err.Error()) // The next try reports it again.
	}
	return loader, err
}

// readShardFromCut keeps the intents, unlike a restore, because the other shards decide them.
func (s *Service) readShardFromCut(ctx context.Context, group base.GroupID, sourceID string) (*storage.Loader, error) {
	source, err := repository.Open(ctx, s.Member.GetTopology().RepositoryURL, s.Keys)
	if err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }()
	cut, err := openCut(ctx, source, sourceID)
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
	err = markDigestsLost(removeFence(cut.OpenShardState(shard.ID)))(ctx, loader.AddRecord)
	if err == nil {
		err = loader.Finish(storage.Applied{Index: shard.AppliedIndex, Term: shard.Term})
	}
	if err != nil {
		loader.Discard()
		return nil, err
	}
	return loader, nil
}

// removeFence returns state without its fence and its fence epoch. They belong to the restores of the cluster
// that took the cut, whose ids this cluster may never have used.
func removeFence(state base.Source) base.Source {
	return func(ctx context.Context, visit func(base.Record) error) error {
		return state(ctx, func(stored base.Record) error {
			if _, kind, _, err := record.ParseKey(stored.Key); err != nil || kind != record.KindHeader {
				return cmp.Or(err, visit(stored))
			}
			header, err := record.DecodeHeader(stored.Value)
			if err != nil {
				return err
			}
			header.IsFenced, header.FenceEpoch = false, 0
			stored.Value = record.AppendHeader(nil, header)
			return visit(stored)
		})
	}
}

// markDigestsLost returns state with kv.MarkDigestsLost applied, so that no resend repeats an EXEC that the cut contains.
func markDigestsLost(state base.Source) base.Source {
	return func(ctx context.Context, visit func(base.Record) error) error {
		return state(ctx, func(stored base.Record) error {
			_, kind, _, err := record.ParseKey(stored.Key)
			if err == nil && kind == record.KindWatch {
				stored.Value, err = kv.MarkDigestsLost(stored.Value)
			}
			if err != nil {
				return err
			}
			return visit(stored)
		})
	}
}
