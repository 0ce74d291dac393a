package snapshot

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestUnlistedSafetySnapshotCountsAsDeletedOnlyWithEvidence(t *testing.T) {
	const series = "jrl3cisb2qun"
	const deletedID, decidedID, damagedID, absentID = series + "-000002", series + "-000008", series + "-000004", series + "-000009"
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("../../../test/formats/testdata/0.1.0/repository")); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(directory, "snapshots", damagedID+".manifest"), make([]byte, 100), 0o600); err != nil {
		t.Fatal(err)
	}
	var stored catalog.Catalog
	stored.Repository, stored.Series, stored.Deletions = directory, series, []catalog.Deletion{{Link: repository.Link{ID: decidedID}}}
	c := &coordinator{Service: &Service{repositories: map[string]*repository.Repository{}}, ctx: t.Context(),
		manager: catalog.NewManager(catalog.Config{Target: stored.GetTarget()}, stored, catalog.Clock{})}
	for id, isDeleted := range map[string]bool{deletedID: true, decidedID: true, damagedID: false, absentID: false} {
		if err := c.verifySnapshot(t.Context(), newVerifiedPieces(), id); (err == nil) != isDeleted || repository.IsDamage(err) == isDeleted {
			t.Errorf("%s: error = %v, expected damage: %t", id, err, !isDeleted)
		}
	}
}
