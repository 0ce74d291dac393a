//go:build external

package clients

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// writeMixedLoad produces every kind of record and of effect. The replies do not matter, because
// the test compares two readers of the same snapshot.
func writeMixedLoad(ctx context.Context, client *redis.ClusterClient, worker int) {
	random := rand.New(rand.NewPCG(uint64(worker), 0))
	selectKey := func(prefix string) string { return fmt.Sprint(prefix, random.IntN(500)) }
	for sequence := 0; ctx.Err() == nil; sequence++ {
		id := fmt.Sprintf("%d:%d", worker, sequence)
		switch random.IntN(8) {
		case 0:
			client.Do(ctx, "SET", selectKey("session:"), id, "PX", 1+random.IntN(500))
		case 1:
			client.Do(ctx, "EXPIRE", selectKey("acct:"), 3600)
		case 2:
			client.Do(ctx, "DEL", selectKey("static:"))
		case 3:
			client.Do(ctx, "SET", selectKey("{}{\xff\x00}"), "")
		default:
			payer := selectKey("acct:")
			client.Do(ctx, "TXN", id, "IFGE", payer, -1000, "INCRBY", payer, -7, "INCRBY", selectKey("acct:"), 7, "IFGE", selectKey("limit:"), 0,
				"IFABSENT", "lock:"+id, "SET", selectKey("note:"), id, "DEL", selectKey("note:"))
		}
	}
}

func TestPythonReaderComputesSameDigest(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	client := cluster.NewClient()
	pipeline := client.Pipeline()
	for index := range 10_000 {
		pipeline.Set(t.Context(), fmt.Sprint("static:", index), strings.Repeat(fmt.Sprint(index), 100), 0)
	}
	_, err := pipeline.Exec(t.Context())
	cluster.Must(err)
	var workers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer func() { cancel(); workers.Wait() }()
	for worker := range 32 {
		workers.Go(func() { writeMixedLoad(ctx, client, worker) })
	}

	runReader := func(id string) ([]byte, error) { return runPythonReader(t, cluster.Repository, id) }
	type summary struct {
		devcluster.Verification
		CommittedIntentCount int `json:"committed_intent_count"`
		IgnoredIntentCount   int `json:"ignored_intent_count"`
	}
	var snapshot devcluster.Snapshot
	var committedCount, ignoredCount, incrementalCount int
	for index := 0; index < 6 || committedCount == 0 || ignoredCount == 0 || incrementalCount == 0; index++ {
		if index == 30 {
			t.Fatalf("%d committed intents, %d ignored intents and %d incremental snapshots, expected some of each", committedCount, ignoredCount, incrementalCount)
		}
		snapshot = cluster.MustCreateSnapshot()
		output, err := runReader(snapshot.ID)
		cluster.Must(err)
		actual := clustertest.DecodeJSON[summary](t, output)
		if expected := cluster.MustVerifySnapshot(snapshot.ID); actual.Verification != expected {
			t.Fatalf("the Python reader computed %+v, expected %+v", actual.Verification, expected)
		}
		committedCount += actual.CommittedIntentCount
		ignoredCount += actual.IgnoredIntentCount
		if hasBase(t, cluster, snapshot.ID) {
			incrementalCount++
		}
	}
	t.Logf("%d committed intents, %d ignored intents, %d incremental snapshots", committedCount, ignoredCount, incrementalCount)

	paths, _ := filepath.Glob(filepath.Join(cluster.Repository, "data", snapshot.ID, "*"))
	for _, path := range paths {
		if !strings.HasPrefix(filepath.Base(path), "shards") {
			data, err := os.ReadFile(path)
			cluster.Must(err)
			data[len(data)/2] ^= 1
			cluster.Must(os.Remove(path))
			cluster.Must(os.WriteFile(path, data, 0o600))
		}
	}
	if _, err := runReader(snapshot.ID); err == nil || !strings.Contains(err.Error(), "does not have the hash") {
		t.Fatalf("error for altered packs = %v, expected a hash mismatch", err)
	}
}

