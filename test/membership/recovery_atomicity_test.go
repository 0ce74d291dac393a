package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startUnreplicatedCluster returns a cluster whose shards fall back to an empty snapshot when their node is lost.
func startUnreplicatedCluster(t *testing.T) *clustertest.Cluster {
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1}, "faults")
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	c.MustCreateSnapshot()
	return c
}

// findHashTag returns a hash tag of a shard that has a replica on node.
func findHashTag(c *clustertest.Cluster, node base.NodeID) string {
	shards := c.MustListShards()
	for number := 0; ; number++ {
		if tag := fmt.Sprintf("{%d}", number); slices.Contains(shards[base.FindShard(base.ComputeSlot([]byte(tag)), len(shards))-1].Replicas, node) {
			return tag
		}
	}
}

func TestSnapshotAfterARecoveryHasNoPartialTransaction(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	load := startTransfers(t, c)
	killNodes(c, 3)
	report := mustRecover(t, c)
	if load.checkReport(t, c, report); len(report.CompletedIDs) == 0 {
		t.Errorf("report = %+v, expected completed transactions", report)
	}
}

func TestReformedShardRefusesClientsUntilItsRedoHasSurvivedACrash(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	client, lost, healthy := c.NewClient(), findHashTag(c, 3), findHashTag(c, 1)
	sendTransfer := func(id string) error {
		return client.Do(t.Context(), "TXN", id, "INCRBY", lost, -5, "INCRBY", healthy, 5).Err()
	}
	sendTransfers := func() {
		for _, id := range []string{lost, healthy} {
			clustertest.WaitUntil(t, func() error { return sendTransfer(id) })
		}
		// A plain write waits until the outcomes are logged.
		for key, expected := range map[string]int64{lost: -10, healthy: 10} {
			var balance int64
			clustertest.WaitUntil(t, func() (err error) {
				balance, err = client.IncrBy(t.Context(), key, 0).Result()
				return err
			})
			if balance != expected {
				t.Fatalf("%s = %d, expected %d", key, balance, expected)
			}
		}
	}
	sendTransfers()
	killNodes(c, 3)
	survivors := []*devcluster.Node{c.FindNode(1), c.FindNode(2)}
	for _, node := range survivors {
		c.SetFaultPoints(node, fault.Point{Name: "recovery.redo", Action: fault.ActionFail})
	}
	recovered := startRecovery(t, c)
	client = c.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 1 })
	for _, command := range [][]any{{"SET", lost, 100}, {"GET", lost}, {"TXN", lost, "INCRBY", lost, -5, "INCRBY", healthy, 5}, {"TXN", healthy + "2", "SET", lost, 100}} {
		testkit.WaitUntil(t, "the re-formed shard to refuse a command", func() bool {
			client.ReloadState(t.Context())
			err := client.Do(t.Context(), command...).Err()
			if err == nil {
				t.Fatalf("%v succeeded before the redo", command)
			}
			return strings.HasPrefix(err.Error(), "TRYAGAIN Not applied: `shard recover`")
		})
	}
	coordinator := c.FindCoordinator()
	coordinator.ExpectExit()
	c.SetFaultPoints(coordinator, fault.Point{Name: "recovery.redone", Action: fault.ActionKill})
	waitForExit(t, coordinator)
	c.SetFaultPoints(survivors[2-coordinator.ID()])
	c.Must(coordinator.Start())
	c.Must(<-recovered)
	sendTransfers()
	if report := mustReadLastReport(t, c); len(report.CompletedIDs) != 2 || len(report.Transactions) > 0 {
		t.Errorf("report = %+v, expected two completed transactions, and none to repair", report)
	}
}

func TestRecoveryPlansAgainIfAReplicaCannotBeSearched(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	killNodes(c, 3)
	c.SetFaultPoints(c.FindNode(1), fault.Point{Name: "recovery.read", Action: fault.ActionFail, TriggerLimit: 1})
	c.MustRunAdmin("shard", "recover", "--dry-run")
}

