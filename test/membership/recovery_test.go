package membership

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// transfers sends transactions that each set three new keys, and records when they were acknowledged.
type transfers struct {
	cancel  context.CancelFunc
	writers sync.WaitGroup
	mutex   sync.Mutex
	// ackTimes is indexed by the transaction's number, and is zero without an acknowledgement.
	ackTimes          []time.Time
	acknowledgedCount int
}

// listTransferKeys returns the keys of a transaction. The first is also its id.
func listTransferKeys(number int) []string {
	return []string{fmt.Sprint("first:", number), fmt.Sprint("second:", number), fmt.Sprint("third:", number)}
}

func startTransfers(t *testing.T, c *clustertest.Cluster) *transfers {
	ctx, cancel := context.WithCancel(t.Context())
	load, client := &transfers{cancel: cancel}, c.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 1 })
	for range 8 {
		load.writers.Go(func() {
			for syncutil.Sleep(ctx, 2*time.Millisecond) == nil {
				load.mutex.Lock()
				number := len(load.ackTimes)
				load.ackTimes = append(load.ackTimes, time.Time{})
				load.mutex.Unlock()
				keys := listTransferKeys(number)
				if client.Do(ctx, "TXN", keys[0], "SET", keys[0], 1, "SET", keys[1], 1, "SET", keys[2], 1).Err() == nil {
					load.mutex.Lock()
					load.ackTimes[number] = time.Now()
					load.acknowledgedCount++
					load.mutex.Unlock()
				}
			}
		})
	}
	t.Cleanup(load.writers.Wait)
	load.waitForTransfers(t)
	return load
}

func (l *transfers) waitForTransfers(t *testing.T) {
	countAcknowledged := func() int {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.acknowledgedCount
	}
	expectedCount := countAcknowledged() + 200
	testkit.WaitUntil(t, "200 further transactions", func() bool { return countAcknowledged() >= expectedCount })
}

// checkReport ends the load, and checks that report covers every loss, and that no transaction is partial.
func (l *transfers) checkReport(t *testing.T, c *clustertest.Cluster, report recovery.Report) {
	t.Helper()
	missingCount := 0
	l.waitForTransfers(t)
	l.cancel()
	l.writers.Wait()
	isPresent, shardCount := map[string]bool{}, len(c.MustListShards())
	dump, err := c.RunOnRepository(t.Context(), "snapshot", "dump", c.MustCreateSnapshot().ID)
	c.Must(err)
	for line := range bytes.Lines(dump) {
		isPresent[clustertest.DecodeJSON[struct{ Key string }](t, line).Key] = true
	}
	var replies []redis.Cmder
	client := c.NewClient()
	clustertest.WaitUntil(t, func() (err error) {
		replies, err = client.Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
			for number := range l.ackTimes {
				for _, key := range listTransferKeys(number) {
					pipeline.SetXX(t.Context(), key, 1, 0) // A write also shows that no intent is left on the key.
				}
			}
			return nil
		})
		return err
	})
	for number, ackTime := range l.ackTimes {
		keys, presentCount := listTransferKeys(number), 0
		for index, key := range keys {
			if isLive := replies[len(keys)*number+index].(*redis.BoolCmd).Val(); isLive != isPresent[key] {
				t.Fatalf("key %s is in the cluster: %t, but in the snapshot: %t", key, isLive, isPresent[key])
			}
			if isPresent[key] {
				presentCount++
			} else if !ackTime.IsZero() {
				missingCount++
				if !slices.ContainsFunc(report.Shards, func(shard reform.ShardRecovery) bool {
					return !shard.IsComplete && ackTime.After(shard.CompleteTime) &&
						slices.ContainsFunc(keys, func(key string) bool { return base.FindShard(base.ComputeSlot([]byte(key)), shardCount) == shard.ID })
				}) {
					t.Fatalf("key %s was acknowledged at %v and is missing, which %+v does not report", key, ackTime, report.Shards)
				}
			}
		}
		if presentCount%len(keys) != 0 {
			t.Fatalf("transaction %s has %d of its keys; the report lists %+v", keys[0], presentCount, report.Transactions)
		}
	}
	t.Logf("%d of %d transactions acknowledged; %d keys missing, %d completed, %d listed", l.acknowledgedCount, len(l.ackTimes), missingCount, len(report.CompletedIDs), len(report.Transactions))
}

func mustRecover(t *testing.T, c *clustertest.Cluster) recovery.Report {
	t.Helper()
	return clustertest.DecodeJSON[recovery.Report](t, c.MustRunAdmin("shard", "recover", "--yes", "--json"))
}

