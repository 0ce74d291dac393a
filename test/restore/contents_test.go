package restore_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRestoreFromACopiedRepositoryIntoOtherShapes(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 3, 12)
	ctx, client := clustertest.NewContext(t), source.NewClient()
	source.writeKeys("overwritten")
	source.Must(client.Set(ctx, "deleted", "x", 0).Err())
	source.MustCreateSnapshot()
	// The restored snapshot is incremental.
	source.writeKeys(snapshotValue)
	largeValue := make([]byte, 4<<20)
	_, _ = rand.Read(largeValue)
	source.Must(client.Del(ctx, "deleted").Err())
	source.Must(client.MSet(ctx, "", "").Err())
	source.Must(client.Set(ctx, "\x00\xff", largeValue, 0).Err())
	source.Must(client.Set(ctx, "expiring", "x", time.Hour).Err())
	expected := source.MustVerifySnapshot(source.MustCreateSnapshot().ID)
	source.KillNodes()
	repositoryCopy := filepath.Join(t.TempDir(), "copy")
	source.Must(os.CopyFS(repositoryCopy, os.DirFS(source.Repository)))
	source.Must(os.RemoveAll(source.Repository))

	for _, shape := range []struct{ nodeCount, shardCount int }{{5, 64}, {1, 1}, {4, 7}} {
		t.Run(fmt.Sprintf("%d nodes and %d shards", shape.nodeCount, shape.shardCount), func(t *testing.T) {
			target := startCluster(t, shape.nodeCount, shape.shardCount)
			operation := target.mustRestore("latest", "--repository", repositoryCopy)
			if operation.SnapshotID != expected.ID || operation.KeyCount != keyCount+3 || operation.StagedPercent != 100 || operation.SafetySnapshotID != "" {
				t.Fatalf("restore = %+v, expected %d keys of snapshot %s and no safety snapshot", operation, keyCount+3, expected.ID)
			}
			client := target.NewClient()
			if value, err := client.Get(t.Context(), "\x00\xff").Bytes(); !bytes.Equal(value, largeValue) {
				t.Fatalf("large value has %d bytes, error %v", len(value), err)
			}
			if remaining, err := client.TTL(t.Context(), "expiring").Result(); remaining < 50*time.Minute || remaining > time.Hour {
				t.Fatalf("TTL = %v, %v; expected just under an hour", remaining, err)
			}
			// The restored state must be durable without any write that follows it.
			target.KillNodes()
			target.Must(target.StartNodes())
			target.MustBecomeHealthy()
			if actual := target.MustVerifySnapshot(target.MustCreateSnapshot().ID); actual.ContentDigest != expected.ContentDigest {
				t.Fatalf("contents after the restore = %+v, expected %+v", actual, expected)
			}
			// A follower's copy serves after a failover.
			if shape.nodeCount > 1 {
				target.FindLeader(formatKey(0)).Kill()
			}
			target.expectKeys(snapshotValue)
		})
	}
}

func TestRefusalsAndDryRunChangeNothing(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	cluster.expectRefusal("--replace", snapshotID)
	cluster.expectRefusal("--replace", snapshotID, "--dry-run")
	cluster.expectRefusal("not found", snapshotID[:len(snapshotID)-2]+"99", "--replace")
	cluster.expectRefusal("read repository", "latest", "--replace", "--repository", t.TempDir())
	if operation := cluster.mustRestore(snapshotID, "--replace", "--dry-run"); operation.KeyCount != keyCount || !operation.FenceTime.IsZero() {
		t.Fatalf("dry run = %+v, expected %d keys and no fence", operation, keyCount)
	}

	packPath := cluster.findLargestPack(snapshotID)
	pack, err := os.ReadFile(packPath)
	cluster.Must(err)
	pack[len(pack)/2] ^= 1
	cluster.Must(os.WriteFile(packPath, pack, 0o600))
	cluster.expectRefusal("corrupt", snapshotID, "--replace", "--dry-run")
	cluster.expectRefusal("corrupt", snapshotID, "--replace")
	cluster.Must(os.Remove(packPath))
	cluster.expectRefusal(filepath.Base(packPath), snapshotID, "--replace")

	for _, operation := range clustertest.DecodeJSON[[]restore.Operation](t, cluster.MustRunAdmin("restore", "history", "--json")) {
		if !operation.FenceTime.IsZero() {
			t.Errorf("restore %d fenced the shards: %+v", operation.ID, operation)
		}
	}
	cluster.expectKeys(liveValue)
}

func TestKeyWrittenDuringStagingIsNotDiscarded(t *testing.T) {
	source, snapshotID := startWithSnapshot(t, 1)
	target := startCluster(t, 3, 10)
	node := target.Nodes()[0]
	waitUntilBlocked := target.blockAt(node, fault.Point{Name: "restore.member.install"})
	operation, err := restore.Start(t.Context(), target.newAdminClient(), restore.Request{SnapshotID: snapshotID, Repository: source.Repository})
	target.Must(err)
	waitUntilBlocked()
	target.writeKeys(liveValue)
	target.SetFaultPoints(node)
	operation = target.waitForState(operation, restore.StateFailed)
	if !strings.Contains(operation.Reason, "--replace") {
		t.Fatalf("reason = %q, expected a mention of --replace", operation.Reason)
	}
	target.expectKeys(liveValue)
}

