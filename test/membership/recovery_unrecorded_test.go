package membership

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func startWithUnmountedRepository(t *testing.T) *clustertest.Cluster {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	setPayment(t, c, "acknowledged")
	c.MustCreateSnapshot()
	c.Must(os.Rename(c.Repository, c.Repository+"-volume"))
	return c
}

// recoverAfterMissedChange expects command to fail while node 3 and the repository are unavailable, and to
// succeed once the repository is back. It then recovers from node 3.
func recoverAfterMissedChange(t *testing.T, c *clustertest.Cluster, command ...string) error {
	killNodes(c, 3)
	waitForStatus(t, c, func(status health.Status) bool { return findNode(status, 3).State == "DOWN" })
	_, err := c.RunAdmin(t.Context(), command...)
	requireFailure(t, err, 1, "neither the repository nor nodes [3] have recorded it")
	c.Must(errors.Join(os.RemoveAll(c.Repository), os.Rename(c.Repository+"-volume", c.Repository)))
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunAdmin(t.Context(), command...)
		return err
	})
	killNodes(c, 1, 2)
	return recoverFromReturnedNode(t, c, c.FindNode(3))
}

func TestRecoveryKeepsEveryAcknowledgedPause(t *testing.T) {
	c := startWithUnmountedRepository(t)
	c.Must(recoverAfterMissedChange(t, c, "pause-writes", "--reason", "incident"))
	expectPayment(t, c, "acknowledged")
	if c.NewClient().Set(t.Context(), paymentKey, "later", 0).Err() == nil {
		t.Error("SET succeeded without resume-writes")
	}
}

func TestRecoveryKeepsEveryAcknowledgedRetention(t *testing.T) {
	c := startWithUnmountedRepository(t)
	c.Must(recoverAfterMissedChange(t, c, "snapshot", "retention", "--keep-last", "77"))
	settings, err := snapshot.GetSettingsRoute.Call(t.Context(), newAdminClient(t, c), admin.Empty{})
	if err != nil || settings.Retention.KeepLast != 77 {
		t.Errorf("retention = %+v (%v), expected keep_last = 77", settings.Retention, err)
	}
}

func TestRecoveryLearnsOfEveryAcknowledgedChangeOfRepository(t *testing.T) {
	c := startWithUnmountedRepository(t)
	requireFailure(t, recoverAfterMissedChange(t, c, "snapshot", "settings", "--repository", c.Repository+"-new"), 1, "has moved to the repository")
}

func TestChangesNeedNoRepositoryWhileEveryNodeRuns(t *testing.T) {
	c := startWithUnmountedRepository(t)
	c.MustRunAdmin("pause-writes", "--reason", "incident")
	c.MustRunAdmin("snapshot", "retention", "--keep-last", "77")
	c.MustRunAdmin("snapshot", "settings", "--repository", c.Repository+"-new")
}

// forceHold writes the next statement of the series of c, which must have no schedule. The cluster has to leave that series.
func forceHold(c *clustertest.Cluster, snapshotID string) {
	c.MustRunAdmin("snapshot", "prune") // The first cut is followed by a statement of expiry, which prune waits for.
	c.MustRun("repository", "hold", snapshotID, "--force", "--repository", c.Repository)
}

func TestRecoveryKeepsTheChangesOfASeriesWithoutACut(t *testing.T) {
	t.Parallel()
	for name, missesFork := range map[string]bool{"known series": false, "missed series": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{})
			c.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
			setPayment(t, c, "acknowledged")
			forceHold(c, c.MustCreateSnapshot().ID)
			if missesFork {
				killNodes(c, 3)
			}
			c.MustRunAdmin("snapshot", "retention", "--keep-last", "76")
			var status snapshot.Status
			client := newAdminClient(t, c)
			testkit.WaitUntil(t, "a new series", func() bool {
				status, _ = snapshot.StatusRoute.Call(t.Context(), client, admin.Empty{})
				return !status.ForkTime.IsZero()
			})
			if !missesFork {
				killNodes(c, 3)
			}
			c.MustRunAdmin("pause-writes", "--reason", "incident")
			c.MustRunAdmin("snapshot", "retention", "--keep-last", "77")
			killNodes(c, 1, 2)
			if err := recoverFromReturnedNode(t, c, c.FindNode(3)); err != nil {
				requireFailure(t, err, 1, status.Series+" has newer changes")
				c.MustRunAdmin("shard", "recover", "--yes", "--source-cluster", status.Series)
			}
			expectPayment(t, c, "acknowledged")
			settings, err := snapshot.GetSettingsRoute.Call(t.Context(), client, admin.Empty{})
			c.Must(err)
			if err := c.NewClient().Set(t.Context(), paymentKey, "later", 0).Err(); err == nil || settings.Retention.KeepLast != 77 {
				t.Errorf("SET returned %v, and retention = %+v; expected a pause and keep_last = 77", err, settings.Retention)
			}
		})
	}
}

func TestRecoveryIsRefusedAfterARestoreInASeriesWithoutACut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	snapshotID := c.MustCreateSnapshot().ID
	setPayment(t, c, "replaced")
	forceHold(c, snapshotID)
	killNodes(c, 3)
	c.MustRunAdmin("restore", snapshotID, "--replace", "--safety-snapshot", "never")
	var paths []string
	testkit.WaitUntil(t, "the history of a new series", func() bool {
		paths, _ = filepath.Glob(filepath.Join(c.Repository, "history", "*", "000000000001"))
		return len(paths) == 2
	})
	killNodes(c, 1, 2)
	requireFailure(t, recoverFromReturnedNode(t, c, c.FindNode(3)), 1, "has newer changes")
	_, err := c.RunAdmin(t.Context(), "shard", "recover", "--yes", "--source-cluster", filepath.Base(filepath.Dir(paths[1])))
	requireFailure(t, err, 1, "a restore has replaced the data")
}
