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
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// backupSeries is the series that has the cluster's newest cut.
type backupSeries struct {
	notices witness.Store
	source  *repository.Repository
	// keys are those of source.
	keys repository.Options
	id   string
	// ownIDs has id, and the later series of the cluster. Those can have settings and notices without a cut.
	ownIDs []string
	// head is the last statement that the cluster has published in it.
	head repository.Statement
	// mayBeAhead is set if the series can have decisions that the surviving nodes have missed.
	mayBeAhead bool
	// hasConcurrentSeries is set if another series has a statement from after the last one that the survivors know.
	hasConcurrentSeries bool
	// ambiguity, unless nil, says why the series may not have the cluster's newest cut.
	ambiguity error
}

func (b *backupSeries) close() { _ = b.source.Close() }

// openSeries fails unless the repository has all that the cluster is known to have published. sourceCluster
// is that of Options.
func (s *Service) openSeries(ctx context.Context, current *topology.Topology, hasCatalog bool, sourceCluster string) (series *backupSeries, err error) {
	var header catalog.Header
	if hasCatalog {
		if header, err = s.Snapshots.GetCatalogHeader(ctx); err != nil {
			return nil, err
		}
	}
	series = &backupSeries{notices: s.Member.Witness.GetStore(current).WithTimeout(repositoryTimeout), keys: s.Keys, mayBeAhead: !hasCatalog || current.GetShard(topology.SystemShard).RecoveredReplica != 0}
	if err := series.selectID(ctx, current, header, sourceCluster); err != nil {
		return nil, err
	}
	keys := s.Keys
	keys.PublicKeys = slices.Concat(keys.PublicKeys, snapshot.ListTrustedKeys(&header.Settings))
	if ownKey := keys.GetSigningPublicKey(); ownKey != nil && len(keys.PublicKeys) > 0 {
		keys.PublicKeys = append(keys.PublicKeys, ownKey)
	}
	series.keys = keys
	if series.source, err = repository.Open(ctx, current.RepositoryURL, keys); err != nil {
		return nil, err
	}
	series.head, err = series.source.ReadHead(ctx, series.id)
	isDecision := header.Decision != nil && bytes.Equal(series.head.Encoded, header.Decision.Encoded)
	if err == nil && !series.mayBeAhead && series.id == header.Series && !isDecision {
		// Any later statement is that of a copy of the cluster.
		series.head, err = repository.DecodeStatement(header.Head.Encoded)
	}
	if err != nil {
		series.close()
		return nil, err
	}
	return series, nil
}

// readHeads returns the head of each series of the cluster and of its copies. header is zero if it is unknown.
func (b *backupSeries) readHeads(ctx context.Context, current *topology.Topology, header catalog.Header) (map[string]repository.Statement, error) {
	// A series that the cluster has left may be signed with a former key. openSeries verifies the selected one.
	source, err := repository.Open(ctx, current.RepositoryURL, b.keys.WithoutKeys())
	if err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }()
	ids, err := source.ListClusters(ctx, current.ClusterID)
	if errors.Is(err, repository.ErrNotFound) {
		err = fmt.Errorf("%w: %w", repository.ErrSequenceMissing, err)
	}
	if err != nil {
		return nil, err
	}
	heads := make(map[string]repository.Statement)
	for _, id := range ids {
		heads[id], err = source.ReadHead(ctx, id)
		isLeft := id != header.Series && (!b.mayBeAhead || header.Series == "" || id == current.ClusterID || id == header.PreviousSeries)
		if err != nil && (!isLeft || !repository.IsDamage(err)) {
			return nil, err
		}
	}
	if number := heads[header.Series].Number; number < header.Head.Number {
		return nil, fmt.Errorf("%w: series %s ends at statement %d, expected %d", repository.ErrSequenceMissing, header.Series, number, header.Head.Number)
	}
	return heads, nil
}

// selectID sets b.id and b.ambiguity. Nothing in the repository tells a series that the survivors have
// missed from one of a copy of the cluster, so only the catalog or the operator can select one for loading.
func (b *backupSeries) selectID(ctx context.Context, current *topology.Topology, header catalog.Header, sourceCluster string) error {
	heads, err := b.readHeads(ctx, current, header)
	if err != nil {
		return err
	}
	b.id = cmp.Or(header.Series, current.ClusterID)
	if b.mayBeAhead && header.PreviousSeries == "" && heads[current.ClusterID].Manifest != nil {
		header.PreviousSeries = current.ClusterID // The catalog names no series of which it knew no cut.
	}
	isPrevious := heads[b.id].Manifest == nil && header.PreviousSeries != ""
	_, hasPrevious := heads[header.PreviousSeries]
	if isPrevious && hasPrevious {
		b.id = header.PreviousSeries
	}
	known, _ := repository.DecodeStatement(header.Head.Encoded) // It was decoded when it was staged.
	newest := b.id
	for id, head := range heads {
		b.hasConcurrentSeries = b.hasConcurrentSeries || id != header.Series && id != header.PreviousSeries && head.Time.After(known.Time)
		if getCutTime(head).After(getCutTime(heads[newest])) {
			newest = id
		}
	}
	switch _, isFound := heads[sourceCluster]; {
	case isFound && heads[sourceCluster].Manifest == nil && heads[b.id].Manifest != nil && heads[sourceCluster].Time.After(heads[b.id].Time):
		// It has only settings, and the known series has the cluster's newest cut.
	case isFound:
		b.id = sourceCluster
	case sourceCluster != "":
		return fmt.Errorf("it has no series %.100q of cluster %s: %w", sourceCluster, current.ClusterID, repository.ErrNotFound)
	case header.Series == "":
		b.id = newest
	case newest != b.id:
		b.ambiguity = admin.Errorf(admin.ErrConflict, "series %s has a newer cut than series %s, which the survivors know, and may be that of a copy of the cluster; give the cluster's own with --source-cluster", newest, b.id)
	case isPrevious && !hasPrevious:
		b.ambiguity = admin.Errorf(admin.ErrConflict, "the newest cut is in series %s of the former repository; change back with `stillpoint snapshot settings --repository`, and give --source-cluster %[1]s", header.PreviousSeries)
	case isPrevious && !b.mayBeAhead:
		b.ambiguity = admin.Errorf(admin.ErrConflict, "series %s has no cut yet; give --source-cluster %s, unless its last cuts are those of a copy of the cluster", header.Series, b.id)
	case b.mayBeAhead:
		err = b.checkUnknownSeries(ctx, current, header, heads)
	}
	for _, id := range []string{b.id, header.Series, sourceCluster} {
		if _, isFound := heads[id]; (isFound || id == b.id) && !slices.Contains(b.ownIDs, id) {
			b.ownIDs = append(b.ownIDs, id)
		}
	}
	return err
}

