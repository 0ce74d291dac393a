package snapshot_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestPruneKeepsTheObjectsOfMissingManifests(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	// Each snapshot replaces every value, so no later one needs its packs.
	var ids []string
	digests := map[string]string{}
	for _, value := range []string{"first", "other", "third", "final"} {
		c.writeKeys(0, seriesKeyCount, value)
		id := c.MustCreateSnapshot().ID
		ids, digests[id] = append(ids, id), c.MustVerifySnapshot(id).ContentDigest
	}
	moveManifests := func(source, destination string, ids []string) {
		for _, id := range ids {
			c.Must(os.Rename(filepath.Join(source, id+".manifest"), filepath.Join(destination, id+".manifest")))
		}
	}
	manifestDirectory, backupDirectory := filepath.Join(c.Repository, "snapshots"), filepath.Join(c.Repository, "..")
	moveManifests(manifestDirectory, backupDirectory, ids[1:3])
	c.expectCommandError(1, ids[2], "snapshot", "scrub")
	pruned := c.runDeletion("prune")
	moveManifests(backupDirectory, manifestDirectory, ids[1:3])
	c.MustRunAdmin("snapshot", "scrub")
	c.expectIntact(digests, ids...)
	if !slices.Equal(pruned.DamagedIDs, ids[1:3]) {
		t.Errorf("prune = %+v, expected it to report %s", pruned, ids[1:3])
	}

	moveManifests(manifestDirectory, backupDirectory, ids[2:3])
	c.runDeletion("delete", ids[2])
	c.waitUntilNoGarbage()
	c.expectIntact(digests, ids[0], ids[1], ids[3])
}
