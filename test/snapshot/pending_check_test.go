package snapshot_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestPendingCheckSurvivesAFailoverAndHasADamagedSnapshotReplaced(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	c.MustRunAdmin("snapshot", "settings", "--scrub-interval", "0")
	c.writeKeys(0, 1000, rand.Text())
	c.flipByte(c.findPack(c.MustCreateSnapshot().ID))
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, fault.Point{Name: snapshot.PointEarlyCheck, Action: fault.ActionFail}, fault.Point{Name: snapshot.PointCommitCheck, Action: fault.ActionFail},
			fault.Point{Name: snapshot.PointPendingCheck, Action: fault.ActionSleep})
	}
	damaged, err := c.CreateSnapshot(clustertest.NewContext(t))
	if err != nil || !damaged.IsCheckPending {
		t.Fatalf("snapshot = %+v and error = %v, expected a COMPLETE one with a pending check", damaged, err)
	}
	former := c.FindCoordinator()
	former.Kill()
	for _, node := range c.Nodes() {
		if node != former {
			c.SetFaultPoints(node)
		}
	}
	replacement := c.WaitForCheck(damaged)
	if count := c.MustVerifySnapshot(replacement.ID).KeyCount; count != 1000 {
		t.Errorf("key count = %d, expected 1000", count)
	}
	clustertest.WaitUntil(t, func() error {
		if listed := c.listSnapshots(); !slices.Equal(listed, []string{replacement.ID}) {
			return fmt.Errorf("listed snapshots = %v, expected only %s", listed, replacement.ID)
		}
		return nil
	})
	if !slices.ContainsFunc(c.getHistory(), func(attempt catalog.Attempt) bool {
		return attempt.ID == damaged.ID && attempt.Cause == catalog.CauseDamaged
	}) {
		t.Errorf("history = %+v, expected %s to be damaged", c.getHistory(), damaged.ID)
	}
}

// The replacement never completes here, so the outcome does not depend on whether a command arrives before the check ends.
func TestDeleteAndHoldFailIfThePendingCheckFindsDamage(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	intact := c.MustCreateSnapshot()
	c.writeKeys(0, 1000, rand.Text())
	c.flipByte(c.findPack(c.MustCreateSnapshot().ID))
	node := c.Nodes()[0]
	c.SetFaultPoints(node, fault.Point{Name: snapshot.PointEarlyCheck, Action: fault.ActionFail}, fault.Point{Name: snapshot.PointCommitCheck, Action: fault.ActionFail},
		fault.Point{Name: snapshot.PointPendingCheck, Action: fault.ActionSleep})
	damaged, err := c.CreateSnapshot(clustertest.NewContext(t))
	c.Must(err)
	c.SetFaultPoints(node, fault.Point{Name: snapshot.PointMemberPack, Action: fault.ActionSleep})
	c.waitUntilTriggered(node, snapshot.PointMemberPack)
	for _, arguments := range [][]string{{"snapshot", "delete", "latest"}, {"snapshot", "delete", intact.ID}, {"snapshot", "hold", damaged.ID}} {
		if _, err := c.RunAdmin(clustertest.NewContext(t), arguments...); err == nil || !strings.Contains(err.Error(), "has met damage") {
			t.Errorf("error of %v = %v, expected a refusal", arguments, err)
		}
	}
	c.MustVerifySnapshot(intact.ID)
}

// The pending check never runs here, so only the early check can keep the snapshot from building on the damage.
func TestEarlyCheckFindsDamageDuringTheExport(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 1000, rand.Text())
	c.flipByte(c.findPack(c.MustCreateSnapshot().ID))
	node := c.Nodes()[0]
	laterChecks := []fault.Point{{Name: snapshot.PointCommitCheck, Action: fault.ActionFail}, {Name: snapshot.PointPendingCheck, Action: fault.ActionSleep}}
	c.SetFaultPoints(node, append(laterChecks, fault.Point{Name: snapshot.PointMemberPack, Action: fault.ActionSleep},
		fault.Point{Name: snapshot.PointEarlyCheckEnd, Action: fault.ActionFail})...)
	wait := c.startSnapshot(0)
	c.waitUntilTriggered(node, snapshot.PointEarlyCheckEnd)
	c.SetFaultPoints(node, laterChecks...)
	c.MustVerifySnapshot(wait().ID)
}
