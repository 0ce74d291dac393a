package recovery

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The re-formed catalog had missed the first cut, and has already started a new series.
func TestFirstSeriesIsSelectedAlthoughTheCatalogKnewNoneOfItsCuts(t *testing.T) {
	current, now := topology.New("cluster", 1, t.TempDir()).Topology, time.Now()
	store, err := repository.Open(t.Context(), current.RepositoryURL, repository.Options{})
	if err == nil {
		defer func() { _ = store.Close() }()
		manifest := repository.Manifest{ID: repository.FormatID(current.ClusterID, 1), Generation: 1, ShardCount: 1, CutTime: now, CutStartTime: now, CutEndTime: now}
		_, err = store.WriteSnapshot(t.Context(), manifest, []repository.Shard{{ID: 1}})
	}
	if err != nil {
		t.Fatal(err)
	}
	series := backupSeries{mayBeAhead: true}
	err = series.selectID(t.Context(), current, catalog.Header{Series: repository.NewForkID(current.ClusterID, 1)}, "")
	if err != nil || series.ambiguity != nil || series.id != current.ClusterID {
		t.Errorf("series = %q, %v, %v; expected the first one", series.id, series.ambiguity, err)
	}
}
