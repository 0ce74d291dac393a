package snapshot_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const faultDuration = 2 * time.Second

// The promised bound is 100 ms, which only an otherwise idle machine can show. The simulator
// asserts it in every run. The default tells a hold timer from a hold that lasts as long as the fault.
var maxWriteDelay = flag.Duration("max-write-delay", faultDuration*9/10, "bound in TestStragglerDelaysOnlyItsOwnShards")

var (
	memberPoints = []fault.Point{
		{Name: snapshot.PointMemberPrepare}, {Name: snapshot.PointMemberAcquire}, {Name: snapshot.PointMemberCut},
		{Name: snapshot.PointMemberValidate}, {Name: snapshot.PointMemberExport}, {Name: snapshot.PointMemberPack},
	}
	// With SkipCount, one branch of the tree has the request and the others do not.
	coordinatorPoints = []fault.Point{
		{Name: snapshot.PointCoordinatorPrepare, SkipCount: 1}, {Name: snapshot.PointCoordinatorAcquire, SkipCount: 1},
		{Name: snapshot.PointCoordinatorCut, SkipCount: 1}, {Name: snapshot.PointCoordinatorExport, SkipCount: 1},
		{Name: snapshot.PointCoordinatorStage}, {Name: snapshot.PointCoordinatorPublish}, {Name: snapshot.PointCoordinatorPublished},
	}
	// A fault at one of holdPoints must abort the attempt, and one at decidedPoints must not.
	holdPoints    = []string{snapshot.PointMemberAcquire, snapshot.PointMemberCut, snapshot.PointCoordinatorAcquire, snapshot.PointCoordinatorCut}
	decidedPoints = []string{snapshot.PointCoordinatorPublish, snapshot.PointCoordinatorPublished}
)

// phaseFault strikes a node when it reaches a point.
type phaseFault struct {
	action fault.Action
	// duration is that of the action. For fault.ActionSleep, 0 keeps the node at the point.
	duration time.Duration
	// complete runs once the node is at the point, and inflicts whatever the action does not.
	complete func(c testCluster, faultedNode *devcluster.Node)
}

var phaseFaults = map[string]phaseFault{
	"freeze":    {fault.ActionFreeze, faultDuration, func(testCluster, *devcluster.Node) {}},
	"kill":      {fault.ActionKill, 0, testCluster.restartAfterExit},
	"partition": {fault.ActionSleep, 0, func(c testCluster, faultedNode *devcluster.Node) { c.partition(faultedNode, "") }},
	// The faulted node still hears the others, and none of them hears it.
	"one-way partition": {fault.ActionSleep, 0, func(c testCluster, faultedNode *devcluster.Node) { c.partition(faultedNode, fault.Outbound) }},
	"kill all": {fault.ActionSleep, 0, func(c testCluster, _ *devcluster.Node) {
		c.KillNodes()
		c.Must(c.StartNodes())
	}},
}

// restartAfterExit waits first, because a node reports the trigger of a kill before it exits.
func (c testCluster) restartAfterExit(faultedNode *devcluster.Node) {
	c.waitForExit(faultedNode)
	c.Must(faultedNode.Start())
}

func (c testCluster) partition(faultedNode *devcluster.Node, direction fault.Direction) {
	c.SetFaultPlan(faultedNode, fault.Plan{Links: []fault.Link{{Direction: direction, DropPercent: 100}}})
	time.Sleep(faultDuration)
}

// findRole returns a node that has the role in the next attempt. With a flat fan-out of 1 and at
// least three members besides the coordinator, the first of those relays and the last does not.
func (c testCluster) findRole(role string) *devcluster.Node {
	var members []*devcluster.Node
	clustertest.WaitUntil(c.t, func() error {
		members = c.listMembers()
		if len(members) < 3 {
			return fmt.Errorf("%d nodes besides the coordinator lead shards, expected 3", len(members))
		}
		return nil
	})
	return map[string]*devcluster.Node{"coordinator": c.FindCoordinator(), "relay": members[0], "leaf": members[len(members)-1]}[role]
}

