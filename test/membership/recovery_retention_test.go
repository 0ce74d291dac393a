package membership

import (
	"os"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The survivor lacks the write in the last snapshot, so its retention must not cover that series.
func TestRecoveryThatIgnoresTheRepositoryKeepsTheLaterSnapshot(t *testing.T) {
	t.Parallel()
	for name, hasOutage := range map[string]bool{"outage": true, "readable repository": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{})
			c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
			c.MustRunAdmin("snapshot", "retention", "--keep-last", "1")
			setPayment(t, c, "old")
			c.MustCreateSnapshot()
			killNodes(c, 3)
			setPayment(t, c, "later")
			laterID := c.MustCreateSnapshot().ID
			killNodes(c, 1, 2)
			survivor := c.FindNode(3)
			c.Must(survivor.Start())
			clustertest.WaitUntil(t, func() error {
				acceptDiskIfWaiting(t, c, survivor)
				_, err := c.Run(t.Context(), "shard", "recover", "--dry-run", "--ignore-repository", "--admin", survivor.AdminAddress)
				return err
			})
			if hasOutage {
				c.Must(os.Rename(c.Repository, c.Repository+".unmounted"))
			}
			c.MustRunAdmin("shard", "recover", "--yes", "--ignore-repository")
			if hasOutage {
				_, err := c.RunAdmin(t.Context(), "snapshot", "schedule", "--interval", "24h")
				requireFailure(t, err, 1, "has not read the schedule")
				clustertest.WaitUntil(t, func() error {
					_ = os.RemoveAll(c.Repository) // The node creates it again. Rename fails if it remains.
					return os.Rename(c.Repository+".unmounted", c.Repository)
				})
			}
			var newID string
			clustertest.WaitUntil(t, func() error {
				snapshot, err := c.CreateSnapshot(t.Context())
				newID = snapshot.ID
				return err
			})
			if series, _, _ := strings.Cut(laterID, "-"); strings.HasPrefix(newID, series+"-") {
				t.Errorf("the new snapshot is %s, expected one of another series", newID)
			}
			c.MustRunAdmin("snapshot", "prune")
			c.MustVerifySnapshot(laterID)
		})
	}
}