// startRecovery runs `shard recover` in the background, and delivers its error.
func startRecovery(t *testing.T, c *clustertest.Cluster) <-chan error {
	recovered := make(chan error, 1)
	go func() {
		_, err := c.RunAdmin(t.Context(), "shard", "recover", "--yes")
		recovered <- err
	}()
	return recovered
}

func mustReadLastReport(t *testing.T, c *clustertest.Cluster) recovery.Report {
	t.Helper()
	return clustertest.DecodeJSON[recovery.Report](t, c.MustRunAdmin("shard", "recover", "--last-report", "--json"))
}

func killNodes(c *clustertest.Cluster, ids ...base.NodeID) {
	for _, id := range ids {
		c.FindNode(id).Pause()
	}
	for _, id := range ids {
		c.FindNode(id).Kill()
	}
}

func TestRecoveryReportsEveryLossAndExcludesTheLostNodes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 15}, "faults")
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	load, replicas := startTransfers(t, c), c.MustListShards()[0].Replicas
	survivor, lostIDs := c.FindNode(replicas[0]), slices.Sorted(slices.Values(replicas[1:]))
	c.SetFaultPlan(survivor, fault.Plan{Links: []fault.Link{{DropPercent: 100}}})
	load.waitForTransfers(t)
	killNodes(c, lostIDs...)
	c.SetFaultPoints(survivor)

	_, err := c.RunAdmin(t.Context(), "shard", "recover")
	requireFailure(t, err, 1, "give --yes")
	report := mustRecover(t, c)
	if !slices.Equal(report.LostNodes, lostIDs) || len(report.Shards) == 0 || len(report.Shards) == 15 {
		t.Fatalf("plan = %+v, expected the lost nodes %v and some of the shards", report.RecoveryPlan, lostIDs)
	}
	if load.checkReport(t, c, report); len(report.CompletedIDs) == 0 {
		t.Error("no transaction was completed, expected the lagging survivor to lack some")
	}

	// Together, the lost nodes are a majority of the old groups.
	c.Must(c.StartNodes())
	for _, id := range lostIDs {
		node := c.FindNode(id)
		node.ExpectExit()
		waitForExit(t, node)
		waitForLog(t, node, "has excluded the node for good")
		if !hasFileWithText(t, filepath.Join(node.DataDirectory, "current"), "second:") {
			t.Errorf("lost node %d has not kept its data", id)
		}
	}
	waitUntilChecked(t, c)
}

func TestRecoveryReformsTheSystemGroupAndLoadsShardsFromTheRepository(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 15, IsSecured: true}, "faults")
	load, lostIDs := startTransfers(t, c), c.MustListShards()[0].Replicas
	c.MustCreateSnapshot()
	load.waitForTransfers(t)
	killNodes(c, lostIDs...)
	report := mustRecover(t, c)
	if report.Shards[0].ID != 0 || report.Shards[1].ID != 1 || report.Shards[1].Source == "" {
		t.Fatalf("plan = %+v, expected the system group, and shard 1 from the repository", report.RecoveryPlan)
	}
	replacement := c.FindNode(lostIDs[0])
	c.Must(replacement.Wipe())
	setSeeds([]*devcluster.Node{replacement}, c.Nodes()...)
	c.Must(replacement.Start())
	waitUntilChecked(t, c)
	// The re-formed groups survive a restart and a change of coordinator.
	c.Must(c.FindCoordinator().Restart())
	waitUntilChecked(t, c)
	load.checkReport(t, c, report)
	if last := mustReadLastReport(t, c); last.RequestID != report.RequestID {
		t.Errorf("last report = %+v, expected that of request %s", last, report.RequestID)
	}
}

func TestRecoveryProvesThatNothingIsMissingAndSurvivesACrash(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 2}, "faults")
	load, coordinator := startTransfers(t, c), c.FindCoordinator()
	killNodes(c, coordinator.ID()%3+1)
	c.SetFaultPoints(coordinator, fault.Point{Name: "recovery.started", Action: fault.ActionKill})
	coordinator.ExpectExit()
	restarted := make(chan error, 1)
	go func() {
		select {
		case <-coordinator.Exited():
			restarted <- coordinator.Start()
		case <-t.Context().Done():
		}
	}()
	report := mustRecover(t, c)
	c.Must(<-restarted)
	if len(report.Shards) == 0 || len(report.Transactions) > 0 || slices.ContainsFunc(report.Shards, func(shard reform.ShardRecovery) bool { return !shard.IsComplete }) {
		t.Fatalf("report = %+v, expected only complete shards", report)
	}
	load.checkReport(t, c, report)
}

