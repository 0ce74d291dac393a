package restore_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

var coordinatorPoints = []string{"STAGING", "FENCING", "fenced", "SAFETY_SNAPSHOT", "switch", "STARTING"}

func TestRestoreResumesAfterTheCoordinatorFails(t *testing.T) {
	t.Parallel()
	for _, failure := range []string{"kill", "freeze", "kill all"} {
		for _, point := range coordinatorPoints {
			t.Run(failure+" at "+point, func(t *testing.T) {
				cluster, snapshotID := startWithSnapshot(t, 3)
				cluster.watchForMixedContents()
				coordinator := cluster.FindCoordinator()
				waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator." + point})
				operation := cluster.startRestore(snapshotID)
				waitUntilBlocked()
				switch failure {
				case "kill":
					cluster.Must(coordinator.Restart())
				case "kill all":
					cluster.KillNodes()
					cluster.Must(cluster.StartNodes())
				case "freeze":
					// The deposed coordinator continues from the fault point, beside its successor.
					coordinator.Pause()
					clustertest.WaitUntil(t, func() error {
						if status := cluster.MustGetStatus(); status.Coordinator == coordinator.ID() {
							return errors.New("the coordinator has not changed")
						}
						return nil
					})
					coordinator.Resume()
					cluster.SetFaultPoints(coordinator)
				}
				operation = cluster.waitForState(operation, restore.StateComplete)
				cluster.expectKeys(snapshotValue)
				dump := cluster.MustRun("snapshot", "dump", operation.SafetySnapshotID, "--repository", cluster.Repository)
				if count := strings.Count(string(dump), `"`+liveValue+`"`); count != keyCount || operation.KeyCount != keyCount {
					t.Fatalf("the safety snapshot has %d replaced keys and the restore %d keys, expected %d", count, operation.KeyCount, keyCount)
				}
			})
		}
	}
}

func TestRestoreResumesAfterAMemberRestarts(t *testing.T) {
	t.Parallel()
	for _, point := range []fault.Point{{Name: "restore.member.install", SkipCount: 4}, {Name: "restore.member.fence", SkipCount: 1}} {
		t.Run(point.Name, func(t *testing.T) {
			cluster, snapshotID := startWithoutCheckpoints(t, 3)
			cluster.watchForMixedContents()
			// Only a leader fences, so a slow mark from the snapshot's attempts must end first.
			member := cluster.listOtherNodes(cluster.FindCoordinator())[0]
			cluster.Must(cluster.WaitForStatus(clustertest.NewContext(t), func(status devcluster.Status) bool {
				return slices.ContainsFunc(status.Nodes, func(node devcluster.NodeStatus) bool { return node.ID == member.ID() && node.LeaderCount >= 2 })
			}))
			waitUntilBlocked := cluster.blockAt(member, point)
			operation := cluster.startRestore(snapshotID)
			waitUntilBlocked()
			cluster.Must(member.Restart())
			operation = cluster.waitForState(operation, restore.StateComplete)
			if operation.KeyCount != keyCount {
				t.Fatalf("key count = %d, expected %d", operation.KeyCount, keyCount)
			}
			// Every majority now includes the restarted member, and some shards elect it.
			cluster.MustBecomeHealthy()
			cluster.listOtherNodes(member)[0].Kill()
			cluster.expectKeys(snapshotValue)
		})
	}
}

func TestNodeThatIsWipedAfterStagingIsRebuilt(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	cluster.watchForMixedContents()
	coordinator := cluster.FindCoordinator()
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator.switch"})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	member := cluster.listOtherNodes(coordinator)[0]
	cluster.Must(member.Wipe())
	cluster.SetFaultPoints(coordinator)
	cluster.waitForState(operation, restore.StateComplete)
	cluster.Must(member.Start())
	cluster.MustBecomeHealthy()
	coordinator.Kill()
	cluster.expectKeys(snapshotValue)
}

