package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// fenceMajority kills the third node, writes its fence, and returns when the other two refuse clients.
func fenceMajority(t *testing.T, c *clustertest.Cluster) {
	status, majority := getStatus(t, c), partitionedCluster{Cluster: c, t: t, isolated: c.Nodes()[:2]}
	c.Nodes()[2].Kill()
	c.Must(writeRecoveryFence(t, status, c.Nodes()[2]))
	testkit.WaitUntil(t, "the leases to end", func() bool {
		return strings.Contains(fmt.Sprint(majority.runOnIsolatedNodes("SET", "key", "value")), "neither the coordinator nor the repository")
	})
}

func TestFencedMajorityCompletesNoBackup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.MustCreateSnapshot()
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	fenceMajority(t, c)
	testkit.WaitUntil(t, "the coordinator to refuse a recovery point", func() bool {
		first, _ := os.ReadFile(c.Nodes()[0].LogPath)
		second, _ := os.ReadFile(c.Nodes()[1].LogPath)
		return strings.Contains(string(first)+string(second), `cannot stage a statement in the repository" error="a restore or a recovery`)
	})
}

func TestMajorityReadsTheFenceFromASlowRepository(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{}, "faults")
	c.MustCreateSnapshot()
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, fault.Point{Name: "repository.access", Action: fault.ActionSleep, Duration: 1500 * time.Millisecond})
	}
	fenceMajority(t, c)
}

func TestLaterCoordinatorFencesTheFormerRepository(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.MustCreateSnapshot()
	status := getStatus(t, c)
	c.Must(os.Rename(status.Repository, status.Repository+".volume"))
	c.MustRunAdmin("snapshot", "settings", "--repository", filepath.Join(c.Directory, "next-repository"))
	c.MustCreateSnapshot()
	c.KillNodes()
	c.Must(os.RemoveAll(status.Repository))
	c.Must(os.Rename(status.Repository+".volume", status.Repository))
	c.Must(c.StartNodes())
	testkit.WaitUntil(t, "a fence in the former repository", func() bool {
		paths, _ := filepath.Glob(filepath.Join(status.Repository, "witness", status.ClusterID, "registers", "fence", "*"))
		return len(paths) > 0
	})
}

func TestRecoveryNamesTheRepositoryForWhichItsSurvivorWaits(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	location := getStatus(t, r.Cluster).Repository
	r.holder.Kill()
	r.Must(r.lagging.Terminate())
	r.Must(os.Rename(location, location+".volume"))
	r.Must(r.lagging.Start())
	waitForLog(t, r.lagging, "the repository is unavailable")
	_, err := r.Run(clustertest.NewContext(t), "shard", "recover", "--yes", "--admin", r.rolledBack.AdminAddress)
	requireFailure(t, err, 1, "needs the repository to confirm its disk")
}
