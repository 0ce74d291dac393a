// Package formats tests that the current code reads what earlier releases stored. Each directory
// in testdata was written by generate_test.go with the release that it is named after.
package formats

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const (
	archiveName     = "data.tar.gz"
	expectationName = "expected.json"
	shardCount      = 4
)

type entry struct {
	Value     string    `json:"value"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// expectation is what the clients of the fixture's cluster were told, not what was read back.
type expectation struct {
	Snapshots []expectedSnapshot `json:"snapshots"`
	Final     state              `json:"final"`
}

type expectedSnapshot struct {
	devcluster.Verification
	state
}

type state struct {
	Entries map[string]entry `json:"entries"`
	// TransferCount is the number of ids, from pay:0, that have committed.
	TransferCount int `json:"transfer_count"`
}

func formatTransfer(index int) []any {
	return []any{"TXN", fmt.Sprint("pay:", index), "IFGE", "acct:payer", 1, "INCRBY", "acct:payer", -1, "INCRBY", "acct:payee", 1}
}

func runOnFixtures(t *testing.T, check func(t *testing.T, directory string, expected expectation)) {
	t.Parallel()
	paths, _ := filepath.Glob(filepath.Join("testdata", "*", expectationName))
	if len(paths) == 0 {
		t.Fatal("testdata has no fixture")
	}
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			data, err := os.ReadFile(path)
			mustSucceed(t, err)
			directory, err := filepath.Abs(filepath.Dir(path))
			mustSucceed(t, err)
			check(t, directory, clustertest.DecodeJSON[expectation](t, data))
		})
	}
}

func TestDataDirectoryOpens(t *testing.T) {
	runOnFixtures(t, func(t *testing.T, directory string, expected expectation) {
		// The coordinator creates the empty directory of its repository.
		t.Cleanup(func() { _ = os.Remove(generatorRepository) })
		cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, SkipInit: true, Environment: []string{clustertest.ShortMoveDelay}}, "faults")
		node := cluster.Nodes()[0]
		node.Kill()
		mustSucceed(t, os.RemoveAll(node.DataDirectory))
		extractArchive(t, filepath.Join(directory, archiveName), node.DataDirectory)
		// The fixture has no stored name, and was written at other ports.
		if _, err := cluster.Run(clustertest.NewContext(t), node.Command[1:]...); err == nil || !strings.Contains(err.Error(), "stillpoint node adopt") {
			t.Fatalf("error of the server = %v, expected a refusal that names `node adopt`", err)
		}
		cluster.MustRun("node", "adopt", "--data-dir", node.DataDirectory)
		mustSucceed(t, node.Start())
		cluster.MustBecomeHealthy()
		expectState(t, cluster, expected.Final)
		history := clustertest.DecodeJSON[[]devcluster.Snapshot](t, cluster.MustRunAdmin("snapshot", "history", "--json"))
		if len(history) == 0 || history[len(history)-1].ID != expected.Snapshots[len(expected.Snapshots)-1].ID {
			t.Errorf("history = %+v, expected it to end with the fixture's last snapshot", history)
		}
	})
}

func TestRepositoryIsVerifiedAndRestored(t *testing.T) {
	runOnFixtures(t, func(t *testing.T, directory string, expected expectation) {
		cluster := clustertest.Start(t, devcluster.Options{ShardCount: shardCount + 3})
		source := []string{"--repository", filepath.Join(directory, "repository"), "--public-key", filepath.Join(directory, "signing.pub")}
		for _, snapshot := range expected.Snapshots {
			output := cluster.MustRun(append([]string{"snapshot", "verify", snapshot.ID, "--json"}, source...)...)
			if actual := clustertest.DecodeJSON[devcluster.Verification](t, output); actual != snapshot.Verification {
				t.Errorf("verification = %+v, expected %+v", actual, snapshot.Verification)
			}
			cluster.MustRunAdmin(append([]string{"restore", snapshot.ID, "--replace", "--safety-snapshot", "never"}, source...)...)
			expectState(t, cluster, snapshot.state)
			dumped := map[string]entry{}
			for line := range bytes.Lines(cluster.MustRun("snapshot", "dump", cluster.MustCreateSnapshot().ID, "--repository", cluster.Repository)) {
				dumped[clustertest.DecodeJSON[struct{ Key string }](t, line).Key] = clustertest.DecodeJSON[entry](t, line)
			}
			if !maps.EqualFunc(dumped, snapshot.Entries, func(a, b entry) bool { return a.Value == b.Value && a.ExpiresAt.Equal(b.ExpiresAt) }) {
				t.Errorf("the %d keys restored from %s differ from the expected %d", len(dumped), snapshot.ID, len(snapshot.Entries))
			}
		}
	})
}

// expectState resends every committed transfer, which must change nothing, and then reads all keys.
func expectState(t *testing.T, cluster *clustertest.Cluster, expected state) {
	t.Helper()
	ctx, client := clustertest.NewContext(t), cluster.NewClient()
	for index := range expected.TransferCount {
		mustSucceed(t, client.Do(ctx, formatTransfer(index)...).Err())
	}
	for key, stored := range expected.Entries {
		value, timeToLive := client.Get(ctx, key), client.TTL(ctx, key)
		if value.Val() != stored.Value || value.Err() != nil || (timeToLive.Val() > 0) == stored.ExpiresAt.IsZero() {
			t.Fatalf("%v, %v; expected %+v", value, timeToLive, stored)
		}
	}
	if err := client.Get(ctx, "expired").Err(); err != redis.Nil { //nolint:errorlint // go-redis returns it unwrapped.
		t.Errorf("error of GET expired = %v, expected a missing key", err)
	}
	if count, err := client.DBSize(ctx).Result(); err != nil || int(count) != len(expected.Entries) {
		t.Errorf("key count = %d, %v; expected %d", count, err, len(expected.Entries))
	}
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