func TestRestoreCompletesAfterAStagedNodeIsReplaced(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	cluster.watchForMixedContents()
	coordinator := cluster.FindCoordinator()
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator.switch"})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	member := cluster.listOtherNodes(coordinator)[0]
	replacedID := member.ID()
	cluster.Must(member.Wipe())
	cluster.Must(member.Start())
	clustertest.WaitUntil(t, func() error {
		if nodes := cluster.MustGetStatus().Nodes; len(nodes) != 3 || member.ID() == replacedID {
			return fmt.Errorf("nodes = %+v, expected node %d to be replaced", nodes, replacedID)
		}
		return nil
	})
	for _, node := range cluster.Nodes() {
		cluster.SetFaultPoints(node)
	}
	cluster.waitForState(operation, restore.StateComplete)
	// The new node has received the third replica of every restored shard.
	cluster.MustBecomeHealthy()
	coordinator.Kill()
	cluster.expectKeys(snapshotValue)
}

func TestFailureInEveryPhaseUnfencesAndErasesStagedShards(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	cluster.watchForMixedContents()
	for _, point := range []string{"member.install", "coordinator.FENCING", "coordinator.fenced", "coordinator.SAFETY_SNAPSHOT", "coordinator.switch"} {
		for _, node := range cluster.Nodes() {
			cluster.SetFaultPoints(node, fault.Point{Name: "restore." + point, Action: fault.ActionFail})
		}
		cluster.expectRefusal("injected fault", snapshotID, "--replace")
		cluster.expectKeys(liveValue)
	}
	for _, node := range cluster.Nodes() {
		clustertest.WaitUntil(t, func() error {
			if count := strings.Count(node.ReadLogTail(10000), "erased the staged shards"); count < 4 {
				return fmt.Errorf("node %d erased staged shards %d times, expected at least 4", node.ID(), count)
			}
			return nil
		})
		cluster.SetFaultPoints(node)
	}
	// The failed operations must have released their holds.
	cluster.mustRestore(snapshotID, "--replace")
	cluster.MustRunAdmin("snapshot", "delete", snapshotID)
	cluster.expectKeys(snapshotValue)
}

func TestFailedSafetySnapshotKeepsTheLiveContents(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	// The cluster's own repository becomes a file, so nothing can be written to it.
	movedRepository := cluster.Repository + "-moved"
	cluster.Must(os.Rename(cluster.Repository, movedRepository))
	cluster.Must(os.WriteFile(cluster.Repository, nil, 0o600))
	cluster.expectRefusal("safety snapshot failed", snapshotID, "--replace", "--repository", movedRepository)
	cluster.expectKeys(liveValue)
	cluster.mustRestore(snapshotID, "--replace", "--repository", movedRepository, "--safety-snapshot", "never")
	cluster.expectKeys(snapshotValue)
}

func TestCancelledRestoreUnfencesAcrossARestart(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	ctx, coordinator := clustertest.NewContext(t), cluster.FindCoordinator()
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator.fenced"})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()

	client := cluster.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 2 })
	if err := client.Set(ctx, formatKey(0), "refused", 0).Err(); !redis.IsLoadingError(err) {
		t.Fatalf("write to a fenced shard = %v, expected LOADING", err)
	}
	if _, err := cluster.RunAdmin(ctx, "snapshot", "delete", snapshotID); err == nil {
		t.Fatal("the snapshot was deleted during its restore")
	}
	if joined := cluster.startRestore(snapshotID); joined.ID != operation.ID {
		t.Fatalf("an equal request started restore %d, expected it to join restore %d", joined.ID, operation.ID)
	}
	cluster.expectRefusal("restore cancel", snapshotID, "--replace", "--dry-run")

	_, err := restore.CancelRoute.Call(ctx, cluster.newAdminClient(), restore.Selector{ID: operation.ID})
	cluster.Must(err)
	cluster.KillNodes()
	cluster.Must(cluster.StartNodes())
	cluster.waitForState(operation, restore.StateFailed)
	cluster.expectKeys(liveValue)

	operation = cluster.mustRestore(snapshotID, "--replace")
	if _, err := restore.CancelRoute.Call(clustertest.NewContext(t), cluster.newAdminClient(), restore.Selector{ID: operation.ID}); !errors.Is(err, admin.ErrConflict) {
		t.Fatalf("cancellation of a complete restore = %v, expected ErrConflict", err)
	}
}

