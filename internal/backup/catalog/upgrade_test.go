package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

// newUpgradedCluster returns a cluster with one snapshot of version 0.1 for each of the last three days.
func newUpgradedCluster(t *testing.T, change func([]Snapshot)) *testCluster {
	c := newTestCluster(t)
	for number := range uint64(3) {
		c.stored.Snapshots = append(c.stored.Snapshots, Snapshot{Link: repository.Link{ID: formatID(number), Hash: repository.Hash{1}},
			Number: number, CutTime: c.now.Wall.AddDate(0, 0, int(number)-3), IsLegacy: true})
	}
	change(c.stored.Snapshots)
	c.stored.LastNumber = 2
	c.replaceManager()
	c.runFor(2 * time.Second)
	return c
}

func TestFirstSnapshotAfterTheUpgradeContinuesTheSignedSeries(t *testing.T) {
	c := newUpgradedCluster(t, func([]Snapshot) {})
	c.takeSnapshot()
	if actual, expected := c.listCuts()[0].Manifest.Predecessor, c.stored.Snapshots[2].Link; actual != expected {
		t.Errorf("predecessor = %v, expected %v", actual, expected)
	}
}

func TestRetentionKnowsTheTimeOfARepairedLegacySnapshot(t *testing.T) {
	var manifest repository.Manifest
	c := newUpgradedCluster(t, func(snapshots []Snapshot) {
		manifest = repository.Manifest{ID: snapshots[1].ID, CutTime: snapshots[1].CutTime}
		snapshots[1].Hash, snapshots[1].CutTime, snapshots[1].IsDamaged = repository.Hash{}, time.Time{}, true
	})
	c.run(c.manager.RepairSnapshot(c.now, manifest), nil)
	if expired := c.stored.SelectExpired(Retention{KeepMonthly: 2}); !slices.Equal(expired, []string{manifest.ID}) || c.stored.Snapshots[1].Link != manifest.GetLink() {
		t.Errorf("expired = %v of %+v, expected the one in the middle of the month", expired, c.stored.Snapshots)
	}
}
