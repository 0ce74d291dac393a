package membership

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestResentRequestDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4})
	ctx, client := clustertest.NewContext(t), newAdminClient(t, c)
	drain := membership.NodeRequest{RequestID: "drain", Node: 4, KeepsReplicas: true}
	_, err := membership.DrainNodeRoute.Call(ctx, client, drain)
	c.Must(err)
	c.MustRunAdmin("node", "undrain", "4")

	move := findMove(c)
	move.RequestID = "move"
	_, err = membership.MoveShardRoute.Call(ctx, client, move)
	c.Must(err)
	waitForStatus(t, c, isSettled)
	c.MustRunAdmin("shard", "move", "1", "--from", formatID(move.To), "--to", formatID(move.From))

	c.Must(c.FindCoordinator().Restart())
	c.MustBecomeHealthy()
	_, drainErr := membership.DrainNodeRoute.Call(ctx, client, drain)
	_, moveErr := membership.MoveShardRoute.Call(ctx, client, move)
	mode, replicas := findNode(getStatus(t, c), 4).Mode, c.MustListShards()[0].Replicas
	if drainErr == nil || moveErr == nil || mode != "ACTIVE" || slices.Contains(replicas, move.To) {
		t.Fatalf("the resent requests returned %v and %v, and left mode %s and replicas %v; expected errors and no change", drainErr, moveErr, mode, replicas)
	}
}

// findMove returns a valid move of shard 1.
func findMove(c *clustertest.Cluster) membership.MoveRequest {
	replicas := c.MustListShards()[0].Replicas
	move := membership.MoveRequest{Shard: 1, From: replicas[0], To: 1}
	for slices.Contains(replicas, move.To) {
		move.To++
	}
	return move
}

func TestCommandsFinishWhenTheCoordinatorDiesAroundTheirCommit(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"cluster.operation.commit", "cluster.operation.committed"} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 4}, "faults")
			runWithCrash := func(arguments ...string) health.Status {
				t.Helper()
				coordinator, done := c.FindCoordinator(), make(chan error, 1)
				coordinator.ExpectExit()
				c.SetFaultPoints(coordinator, fault.Point{Name: point, Action: fault.ActionKill})
				go func() {
					_, err := c.RunAdmin(clustertest.NewContext(t), arguments...)
					done <- err
				}()
				waitForExit(t, coordinator)
				c.Must(coordinator.Start())
				c.Must(<-done)
				return waitForStatus(t, c, isSettled)
			}
			move := findMove(c)
			runWithCrash("shard", "move", "1", "--from", formatID(move.From), "--to", formatID(move.To))
			if replicas := c.MustListShards()[0].Replicas; len(replicas) != 3 || slices.Contains(replicas, move.From) {
				t.Fatalf("replicas = %v after %+v", replicas, move)
			}
			for _, step := range []struct{ command, expectedMode string }{{"drain", "DRAINED"}, {"undrain", "ACTIVE"}, {"remove", ""}} {
				if mode := findNode(runWithCrash("node", step.command, "4"), 4).Mode; mode != step.expectedMode {
					t.Fatalf("mode after %s = %q, expected %q", step.command, mode, step.expectedMode)
				}
			}
		})
	}
}
