package audit

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRestoreSavesTheIDsOfAClusterWithoutKeys(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	emptyID := cluster.MustCreateSnapshot().ID
	runRestore := func() restore.Operation {
		return clustertest.DecodeJSON[restore.Operation](t, cluster.MustRunAdmin("restore", emptyID, "--replace", "--yes", "--json"))
	}
	if operation := runRestore(); operation.SafetySnapshotID != "" {
		t.Fatalf("restore = %+v, expected no safety snapshot of a cluster that was never written", operation)
	}
	client := cluster.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Do(t.Context(), "TXN", "{job}enqueue:1", "SET", "job", "1").Err() })
	clustertest.WaitUntil(t, func() error { return client.Do(t.Context(), "TXN", "{job}finish:1", "DEL", "job").Err() })
	operation := runRestore()
	if operation.SafetySnapshotID == "" {
		t.Fatalf("restore = %+v, expected a safety snapshot with the ids", operation)
	}
	lines := cluster.MustRun("feed", "--repository", cluster.Repository, "--from", emptyID, "--to", operation.SafetySnapshotID)
	if !bytes.Contains(lines, []byte("enqueue:1")) || !bytes.Contains(lines, []byte("finish:1")) {
		t.Errorf("lines = %s, expected the ids enqueue:1 and finish:1", lines)
	}
}

// restoreOverIDs restores a snapshot of source into target, after a transaction that leaves target without keys.
func restoreOverIDs(t *testing.T, source, target *clustertest.Cluster) restore.Operation {
	sourceID, client := source.MustCreateSnapshot().ID, target.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Do(t.Context(), "TXN", "{job}finish:1", "DEL", "job").Err() })
	return clustertest.DecodeJSON[restore.Operation](t, target.MustRunAdmin("restore", sourceID, "--repository", source.Repository, "--yes", "--json"))
}

func TestNewClusterWithIDsTakesOverTheRetentionOfItsSource(t *testing.T) {
	t.Parallel()
	source, target := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.Start(t, devcluster.Options{NodeCount: 1})
	source.MustRunAdmin("snapshot", "retention", "--keep-daily", "4321")
	if operation := restoreOverIDs(t, source, target); operation.SafetySnapshotID == "" {
		t.Errorf("restore = %+v, expected a safety snapshot with the id", operation)
	}
	if retention := target.MustRunAdmin("snapshot", "retention", "--json"); !bytes.Contains(retention, []byte("4321")) {
		t.Errorf("retention = %s, expected the source's 4321 daily snapshots", retention)
	}
}

func TestNewClusterWithIDsRestoresInAnEncryptedRepository(t *testing.T) {
	t.Parallel()
	identity, err := age.GenerateX25519Identity()
	identityPath := filepath.Join(t.TempDir(), "identity.key")
	mustSucceed(t, errors.Join(err, os.WriteFile(identityPath, []byte(identity.String()+"\n"), 0o600)))
	environment := []string{"STILLPOINT_IDENTITY_FILE=" + identityPath}
	source := clustertest.Start(t, devcluster.Options{NodeCount: 1, Environment: environment, InitArguments: []string{"--recipient", identity.Recipient().String()}})
	writeKeys(t, source, map[string]string{"balance": "1"})
	source.MustCreateSnapshot()
	target := clustertest.Start(t, devcluster.Options{NodeCount: 1, Environment: environment, Repository: source.Repository})
	safetyID := restoreOverIDs(t, source, target).SafetySnapshotID
	if shown := target.MustRun("snapshot", "show", safetyID, "--repository", target.Repository, "--json"); !bytes.Contains(shown, []byte(identity.Recipient().String())) {
		t.Errorf("safety snapshot = %s, expected the recipient of the source", shown)
	}
}

func TestRestoreFromAnotherClusterSavesTheIDsOfAClusterWithoutKeys(t *testing.T) {
	t.Parallel()
	source, target := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.Start(t, devcluster.Options{NodeCount: 1})
	target.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	startID := target.MustCreateSnapshot().ID
	restoreOverIDs(t, source, target)
	if lines := target.MustRun("feed", "--repository", target.Repository, "--from", startID, "--to", target.MustCreateSnapshot().ID); !bytes.Contains(lines, []byte("finish:1")) {
		t.Errorf("lines = %s, expected the id finish:1", lines)
	}
}
