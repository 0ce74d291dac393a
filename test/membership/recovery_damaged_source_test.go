package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRecoverySkipsCutsThatTheScrubFoundDamaged(t *testing.T) {
	t.Parallel()
	for name, isSnapshot := range map[string]bool{"point": false, "snapshot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
			setPayment(t, c, "intact")
			c.MustCreateSnapshot()
			intactPaths, _ := filepath.Glob(filepath.Join(c.Repository, "data", "*", "*"))
			setPayment(t, c, "damaged")
			if isSnapshot {
				c.MustCreateSnapshot()
			}
			testkit.WaitUntil(t, "a cut with the write", func() bool {
				output, _ := c.Run(t.Context(), "snapshot", "get", "@now", paymentKey, "--repository", c.Repository)
				return strings.HasPrefix(string(output), "damaged")
			})
			if isSnapshot {
				// These cuts inherit the damaged piece.
				c.MustCreateSnapshot()
				c.MustCreateSnapshot()
			}
			c.FindLeader(paymentKey).Kill()
			paths, _ := filepath.Glob(filepath.Join(c.Repository, "data", "*", "*"))
			for _, path := range paths {
				if !slices.Contains(intactPaths, path) && !strings.HasPrefix(filepath.Base(path), repository.ShardTableName) {
					_ = os.Truncate(path, 1) // An abandoned upload may be gone.
				}
			}
			_, err := c.RunAdmin(t.Context(), "snapshot", "scrub")
			requireFailure(t, err, 1, "damaged")
			mustRecover(t, c)
			expectPayment(t, c, "intact")
		})
	}
}

func TestRecoveryLoadsAnIntactShardOfADamagedCut(t *testing.T) {
	t.Parallel()
	for _, interval := range []string{"5s", "0"} {
		t.Run("recovery interval "+interval, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
			c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", interval)
			client := c.NewClient()
			for index := range 100 {
				c.Must(client.Set(t.Context(), fmt.Sprint("key:", index), "value", 0).Err())
			}
			setPayment(t, c, "acknowledged")
			c.MustCreateSnapshot()
			lost := c.FindLeader(paymentKey)
			lost.Kill()
			paths, _ := filepath.Glob(filepath.Join(c.Repository, "data", "*", fmt.Sprintf("n%d-*", lost.ID()%3+1)))
			for _, path := range paths {
				_ = os.Truncate(path, 1) // An abandoned upload may be gone.
			}
			_, err := c.RunAdmin(t.Context(), "snapshot", "scrub")
			requireFailure(t, err, 1, "damaged")
			mustRecover(t, c)
			expectPayment(t, c, "acknowledged")
		})
	}
}
