//go:build external

package upgrade

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestPeerBefore031IsRefusedAndItsClusterUpgradesOnceStopped(t *testing.T) {
	t.Parallel()
	for _, release := range []clustertest.Release{clustertest.Release021, clustertest.Release030} {
		t.Run(release.Name, func(t *testing.T) {
			t.Parallel()
			c := rollingCluster{t: t, oldBinary: clustertest.BuildRelease(t, release), newBinary: clustertest.BuildBinary(t)}
			c.Cluster = clustertest.Start(t, devcluster.Options{Binary: c.oldBinary})
			node, client := c.Nodes()[2], c.NewClient()
			c.Must(node.Terminate())
			node.Command[0] = c.newBinary
			c.Must(node.Start())
			testkit.WaitUntil(t, "the refusal in the log", func() bool {
				return strings.Contains(node.ReadLogTail(1000), "the peer runs a release before 0.3.1")
			})
			clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), "key", "value", 0).Err() })
			c.Must(c.WaitForStatus(clustertest.NewContext(t), func(status devcluster.Status) bool { return !status.IsUp(node) }))

			// The refused node can still return to its release.
			c.Must(node.Terminate())
			node.Command[0] = c.oldBinary
			c.Must(node.Start())
			c.MustBecomeHealthy()

			c.MustUpgradeAllAtOnce(c.newBinary)
			c.waitUntilChecked()
			c.requireVersions(release.ClusterVersion, base.MaxClusterVersion)
			_, err := c.runNewAdmin("upgrade", "finalize")
			c.Must(err)
			if value, err := c.NewClient().Get(t.Context(), "key").Result(); value != "value" {
				t.Errorf("value = %q with error %v, expected the acknowledged one", value, err)
			}
			if paths := c.listQuarantinedStates(); len(paths) > 0 {
				t.Errorf("quarantined states = %v, expected none", paths)
			}
		})
	}
}
