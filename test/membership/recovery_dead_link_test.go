package membership

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

var failedRedo = fault.Point{Name: "recovery.redo", Action: fault.ActionFail}

// startBlockedLateRedo returns once the coordinator has scheduled a late redo, which failedRedo blocks on every node.
func startBlockedLateRedo(t *testing.T) (u unalignedCopies, coordinator *devcluster.Node) {
	u = startClusterToCopy(t)
	u.MustCreateSnapshot() // It is the source of `shard recover`.
	u.copyAroundTransaction("1")
	u.startVolumesExcept(u.laterNode, failedRedo, fault.Point{Name: "recovery.open_without_round", Action: fault.ActionFail})
	u.Must(u.laterNode.Start())
	waitForReport(t, u.Cluster)
	return u, u.FindNode(getStatus(t, u.Cluster).Coordinator)
}

func (u unalignedCopies) unblockRedo() {
	for _, node := range u.Nodes() {
		if node != u.laterNode {
			u.SetFaultPoints(node)
		}
	}
}

// expectRedoneKeys reads one key at a time, because a TXN of both may need a dead link.
func (u unalignedCopies) expectRedoneKeys() {
	u.t.Helper()
	client := u.NewClient()
	for _, key := range u.keys {
		clustertest.WaitUntil(u.t, func() error {
			value, err := client.Get(u.t.Context(), key).Result()
			if (err == nil || errors.Is(err, redis.Nil)) && value != "1" || err != nil && strings.Contains(err.Error(), "--accept-partial") {
				u.t.Fatalf("GET %s = %q, %v, expected 1", key, value, err)
			}
			return err
		})
	}
}

func (u unalignedCopies) killLaterNode() {
	u.laterNode.Kill()
	testkit.WaitUntil(u.t, "a shard without a leader", func() bool {
		return slices.ContainsFunc(u.MustListShards(), func(shard devcluster.Shard) bool { return shard.Leader == 0 })
	})
}

// The link loses the response to a call that is running.
func TestLateRedoSurvivesALinkThatDiesDuringACall(t *testing.T) {
	t.Parallel()
	u, coordinator := startBlockedLateRedo(t)
	u.SetFaultPoints(u.laterNode, fault.Point{Name: "recovery.read", Action: fault.ActionSleep, Duration: 3 * time.Second})
	u.unblockRedo()
	waitForLog(t, u.laterNode, "point=recovery.read ")
	u.SetFaultPlan(u.laterNode, fault.Plan{Links: []fault.Link{{Peer: coordinator.ID(), DropPercent: 100}}})
	startTime := time.Now()
	u.expectRedoneKeys()
	if duration := time.Since(startTime); duration > 25*time.Second {
		t.Errorf("the shards served after %v, expected less than 25s", duration)
	}
}

// The clock offset stands for a minute of the outage.
func TestLateRedoOutlastsAnOutageOfAShard(t *testing.T) {
	t.Parallel()
	u, coordinator := startBlockedLateRedo(t)
	u.killLaterNode()
	u.SetFaultPlan(coordinator, fault.Plan{Points: []fault.Point{failedRedo}, ClockOffset: time.Minute})
	time.Sleep(3 * time.Second) // The coordinator tries the redo twice.
	u.unblockRedo()
	u.Must(u.laterNode.Start())
	u.expectRedoneKeys()
}

func TestOperatorEndsALateRedoOnlyAfterItsTimeout(t *testing.T) {
	t.Parallel()
	u, coordinator := startBlockedLateRedo(t)
	u.killLaterNode()
	adminClient := newAdminClient(t, u.Cluster)
	if _, err := recovery.AcceptPartialRoute.Call(t.Context(), adminClient, admin.Empty{}); !errors.Is(err, admin.ErrConflict) {
		t.Fatalf("error of an early acceptance = %v, expected a conflict", err)
	}
	u.SetFaultPlan(coordinator, fault.Plan{ClockOffset: time.Minute})
	_, err := recovery.AcceptPartialRoute.Call(t.Context(), adminClient, admin.Empty{})
	u.Must(err)
	u.unblockRedo()
	client := u.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), u.otherKey, "1", 0).Err() })
}

func TestRecoveryKeepsTheShardsOfALateRedoClosedUntilItsRound(t *testing.T) {
	t.Parallel()
	u, coordinator := startBlockedLateRedo(t)
	u.killLaterNode()
	u.SetFaultPoints(coordinator, fault.Point{Name: "recovery.finalize", Action: fault.ActionFail})
	recovered, clusterID := make(chan error, 1), getStatus(t, u.Cluster).ClusterID
	go func() {
		// The copies may have begun a series without a cut.
		_, err := u.RunAdmin(t.Context(), "shard", "recover", "--yes", "--source-cluster", clusterID)
		recovered <- err
	}()
	testkit.WaitUntil(t, "the end of the recovery's redo", func() bool {
		if len(recovered) > 0 {
			t.Fatalf("shard recover ended with %v, expected it to wait for the round", <-recovered)
		}
		return strings.Contains(coordinator.ReadLogTail(100), "point=recovery.finalize")
	})
	if status := getStatus(t, u.Cluster); status.UncheckedShardCount != status.ShardCount {
		t.Errorf("%d shards await the round, expected all %d", status.UncheckedShardCount, status.ShardCount)
	}
}

func TestRecoveryGoesAroundADeadLink(t *testing.T) {
	t.Parallel()
	for name, lostVoterCount := range map[string]int{"system group intact": 1, "system group lost": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 3 + lostVoterCount, ReplicaCount: 1}, "faults")
			status := getStatus(t, c)
			lostIDs := slices.DeleteFunc(slices.Clone(status.SystemVoters), func(id base.NodeID) bool { return id == status.Coordinator })[:lostVoterCount]
			survivor := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return !slices.Contains(status.SystemVoters, node.ID()) })]
			key := findHashTag(c, lostIDs[0])
			setAtomically(t, c, "1", key, findHashTag(c, survivor.ID()))
			c.MustCreateSnapshot()
			killNodes(c, lostIDs...)
			c.SetFaultPlan(survivor, fault.Plan{Links: []fault.Link{{Peer: status.Coordinator, DropPercent: 100}}})
			addresses := []string{survivor.AdminAddress}
			for _, node := range c.Nodes() {
				addresses = append(addresses, node.AdminAddress)
			}
			_, err := c.Run(clustertest.NewContext(t), "shard", "recover", "--yes", "--admin", strings.Join(addresses, ","))
			c.Must(err)
			client := c.NewClient()
			clustertest.WaitUntil(t, func() error { return client.Get(t.Context(), key).Err() })
		})
	}
}

func TestKnownIssueOnlyAdminAddressIsBehindADeadLink(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, ReplicaCount: 1}, "faults")
	status := getStatus(t, c)
	node := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return !slices.Contains(status.SystemVoters, node.ID()) })]
	c.SetFaultPlan(node, fault.Plan{Links: []fault.Link{{Peer: status.Coordinator, DropPercent: 100}}})
	waitForLog(t, node, "a node answers others, but not this one")
	c.MustRunAdmin("shard", "recover", "--accept-partial") // The other addresses work.
	client, err := c.NewAdminClient(node)
	c.Must(err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err = recovery.AcceptPartialRoute.Call(ctx, client, admin.Empty{})
	testkit.ExpectFailure(t, err, "admin.forward|deadline exceeded")
}
