package snapshot

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestUpgradeKeepsTheLatestSnapshotWithoutItsManifest(t *testing.T) {
	const series = "jrl3cisb2qun"
	const deletedID, absentID = series + "-000002", series + "-000004"
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("../../../test/formats/testdata/0.1.0/repository")); err != nil {
		t.Fatal(err)
	}
	if err := os.Remove(filepath.Join(directory, "snapshots", absentID+".manifest")); err != nil {
		t.Fatal(err)
	}
	c := &coordinator{Service: &Service{repositories: map[string]*repository.Repository{}}, ctx: t.Context(), manager: catalog.NewManager(catalog.Config{}, catalog.Catalog{}, catalog.Clock{})}
	for latestID, isExpected := range map[string]bool{absentID: true, deletedID: false} {
		snapshots, err := c.listLegacySnapshots(catalog.ListLegacySnapshots{Target: catalog.Target{Repository: directory, Series: series}, LatestID: latestID})
		snapshot, isKept := (&catalog.Catalog{Snapshots: snapshots}).FindSnapshot(latestID)
		if err != nil || isKept != isExpected || snapshot.IsDamaged != isExpected {
			t.Errorf("snapshots = %+v with error %v, expected %s among them as damaged: %t", snapshots, err, latestID, isExpected)
		}
	}
}

func TestUpgradeKeepsAbsentSnapshotsThatNoManifestNames(t *testing.T) {
	const series = "jrl3cisb2qun"
	// Snapshot 2 of the fixture is deleted.
	for _, absentIDs := range [][]string{nil, {series + "-000001"}, {series + "-000003", series + "-000004"}} {
		directory := t.TempDir()
		if err := os.CopyFS(directory, os.DirFS("../../../test/formats/testdata/0.1.0/repository")); err != nil {
			t.Fatal(err)
		}
		for _, id := range absentIDs {
			if err := os.Remove(filepath.Join(directory, "snapshots", id+".manifest")); err != nil {
				t.Fatal(err)
			}
		}
		c := &coordinator{Service: &Service{repositories: map[string]*repository.Repository{}}, ctx: t.Context(), manager: catalog.NewManager(catalog.Config{}, catalog.Catalog{}, catalog.Clock{})}
		snapshots, err := c.listLegacySnapshots(catalog.ListLegacySnapshots{Target: catalog.Target{Repository: directory, Series: series}, LatestID: series + "-000004"})
		if ids := listDamagedIDs(&catalog.Catalog{Snapshots: snapshots}, nil); err != nil || !slices.Equal(ids, absentIDs) {
			t.Errorf("damaged ids = %v with error %v, expected %v", ids, err, absentIDs)
		}
	}
}
