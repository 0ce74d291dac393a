package restore_test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The first block of one shard is damaged, so that it counts as lost. The other shard serves, because only the salvage copy reads its damaged block.
func TestRepeatedRestoreDumpsADamagedSoleReplicaThatStillServed(t *testing.T) {
	t.Parallel()
	cluster := testCluster{clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2, ReplicaCount: 1}), t}
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	emptyID, node, values := cluster.MustCreateSnapshot().ID, cluster.Nodes()[0], map[string][]byte{}
	pipeline := cluster.NewClient().Pipeline()
	for index := range 400 {
		key, value := fmt.Sprintf("{%c}%03d", 'a'+index/200, index%200), make([]byte, 1000)
		_, _ = rand.Read(value) // It never fails.
		values[key] = value
		pipeline.Set(t.Context(), key, value, 0)
	}
	_, err := pipeline.Exec(t.Context())
	cluster.Must(err)
	cluster.Must(node.Terminate())
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "current", "engine", "*.sst"))
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		cluster.Must(err)
		for _, key := range [...]string{"{a}000", "{b}100"} {
			if offset := bytes.Index(contents, values[key][500:516]); offset >= 0 {
				contents[offset] ^= 1
			}
		}
		cluster.Must(os.WriteFile(path, contents, 0o600))
	}
	cluster.Must(node.Start())
	client := cluster.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Get(t.Context(), "{b}199").Err() })

	if _, err := cluster.RunAdmin(t.Context(), "restore", emptyID, "--replace", "--yes"); err == nil || !strings.Contains(err.Error(), "has stopped; run the restore again") {
		t.Errorf("error of the first restore = %v, expected it to stop the damaged replica", err)
	}
	cluster.MustRunAdmin("restore", emptyID, "--replace", "--yes")
	clustertest.WaitUntil(t, func() error {
		for _, key := range [...]string{"{a}199", "{b}000", "{b}199"} {
			if count := cluster.countDumpedValues(node, base64.StdEncoding.EncodeToString(values[key])); count == 0 {
				return fmt.Errorf("no dump has the value of %s", key)
			}
		}
		return nil
	})
}
