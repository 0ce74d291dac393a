package standby

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestPromotionFencesUnreachablePrimaryWhichThenFailsBack(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, 3, 1)
	second.waitForClusterDown(site.RoleStandby)
	load := startLoad(t, first, second)
	load.waitForTransfer(first, time.Now().Add(time.Second))
	first.setFaultPointsOnAllNodes(linkFailure)
	// Without further cuts, the primary has writes that the promotion loses.
	first.MustCreateSnapshot()
	first.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	load.waitForTransfer(first, time.Now().Add(time.Second))

	startTime := time.Now()
	cut := second.runPromotion("promote")
	t.Logf("the promotion took %v", time.Since(startTime))
	snapshotTime := time.Now()
	second.MustCreateSnapshot()
	t.Logf("the first snapshot took %v", time.Since(snapshotTime))
	load.checkHandOver(first, second, startTime)
	load.checkContents(second, cut.Time.Add(-100*time.Millisecond))
	first.Must(first.checkClusterDown(site.RoleFenced))
	if repeated := second.runPromotion("promote"); repeated != cut {
		t.Fatalf("the repeated promotion reports %v, expected %v", repeated, cut)
	}
	first.KillNodes()
	first.Must(first.StartNodes())
	first.waitForRole(site.RoleFenced)
	first.expectRefusal("was promoted", "standby", "detach")
	second.expectRefusal("cannot be the source", first.listStartArguments("--replace")...)
	load.checkHandOver(first, second, startTime)

	lost := second.listMissingTransfers(load.listTransfers(func(listed transfer) bool { return listed.site == first }))
	first.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	result := first.startFollowing(second, "--replace")
	if result.CommonCutID != cut.ID || len(lost) == 0 {
		t.Fatalf("failback = %+v with %d lost transfers, expected some and the common cut %s", result, len(lost), cut.ID)
	}
	feed := first.MustRun("feed", "--repository", first.Repository, "--from", result.CommonCutID, "--to", result.SafetySnapshotID)
	for _, listed := range lost {
		if !bytes.Contains(feed, []byte(listed.id)) {
			t.Fatalf("the feed lacks the lost transfer %s", listed.id)
		}
	}
	startTime = time.Now()
	first.runPromotion("switchover")
	load.checkHandOver(second, first, startTime)
	load.checkContents(first, time.Now(), lost...)
	if missing := first.listMissingTransfers(lost); len(missing) != len(lost) {
		t.Fatalf("the rewind has removed %d of %d lost transfers", len(missing), len(lost))
	}
}

func TestPromotionSurvivesCoordinatorCrash(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"standby.step.promote", "standby.recorded", "standby.finished"} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			first, second := startPair(t, 1, 3)
			load := startLoad(t, first, second)
			load.waitForTransfer(first, time.Now().Add(time.Second))
			first.MustCreateSnapshot()
			restart, startTime := second.killCoordinatorAt(point), time.Now()
			cut := second.runPromotion("promote")
			restart()
			load.checkHandOver(first, second, startTime)
			load.checkContents(second, cut.Time.Add(-100*time.Millisecond))
		})
	}
}

func TestPrimaryThatWasStoppedForPromotionGetsNoLeaseFromRepository(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, 3, 1)
	first.writeKey("early")
	writeTime := time.Now()
	second.waitForStandbyStatus("a later cut", func(status standby.Status) bool { return status.AppliedCutTime.After(writeTime.Add(time.Second)) })
	first.KillNodes()
	second.setFaultPointsOnAllNodes(linkFailure, fault.Point{Name: "standby.repository", Action: fault.ActionFail})
	second.expectRefusal("give --source-stopped", "standby", "promote")
	second.runPromotion("promote", "--source-stopped")
	if !second.hasKey("early") {
		t.Fatal("the new primary lacks a key of its cut")
	}

	first.Must(first.StartNodes())
	first.waitForRole(site.RoleFenced)
	first.waitForClusterDown(site.RoleFenced)
	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		first.Must(first.checkClusterDown(site.RoleFenced))
	}
	second.setFaultPointsOnAllNodes()
	first.waitForStandbyStatus("no registration", func(status standby.Status) bool { return status.Registration == 0 })
	first.Must(first.checkClusterDown(site.RoleFenced))
}

func TestPromotionDoesNotWaitForRunningStep(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, 1, 1)
	first.writeKey("early")
	second.waitForCutAfter(time.Now())
	second.setFaultPointsOnAllNodes(fault.Point{Name: "follow.member.store", Action: fault.ActionSleep})
	first.writeKey("late")
	first.MustCreateSnapshot()
	second.runPromotion("promote")
	if hasEarly, hasLate := second.hasKey("early"), second.hasKey("late"); !hasEarly || hasLate {
		t.Fatalf("keys early and late exist = %t and %t, expected only the first", hasEarly, hasLate)
	}
}

func TestPromotionWithoutRepositoryFencesPrimaryWhenThatReturns(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, 1, 1)
	first.KillNodes()
	mount := first.unmountRepository()
	second.runPromotion("promote", "--source-stopped")
	second.KillNodes()
	second.Must(second.StartNodes())
	second.MustBecomeHealthy()
	second.setFaultPointsOnAllNodes(linkFailure)
	mount()
	first.Must(first.StartNodes())
	first.waitForStandbyStatus("the promotion", func(status standby.Status) bool { return strings.Contains(status.Reason, "its standby was promoted") })
	first.expectRefusal("was promoted", "standby", "detach")
}

func TestStandbyThatLosesShardsDuringPromotionRecoversThem(t *testing.T) {
	t.Parallel()
	first, second := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), startSite(t, devcluster.Options{NodeCount: 2, ShardCount: 6, ReplicaCount: 1})
	stopLoad := first.startMixedLoad()
	second.startFollowing(first)
	second.checkCatchUp(first, comparison{})
	stopLoad()
	first.writeKey("last")
	first.MustCreateSnapshot()
	second.SetFaultPoints(second.FindCoordinator(), fault.Point{Name: "standby.step.promote", Action: fault.ActionSleep})
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _, _ = second.RunAdmin(ctx, "standby", "promote") }()
	second.waitForStandbyStatus("a promotion", func(status standby.Status) bool { return status.Operation == "promote" })
	cancel()
	second.loseShards()
	second.SetFaultPoints(second.FindCoordinator())
	second.waitForRole(site.RolePrimary)
	expected := first.readCut(second.runPromotion("promote").ID)
	maps.DeleteFunc(expected.values, func(key, _ string) bool { return strings.HasPrefix(key, "key:") }) // These may expire.
	actual := second.readCut(second.MustCreateSnapshot().ID)
	second.Must(errors.Join(checkIncluded("values", actual.values, expected.values), checkIncluded("ids", actual.ids, expected.ids)))
	if actual.manifest.IsPartial() || !second.hasKey("last") {
		t.Fatalf("cut %s is PARTIAL, or lacks the last write", actual.manifest.ID)
	}
}

func TestStandbyWithUnavailableShardIsNotPromoted(t *testing.T) {
	t.Parallel()
	first, second := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), startSite(t, devcluster.Options{NodeCount: 2, ShardCount: 6, ReplicaCount: 1})
	second.startFollowing(first)
	second.Nodes()[1-second.FindCoordinator().Index].Kill()
	second.expectRefusal("nothing was changed", "standby", "promote")
	first.MustRunAdmin("standby", "detach")
}
