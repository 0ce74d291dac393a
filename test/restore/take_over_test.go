package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// expectSupersededNodes fails if a node of c answers a read or a write before it exits.
func (c testCluster) expectSupersededNodes() {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() (err error) {
		for _, node := range c.Nodes() {
			node.ExpectExit()
			client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1, DialerRetries: 1, ReadTimeout: time.Second})
			if readErr := client.Get(c.t.Context(), formatKey(0)).Err(); readErr == nil || client.Set(c.t.Context(), formatKey(0), "lost", 0).Err() == nil {
				c.t.Fatalf("node %d of the superseded cluster has served a client", node.Index)
			}
			c.Must(client.Close())
			if node.IsRunning() {
				err = errors.New("a node of the superseded cluster still runs")
			}
		}
		return err
	})
}

func TestTakeOverFencesAFrozenSourceAcrossACrashOfTheCoordinator(t *testing.T) {
	source, snapshotID := startWithSnapshot(t, 1)
	cluster := startCluster(t, 3, 4)
	source.expectRefusal("is a cut of this cluster", snapshotID, "--replace", "--take-over")
	copied := filepath.Join(t.TempDir(), "copy")
	source.Nodes()[0].Pause()
	source.Must(os.CopyFS(copied, os.DirFS(source.Repository)))
	source.Nodes()[0].Resume()
	cluster.expectRefusal("still renews its incarnation", snapshotID, "--repository", copied, "--take-over")

	source.Nodes()[0].Pause()
	coordinator := cluster.FindCoordinator()
	waitUntilAppended := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator.appended"})
	operation := cluster.startRestoreRequest(restore.Request{SnapshotID: snapshotID, Repository: copied, TakesOver: true})
	waitUntilAppended()
	coordinator.Kill()
	cluster.Must(coordinator.Start())
	cluster.waitForState(operation, restore.StateComplete)
	cluster.expectKeys(snapshotValue)
	source.Nodes()[0].ExpectExit()
	source.Nodes()[0].Resume()
	source.expectSupersededNodes()
	source.Must(source.StartNodes())
	source.expectSupersededNodes()
}

func TestTakeOverFailsIfItsSourceHasRunSincePlanning(t *testing.T) {
	source, snapshotID := startWithSnapshot(t, 1)
	cluster := startCluster(t, 1, 4)
	source.KillNodes()
	waitUntilStaging := cluster.blockAt(cluster.Nodes()[0], fault.Point{Name: "restore.member.open"})
	operation := cluster.startRestoreRequest(restore.Request{SnapshotID: snapshotID, Repository: source.Repository, TakesOver: true})
	waitUntilStaging()
	source.Must(source.StartNodes())
	source.MustCreateSnapshot()
	source.KillNodes()
	cluster.SetFaultPoints(cluster.Nodes()[0])
	if failed := cluster.waitForState(operation, restore.StateFailed); !strings.Contains(failed.Reason, "has run") || failed.MayHaveFencedSource || !failed.IsResumable {
		t.Errorf("restore = %+v, expected a resumable failure before the fence", failed)
	}
	source.Must(source.StartNodes())
	source.expectKeys(liveValue)
}

func TestTakeOverIsRefusedWithoutTheRepositoryOfItsSource(t *testing.T) {
	source, snapshotID := startWithSnapshot(t, 1)
	cluster := startCluster(t, 1, 4)
	clustertest.WaitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(source.Repository, "witness", strings.Split(snapshotID, "-")[0], "registers", "timelines", "000000000001"))
		return err
	})
	source.KillNodes()
	moved := source.Repository + "-moved"
	source.Must(os.Rename(source.Repository, moved))
	cluster.expectRefusal("omit --take-over", snapshotID, "--repository", moved, "--take-over")
	cluster.mustRestore(snapshotID, "--repository", moved)
	cluster.expectKeys(snapshotValue)
}
