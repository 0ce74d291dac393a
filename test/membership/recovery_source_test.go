package membership

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRecoveryLoadsTheNewestCutWithoutItsManifest(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	c.MustRunAdmin("snapshot", "settings", "--scrub-interval", "0")
	setPayment(t, c, "acknowledged")
	c.Must(os.Remove(filepath.Join(c.Repository, "snapshots", c.MustCreateSnapshot().ID+".manifest")))
	c.FindLeader(paymentKey).Kill()
	mustRecover(t, c)
	expectPayment(t, c, "acknowledged")
}

func TestRecoveryIsRefusedIfItsChosenNodeFailsMeanwhile(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 5, ReplicaCount: 2}, "faults")
	coordinator, shards := c.FindCoordinator(), c.MustListShards()
	replicas := shards[slices.IndexFunc(shards, func(shard devcluster.Shard) bool { return !slices.Contains(shard.Replicas, coordinator.ID()) })].Replicas
	killNodes(c, replicas[0])
	c.SetFaultPoints(coordinator, fault.Point{Name: "recovery.planned", Action: fault.ActionSleep})
	recovered, client := make(chan error, 1), newAdminClient(t, c, coordinator)
	go func() {
		// A request that the failing node forwarded would be sent and planned again.
		_, err := c.Run(t.Context(), "shard", "recover", "--yes", "--admin", coordinator.AdminAddress)
		recovered <- err
	}()
	testkit.WaitUntil(t, "the plan is made", func() bool {
		report, _ := admin.GetFaults.Call(t.Context(), client, admin.Empty{})
		return report.TriggerCounts["recovery.planned"] > 0
	})
	killNodes(c, replicas[1])
	c.SetFaultPoints(coordinator)
	requireFailure(t, <-recovered, 1, "has failed since the plan")
}

func TestRecoveryFollowsAChangeOfRepositoryThatOnlyItsVoterMissed(t *testing.T) {
	expectRecoveryFromMissedRepository(t)
}

// The request to recover the shards arrives before the new coordinator has committed the change of repository.
func TestRecoveryWaitsUntilAMissedChangeOfRepositoryIsCommitted(t *testing.T) {
	expectRecoveryFromMissedRepository(t, fault.Point{Name: "snapshot.catalog.store", Action: fault.ActionSleep, Duration: 3 * time.Second, TriggerLimit: 1})
}

// expectRecoveryFromMissedRepository restarts the surviving voter with points.
func expectRecoveryFromMissedRepository(t *testing.T, points ...fault.Point) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4}, "faults")
	c.MustCreateSnapshot()
	voters := getStatus(t, c).SystemVoters
	killNodes(c, voters[0])
	waitForStatus(t, c, func(status health.Status) bool { return findNode(status, voters[0]).State == "DOWN" })
	c.Repository += "-new"
	c.MustRunAdmin("snapshot", "settings", "--repository", c.Repository)
	setPayment(t, c, "acknowledged")
	series, _, _ := strings.Cut(c.MustCreateSnapshot().ID, "-")
	killNodes(c, voters[1:]...)
	plan, err := json.Marshal(fault.Plan{Points: points})
	c.Must(err)
	survivor := c.FindNode(voters[0])
	survivor.Environment = append(survivor.Environment, fault.PlanVariable+"="+string(plan))
	requireFailure(t, recoverFromReturnedNode(t, c, survivor), 1, series+" has a newer cut")
	c.MustRunAdmin("shard", "recover", "--yes", "--source-cluster", series)
	expectPayment(t, c, "acknowledged")
}

func TestReformedSystemGroupHasAVoterOnBothSurvivors(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
	c.MustCreateSnapshot()
	killNodes(c, 1, 2, 3)
	mustRecover(t, c)
	waitForStatus(t, c, func(status health.Status) bool { return len(status.SystemVoters) == 2 })
}