// checkUnknownSeries sets b.ambiguity if a series that continued after that of b has a change by an operator.
func (b *backupSeries) checkUnknownSeries(ctx context.Context, current *topology.Topology, header catalog.Header, heads map[string]repository.Statement) error {
	source, err := repository.Open(ctx, current.RepositoryURL, b.keys.WithoutKeys())
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	isUserChange := func(event repository.Event) bool {
		return event.Kind == repository.EventRestore || event.Kind == repository.EventPolicy && event.User != ""
	}
	for id, head := range heads {
		if id == header.Series || head.Manifest != nil || !head.Time.After(heads[b.id].Time) {
			continue
		}
		history, historyErr := source.ReadHistory(ctx, id)
		notice, err := b.notices.ReadNotice(ctx, id)
		if err := cmp.Or(historyErr, err); err != nil {
			return err
		}
		if notice.TopologyVersion != 0 || slices.ContainsFunc(history.Events, isUserChange) {
			b.ambiguity = admin.Errorf(admin.ErrConflict, "series %s has newer changes than series %s, which the survivors know, and may be that of a copy of the cluster; give the cluster's own with --source-cluster", id, b.id)
		}
	}
	return nil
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
	newest := b.head.Manifest
	if newest == nil {
		return repository.NewSelector(b.source).ResolveInSeries(ctx, "@now", b.id)
	}
	manifest, readErr := b.source.ReadLinkedManifest(ctx, newest.GetLink())
	if errors.Is(readErr, repository.ErrFailed) {
		return *newest, nil // Its damage may be in other shards.
	}
	if !repository.IsDamage(readErr) {
		return manifest, readErr
	}
	manifest, err := repository.NewSelector(b.source).ResolveInSeries(ctx, "@now", b.id)
	if repository.IsDamage(err) && !errors.Is(err, repository.ErrNoCandidate) {
		// The cut was not deleted, and the head has a copy of its manifest.
		return *newest, repository.NewCutChecker(b.source).CheckObjectsExist(ctx, *newest)
	}
	return manifest, err
}

// readRestoredGeneration returns the generation of the last restore that the survivors may have missed,
// or 0. No cut need have followed it.
func (b *backupSeries) readRestoredGeneration(ctx context.Context) (generation base.Generation, err error) {
	if !b.mayBeAhead {
		return 0, nil
	}
	for _, id := range b.ownIDs {
		history, err := b.source.ReadHistory(ctx, id)
		if err != nil {
			return 0, err
		}
		for _, event := range history.Events {
			if event.Kind == repository.EventRestore {
				generation = max(generation, event.Generation)
			}
		}
	}
	return generation, nil
}

// adoptStatements lets the catalog continue its series, unless a copy of the cluster may have written the statements that it lacks,
// or the series may have data that the cluster lacks. hasCheckedPlan is that of adoptSettings.
func (s *Service) adoptStatements(ctx context.Context, coordinator *cluster.Coordinator, series *backupSeries, hasCheckedPlan bool) error {
	header, err := s.Snapshots.GetCatalogHeader(ctx)
	if err != nil || series.id != header.Series || series.ambiguity != nil || series.hasConcurrentSeries || series.head.Number <= header.Head.Number {
		return err
	}
	if !s.Member.Witness.IsOwner(coordinator.GetTopology()) {
		if err := coordinator.RequireIncarnation(ctx); err != nil {
			return err
		}
	}
	if witness.GetScope(coordinator.GetTopology()).LossCount > header.LossCount {
		return nil // Another cluster holds the series.
	}
	history, err := series.source.ReadHistory(ctx, series.id)
	if err != nil {
		return err
	}
	// The leaders are read first, because an unchecked recovery is recorded before its shards have any.
	hasLeaders := hasAllShardLeaders(coordinator)
	if !continuesHistory(coordinator.GetTopology(), history) {
		s.Logger.Warn("the recovered data may be older than the newest cut, so the re-formed system group starts a new series", "series", series.id)
		return nil
	}
	if !hasLeaders && !hasCheckedPlan {
		return errLeaderlessShards
	}
	// The lost coordinator may have stopped within its last statement.
	if err := errors.Join(append(history.Problems, series.source.FinishStatement(ctx, history))...); err != nil {
		s.Logger.Warn("the re-formed system group cannot continue its series, and starts a new one", "series", series.id, "error", err)
		return nil
	}
	return s.Snapshots.AdoptStatements(ctx, history)
}
