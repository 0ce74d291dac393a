package membership

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The other nodes share no group with the restarted one, which therefore learns the verdict only from the coordinator.
func TestRestartedShardGetsItsVerdictAcrossADeadLink(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, ReplicaCount: 1}, "faults")
	status := getStatus(t, c)
	restarted := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return !slices.Contains(status.SystemVoters, node.ID()) })]
	key := findHashTag(c, restarted.ID())
	restarted.Kill()
	c.SetFaultPlan(c.FindNode(status.Coordinator), fault.Plan{Links: []fault.Link{{Peer: restarted.ID(), DropPercent: 100}}})
	c.Must(restarted.Start())
	waitUntilReady(t, restarted)
	client := c.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), key, "1", 0).Err() })
	log, err := os.ReadFile(restarted.LogPath)
	if c.Must(err); strings.Contains(string(log), "serve before the transaction checksum") {
		t.Error("the shard has served without a checksum round, although every shard has a leader")
	}
}

// The node with the later snapshot is no voter, and does not reach the coordinator.
func TestVolumeSnapshotsAreCompletedAcrossADeadLink(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, "1")
	// No round starts before the fault plans are complete.
	points := []fault.Point{
		{Name: "recovery.open_without_round", Action: fault.ActionFail},
		{Name: "recovery_point.member.acquire", Action: fault.ActionFail}, {Name: "recovery.read_sums", Action: fault.ActionFail},
	}
	u.startVolumesExcept(u.unrelatedNode, points...)
	u.Must(u.unrelatedNode.Start())
	var status health.Status
	testkit.WaitUntil(t, "a waiting leader for every shard", func() bool {
		status = getStatus(t, u.Cluster)
		return status.UncheckedShardCount == status.ShardCount
	})
	links := []fault.Link{{Peer: status.Coordinator, DropPercent: 100}}
	u.SetFaultPlan(u.laterNode, fault.Plan{Points: points, Links: links})
	for _, node := range []*devcluster.Node{u.FindNode(status.Coordinator), u.laterNode} {
		waitForLog(t, node, "a node answers others, but not this one")
	}
	u.SetFaultPlan(u.laterNode, fault.Plan{Points: points[:1], Links: links})
	for _, node := range u.Nodes() {
		if node != u.laterNode {
			u.SetFaultPoints(node, points[:1]...)
		}
	}
	// A TXN of both keys may need the dead link itself.
	client := u.NewClient()
	for _, key := range u.keys {
		clustertest.WaitUntil(t, func() error {
			value, err := client.Get(t.Context(), key).Result()
			if (err == nil || errors.Is(err, redis.Nil)) && value != "1" {
				t.Fatalf("value of %s = %q, expected 1", key, value)
			}
			return err
		})
	}
}

// All shards have leaders, and the rounds fail for longer than one of them takes with its barrier.
func TestVolumeSnapshotsServeNoHalfTransactionWhileRoundsFail(t *testing.T) {
	t.Parallel()
	const failureDuration = 17 * time.Second
	u := createUnalignedCopies(t, "1")
	points := []fault.Point{
		{Name: "recovery_point.member.acquire", Action: fault.ActionFail}, {Name: "recovery.read_sums", Action: fault.ActionFail},
		{Name: "recovery.open_without_round", Action: fault.ActionFail}, // It covers the wait for the last node.
	}
	u.startVolumesExcept(u.unrelatedNode, points...)
	u.Must(u.unrelatedNode.Start())
	testkit.WaitUntil(t, "a waiting leader for every shard", func() bool {
		status := getStatus(t, u.Cluster)
		return status.UncheckedShardCount == status.ShardCount
	})
	for _, node := range u.Nodes() {
		u.SetFaultPoints(node, points[:2]...)
	}
	shards := clustertest.DecodeJSON[[]health.ShardStatus](t, u.MustRunAdmin("shard", "list", "--json"))
	moved := shards[slices.IndexFunc(shards, func(shard health.ShardStatus) bool { return shard.Replicas[0] == u.laterNode.ID() })]
	_, err := u.RunAdmin(clustertest.NewContext(t), "shard", "move", fmt.Sprint(moved.ID), "--from", fmt.Sprint(u.laterNode.ID()), "--to", fmt.Sprint(u.unrelatedNode.ID()))
	if !strings.Contains(fmt.Sprint(err), "awaits the transaction checksum") {
		t.Fatalf("the move of a waiting shard has the error %v, expected a refusal", err)
	}
	client := u.NewClient()
	for startTime := time.Now(); time.Since(startTime) < failureDuration; time.Sleep(100 * time.Millisecond) {
		if values, err := client.Do(t.Context(), "TXN", "read", "GET", u.keys[0], "GET", u.keys[1]).Result(); err == nil {
			t.Fatalf("the transaction's keys have the values %v, expected a refusal", values)
		}
	}
	for _, node := range u.Nodes() {
		u.SetFaultPoints(node)
	}
	u.expectValues("1", "1")
}
