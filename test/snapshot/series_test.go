package snapshot_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestClusterStartedFromOldCopiesDeletesNoLaterSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	ids, digests := c.takeSeries(1)
	c.MustRunAdmin("snapshot", "retention", "--keep-last", "1")
	c.KillNodes()
	for _, node := range c.Nodes() {
		c.Must(exec.Command("cp", "-a", node.DataDirectory, node.DataDirectory+".copy").Run())
	}
	c.Must(c.StartNodes())
	c.MustBecomeHealthy()
	c.MustRunAdmin("snapshot", "retention", "--keep-last", "0")
	laterIDs, laterDigests := c.takeSeries(3)
	c.KillNodes()
	for _, node := range c.Nodes() {
		c.Must(errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(node.DataDirectory+".copy", node.DataDirectory)))
		c.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory)
	}
	c.Must(c.StartNodes())
	c.MustBecomeHealthy()
	forkedID := c.MustCreateSnapshot().ID
	c.runDeletion("prune")
	c.expectIntact(digests, ids...)
	c.expectIntact(laterDigests, laterIDs...)
	c.expectIntact(map[string]string{forkedID: digests[ids[0]]}, forkedID)
	if status := c.getSnapshotStatus(); status.ForkTime.IsZero() || strings.HasPrefix(ids[0], status.Series) {
		t.Errorf("status = %+v, expected a fork and a series other than that of %s", status, ids[0])
	}
}

func TestDeletionOfLatestActsOnceAcrossAFailover(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	ids, _ := c.takeSeries(3)
	coordinator := c.FindCoordinator()
	coordinator.ExpectExit()
	c.SetFaultPoints(coordinator, fault.Point{Name: "repository.write", Action: fault.ActionKill})
	if deleted := c.runDeletion("delete", "latest"); !slices.Equal(deleted.DeletedIDs, ids[2:]) {
		t.Errorf("deleted snapshots = %v, expected %v", deleted.DeletedIDs, ids[2:])
	}
	c.waitForExit(coordinator)
	c.expectListed(ids[:2]...)
	c.runDeletion("delete", ids[0], ids[1])
	if _, err := c.FindCoordinator().ReadMetric(t.Context(), "stillpoint_snapshot_newest_age_seconds"); err == nil || c.getSnapshotStatus().LatestID != "" {
		t.Error("the metric or the status reports a newest snapshot, although none is left")
	}
}

func TestUnsignedDeletionRecordDeletesNothing(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	ids, digests := c.takeSeries(3)
	recordPath := filepath.Join(c.Repository, "deletions", ids[0]+".deleted")
	c.Must(errors.Join(os.MkdirAll(filepath.Dir(recordPath), 0o700), os.WriteFile(recordPath, nil, 0o600)))
	c.runDeletion("delete", ids[1], ids[2])
	c.runDeletion("prune")
	c.Must(os.Remove(recordPath))
	c.expectIntact(digests, ids[0])
}

func TestSnapshotsContinueAfterTheSigningKeyIsRotated(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	getPath := func(names ...string) string { return filepath.Join(directory, filepath.Join(names...)) }
	for _, name := range []string{"current", "new"} {
		if _, err := devcluster.RunCommand(t.Context(), clustertest.BuildBinary(t, "faults"), nil, "key", "generate", "--dir", getPath(name)); err != nil {
			t.Fatal(err)
		}
	}
	c := startCluster(t, devcluster.Options{ServerArguments: func(int) []string {
		return []string{"--signing-key-file", getPath("current", "signing.key"), "--public-key", getPath("current", "signing.pub")}
	}})
	ids, _ := c.takeSeries(2)
	c.MustRunAdmin("snapshot", "settings", "--allowed-signer", getPath("current", "signing.pub")+","+getPath("new", "signing.pub"))
	c.Must(errors.Join(os.Rename(getPath("current"), getPath("old")), os.Rename(getPath("new"), getPath("current"))))
	for _, node := range c.Nodes() {
		c.Must(node.Restart())
		c.MustBecomeHealthy()
	}
	c.MustRunAdmin("snapshot", "settings", "--allowed-signer", getPath("current", "signing.pub"))
	next := c.MustCreateSnapshot().ID
	c.runDeletion("delete", ids[0])
	c.MustRunAdmin("snapshot", "scrub")
	c.expectListed(ids[1], next)
	c.MustVerifySnapshot(next, "--public-key", getPath("old", "signing.pub"), "--public-key", getPath("current", "signing.pub"))
}

