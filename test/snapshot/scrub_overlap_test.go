package snapshot_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// runOverlappingScrubs blocks a scrub at pointName, damages the object at path, and lets a second scrub find that.
// It calls checkListing with true after both have ended, and with false after a repair and a third scrub.
func (c testCluster) runOverlappingScrubs(pointName, path string, checkListing func(isDamaged bool)) {
	node, ctx, ended := c.Nodes()[0], clustertest.NewContext(c.t), make(chan error, 1)
	c.SetFaultPoints(node, fault.Point{Name: pointName, Action: fault.ActionSleep, TriggerLimit: 1})
	go func() {
		_, err := c.RunAdmin(ctx, "snapshot", "scrub")
		ended <- err
	}()
	c.waitUntilTriggered(node, pointName)
	data, err := os.ReadFile(path)
	c.Must(err)
	c.flipByte(path)
	c.expectCommandError(1, "damaged", "snapshot", "scrub")
	c.SetFaultPoints(node)
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "another scrub has found the damage") {
		c.t.Errorf("the first scrub = %v, expected it to report the damage", err)
	}
	checkListing(true)
	c.Must(os.WriteFile(path, data, 0o600))
	c.MustRunAdmin("snapshot", "scrub")
	checkListing(false)
}

func TestEarlierScrubDoesNotListADamagedSnapshotAgain(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	c.writeKeys(0, 200, "value")
	id := c.MustCreateSnapshot().ID
	c.runOverlappingScrubs("snapshot.scrub.initial_cut_checked", c.findPack(id), func(isDamaged bool) {
		if isDamaged {
			c.expectListed()
		} else {
			c.expectListed(id)
		}
	})
}

func TestEarlierScrubDoesNotListDamagedPointsAgain(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	c.writeKeys(0, 200, "value")
	c.waitForPoint()
	c.runOverlappingScrubs("snapshot.scrub.points_checked", c.findExclusivePack(c.listPoints()), func(isDamaged bool) {
		output, err := c.Run(t.Context(), "snapshot", "window", "--json", "--repository", c.Repository)
		// All points can need the pack, until the next one is published.
		if isDamaged && err != nil && strings.Contains(err.Error(), "has found every recovery point") {
			return
		}
		c.Must(err)
		window := clustertest.DecodeJSON[repository.RecoveryWindow](t, output)
		if isDamaged != (len(window.Damaged) > 0) {
			t.Errorf("window = %+v, expected damaged periods: %t", window, isDamaged)
		}
	})
}

// findExclusivePack returns the path of a pack that one of cuts needs, and none of excludedCuts does.
func (c testCluster) findExclusivePack(cuts []repository.Manifest, excludedCuts ...repository.Manifest) string {
	store, err := repository.Open(c.t.Context(), c.Repository, repository.Options{})
	c.Must(err)
	defer func() { _ = store.Close() }()
	listPacks := func(cuts []repository.Manifest) (packs []repository.Pack) {
		for _, cut := range cuts {
			shards, err := store.ReadShards(c.t.Context(), cut)
			c.Must(err)
			packs = append(packs, repository.ListPacks(shards)...)
		}
		return packs
	}
	excludedPacks := listPacks(excludedCuts)
	for _, pack := range listPacks(cuts) {
		if !slices.Contains(excludedPacks, pack) {
			return filepath.Join(c.Repository, pack.GetPath())
		}
	}
	c.t.Fatalf("%d cuts have no pack that %d others lack", len(cuts), len(excludedCuts))
	return ""
}

func TestScrubDoesNotListASnapshotThatWasDamagedAgainDuringItsPass(t *testing.T) {
	t.Parallel()
	const pointName = "snapshot.scrub.initial_cut_checked"
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	c.writeKeys(0, 200, "value")
	id := c.MustCreateSnapshot().ID
	node, path, ctx, ended := c.Nodes()[0], c.findPack(id), clustertest.NewContext(t), make(chan error, 1)
	data, err := os.ReadFile(path)
	c.Must(err)
	c.flipByte(path)
	c.expectCommandError(1, "damaged", "snapshot", "scrub")
	c.Must(os.WriteFile(path, data, 0o600))
	c.SetFaultPoints(node, fault.Point{Name: pointName, Action: fault.ActionSleep, TriggerLimit: 1})
	go func() {
		_, err := c.RunAdmin(ctx, "snapshot", "scrub")
		ended <- err
	}()
	c.waitUntilTriggered(node, pointName)
	c.flipByte(path)
	c.expectCommandError(1, "damaged", "snapshot", "scrub")
	c.SetFaultPoints(node)
	if err := <-ended; err == nil {
		t.Errorf("the first scrub has succeeded, expected it to report the damage of %s that the second found", id)
	}
	c.expectListed()
}

func TestScrubDoesNotListPointsThatWereDamagedAgainDuringItsPass(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	c.writeKeys(0, 200, "value")
	c.waitForPoint()
	path := c.findExclusivePack(c.listPoints())
	data, err := os.ReadFile(path)
	c.Must(err)
	c.flipByte(path)
	c.expectCommandError(1, "damaged", "snapshot", "scrub")
	c.Must(os.WriteFile(path, data, 0o600))
	c.runOverlappingScrubs("snapshot.scrub.points_checked", path, func(isDamaged bool) {
		if periods := c.getSnapshotStatus().DamagedPoints; isDamaged != (len(periods) > 0) {
			t.Errorf("damaged periods = %v, expected some: %t", periods, isDamaged)
		}
	})
}