// recoverWithPartialTransaction returns the keys of a transaction that is too large for a redo, once the shard of lost refuses clients.
func recoverWithPartialTransaction(t *testing.T, c *clustertest.Cluster) (healthy, lost string) {
	healthy, lost = findHashTag(c, 1), findHashTag(c, 3)
	setAtomically(t, c, strings.Repeat("x", 1<<20), healthy, lost)
	killNodes(c, 3)
	output, err := c.RunAdmin(t.Context(), "shard", "recover", "--yes", "--json")
	requireFailure(t, err, 1, "--accept-partial")
	if report := clustertest.DecodeJSON[recovery.Report](t, output); len(report.Transactions) != 1 || len(report.CompletedIDs) > 0 || len(report.RefusingShards) != len(report.Shards) {
		t.Fatalf("report = %+v, expected only the transaction that is too large for a redo, and refusing shards", report)
	}
	client := c.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 1 })
	for _, command := range [][]any{{"GET", lost}, {"SET", lost, 1}, {"TXN", healthy + "2", "SET", lost, 1}, {"TXN", healthy, "GET", healthy, "GET", lost}, {"TXN", lost, "SET", lost, 1}} {
		testkit.WaitUntil(t, fmt.Sprint("the refusal of ", command), func() bool {
			client.ReloadState(t.Context())
			err := client.Do(t.Context(), command...).Err()
			if err == nil || errors.Is(err, redis.Nil) {
				t.Fatalf("%v succeeded on a shard with a partial transaction", command)
			}
			return strings.HasPrefix(err.Error(), "TRYAGAIN")
		})
	}
	c.Must(checkAtomicity(t, c, healthy))
	return healthy, lost
}

func TestCutsArePartialFromTheAcceptanceOfAPartialTransactionUntilItsRepair(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	_, lost := recoverWithPartialTransaction(t, c)
	_, err := c.RunAdmin(t.Context(), "shard", "recover", "--confirm-repair")
	requireFailure(t, err, 1, "--accept-partial")
	c.MustRunAdmin("shard", "recover", "--accept-partial")
	setAtomically(t, c, "repaired", lost)
	_, err = c.RunAdmin(t.Context(), "status", "--check")
	requireFailure(t, err, 1, "cuts are PARTIAL")
	c.MustRunAdmin("restore", expectCut(t, c, true), "--replace", "--allow-partial")
	expectCut(t, c, true)
	// The next coordinator finishes a confirmation of which only some shards have their shares.
	coordinator := c.FindCoordinator()
	coordinator.ExpectExit()
	c.SetFaultPoints(coordinator, fault.Point{Name: "recovery.add_share", Action: fault.ActionKill})
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _, _ = c.RunAdmin(ctx, "shard", "recover", "--confirm-repair") }()
	waitForExit(t, coordinator)
	cancel()
	c.Must(coordinator.Start())
	waitForStatus(t, c, func(status health.Status) bool { return !status.HasPartialTransactions })
	if expectCut(t, c, false); mustReadLastReport(t, c).IsLate {
		t.Error("the interrupted confirmation has started a redo")
	}
}

func TestRestoreOfACompleteCutEndsTheRefusalOfRecoveredShards(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	completeID := expectCut(t, c, false)
	healthy, lost := recoverWithPartialTransaction(t, c)
	partialID := expectCut(t, c, true)
	for _, test := range [][2]string{{"latest", completeID}, {"latest", partialID}, {partialID, "--allow-partial"}} {
		_, err := c.RunAdmin(t.Context(), "restore", test[0], "--replace")
		requireFailure(t, err, 1, test[1])
	}
	safetyID := clustertest.DecodeJSON[restore.Operation](t, c.MustRunAdmin("restore", completeID, "--replace", "--json")).SafetySnapshotID
	c.Must(checkAtomicity(t, c, healthy, lost))
	expectCut(t, c, false)
	if output, err := c.RunOnRepository(t.Context(), "snapshot", "window"); safetyID == "" || !strings.Contains(string(output), safetyID) {
		t.Errorf("window = %q with error %v, expected the PARTIAL safety snapshot %q", output, err, safetyID)
	}
}

