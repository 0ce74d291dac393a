package restore_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// writeLargeValues stores mebibytes of incompressible data.
func (c testCluster) writeLargeValues(mebibytes int) {
	client, value := c.NewClient(), make([]byte, 256<<10)
	defer func() { _ = client.Close() }()
	for index := range 4 * mebibytes {
		_, _ = rand.Read(value) // It never returns an error.
		clustertest.WaitUntil(c.t, func() error { return client.Set(c.t.Context(), fmt.Sprint("large:", index), value, 0).Err() })
	}
}

func (c testCluster) countUploadedBytes() (total float64) {
	for _, node := range c.Nodes() {
		total += c.MustReadMetric(node, "stillpoint_export_uploaded_bytes_total")
	}
	return total
}

// expectSameSnapshot takes a snapshot, and returns its id if it has the content digest of expectedID in source.
func (c testCluster) expectSameSnapshot(source testCluster, expectedID string) string {
	c.t.Helper()
	id := c.MustCreateSnapshot().ID
	if actual, expected := c.MustVerifySnapshot(id), source.MustVerifySnapshot(expectedID); actual.ContentDigest != expected.ContentDigest {
		c.t.Fatalf("verification = %+v, expected the contents of %+v", actual, expected)
	}
	return id
}

func TestCutsAfterRestoresInPlaceInheritTheDataOfDeletedSnapshots(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 10)
	// After a recovery point during the load, merges would upload the rest again, and count as uploads of the restores.
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	cluster.writeKeys(snapshotValue)
	cluster.writeLargeValues(8)
	firstID := cluster.MustCreateSnapshot().ID
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "5s")
	basePath, initialBytes := cluster.findLargestPack(firstID), cluster.countUploadedBytes()
	ids := []string{firstID}
	for range 2 {
		cluster.writeKeys(liveValue)
		operation := cluster.mustRestore(ids[len(ids)-1], "--replace")
		ids = append(ids, operation.SafetySnapshotID, cluster.expectSameSnapshot(cluster, firstID))
	}
	if uploadedBytes := cluster.countUploadedBytes() - initialBytes; uploadedBytes > initialBytes/20 {
		t.Errorf("two restores uploaded %.0f bytes, expected at most 5%% of %.0f", uploadedBytes, initialBytes)
	}

	lastID := ids[len(ids)-1]
	cluster.MustRunAdmin("snapshot", "retention", "--recovery-window", "1s")
	cluster.MustRunAdmin(append([]string{"snapshot", "delete"}, ids[:len(ids)-1]...)...)
	cluster.MustRunAdmin("snapshot", "prune")
	cluster.MustVerifySnapshot(lastID)
	clustertest.WaitUntil(t, func() error { return cluster.CheckReferences(t.Context()) })

	// The scrub finds damage in an ancestor, and later cuts no longer need it.
	cluster.Must(os.Truncate(basePath, 1))
	if output, err := cluster.RunAdmin(t.Context(), "snapshot", "scrub", "--json"); err == nil || !strings.Contains(string(output), lastID) {
		t.Fatalf("scrub = %s with error %v, expected damage in %s", output, err, lastID)
	}
	cluster.MustVerifySnapshot(cluster.MustCreateSnapshot().ID)
}

func TestRestoreIntoAnotherClusterUploadsTheBasesDuringStaging(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1, 3), startCluster(t, 1, 5)
	source.writeLargeValues(66)
	id := source.MustCreateSnapshot().ID
	target.mustRestore(id, "--repository", source.Repository)
	store, err := repository.Open(t.Context(), target.Repository, repository.Options{})
	target.Must(err)
	manifest, err := store.ReadManifest(t.Context(), target.expectSameSnapshot(source, id))
	target.Must(err)
	target.Must(store.VisitShards(t.Context(), manifest, func(shard repository.Shard) error {
		if index := shard.Pieces[0].AppliedIndex; index != repository.StagedIndex {
			return fmt.Errorf("the base of shard %d has index %d, expected that of the staged state", shard.ID, index)
		}
		return nil
	}))
}