func TestEveryAcknowledgedWriteIsInTheSafetySnapshotOrTheRestoredCluster(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 4)
	cluster.watchForMixedContents()
	client := cluster.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 2 })
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	var acknowledgedKeys sync.Map
	var acknowledgedCount atomic.Int64
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				if key := fmt.Sprintf("new:%d:%d", writer, sequence); client.Set(ctx, key, "x", 0).Err() == nil {
					acknowledgedKeys.Store(key, true)
					acknowledgedCount.Add(1)
				}
			}
		})
	}
	waitForWrites := func() {
		expectedCount := acknowledgedCount.Load() + 200
		clustertest.WaitUntil(t, func() error {
			if count := acknowledgedCount.Load(); count < expectedCount {
				return fmt.Errorf("%d writes are acknowledged, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	waitForWrites()
	operation := cluster.mustRestore(snapshotID, "--replace")
	waitForWrites()
	stopWriters()
	writers.Wait()
	cluster.expectKeys(snapshotValue)

	var foundCounts [2]int
	for index, id := range []string{operation.SafetySnapshotID, cluster.MustCreateSnapshot().ID} {
		for line := range bytes.Lines(cluster.MustRun("snapshot", "dump", id, "--repository", cluster.Repository, "--prefix", "new:")) {
			acknowledgedKeys.Delete(clustertest.DecodeJSON[struct{ Key string }](t, line).Key)
			foundCounts[index]++
		}
	}
	for key := range acknowledgedKeys.Range {
		t.Fatalf("acknowledged key %s is in neither snapshot", key)
	}
	if foundCounts[0] < 200 || client.Exists(t.Context(), "new:0:0").Val() != 0 {
		t.Fatalf("the snapshots have %v new keys, expected those from before the restore in the first only", foundCounts)
	}
}

func TestSafetySnapshotUndoesARestore(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	first := cluster.mustRestore(snapshotID, "--replace")
	cluster.expectKeys(snapshotValue)
	if second := cluster.mustRestore(first.SafetySnapshotID, "--replace", "--safety-snapshot", "never"); second.SafetySnapshotID != "" {
		t.Fatalf("safety snapshot %s was taken, expected none", second.SafetySnapshotID)
	}
	cluster.expectKeys(liveValue)
}

func TestLargeRestoreExportsMostOfTheReplacedContentsBeforeTheFence(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 4)
	client, value := cluster.NewClient(), make([]byte, 1<<20)
	_, _ = rand.Read(value)
	for index := range 70 {
		cluster.Must(client.Set(t.Context(), formatKey(index), value, 0).Err())
	}
	snapshotID := cluster.MustCreateSnapshot().ID
	// The generation that this creates has no snapshot to build on.
	cluster.mustRestore(snapshotID, "--replace", "--safety-snapshot", "never")
	operation := cluster.mustRestore(snapshotID, "--replace")
	attempts, err := snapshot.GetHistory(t.Context(), cluster.newAdminClient())
	cluster.Must(err)
	listed, err := cluster.RunOnRepository(t.Context(), "snapshot", "list")
	if cluster.Must(err); attempts[len(attempts)-1].ID != operation.SafetySnapshotID || strings.Count(string(listed), "manual") != 1 {
		t.Fatalf("history = %+v and list = %s, expected one manual snapshot, and last the safety snapshot %s", attempts, listed, operation.SafetySnapshotID)
	}
	shown, err := cluster.RunOnRepository(t.Context(), "snapshot", "show", operation.SafetySnapshotID, "--json")
	cluster.Must(err)
	if newBytes := clustertest.DecodeJSON[map[string]any](t, shown)["new_bytes"].(float64); newBytes > 1<<20 {
		t.Fatalf("the safety snapshot wrote %.0f bytes, expected at most 1 MiB", newBytes)
	}
	if keyCount := cluster.MustVerifySnapshot(operation.SafetySnapshotID).KeyCount; keyCount != 70 {
		t.Fatalf("the safety snapshot has %d keys, expected 70", keyCount)
	}
}

func TestTransactionIDsSurviveARestore(t *testing.T) {
	source, snapshotID := startWithSnapshot(t, 3)
	// The source's generation then exceeds the target's.
	source.mustRestore(snapshotID, "--replace")
	source.mustRestore(snapshotID, "--replace")
	transfer := func(cluster testCluster, id string) error {
		return cluster.NewClient().Do(t.Context(), "TXN", id, "IFGE", "payer", 10, "INCRBY", "payer", -10, "INCRBY", "payee", 10).Err()
	}
	if err := transfer(source, "refused"); err == nil || !strings.HasPrefix(err.Error(), "GUARDFAILED") {
		t.Fatalf("transfer without funds = %v, expected GUARDFAILED", err)
	}
	source.Must(source.NewClient().Set(t.Context(), "payer", 100, 0).Err())
	source.Must(transfer(source, "paid"))
	snapshotID = source.MustCreateSnapshot().ID

	target := startCluster(t, 3, 23)
	if operation := target.mustRestore(snapshotID, "--repository", source.Repository); operation.Generation != 4 {
		t.Fatalf("generation = %d, expected 4, which is above the snapshot's", operation.Generation)
	}
	target.Must(transfer(target, "paid"))
	if err := transfer(target, "refused"); err == nil || !strings.HasPrefix(err.Error(), "GUARDFAILED") {
		t.Fatalf("resent refused transfer = %v, expected its first outcome", err)
	}
	target.Must(transfer(target, "new"))
	if balance, err := target.NewClient().Get(t.Context(), "payee").Int(); balance != 20 {
		t.Fatalf("payee = %d, %v; expected 20 from two transfers", balance, err)
	}
}
