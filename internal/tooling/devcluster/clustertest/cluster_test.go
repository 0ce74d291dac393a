package clustertest

import (
	"os"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestTemporaryDirectoryIsNotRemovedWhileTheServersRun(t *testing.T) {
	c := Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	var directory string
	t.Cleanup(func() {
		if _, err := os.Stat(directory); err != nil && c.Nodes()[0].IsRunning() {
			t.Errorf("the server outlives the temporary directory: %v", err)
		}
	})
	directory = t.TempDir()
}