func TestRecoveryPrefersTheRepositoryToALaggingSurvivor(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{}, "faults")
	load, survivor := startTransfers(t, c), c.FindNode(3)
	c.SetFaultPlan(survivor, fault.Plan{Links: []fault.Link{{DropPercent: 100}}})
	load.waitForTransfers(t)
	// The survivor's replica of the system group misses this snapshot too.
	c.MustCreateSnapshot()
	killNodes(c, 1, 2)
	c.SetFaultPoints(survivor)
	report := mustRecover(t, c)
	if len(report.Shards) != 9 || slices.ContainsFunc(report.Shards[1:], func(shard reform.ShardRecovery) bool { return shard.Source == "" }) {
		t.Fatalf("plan = %+v, expected the system group, and all 8 shards from the repository", report.RecoveryPlan)
	}
	load.checkReport(t, c, report)
}

func TestSnapshotsWaitForTheReportAndReplacementsOfAllSeedsJoin(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 6}, "faults")
	load, seeds, survivors := startTransfers(t, c), c.Nodes()[:3], c.Nodes()[3:]
	c.MustCreateSnapshot()
	killNodes(c, seeds[0].ID(), seeds[1].ID(), seeds[2].ID())
	for _, node := range survivors {
		c.SetFaultPoints(node, fault.Point{Name: "recovery.finalize", Action: fault.ActionFail})
	}
	recovered := startRecovery(t, c)
	// The lost nodes leave the topology once the three survivors have all of their replicas.
	waitForStatus(t, c, func(status health.Status) bool { return len(status.Nodes) == len(survivors) })
	_, err := c.RunAdmin(t.Context(), "snapshot", "create", "--max-attempts", "2")
	requireFailure(t, err, 1, "are still being completed")
	for _, node := range survivors {
		c.SetFaultPoints(node)
	}
	c.Must(<-recovered)

	for _, seed := range seeds {
		c.Must(seed.Wipe())
	}
	c.Must(c.StartNodes())
	waitForStatus(t, c, func(status health.Status) bool { return len(status.Nodes) == len(c.Nodes()) })
	waitUntilChecked(t, c)
	load.checkReport(t, c, mustReadLastReport(t, c))
}

func TestRecoveryKeepsTheQuarantinedStateOfALostNode(t *testing.T) {
	expectQuarantineToOutlast(t, "shard", "recover", "--yes")
}

func TestRestoreKeepsTheQuarantinedStateOfAnUnavailableShard(t *testing.T) {
	expectQuarantineToOutlast(t, "restore", "latest", "--replace")
}

// expectQuarantineToOutlast runs an admin command that replaces the shards whose only replicas are quarantined.
func expectQuarantineToOutlast(t *testing.T, command ...string) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	c.MustCreateSnapshot()
	load, node := startTransfers(t, c), c.Nodes()[2]
	load.cancel()
	c.Must(node.Terminate())
	c.Must(os.RemoveAll(filepath.Join(node.DataDirectory, "current", "engine")))
	c.Must(node.Start())
	waitForStatus(t, c, func(status health.Status) bool { return slices.Contains(status.SystemVoters, 4) })
	c.MustRunAdmin(command...)
	// `status --check` never passes with one replica.
	canTakeWrites := func(status health.Status) bool { return isSettled(status) && !status.IsSystemGroupUnderReplicated }
	waitForStatus(t, c, canTakeWrites)
	// A start also reconciles the quarantine with the topology, and a stop waits for its erasure.
	c.Must(node.Restart())
	waitForStatus(t, c, canTakeWrites)
	c.Must(node.Terminate())
	if paths := listQuarantine(node); len(paths) != 1 || !hasFileWithText(t, paths[0], "second:") {
		t.Errorf("quarantine = %v, expected it to keep the only copy of the writes after the snapshot", paths)
	}
}

func TestNodeSurvivesACrashWhileItLoadsAShardFromTheRepository(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1}, "faults")
	load, receiver := startTransfers(t, c), c.FindNode(2)
	c.MustCreateSnapshot()
	killNodes(c, 3)
	c.SetFaultPoints(receiver, fault.Point{Name: "recovery.installed", Action: fault.ActionKill})
	receiver.ExpectExit()
	recovered := startRecovery(t, c)
	waitForExit(t, receiver)
	c.Must(receiver.Start())
	testkit.WaitUntil(t, "the recovery to end", func() bool {
		if paths := listQuarantine(receiver); len(paths) > 0 {
			t.Fatalf("quarantine = %v, expected none for an intact disk", paths)
		}
		return len(recovered) > 0
	})
	c.Must(<-recovered)
	load.checkReport(t, c, mustReadLastReport(t, c))
}
