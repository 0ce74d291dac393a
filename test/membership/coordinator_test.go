package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// One member's export is blocked while the log writes of the system group's voters are delayed, and
// system commands are committed. The attempt must survive that.
func TestExportSurvivesSlowSystemGroup(t *testing.T) {
	t.Parallel()
	for name, delays := range map[string]struct {
		coordinator, follower time.Duration
		triggerLimit          int
	}{
		"commands take over 1.5 s":     {coordinator: 1600 * time.Millisecond, follower: 1600 * time.Millisecond, triggerLimit: 2},
		"coordinator has a slow disk":  {coordinator: 400 * time.Millisecond, triggerLimit: 6},
		"both followers stall for 5 s": {follower: 5 * time.Second, triggerLimit: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 4}, "faults")
			writes, status := startLoad(t, c), getStatus(t, c)
			exporter := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return !slices.Contains(status.SystemVoters, node.ID()) })]
			c.SetFaultPoints(exporter, fault.Point{Name: snapshot.PointMemberExport, Action: fault.ActionSleep})
			ctx, client, done := clustertest.NewContext(t), newAdminClient(t, c), make(chan error, 1)
			var response snapshot.CreateResponse
			go func() {
				var err error
				response, err = snapshot.Create(ctx, client, snapshot.CreateOptions{})
				done <- err
			}()
			waitForLog(t, exporter, "fault triggered")
			delayTime := time.Now()
			for _, voter := range status.SystemVoters {
				delay := delays.follower
				if voter == status.Coordinator {
					delay = delays.coordinator
				}
				if delay > 0 {
					c.SetFaultPoints(c.FindNode(voter), fault.Point{Name: "multiraft.log.append", Action: fault.ActionSleep, Duration: delay, TriggerLimit: delays.triggerLimit})
				}
			}
			for _, holdTimeout := range []string{"41ms", "42ms", "43ms", "44ms"} {
				c.MustRunAdmin("snapshot", "settings", "--hold-timeout", holdTimeout)
			}
			c.SetFaultPoints(exporter)
			c.Must(<-done)
			if response.State != catalog.StateComplete || response.CutTime.After(delayTime) {
				t.Errorf("outcome = %+v, expected the attempt that was cut before %v to complete", response.Outcome, delayTime)
			}
			c.MustVerifySnapshot(response.ID)
			writes.verify()
		})
	}
}

// Under load, a commit waits for two log writes, so it takes longer than a client's write may.
func TestSnapshotCompletesWhileAllDisksStaySlow(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{}, "faults")
	writes := startLoad(t, c)
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, fault.Point{Name: "multiraft.log.append", Action: fault.ActionSleep, Duration: 1100 * time.Millisecond})
	}
	c.MustVerifySnapshot(c.MustCreateSnapshot().ID)
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node)
	}
	writes.verify()
}
