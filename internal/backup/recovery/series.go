package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// backupSeries is the series that has the cluster's newest cut.
type backupSeries struct {
	source *repository.Repository
	id     string
	// head is the last statement that the cluster has published in it.
	head repository.Statement
	// mayBeAhead is set if the series can have decisions that the surviving nodes have missed.
	mayBeAhead bool
}

func (b *backupSeries) close() { _ = b.source.Close() }

// openSeries fails unless the repository has all that the cluster is known to have published.
func (s *Service) openSeries(ctx context.Context, current *topology.Topology, hasCatalog bool) (series *backupSeries, err error) {
	var header catalog.Header
	if hasCatalog {
		if header, err = s.Snapshots.GetCatalogHeader(ctx); err != nil {
			return nil, err
		}
	}
	series = &backupSeries{mayBeAhead: header.Series == "" || current.GetShard(topology.SystemShard).RecoveredReplica != 0}
	if series.id, err = selectSeries(ctx, current, header, series.mayBeAhead); err != nil {
		return nil, err
	}
	keys := s.Keys
	keys.PublicKeys = slices.Concat(keys.PublicKeys, snapshot.ListTrustedKeys(&header.Settings))
	if ownKey := keys.GetSigningPublicKey(); ownKey != nil && len(keys.PublicKeys) > 0 {
		keys.PublicKeys = append(keys.PublicKeys, ownKey)
	}
	if series.source, err = repository.Open(ctx, current.RepositoryURL, keys); err != nil {
		return nil, err
	}
	series.head, err = series.source.ReadHead(ctx, series.id)
	isDecision := header.Decision != nil && bytes.Equal(series.head.Encoded, header.Decision.Encoded)
	if err == nil && !series.mayBeAhead && !isDecision {
		// Any later statement is that of a copy of the cluster.
		series.head, err = repository.DecodeStatement(header.Head.Encoded)
	}
	if err != nil {
		series.close()
		return nil, err
	}
	return series, nil
}

// selectSeries returns the id of the backupSeries. header is zero if it is unknown.
func selectSeries(ctx context.Context, current *topology.Topology, header catalog.Header, mayBeAhead bool) (string, error) {
	// A series that the cluster has left may be signed with a former key. The caller verifies the result.
	source, err := repository.Open(ctx, current.RepositoryURL, repository.Options{})
	if err != nil {
		return "", err
	}
	defer func() { _ = source.Close() }()
	ids, err := source.ListClusters(ctx, current.ClusterID)
	if errors.Is(err, repository.ErrNotFound) {
		err = fmt.Errorf("%w: %w", repository.ErrSequenceMissing, err)
	}
	if err != nil {
		return "", err
	}
	own, newest, heads := cmp.Or(header.Series, current.ClusterID), "", make(map[string]repository.Statement)
	for _, id := range ids {
		heads[id], err = source.ReadHead(ctx, id)
		isLeft := id != header.Series && (!mayBeAhead || header.Series == "" || id == current.ClusterID || id == header.PreviousSeries)
		if err != nil && (!isLeft || !repository.IsDamage(err)) {
			return "", err
		}
		if getCutTime(heads[id]).After(getCutTime(heads[newest])) {
			newest = id
		}
	}
	if heads[own].Number < header.Head.Number {
		return "", fmt.Errorf("%w: series %s ends at statement %d, expected %d", repository.ErrSequenceMissing, own, heads[own].Number, header.Head.Number)
	}
	if heads[own].Manifest == nil && heads[header.PreviousSeries].Manifest != nil {
		if !mayBeAhead {
			return "", fmt.Errorf("series %s has no cut yet, and the last cuts of series %s may be those of a copy of the cluster", own, header.PreviousSeries)
		}
		own = header.PreviousSeries
	}
	if !mayBeAhead || newest == "" || newest == own {
		return own, nil
	}
	// The survivors may have missed a change of series. One that ran beside their own is that of a copy.
	history, err := source.ReadHistory(ctx, newest)
	if header.Series != "" && len(history.Events) > 0 && history.Events[0].Time.Before(getCutTime(heads[own])) {
		return own, err
	}
	return newest, err
}

func getCutTime(head repository.Statement) time.Time {
	if head.Manifest == nil {
		return time.Time{}
	}
	return head.Manifest.CutTime
}

// readNewestCut also returns a cut that no time selects, because a restore was running. If that restore
// has failed, the cut has the live data.
func (b *backupSeries) readNewestCut(ctx context.Context) (repository.Manifest, error) {
	if b.head.Manifest != nil {
		manifest, err := b.source.ReadLinkedManifest(ctx, b.head.Manifest.GetLink())
		if !errors.Is(err, repository.ErrNotFound) && !errors.Is(err, repository.ErrFailed) {
			return manifest, err
		}
	}
	return b.source.ResolveInSeries(ctx, "@now", b.id)
}

// readRestoredGeneration returns the generation of the last restore that the survivors may have missed,
// or 0. No cut need have followed it.
func (b *backupSeries) readRestoredGeneration(ctx context.Context) (generation base.Generation, err error) {
	if !b.mayBeAhead {
		return 0, nil
	}
	history, err := b.source.ReadHistory(ctx, b.id)
	for _, event := range history.Events {
		if event.Kind == repository.EventRestore {
			generation = event.Generation
		}
	}
	return generation, err
}