func TestRestoreReplacesShardsThatLostTheirMajority(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 5)
	shard := cluster.MustListShards()[0]
	lostNodes := []*devcluster.Node{cluster.FindNode(shard.Replicas[0]), cluster.FindNode(shard.Replicas[1])}
	keyIndex := 0
	for base.FindShard(base.ComputeSlot([]byte(formatKey(keyIndex))), 10) != shard.ID {
		keyIndex++
	}
	for _, node := range lostNodes {
		node.Kill()
	}
	cluster.watchForMixedContents()
	cluster.expectRefusal("no majority", snapshotID, "--replace", "--safety-snapshot", "always")
	operation := cluster.mustRestore(snapshotID, "--replace")
	if operation.UnavailableShardCount == 0 || operation.NodeCount != 3 || len(operation.Warnings) == 0 || operation.SafetySnapshotID != "" {
		t.Fatalf("restore = %+v, expected unavailable shards, 3 nodes, a warning and no safety snapshot", operation)
	}
	cluster.expectKeys(snapshotValue)

	// The returning nodes are a majority of an old shard that was never fenced. They must not serve it.
	cluster.Must(cluster.StartNodes())
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	var clients []*redis.Client
	for _, node := range lostNodes {
		clients = append(clients, redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1, DialerRetries: 1, PoolSize: 1000}))
	}
	for ctx.Err() == nil {
		if slices.ContainsFunc(clients, func(client *redis.Client) bool { return client.Get(ctx, formatKey(keyIndex)).Val() == liveValue }) {
			t.Fatal("a returning node served the replaced contents")
		}
		time.Sleep(time.Millisecond)
	}
	for _, client := range clients {
		cluster.Must(client.Close())
	}
	cluster.MustBecomeHealthy()
	cluster.expectKeys(snapshotValue)
}

func TestNodeThatIsPartitionedAcrossTheSwitchNeverServesOldContents(t *testing.T) {
	t.Parallel()
	for name, direction := range map[string]fault.Direction{"both": "", "inbound": fault.Inbound, "outbound": fault.Outbound} {
		t.Run(name, func(t *testing.T) {
			cluster, snapshotID := startWithSnapshot(t, 4)
			cluster.watchForMixedContents()
			ctx, coordinator := clustertest.NewContext(t), cluster.FindCoordinator()
			waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator.FENCING"})
			operation := cluster.startRestore(snapshotID)
			waitUntilBlocked()
			// The member leads old shards, and sees neither their fence nor the switch.
			member := cluster.listOtherNodes(coordinator)[0]
			_, err := admin.SetFaults.Call(ctx, cluster.newAdminClient(member), fault.Plan{Links: []fault.Link{{Direction: direction, DropPercent: 100}}})
			cluster.Must(err)
			cluster.SetFaultPoints(coordinator)
			operation, err = restore.Wait(ctx, cluster.newAdminClient(coordinator), operation, nil)
			cluster.Must(errors.Join(err, operation.GetError()))

			client := redis.NewClient(&redis.Options{Addr: member.ClientAddress, MaxRetries: -1})
			defer client.Close()
			replies, _ := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
				for index := range 20 {
					pipeline.Get(ctx, formatKey(index))
				}
				return nil
			})
			for _, reply := range replies {
				if reply.Err() == nil {
					t.Fatalf("the partitioned node answered %v", reply)
				}
			}
			cluster.SetFaultPoints(member)
			cluster.MustBecomeHealthy()
			cluster.expectKeys(snapshotValue)
		})
	}
}

func TestShardsMoveAndNodesJoinDuringARestore(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	cluster.watchForMixedContents()
	coordinator := cluster.FindCoordinator()
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator.fenced"})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	// The fence must reach the new replicas through their state transfers.
	cluster.MustAddNode()
	drained := cluster.listOtherNodes(coordinator)[0]
	cluster.MustRunAdmin("node", "drain", fmt.Sprint(drained.ID()))
	replies, _ := cluster.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 2 }).Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		for index := range keyCount {
			pipeline.Get(t.Context(), formatKey(index))
		}
		return nil
	})
	for _, reply := range replies {
		if reply.Err() == nil {
			t.Fatalf("a fenced shard answered %v after it moved", reply)
		}
	}
	cluster.SetFaultPoints(coordinator)
	cluster.waitForState(operation, restore.StateComplete)
	// The restored shards were staged on the drained node, and leave it again.
	cluster.MustRunAdmin("node", "drain", fmt.Sprint(drained.ID()))
	drained.Kill()
	coordinator.Kill()
	cluster.expectKeys(snapshotValue)
}
