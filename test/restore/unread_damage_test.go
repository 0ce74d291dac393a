package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// flipBit replaces the file at path, so that its other links stay intact. It skips a file that is small or has expired.
func flipBit(path string) {
	if contents, err := os.ReadFile(path); err == nil && len(contents) > 256<<10 && os.Remove(path) == nil {
		contents[len(contents)/2] ^= 1
		_ = os.WriteFile(path, contents, 0o600)
	}
}

// startWithCheckpoints returns a snapshot with the bases of mebibytes, and one that follows a checkpoint of each node.
func startWithCheckpoints(t *testing.T, nodeCount, mebibytes int) (cluster testCluster, baseID, snapshotID string) {
	cluster = startCluster(t, nodeCount, 2)
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	cluster.writeLargeValues(mebibytes)
	baseID = cluster.MustCreateSnapshot().ID
	cluster.waitForNewCheckpoints()
	return cluster, baseID, cluster.MustCreateSnapshot().ID
}

func TestOnlyReplicaIsStagedFromTheRepositoryIfItsLargeCheckpointIsDamaged(t *testing.T) {
	t.Parallel()
	cluster, _, id := startWithCheckpoints(t, 1, 40)
	for _, path := range listCheckpointFiles(cluster.Nodes()[0], "*.sst") {
		flipBit(path)
	}
	if operation := cluster.mustRestore(id, "--replace"); operation.KeyCount != 160 || operation.CheckpointReplicaCount != 0 {
		t.Fatalf("progress = %+v, expected 160 keys and no replica from a checkpoint", operation.Progress)
	}
	cluster.expectLargeValues(160)
}

func (c testCluster) expectLargeValues(keyCount int) {
	client := c.NewClient()
	for index := range keyCount {
		clustertest.WaitUntil(c.t, func() error { return client.Get(c.t.Context(), fmt.Sprint("large:", index)).Err() })
	}
}

func TestUnreadDamageOfALargeCheckpointIsRepairedWithoutARead(t *testing.T) {
	t.Parallel()
	cluster, _, id := startWithCheckpoints(t, 3, 40)
	node := cluster.Nodes()[0]
	for _, path := range listCheckpointFiles(node, "*.sst") {
		flipBit(path)
	}
	if operation := cluster.mustRestore(id, "--replace"); operation.KeyCount != restore.UnknownKeyCount {
		t.Errorf("progress = %+v, expected an unknown key count", operation.Progress)
	}
	clustertest.WaitUntil(t, func() error { // The marker follows the repair.
		markers, _ := filepath.Glob(filepath.Join(node.DataDirectory, "current", "engine", "generations", "*", "scrubbed"))
		if damagedCount := cluster.MustReadMetric(node, "stillpoint_storage_damaged_replicas_total"); damagedCount < 2 || len(markers) == 0 {
			return fmt.Errorf("damaged replica count = %v with markers %v, expected 2 with a marker", damagedCount, markers)
		}
		return nil
	})
	cluster.expectLargeValues(160)
}

func TestRecoveryPointsStopSharingTheDamageOfARestoredCut(t *testing.T) {
	t.Parallel()
	for name, scrubInterval := range map[string]string{"daily scrub": "24h", "no scrub": "0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, baseID, id := startWithCheckpoints(t, 1, 8)
			cluster.MustRunAdmin("snapshot", "settings", "--scrub-interval", scrubInterval)
			flipBit(cluster.findLargestPack(baseID))
			cluster.mustRestore(id, "--replace", "--safety-snapshot", "never")
			cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
			clustertest.WaitUntil(t, func() error {
				_, err := cluster.Run(t.Context(), "snapshot", "verify", "@now", "--repository", cluster.Repository)
				return err
			})
		})
	}
}