func TestFaultInEveryPhase(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ fault, role string }{
		{"freeze", "leaf"}, {"freeze", "relay"}, {"freeze", "coordinator"},
		{"kill", "leaf"}, {"kill", "relay"}, {"kill", "coordinator"}, {"kill all", "coordinator"},
		{"partition", "relay"}, {"partition", "coordinator"}, {"one-way partition", "leaf"}, {"one-way partition", "coordinator"},
	} {
		t.Run(test.fault+" at "+test.role, func(t *testing.T) {
			t.Parallel()
			points := memberPoints
			if test.role == "coordinator" {
				points = coordinatorPoints
			}
			c := startCluster(t, devcluster.Options{NodeCount: 5, ShardCount: 20})
			c.MustRunAdmin("snapshot", "settings", "--max-flat-fan-out", "1")
			// On a loaded machine a node can lose its role before it reaches the point.
			load := c.newLoad(len(points) + 2)
			for index := 0; index < len(points); {
				if c.runPhaseFault(load, phaseFaults[test.fault], c.findRole(test.role), points[index]) {
					index++
				}
			}
			load.finish()
		})
	}
}

// runPhaseFault takes one snapshot, and reports whether the faulted node reached the point during it.
func (c testCluster) runPhaseFault(load *load, injected phaseFault, faultedNode *devcluster.Node, point fault.Point) bool {
	point.Action, point.Duration, point.TriggerLimit = injected.action, injected.duration, 1
	c.SetFaultPoints(faultedNode, point)
	if point.Action == fault.ActionKill {
		faultedNode.ExpectExit()
	}
	startTime := time.Now()
	load.startSnapshot()
	isTriggered := c.waitUntilTriggered(faultedNode, point.Name, func() bool { return len(load.outcomes) > 0 })
	if isTriggered {
		injected.complete(c, faultedNode)
	}
	c.SetFaultPlan(faultedNode, fault.Plan{})
	outcome := load.waitForSnapshot()
	if !isTriggered {
		return false
	}
	failures := listFailures(outcome)
	c.t.Logf("node %d at %s: COMPLETE after %v and the failures %q", faultedNode.ID(), point.Name, time.Since(startTime).Round(time.Millisecond), failures)
	// A node that is held at the point only until the test notices may still be within its hold timer.
	isStoppedForLong := point.Action != fault.ActionSleep
	if isStoppedForLong && slices.Contains(holdPoints, point.Name) && len(failures) == 0 {
		c.t.Errorf("the attempt survived a fault at %s", point.Name)
	}
	if last := outcome.Attempts[len(outcome.Attempts)-1]; slices.Contains(decidedPoints, point.Name) && last.Coordinator != faultedNode.ID() {
		c.t.Errorf("the snapshot was taken by node %d, expected the decision of node %d to be finished", last.Coordinator, faultedNode.ID())
	}
	c.MustBecomeHealthy()
	return true
}

// TestStragglerDelaysOnlyItsOwnShards freezes each role while the other members hold writes.
func TestStragglerDelaysOnlyItsOwnShards(t *testing.T) {
	t.Parallel()
	const shardCount = 20
	for role, point := range map[string]fault.Point{"leaf": memberPoints[1], "relay": memberPoints[1], "coordinator": coordinatorPoints[2]} {
		t.Run(role, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{NodeCount: 5, ShardCount: shardCount})
			c.MustRunAdmin("snapshot", "settings", "--max-flat-fan-out", "1")
			load := c.newLoad(2)
			load.takeSnapshot()
			faultedNode, shards, startTime := c.findRole(role), c.MustListShards(), time.Now()
			point.Action, point.Duration, point.TriggerLimit = fault.ActionFreeze, faultDuration, 1
			c.SetFaultPoints(faultedNode, point)
			failures := listFailures(load.takeSnapshot())
			load.finish()
			slowest := load.findSlowestWrite(startTime, time.Now(), func(slot base.Slot) bool {
				return shards[base.FindShard(slot, shardCount)-1].Leader != faultedNode.ID()
			})
			t.Logf("slowest write to another node's shard: %v; failures: %q", slowest, failures)
			if slowest == 0 || slowest > *maxWriteDelay {
				t.Errorf("slowest write = %v, expected at most %v", slowest, *maxWriteDelay)
			}
		})
	}
}
