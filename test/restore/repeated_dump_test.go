package restore_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestDumpAfterARestartLeavesTheEarlierDump(t *testing.T) {
	cluster, _, _ := restoreOverDamagedKeptFiles(t)
	node := cluster.Nodes()[0]
	waitForDumps := func(expectedCount int) {
		clustertest.WaitUntil(t, func() error {
			log, err := os.ReadFile(node.LogPath)
			if count := bytes.Count(log, []byte("saved only a part of a kept replica")); err == nil && count < expectedCount {
				err = fmt.Errorf("the log has %d dumps, expected %d", count, expectedCount)
			}
			return err
		})
	}
	cluster.setVerificationFault(false)
	waitForDumps(1)
	pattern := filepath.Join(node.DataDirectory, "replaced", "shard-*")
	paths, _ := filepath.Glob(pattern)
	expected, err := os.ReadFile(paths[0])
	cluster.Must(err)

	node.Kill()
	tablePaths, _ := filepath.Glob(filepath.Join(filepath.Dir(cluster.listKeptDirectories()[0]), "*.sst"))
	for _, path := range tablePaths {
		if contents, err := os.ReadFile(path); err == nil && len(contents) > 256<<10 {
			contents[len(contents)/4] ^= 1
			cluster.Must(os.WriteFile(path, contents, 0o600))
		}
	}
	cluster.Must(node.Start())
	waitForDumps(2)
	if actual, err := os.ReadFile(paths[0]); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("%s has %d bytes with error %v, expected its earlier %d", paths[0], len(actual), err, len(expected))
	}
	if actual, _ := filepath.Glob(pattern); len(actual) != 2 {
		t.Errorf("dumps = %v, expected two", actual)
	}
}