// waitForReport returns once shards have been re-formed, or listed for a redo.
func waitForReport(t *testing.T, c *clustertest.Cluster) {
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunAdmin(t.Context(), "shard", "recover", "--last-report")
		return err
	})
}

// createCut takes a snapshot, and checks that its state, its exit status, its manifest and its verification agree.
func createCut(t *testing.T, c *clustertest.Cluster) (id string, isPartial bool) {
	t.Helper()
	snapshot, err := c.CreateSnapshot(clustertest.NewContext(t))
	if isPartial = snapshot.State == "PARTIAL"; isPartial {
		requireFailure(t, err, 1, "PARTIAL")
	} else {
		c.Must(err)
	}
	for command, field := range map[string]string{"show": `"may_have_partial_transactions": true`, "verify": `"has_whole_transactions": false`} {
		output, err := c.RunOnRepository(t.Context(), "snapshot", command, snapshot.ID, "--allow-partial", "--json")
		if c.Must(err); strings.Contains(string(output), field) != isPartial {
			t.Fatalf("snapshot %s of a %s snapshot printed %s", command, snapshot.State, output)
		}
	}
	return snapshot.ID, isPartial
}

// expectCut takes a snapshot, and returns its id.
func expectCut(t *testing.T, c *clustertest.Cluster, isPartialExpected bool) string {
	t.Helper()
	id, isPartial := createCut(t, c)
	if isPartial != isPartialExpected {
		t.Fatalf("snapshot %s is PARTIAL: %t, expected %t", id, isPartial, isPartialExpected)
	}
	return id
}

// setAtomically sets keys to value in a transaction, whose id is the first key, and waits until all shards have logged that.
func setAtomically(t *testing.T, c *clustertest.Cluster, value string, keys ...string) {
	client, command := c.NewClient(), []any{"TXN", keys[0]}
	for _, key := range keys {
		command = append(command, "SET", key, value)
	}
	clustertest.WaitUntil(t, func() error { return client.Do(t.Context(), command...).Err() })
	for _, key := range keys {
		clustertest.WaitUntil(t, func() error { return client.Persist(t.Context(), key).Err() })
	}
}

// checkAtomicity returns an error if only some of keys exist.
func checkAtomicity(t *testing.T, c *clustertest.Cluster, keys ...string) error {
	var existingKeys []string
	client := c.NewClient()
	for _, key := range keys {
		clustertest.WaitUntil(t, func() error {
			count, err := client.Exists(t.Context(), key).Result()
			if count > 0 {
				existingKeys = append(existingKeys, key)
			}
			return err
		})
	}
	if len(existingKeys)%len(keys) != 0 {
		return fmt.Errorf("only %v of the transaction's keys %v exist", existingKeys, keys)
	}
	return nil
}

func TestOperatorLetsRecoveredShardsServeIfChecksumRoundsFail(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	keys := []string{findHashTag(c, 1), findHashTag(c, 3)}
	setAtomically(t, c, "1", keys...)
	killNodes(c, 3)
	for _, id := range []base.NodeID{1, 2} {
		c.SetFaultPoints(c.FindNode(id), fault.Point{Name: "recovery_point.member.acquire", Action: fault.ActionFail}, fault.Point{Name: "recovery.read_sums", Action: fault.ActionFail})
	}
	recovered := startRecovery(t, c)
	waitForReport(t, c)
	testkit.WaitUntil(t, "the report to have the failure of a round", func() bool { return mustReadLastReport(t, c).ChecksumError != "" })
	c.MustRunAdmin("shard", "recover", "--accept-partial")
	c.Must(errors.Join(<-recovered, checkAtomicity(t, c, keys...)))
}