func hasBase(t *testing.T, cluster *clustertest.Cluster, id string) bool {
	source, err := repository.Open(t.Context(), cluster.Repository, repository.Options{})
	cluster.Must(err)
	manifest, err := repository.NewSelector(source).Resolve(t.Context(), id, "")
	cluster.Must(err)
	shards, err := source.ReadShards(t.Context(), manifest)
	cluster.Must(err)
	return slices.ContainsFunc(shards, func(shard repository.Shard) bool { return len(shard.Pieces) > 1 })
}

func runPythonReader(t *testing.T, directory, selector string, flags ...string) ([]byte, error) {
	script := filepath.Join(clustertest.FindModuleRoot(t), "tools", "read_snapshot.py")
	return devcluster.RunCommand(clustertest.NewContext(t), findPython(), nil, append([]string{script, directory, selector}, flags...)...)
}

func TestPythonReaderAgreesOnFormat1AndOnEachCaseOfTheRecoveryRule(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	target, err := repository.Open(t.Context(), directory, repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	builder := contentstest.NewBuilder(t, target, "c", 64)
	builder.Kind = repository.KindPoint
	builder.AddStagedTransactions()
	for index := range 20 {
		builder.CutTime = time.Date(2027, 1, 1, 0, 0, 0, index, time.UTC)
		builder.Set("counter", fmt.Sprint(index), 0)
		builder.Set("overdue", "v", 1<<60)
		builder.SetCutClock(int64(index/18) << 60)
		builder.Publish()
	}
	salvageDirectory := t.TempDir()
	target, err = repository.Open(t.Context(), salvageDirectory, repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	salvage := contentstest.NewBuilder(t, target, "c"+repository.SalvageSuffix, 64)
	salvage.AddStagedTransactions()
	publishCounted := func(clusterID string, isPartial bool) string {
		counted := contentstest.NewBuilder(t, target, clusterID, 64)
		counted.TransactionChecksum = new(counted.AddCountedTransactions(isPartial))
		return counted.Publish()
	}
	type summary struct {
		devcluster.Verification
		HasWholeTransactions bool `json:"has_whole_transactions"`
	}
	fixture := filepath.Join(clustertest.FindModuleRoot(t), "test/formats/testdata/0.1.0/repository")
	for selector, directory := range map[string]string{
		"@2027-01-01T01:00:00.000000017+01:00": directory, "@now": directory, salvage.Publish(): salvageDirectory, "jrl3cisb2qun-000004": fixture,
		publishCounted("whole", false): salvageDirectory, publishCounted("partial", true): salvageDirectory,
	} {
		actual, readerErr := runPythonReader(t, directory, selector)
		binary := clustertest.BuildBinary(t)
		expected, err := devcluster.RunCommand(clustertest.NewContext(t), binary, nil, "snapshot", "verify", selector, "--repository", directory, "--json", "--allow-partial")
		if err := errors.Join(readerErr, err); err != nil {
			t.Fatal(err)
		}
		if clustertest.DecodeJSON[summary](t, actual) != clustertest.DecodeJSON[summary](t, expected) {
			t.Errorf("%s: the Python reader computed %s, expected %s", selector, actual, expected)
		}
	}
}

func TestPythonReaderReadsCutsWhoseShardsHaveReplacedAnInheritedBase(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2})
	client := cluster.NewClient()
	createSnapshot := func() string {
		pipeline := client.Pipeline()
		for index := range 1000 {
			pipeline.Set(t.Context(), fmt.Sprint("key:", index), strings.Repeat(fmt.Sprint(rand.Uint64()), 50), 0)
		}
		_, err := pipeline.Exec(t.Context())
		cluster.Must(err)
		return cluster.MustCreateSnapshot().ID
	}
	cluster.MustRunAdmin("restore", createSnapshot(), "--replace")
	cluster.MustBecomeHealthy()
	for range 6 {
		id := createSnapshot()
		output, err := runPythonReader(t, cluster.Repository, id)
		cluster.Must(err)
		if actual, expected := clustertest.DecodeJSON[devcluster.Verification](t, output), cluster.MustVerifySnapshot(id); actual != expected {
			t.Fatalf("the Python reader computed %+v, expected %+v", actual, expected)
		}
	}
}
