package snapshot_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestAlwaysSlowNodeCannotPreventSnapshots(t *testing.T) {
	t.Parallel()
	slowNetwork := fault.Plan{Links: []fault.Link{{Direction: fault.Outbound, Delay: 60 * time.Millisecond}}}
	delayCut := func(duration time.Duration) fault.Plan {
		return fault.Plan{Points: []fault.Point{{Name: snapshot.PointMemberCut, Action: fault.ActionSleep, Duration: duration}}}
	}
	for name, test := range map[string]struct {
		role string
		plan fault.Plan
		// mayAvoidAborts is set if followers can stand in for the node, or the delay fits in the hold timeout that slow probes extend.
		mayAvoidAborts bool
	}{
		"network of a relay": {"relay", slowNetwork, true}, "network of the coordinator": {"coordinator", slowNetwork, false},
		"cut of a leaf": {"leaf", delayCut(60 * time.Millisecond), true}, "cut of a leaf beyond any hold": {"leaf", delayCut(barrier.MaxHoldTimeout), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Options{NodeCount: 5, ShardCount: 20})
			c.MustRunAdmin("snapshot", "settings", "--max-flat-fan-out", "1")
			faultedNode, load := c.findRole(test.role), c.newLoad(2)
			c.SetFaultPlan(faultedNode, test.plan)
			t.Logf("failures: %q, then %q", listFailures(load.takeSnapshot()), listFailures(load.takeSnapshot()))
			load.finish()
			if !test.mayAvoidAborts && !slices.ContainsFunc(c.getHistory(), func(attempt catalog.Attempt) bool { return attempt.Member == faultedNode.ID() }) {
				t.Errorf("no attempt in the history names node %d", faultedNode.ID())
			}
		})
	}
}

func TestSnapshotsCompleteWithNodesDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 5, ShardCount: 20, ReplicaCount: 5})
	c.MustRunAdmin("snapshot", "settings", "--max-flat-fan-out", "1")
	load, frozen := c.newLoad(3), c.findRole("relay")
	c.FindCoordinator().Kill()
	load.takeSnapshot()
	frozen.Pause()
	load.takeSnapshot()
	load.takeSnapshot()
	frozen.Resume()
	load.finish()
}

func TestRequestFailsWhileAShardHasNoMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 5, ShardCount: 20})
	coordinator := c.FindCoordinator().ID()
	shards := c.MustListShards()
	replicas := shards[slices.IndexFunc(shards, func(shard devcluster.Shard) bool { return !slices.Contains(shard.Replicas, coordinator) })].Replicas
	c.FindNode(replicas[0]).Kill()
	c.FindNode(replicas[1]).Kill()
	c.expectCommandError(1, "FAILED after 2 attempts", "snapshot", "create", "--max-attempts", "2")
	c.Must(c.StartNodes())
	c.MustCreateSnapshot()
	c.expectAllOrNothing()
}

func TestSnapshotsCompleteWithLossAndSteppedClocks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 4, ShardCount: 12})
	c.MustRunAdmin("snapshot", "schedule", "--interval", "0")
	load := c.newLoad(4)
	for round := range 4 {
		for index, node := range c.Nodes() {
			c.SetFaultPlan(node, fault.Plan{ClockOffset: time.Duration((index+round)%3-1) * 5 * time.Hour,
				Links: []fault.Link{{Direction: fault.Outbound, DropPercent: 2, Delay: time.Millisecond}}})
		}
		load.takeSnapshot()
	}
	load.finish() // The list must be in the order of the attempts, whatever their cut times.
}

// moveReplica moves one replica of shard, the leader's if isLeader is set, to a node without one.
func (c testCluster) moveReplica(ctx context.Context, shard devcluster.Shard, isLeader bool) error {
	from := shard.Replicas[rand.IntN(len(shard.Replicas))]
	if isLeader {
		from = shard.Leader
	}
	for _, node := range c.Nodes() {
		if !slices.Contains(shard.Replicas, node.ID()) {
			_, err := c.RunAdmin(ctx, "shard", "move", fmt.Sprint(shard.ID), "--from", fmt.Sprint(from), "--to", fmt.Sprint(node.ID()))
			return err
		}
	}
	return errors.New("every node has a replica")
}

func TestSnapshotsCompleteDuringContinuousMoves(t *testing.T) {
	t.Parallel()
	const moverCount, snapshotCount = 3, 70 // At least 200 ms separate two cuts, so the moves run for 14 s or more.
	c := startCluster(t, devcluster.Options{NodeCount: 5, ShardCount: 12})
	ctx, stop := context.WithCancel(t.Context())
	var movers sync.WaitGroup
	moveCounts := make([]int, moverCount)
	for index := range moverCount {
		movers.Go(func() {
			for ctx.Err() == nil {
				shards, err := c.ListShards(ctx)
				if err == nil && c.moveReplica(ctx, shards[rand.IntN(len(shards)/moverCount)*moverCount+index], rand.IntN(2) == 0) == nil {
					moveCounts[index]++
				}
			}
		})
	}
	load, attemptCount := c.newLoad(snapshotCount), 0
	for range snapshotCount {
		attemptCount += len(load.takeSnapshot().Attempts)
	}
	stop()
	movers.Wait()
	load.finish()
	t.Logf("%d snapshots took %d attempts during %v moves", snapshotCount, attemptCount, moveCounts)
	if slices.Min(moveCounts) == 0 {
		t.Errorf("move counts = %v, expected every mover to finish a move", moveCounts)
	}
}

