package restore_test

import (
	"bytes"
	"testing"
)

func TestRestoreKeepsAUsersHoldWithItsOwnReason(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	cluster.MustRunAdmin("snapshot", "hold", snapshotID, "--reason", "restore 1")
	cluster.mustRestore(snapshotID, "--replace", "--dry-run")
	if holds := cluster.MustRunAdmin("snapshot", "hold", snapshotID, "--reason", "audit", "--json"); !bytes.Contains(holds, []byte(`"restore 1"`)) {
		t.Errorf("holds = %s, expected the user's hold to remain", holds)
	}
}

func TestClusterWithSnapshotsOfItsOwnKeepsItsRetention(t *testing.T) {
	cluster, _ := startWithSnapshot(t, 1)
	source := startCluster(t, 1, 1)
	source.MustRunAdmin("snapshot", "retention", "--keep-last", "1")
	expected := cluster.MustRunAdmin("snapshot", "settings", "--json")
	cluster.mustRestore(source.MustCreateSnapshot().ID, "--repository", source.Repository, "--replace")
	if actual := cluster.MustRunAdmin("snapshot", "settings", "--json"); !bytes.Equal(actual, expected) {
		t.Errorf("settings = %s, expected %s", actual, expected)
	}
}
