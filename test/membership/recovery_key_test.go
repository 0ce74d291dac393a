package membership

import (
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRecoveryIsRefusedIfItsNodeCannotDecryptTheCut(t *testing.T) {
	t.Parallel()
	c, keys := clustertest.Start(t, devcluster.Options{ReplicaCount: 1}), t.TempDir()
	c.MustRun("key", "generate", "encryption", "--dir", keys)
	c.MustRunAdmin("snapshot", "settings", "--recipient", filepath.Join(keys, "encryption.pub"))
	setPayment(t, c, "acknowledged")
	c.MustCreateSnapshot()
	c.FindLeader(paymentKey).Kill()
	_, err := c.RunAdmin(t.Context(), "shard", "recover", "--dry-run")
	requireFailure(t, err, 1, "--identity-file")
}
