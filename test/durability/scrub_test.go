package durability

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestScrubRepairsABlockThatNoClientReads(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{ServerArguments: func(int) []string { return []string{"--scrub-interval", "2s"} }})
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0") // Backup would read the block.
	client, node, value := cluster.NewClient(), cluster.Nodes()[0], make([]byte, 1000)
	for number := range 300 {
		_, _ = rand.Read(value)
		cluster.Must(client.Set(t.Context(), fmt.Sprint("{a}", number), value, 0).Err())
	}
	cluster.MustBecomeHealthy()
	cluster.Must(node.Terminate())
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "current", "engine", "*.sst"))
	cluster.Must(err)
	var damagedPath string
	var largest []byte
	for _, path := range paths {
		if contents, _ := os.ReadFile(path); len(contents) > len(largest) {
			damagedPath, largest = path, contents
		}
	}
	largest[len(largest)/2] ^= 1
	cluster.Must(os.WriteFile(damagedPath, largest, 0o600))

	id := node.ID()
	cluster.Must(node.Start())
	clustertest.WaitUntil(t, func() error {
		if _, err := os.Stat(damagedPath); err == nil {
			return fmt.Errorf("%s still exists", damagedPath)
		}
		return nil
	})
	cluster.MustBecomeHealthy()
	if count := cluster.MustReadMetric(node, "stillpoint_storage_damaged_replicas_total"); count != 1 || node.ID() != id {
		t.Fatalf("node %d had %v damaged replicas, expected node %d with 1", node.ID(), count, id)
	}
}
