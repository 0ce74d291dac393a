package standby

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestSwitchoverLosesNoWriteWhenEitherCoordinatorCrashes(t *testing.T) {
	t.Parallel()
	for name, points := range map[string][]string{
		"primary": {"standby.step.prepare_final_cut", "standby.step.create_final_cut", "standby.fenced", "standby.final_cut", "standby.step.start"},
		"standby": {"standby.step.await_final_cut", "standby.step.apply_final_cut", "standby.step.promote", "standby.recorded", "standby.finished", "standby.step.announce"},
		"neither": {"", "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary, secondary := startPair(t, 3, 3)
			load := startLoad(t, primary, secondary)
			for _, point := range points {
				load.waitForTransfer(primary, time.Now())
				restart := func() {}
				if target := map[string]*testSite{"primary": primary, "standby": secondary}[name]; target != nil {
					restart = target.killCoordinatorAt(point)
				}
				startTime := time.Now()
				secondary.runPromotion("switchover")
				t.Logf("crash at %q: writes paused for %v", point, load.checkHandOver(primary, secondary, startTime))
				restart()
				primary, secondary = secondary, primary
				secondary.waitUntilFollowing()
				secondary.waitForClusterDown(site.RoleStandby)
			}
			load.checkContents(primary, time.Now())
		})
	}
}

func TestPrimaryServesAgainAfterRejectionOrDetach(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 1, 1)
	primary.setFaultPointsOnAllNodes(fault.Point{Name: "standby.final_cut", Action: fault.ActionFail})
	secondary.expectRefusal("the roles are unchanged", "standby", "switchover")
	primary.writeKey("after-rejection")

	// The standby accepts the final cut, but records no outcome before the primary does.
	primary.setFaultPointsOnAllNodes()
	secondary.setFaultPointsOnAllNodes(fault.Point{Name: "standby.step.promote", Action: fault.ActionSleep})
	secondary.waitUntilFollowing()
	results := secondary.startSwitchover()
	primary.waitForClusterDown(site.RoleFenced)
	time.Sleep(2 * time.Second)
	primary.Must(primary.checkClusterDown(site.RoleFenced))
	primary.MustRunAdmin("standby", "detach")
	secondary.setFaultPointsOnAllNodes()
	if err := <-results; err == nil {
		t.Fatal("the switchover succeeded after a detach")
	}
	primary.writeKey("after-detach")
	secondary.waitForClusterDown(site.RoleFenced)
}

func TestSwitchoverThatStandbyCannotFinishLeavesPrimaryServing(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 1, 1)
	repositoryFailure := fault.Point{Name: "standby.repository", Action: fault.ActionFail}
	secondary.setFaultPointsOnAllNodes(repositoryFailure)
	secondary.expectRefusal("nothing was changed", "standby", "switchover")
	secondary.setFaultPointsOnAllNodes()
	mount := secondary.unmountRepository()
	secondary.expectRefusal("own repository", "standby", "switchover")
	mount()

	// The standby loses the primary's repository after the fence.
	secondary.waitForCutAfter(time.Now())
	primary.setFaultPointsOnAllNodes(fault.Point{Name: "standby.fenced", Action: fault.ActionSleep})
	results := secondary.startSwitchover()
	primary.waitForClusterDown(site.RoleFenced)
	secondary.setFaultPointsOnAllNodes(repositoryFailure)
	primary.setFaultPointsOnAllNodes()
	if err := <-results; !strings.Contains(fmt.Sprint(err), "the roles are unchanged") {
		t.Fatalf("error = %v, expected a cancelled switchover", err)
	}
	primary.writeKey("after-rejection")
}

func (s *testSite) startSwitchover() <-chan error {
	ctx, results := clustertest.NewContext(s.t), make(chan error, 1)
	go func() {
		_, err := s.RunAdmin(ctx, "standby", "switchover")
		results <- err
	}()
	return results
}

func TestRestoreAndSwitchoverExcludeEachOther(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 1, 1)
	restored, node := primary.MustCreateSnapshot(), primary.Nodes()[0]
	primary.writeKey("discarded")
	staging := fault.Point{Name: "restore.coordinator.STAGING", Action: fault.ActionSleep}
	// The restore starts between the primary's check for one and its fence.
	primary.SetFaultPoints(node, staging, fault.Point{Name: "standby.prepared", Action: fault.ActionSleep, Duration: 2 * time.Second})
	results := secondary.startSwitchover()
	testkit.WaitUntil(t, "the primary has prepared the switchover", func() bool { return strings.Contains(node.ReadLogTail(100), "point=standby.prepared") })
	client, err := primary.NewAdminClient()
	primary.Must(err)
	_, restoreErr := restore.StartRoute.Call(t.Context(), client, restore.Request{SnapshotID: restored.ID, Replace: true})
	if switchoverErr := <-results; (restoreErr == nil) == (switchoverErr == nil) {
		t.Fatalf("errors of the restore and the switchover = %v and %v, expected exactly one", restoreErr, switchoverErr)
	}
}

func TestFormerPrimaryIgnoresCutsFromBeforeSwitchover(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, 1, 1)
	second.MustCreateSnapshot()
	second.setFaultPointsOnAllNodes(fault.Point{Name: snapshot.ConvertToRecoveryPoint(snapshot.PointCoordinatorStage), Action: fault.ActionFail})
	first.writeKey("last")
	second.runPromotion("switchover")
	first.waitForStandbyStatus("the end of its start", func(status standby.Status) bool { return status.Role == site.RoleStandby && status.Operation == "" })
	time.Sleep(time.Second)
	if status := first.getStandbyStatus(); status.AppliedCutID != "" {
		t.Fatalf("applied cut = %s, expected none before the new primary has published one", status.AppliedCutID)
	}
	second.setFaultPointsOnAllNodes()
	first.checkCatchUp(second, comparison{})
}
