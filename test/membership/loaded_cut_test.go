package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestFallbackToBeforeACutThatAnOlderRecoveryLoadedIsPartial(t *testing.T) {
	t.Parallel()
	r := startForRepeatedLoss(t)
	pattern := filepath.Join(r.Repository, "data", "*", "n5-*")
	intactPaths, _ := filepath.Glob(pattern)
	setAtomically(t, r.Cluster, "1", r.lostTags...)
	client := r.NewClient()
	for index := range 100 {
		r.Must(client.Set(t.Context(), fmt.Sprint("key:", index), "value", 0).Err()) // Each shard gets a new piece.
	}
	series, _, _ := strings.Cut(r.MustCreateSnapshot().ID, "-")
	killNodes(r.Cluster, 4)
	mustRecover(t, r.Cluster)
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		if !slices.Contains(intactPaths, path) {
			r.Must(os.Truncate(path, 1))
		}
	}
	_, err := r.RunAdmin(t.Context(), "snapshot", "scrub")
	requireFailure(t, err, 1, "damaged")
	r.restartFromCopies()
	killNodes(r.Cluster, 5)
	r.MustRunAdmin("shard", "recover", "--yes", "--accept-partial", "--source-cluster", series)
	if checkAtomicity(t, r.Cluster, r.lostTags...) == nil {
		t.Fatal("the transaction is whole or absent, expected the shards of node 5 to fall back to the first snapshot")
	}
	r.expectPartialCut(true)
}

func TestShardThatIsLoadedFromAFencedCutServes(t *testing.T) {
	t.Parallel()
	r := repeatedLoss{Cluster: clustertest.Start(t, devcluster.Options{ReplicaCount: 1, ShardCount: 1}, "faults"), t: t}
	r.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	r.pinShard(1, 1)
	setAtomically(t, r.Cluster, "1", "key")
	r.setFaultPoints(fault.Point{Name: "restore.coordinator.switch", Action: fault.ActionFail})
	_, err := r.RunAdmin(t.Context(), "restore", r.MustCreateSnapshot().ID, "--replace")
	requireFailure(t, err, 1, "restore.coordinator.switch")
	// Node 1 has ended the fence of this group once, and now loads the safety snapshot, which has it.
	r.pinShard(1, 3)
	killNodes(r.Cluster, 3)
	if shard := mustRecover(t, r.Cluster).Shards[0]; shard.Node != 1 {
		t.Fatalf("shard = %+v, expected it on node 1", shard)
	}
	r.Must(checkAtomicity(t, r.Cluster, "key"))
}