func TestReplicaRemovedBetweenCutAndExport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 4, ShardCount: 4})
	c.writeKeys(0, 400, "before the cut")
	faultedNode := c.FindLeader("key:0")
	c.SetFaultPoints(faultedNode, fault.Point{Name: snapshot.PointMemberExport, Action: fault.ActionSleep})
	// By default, three stalled exports fail a request. The fault point stalls one every barrier.StallTimeout.
	wait := c.startSnapshot(catalog.MaxAttemptsLimit)
	c.waitUntilTriggered(faultedNode, snapshot.PointMemberExport)
	for _, shard := range c.MustListShards() {
		if shard.Leader == faultedNode.ID() {
			c.Must(c.moveReplica(clustertest.NewContext(t), shard, true))
		}
	}
	writeStartTime := time.Now()
	c.writeKeys(400, 100, "after the cut")
	writeEndTime := time.Now()
	c.SetFaultPlan(faultedNode, fault.Plan{})
	faultEndTime := time.Now()
	outcome := wait()
	if outcome.State != catalog.StateComplete {
		t.Fatalf("outcome = %+v, expected COMPLETE", outcome)
	}
	// On a loaded machine the moves can outlast barrier.StallTimeout. Only that permits a later cut.
	minCount, maxCount := int64(400), int64(400)
	delayedCount := 0
	for _, attempt := range outcome.Attempts {
		if attempt.MemberCount > 0 && (attempt.Cause == barrier.CauseSlowMember || attempt.Cause == barrier.CauseHoldBroken) {
			delayedCount++
		}
		if attempt.Cause != barrier.CauseRepository {
			continue
		}
		if attempt.Member != faultedNode.ID() || !strings.Contains(attempt.Reason, "made no progress") || attempt.StartTime.After(faultEndTime) {
			t.Errorf("attempt = %+v, expected no repository failure other than the injected stall of node %d", attempt, faultedNode.ID())
		}
		last := outcome.Attempts[len(outcome.Attempts)-1]
		if last.BarrierTime.After(writeEndTime) {
			minCount = 500
		}
		if last.ValidationTime.After(writeStartTime) {
			maxCount = 500
		}
	}
	if len(outcome.Attempts)-delayedCount > catalog.DefaultMaxAttempts {
		t.Errorf("attempts = %+v, expected at most %d other than those with a delayed barrier", outcome.Attempts, catalog.DefaultMaxAttempts)
	}
	if keyCount := c.MustVerifySnapshot(outcome.ID).KeyCount; keyCount < minCount || keyCount > maxCount {
		t.Errorf("key count = %d, expected %d to %d after the attempts %+v", keyCount, minCount, maxCount, outcome.Attempts)
	}
}

func TestRequestDuringASnapshotGetsANewCut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	coordinator := c.FindCoordinator()
	c.SetFaultPoints(coordinator, fault.Point{Name: snapshot.PointCoordinatorStage, Action: fault.ActionSleep})
	waitForFirst := c.startSnapshot(0)
	c.waitUntilTriggered(coordinator, snapshot.PointCoordinatorStage)
	c.writeKeys(0, 100, "acknowledged before the second request")
	waitForSecond := c.startSnapshot(0)
	time.Sleep(300 * time.Millisecond) // The request should arrive while the first is running.
	c.SetFaultPlan(coordinator, fault.Plan{})
	first, second := c.MustVerifySnapshot(waitForFirst().ID), c.MustVerifySnapshot(waitForSecond().ID)
	if first.KeyCount != 0 || second.KeyCount != 100 {
		t.Errorf("key counts = %d and %d, expected 0 and 100", first.KeyCount, second.KeyCount)
	}
}

func TestFirstCopyResumesAndIncrementsSurviveLeaderChanges(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 1200, 100 << 10
	c := startClusterWithoutPoints(t, devcluster.Options{ShardCount: 12})
	for index := 0; index < keyCount; index += 50 {
		c.writeKeys(index, 50, strings.Repeat("v", valueBytes))
	}
	deferral := fault.Point{Name: snapshot.PointMemberDefer, Action: fault.ActionFail}
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, deferral)
	}
	faultedNode := c.listMembers()[0]
	c.SetFaultPoints(faultedNode, deferral, fault.Point{Name: snapshot.PointMemberMerge, Action: fault.ActionSleep})
	wait := c.startSnapshot(0)
	clustertest.WaitUntil(t, func() error {
		if catchUp := c.getSnapshotStatus().CatchUp; catchUp == nil || catchUp.ShardCount > 6 || catchUp.ProcessedBytes < keyCount*valueBytes/2 {
			return fmt.Errorf("catch-up = %+v, expected the other nodes to have finished", catchUp)
		}
		return nil
	})
	c.Must(faultedNode.Restart())
	outcome := wait()
	if last := outcome.Attempts[len(outcome.Attempts)-1]; last.State != catalog.StateComplete || last.ProcessedBytes > keyCount*valueBytes/10 {
		t.Errorf("last attempt = %+v, expected it to complete on the uploaded bases", last)
	}
	for _, node := range c.Nodes() {
		c.SetFaultPlan(node, fault.Plan{})
	}
	c.waitUntilNoGarbage()

	c.MustBecomeHealthy()
	c.FindCoordinator().Kill()
	c.writeKeys(keyCount, 1, "new")
	next := c.startSnapshot(0)()
	if processedBytes := next.Attempts[len(next.Attempts)-1].ProcessedBytes; processedBytes > keyCount*valueBytes/10 {
		t.Errorf("the snapshot after a failover processed %d bytes, expected a small increment", processedBytes)
	}
	if first, second := c.MustVerifySnapshot(outcome.ID), c.MustVerifySnapshot(next.ID); first.KeyCount != keyCount || second.KeyCount != keyCount+1 {
		t.Errorf("key counts = %d and %d, expected %d and %d", first.KeyCount, second.KeyCount, keyCount, keyCount+1)
	}
}
