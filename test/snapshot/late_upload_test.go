package snapshot_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The member does not hear of the abort, and keeps its lease until after the retry and its cleanup.
func TestUploadOfAPartitionedMemberIsReclaimedAfterTheRetry(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	const valueBytes = 64 << 10
	for index := 0; index < 128<<20/valueBytes; index += 64 {
		c.writeKeys(index, 64, strings.Repeat("v", valueBytes))
	}
	member := c.listMembers()[0]
	stall, partition := []fault.Point{{Name: snapshot.PointMemberExport, Action: fault.ActionSleep}}, []fault.Link{{Direction: fault.Inbound, DropPercent: 100}}
	c.SetFaultPlan(member, fault.Plan{Points: stall})
	wait := c.startSnapshot(0)
	c.waitUntilTriggered(member, snapshot.PointMemberExport)
	c.SetFaultPlan(member, fault.Plan{Points: []fault.Point{{Name: "repository.access", Action: fault.ActionSleep}}, Links: partition})
	if outcome := wait(); outcome.State != catalog.StateComplete {
		t.Fatalf("request is %s (%s), expected COMPLETE", outcome.State, outcome.Reason)
	}
	c.MustRunAdmin("snapshot", "prune")
	c.SetFaultPlan(member, fault.Plan{Links: partition})
	clustertest.WaitUntil(t, c.checkNoPins)
	t.Logf("after the member's export: %v", c.CheckReferences(t.Context()))
	c.SetFaultPlan(member, fault.Plan{})
	c.waitUntilNoGarbage()
	c.MustVerifySnapshot("latest")
}

// The files stand for what a frozen member and a killed coordinator leave, at any time after their attempt.
func TestNewCoordinatorReclaimsLateObjectsAndTemporaryFiles(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 100, "value")
	c.SetFaultPoints(c.Nodes()[0], fault.Point{Name: snapshot.PointMemberExport, Action: fault.ActionFail, TriggerLimit: 1})
	outcome := c.startSnapshot(0)()
	failedID := outcome.Attempts[slices.IndexFunc(outcome.Attempts, func(attempt catalog.Attempt) bool { return attempt.Phase == barrier.PhaseExport })].ID
	for _, name := range []string{
		"data/" + failedID + "/n1-0", "data/" + failedID + "/n1-1.ABCDEFGH.tmp",
		"snapshots/" + outcome.ID + ".manifest.ABCDEFGH.tmp", "deletions/" + outcome.ID + ".deleted.ABCDEFGH.tmp",
	} {
		path := filepath.Join(c.Repository, name)
		c.Must(os.MkdirAll(filepath.Dir(path), 0o700))
		c.Must(os.WriteFile(path, []byte("late"), 0o600))
	}
	if c.CheckReferences(t.Context()) == nil {
		t.Fatal("CheckReferences accepts objects that no snapshot refers to")
	}
	c.KillNodes()
	c.Must(c.StartNodes())
	c.waitUntilNoGarbage()
	c.MustVerifySnapshot(outcome.ID)
}
