package audit

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRestoreNamesARecipientThatTheClusterLacks(t *testing.T) {
	t.Parallel()
	operator, auditor := t.TempDir(), t.TempDir()
	for _, directory := range []string{operator, auditor} {
		_, err := devcluster.RunCommand(t.Context(), clustertest.BuildBinary(t), nil, "key", "generate", "--dir", directory)
		mustSucceed(t, err)
	}
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ServerArguments: func(int) []string {
		return []string{"--identity-file", filepath.Join(operator, "encryption.key")}
	}})
	settings, auditorPath := []string{"snapshot", "settings", "--recipient", filepath.Join(operator, "encryption.pub")}, filepath.Join(auditor, "encryption.pub")
	cluster.MustRunAdmin(append(settings, "--recipient", auditorPath)...)
	writeKeys(t, cluster, generateAccounts("acct:", 10))
	id := cluster.MustCreateSnapshot().ID
	cluster.MustRunAdmin(settings...)
	recipient, err := os.ReadFile(auditorPath)
	mustSucceed(t, err)
	if output := cluster.MustRunAdmin("restore", id, "--replace", "--dry-run", "--json"); !bytes.Contains(output, append(bytes.TrimSpace(recipient), " is not one"...)) {
		t.Errorf("restore = %s, expected a warning that names %s", output, recipient)
	}
}