func TestRepositoryCanBeMovedOrReplaced(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	ids, digests := c.takeSeries(1)
	movedLocation, emptyLocation := c.Repository+".moved", c.Repository+".empty"
	member := c.listMembers()[0]
	c.SetFaultPoints(member, fault.Point{Name: "repository.write", Action: fault.ActionFail})
	c.expectCommandError(1, "does not work: node", "snapshot", "settings", "--repository", emptyLocation)
	c.SetFaultPlan(member, fault.Plan{})

	c.Must(os.Rename(c.Repository, movedLocation))
	for _, test := range []struct {
		location   string
		earlierIDs []string
	}{{movedLocation, ids}, {emptyLocation, nil}} {
		c.Repository = test.location
		c.MustRunAdmin("snapshot", "settings", "--repository", test.location)
		c.Must(c.FindCoordinator().Restart())
		next := c.MustCreateSnapshot().ID
		c.expectListed(append(test.earlierIDs, next)...)
		c.expectIntact(map[string]string{next: digests[ids[0]]}, next)
		c.MustBecomeHealthy()
	}

	series := c.getSnapshotStatus().Series
	_, err := devcluster.RunCommand(t.Context(), clustertest.BuildBinary(t, "faults"), []string{"STILLPOINT_REPOSITORY=" + t.TempDir()},
		"snapshot", "settings", "--admin", member.AdminAddress)
	c.Must(err)
	if actual := c.getSnapshotStatus().Series; actual != series {
		t.Errorf("series = %s, expected %s: the environment must not move the repository", actual, series)
	}
}

func TestOnlyTheAuditedRouteCreatesSnapshots(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 1})
	client, node := c.newAdminClient(), c.Nodes()[0]
	if _, err := snapshot.WaitRoute.Call(t.Context(), client, snapshot.CreateRequest{RequestID: "unknown"}); !errors.Is(err, admin.ErrNotFound) {
		t.Errorf("error of waiting for an unknown request = %v, expected %v", err, admin.ErrNotFound)
	}
	if _, err := snapshot.CreateRoute.Call(t.Context(), client, snapshot.CreateRequest{RequestID: catalog.SafetyRequestPrefix + "1"}); !errors.Is(err, admin.ErrInvalid) {
		t.Errorf("error of an internal request id = %v, expected %v", err, admin.ErrInvalid)
	}
	if attempts := c.getHistory(); len(attempts) != 0 {
		t.Errorf("attempts = %+v, expected none", attempts)
	}
	c.SetFaultPoints(node, fault.Point{Name: snapshot.PointMemberCut, Action: fault.ActionFail})
	c.expectCommandError(1, "FAILED", "snapshot", "create", "--max-attempts", "3")
	clustertest.WaitUntil(t, func() error {
		log, err := os.ReadFile(node.LogPath)
		if !strings.Contains(string(log), "event=snapshot_failed") {
			return errors.Join(errors.New("the audit log does not record the failure"), err)
		}
		return nil
	})
}

func TestScheduleRetentionAndHoldsSurviveALostSite(t *testing.T) {
	t.Parallel()
	lost := startCluster(t, devcluster.Options{NodeCount: 1})
	ids, _ := lost.takeSeries(2)
	lost.MustRunAdmin("snapshot", "hold", ids[0], "--reason", "audit")
	lost.MustRunAdmin("snapshot", "schedule", "--interval", "30d")
	expected := lost.MustRunAdmin("snapshot", "retention", "--keep-last", "1", "--recovery-window", "7d", "--json")
	lost.Kill()

	c := testCluster{clustertest.Start(t, devcluster.Options{NodeCount: 1, Repository: lost.Repository}, "faults"), t}
	c.MustRunAdmin("restore", ids[1])
	clustertest.WaitUntil(t, func() error {
		if actual := c.MustRunAdmin("snapshot", "retention", "--json"); string(actual) != string(expected) || c.getSnapshotStatus().Interval.String() != "720h0m0s" {
			return fmt.Errorf("retention = %s, expected %s and the schedule of the lost cluster", actual, expected)
		}
		return nil
	})
	series, _, _ := strings.Cut(ids[0], "-")
	if _, err := c.RunOnRepository(t.Context(), "repository", "delete", ids[0], "--source-cluster", series, "--force"); err == nil || !strings.Contains(err.Error(), "hold") {
		t.Errorf("error of deleting the held snapshot = %v, expected a refusal", err)
	}
}
