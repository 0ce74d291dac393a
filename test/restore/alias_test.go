package restore_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRestoreUsesCheckpointsUnderAnAliasOfTheRepository(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 2)
	cluster.writeKeys(strings.Repeat(rand.Text(), 40)) // Large bases are not replaced during the test.
	cluster.MustCreateSnapshot()
	cluster.waitForNewCheckpoints()
	alias := filepath.Join(t.TempDir(), "alias")
	cluster.Must(os.Symlink(cluster.Repository, alias))
	if operation := cluster.mustRestore(cluster.MustCreateSnapshot().ID, "--replace", "--repository", alias); operation.CheckpointReplicaCount == 0 {
		t.Errorf("operation = %+v, expected replicas from checkpoints", operation)
	}
}
