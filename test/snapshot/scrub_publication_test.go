package snapshot_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestScrubWaitsForSlowPublications(t *testing.T) {
	t.Parallel()
	for name, isPointDelayed := range map[string]bool{"of the damaged point": true, "of its result": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1}, "faults")
			series, _, err := repository.ParseID(c.MustCreateSnapshot().ID)
			c.Must(err)
			node, pattern := c.Nodes()[0], filepath.Join(c.Repository, "data", "*", "n1-*")
			intactPaths, _ := filepath.Glob(pattern)
			if isPointDelayed {
				c.SetFaultPoints(node, fault.Point{Name: snapshot.ConvertToRecoveryPoint(snapshot.PointCoordinatorPublished), Action: fault.ActionSleep, Duration: 3 * time.Second})
			}
			client := c.NewClient()
			clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), "key", "value", 0).Err() })
			clustertest.WaitUntil(t, func() error {
				_, err := c.RunOnRepository(t.Context(), "snapshot", "get", "@now", "key")
				return err
			})
			paths, _ := filepath.Glob(pattern)
			for _, path := range paths {
				if !slices.Contains(intactPaths, path) {
					_ = os.Truncate(path, 1) // An abandoned upload may be gone.
				}
			}
			if !isPointDelayed {
				c.SetFaultPoints(node, fault.Point{Name: "snapshot.catalog.store", Action: fault.ActionSleep, Duration: 4 * time.Second})
			}

			if output, err := c.RunAdmin(t.Context(), "snapshot", "scrub"); err == nil || !strings.Contains(err.Error(), "periods are damaged") {
				t.Fatalf("scrub = %q, %v, expected it to report the damaged recovery point", output, err)
			}
			store, err := repository.Open(t.Context(), c.Repository, repository.Options{})
			c.Must(err)
			defer func() { _ = store.Close() }()
			if head, err := store.ReadHead(t.Context(), series); len(head.DamagedPoints) == 0 {
				t.Errorf("statement %d records no damaged point after the scrub (error: %v)", head.Number, err)
			}
		})
	}
}
