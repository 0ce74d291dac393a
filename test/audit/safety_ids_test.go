package audit

import (
	"bytes"
	"testing"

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
