//go:build external

package upgrade

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRemovedNodesOfBothReleasesEraseTheirData(t *testing.T) {
	t.Parallel()
	c := rollingCluster{t: t, oldBinary: clustertest.BuildRelease(t, clustertest.Release031), newBinary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, devcluster.Options{Binary: c.oldBinary, NodeCount: 5})
	for _, node := range c.Nodes()[2:4] {
		node.Command[0] = c.newBinary
		c.Must(node.Restart())
		c.waitUntilChecked()
	}
	for _, node := range c.Nodes()[3:] {
		node.Kill()
		c.MustRunAdmin("node", "remove", fmt.Sprint(node.ID()))
		c.Must(node.Start())
		node.ExpectExit()
		select {
		case <-node.Exited():
		case <-clustertest.NewContext(t).Done():
			t.Fatalf("removed node %d did not exit", node.ID())
		}
		if paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "current", "*", "*.log")); len(paths) > 0 || err != nil {
			t.Errorf("removed node %d has the log segments %v with error %v, expected none", node.ID(), paths, err)
		}
	}
}
