package membership

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// unalignedCopies is a stopped cluster with copies of all disks. That of laterNode is from after a transaction
// on keys, and the others are from before it. laterNode shares no group, so it exposes none of those as outdated.
type unalignedCopies struct {
	rollback
	laterNode *devcluster.Node
	// unrelatedNode has none of keys.
	unrelatedNode *devcluster.Node
	// keys has one of laterNode first.
	keys []string
	// otherKey is on neither unrelatedNode nor the nodes of keys.
	otherKey string
}

func createUnalignedCopies(t *testing.T, value string) unalignedCopies {
	u := startClusterToCopy(t)
	u.copyAroundTransaction(value)
	return u
}

// startClusterToCopy returns a running cluster without copies.
func startClusterToCopy(t *testing.T) unalignedCopies {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, ReplicaCount: 1}, "faults")
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	voters := getStatus(t, c).SystemVoters
	u := unalignedCopies{rollback: rollback{Cluster: c, t: t}}
	u.laterNode = c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return !slices.Contains(voters, node.ID()) })]
	u.keys = []string{findHashTag(c, u.laterNode.ID()), findHashTag(c, voters[0])}
	u.unrelatedNode, u.otherKey = c.FindNode(voters[2]), findHashTag(c, voters[1])
	return u
}

// copyAroundTransaction stops the running cluster, and replaces the copies.
func (u unalignedCopies) copyAroundTransaction(value string) {
	voters := slices.DeleteFunc(slices.Clone(u.Nodes()), func(node *devcluster.Node) bool { return node == u.laterNode })
	killNodes(u.Cluster, 1, 2, 3, 4)
	u.replaceCopies(voters...)
	startTime := time.Now()
	u.Must(u.StartNodes())
	u.waitForStartRecords(startTime)
	setAtomically(u.t, u.Cluster, value, u.keys...)
	killNodes(u.Cluster, 1, 2, 3, 4)
	u.replaceCopies(u.laterNode)
}

// startFromUnrecordedVolumes returns the final report of the redo that follows.
func (u unalignedCopies) startFromUnrecordedVolumes() (report recovery.Report) {
	startTime := time.Now()
	u.deleteRecords()
	u.startFromCopies(true)
	waitForReport(u.t, u.Cluster)
	testkit.WaitUntil(u.t, "the end of a redo", func() bool {
		report = mustReadLastReport(u.t, u.Cluster)
		return report.IsFinal && report.CopyStartTime.After(startTime)
	})
	return report
}

// deleteRecords leaves no sign in the repository that the nodes have run on after the copies.
func (u unalignedCopies) deleteRecords() {
	u.Must(os.RemoveAll(filepath.Join(u.Repository, "witness")))
}

// acceptPartialTransaction checks that no client can read both keys until the operator lets the shards serve.
func (u unalignedCopies) acceptPartialTransaction() {
	u.t.Helper()
	waitForReport(u.t, u.Cluster)
	var report recovery.Report
	testkit.WaitUntil(u.t, "the end of the redo", func() bool {
		report = mustReadLastReport(u.t, u.Cluster)
		return report.IsFinal
	})
	if len(report.RefusingShards) == 0 {
		u.t.Fatalf("report = %+v, expected shards that refuse clients", report)
	}
	client := u.NewClient()
	clustertest.WaitUntil(u.t, func() error {
		err := client.Do(u.t.Context(), "TXN", "read", "GET", u.keys[0], "GET", u.keys[1]).Err()
		if err == nil {
			u.t.Fatal("a client has read half of the transaction, expected a refusal")
		}
		if strings.Contains(err.Error(), "--accept-partial") {
			return nil
		}
		return err
	})
	u.MustRunAdmin("shard", "recover", "--accept-partial")
}

func (u unalignedCopies) startFromCopies(areVolumeSnapshots bool) {
	for _, node := range u.Nodes() {
		if areVolumeSnapshots {
			u.restoreVolume(node, node.DataDirectory+"-copy")
		} else {
			u.Must(node.RollBackDisk(node.DataDirectory + "-copy"))
		}
	}
	if _, err := os.Stat(filepath.Join(u.Repository, "witness")); err == nil {
		u.acceptDisks(u.Nodes()...) // They are behind their records.
	}
	u.Must(u.StartNodes())
}

func TestStartFromCopiesOfDifferentInstantsCompletesTransactions(t *testing.T) {
	t.Parallel()
	for name, areVolumeSnapshots := range map[string]bool{"copied files": false, "volume snapshots": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := createUnalignedCopies(t, "1")
			if !areVolumeSnapshots {
				u.deleteRecords()
			}
			u.startFromCopies(areVolumeSnapshots)
			u.Must(checkAtomicity(t, u.Cluster, u.keys...))
			if report := mustReadLastReport(t, u.Cluster); report.CopyStartTime.IsZero() || len(report.CompletedIDs) != 1 || len(report.Transactions) > 0 {
				t.Errorf("report = %+v, expected one completed transaction, and none to repair", report)
			}
		})
	}
}

func TestStartFromCopiesReportsATransactionThatItCannotComplete(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, strings.Repeat("x", 1<<20))
	u.startFromCopies(false)
	u.acceptPartialTransaction()
	if checkAtomicity(t, u.Cluster, u.keys...) == nil {
		t.Fatal("the transaction is whole or absent, expected it to be too large for a redo")
	}
	if output := string(u.MustRunAdmin("shard", "recover", "--last-report")); !strings.Contains(output, u.keys[0]) {
		t.Errorf("the report lacks the id %s:\n%s", u.keys[0], output)
	}
	expectCut(t, u.Cluster, true)
}

func TestLimitCopiesOfACrashedClusterWaitForALostShard(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, "1")
	for _, node := range u.Nodes() {
		if node != u.laterNode {
			u.Must(node.RollBackDisk(node.DataDirectory + "-copy"))
			u.acceptDisks(node)
			u.Must(node.Start())
		}
	}
	waitForReport(t, u.Cluster)
	// Only the leader of the key's shard answers otherwise, once the timeline serves.
	var violation error
	testkit.WaitUntil(t, "the timeline to start", func() bool { return findNode(getStatus(t, u.Cluster), u.laterNode.ID()).Mode == "LOST" })
	testkit.WaitUntil(t, "a leader with a lease", func() bool {
		return slices.ContainsFunc(u.Nodes(), func(node *devcluster.Node) bool {
			if node == u.laterNode {
				return false
			}
			violation = runOnNode(t, node, "EXISTS", u.keys[1])
			return violation == nil || strings.HasPrefix(violation.Error(), "TRYAGAIN")
		})
	})
	testkit.ExpectFailure(t, violation, "^TRYAGAIN")
}

// These look like a power loss, so only the checksum shows them.
func TestVolumeSnapshotsWithoutALaterRecordGetOneRedo(t *testing.T) {
	t.Parallel()
	for name, value := range map[string]string{"completed": "1", "too large": strings.Repeat("x", 1<<20)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, isPartial := createUnalignedCopies(t, value), value != "1"
			report := u.startFromUnrecordedVolumes()
			if isPartial {
				u.acceptPartialTransaction()
			}
			if err := checkAtomicity(t, u.Cluster, u.keys...); (err != nil) != isPartial || !report.IsLate || (len(report.Transactions) == 1) != isPartial {
				t.Errorf("atomicity error = %v and report = %+v, expected a late redo, and a partial transaction: %t", err, report, isPartial)
			}
			if expectCut(t, u.Cluster, isPartial); report.UnlistedUntil.IsZero() == isPartial {
				t.Errorf("unlisted_until = %v, expected a time: %t", report.UnlistedUntil, isPartial)
			}
			if last := mustReadLastReport(t, u.Cluster); !last.CopyStartTime.Equal(report.CopyStartTime) {
				t.Errorf("a redo started at %v, expected none after that at %v", last.CopyStartTime, report.CopyStartTime)
			}
		})
	}
}

func TestForkRecoversWithoutARepository(t *testing.T) {
	t.Parallel()
	production, _ := startProduction(t, 3)
	fork := production.createFork(3)
	fork.expectReturn("production")
	fork.Nodes()[0].Kill()
	fork.Nodes()[1].Kill()
	mustRecover(t, fork.Cluster)
	fork.expectKeys("production")
}

func TestSecondLossWhileCutsArePartialGetsItsOwnRedo(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, strings.Repeat("x", 1<<20))
	u.startFromUnrecordedVolumes()
	u.acceptPartialTransaction()
	u.keys = []string{u.keys[0] + "second", u.keys[1] + "second"}
	u.copyAroundTransaction("1")
	u.startFromUnrecordedVolumes()
	u.Must(checkAtomicity(t, u.Cluster, u.keys...))
	expectCut(t, u.Cluster, true)
	u.MustRunAdmin("shard", "recover", "--confirm-repair")
	expectCut(t, u.Cluster, false)
}

// startVolumesExcept starts the nodes other than absent from volume snapshots that look like a power loss.
func (u unalignedCopies) startVolumesExcept(absent *devcluster.Node, points ...fault.Point) {
	u.deleteRecords()
	for _, node := range u.Nodes() {
		u.restoreVolume(node, node.DataDirectory+"-copy")
		if node != absent {
			u.Must(node.Start())
			u.SetFaultPoints(node, points...)
		}
	}
}

// The fault point keeps the wait for the last node from timing out on a slow machine.
func TestVolumeSnapshotsServeNoHalfTransactionBeforeTheirChecksum(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, "1")
	u.startVolumesExcept(u.unrelatedNode, fault.Point{Name: "recovery.open_without_round", Action: fault.ActionFail})
	client := u.NewClient()
	clustertest.WaitUntil(t, func() error {
		values, err := client.Do(t.Context(), "TXN", "read", "GET", u.keys[0], "GET", u.keys[1]).Result()
		if err == nil {
			t.Fatalf("the transaction's keys have the values %v, expected a refusal", values)
		}
		if strings.Contains(err.Error(), "awaits the transaction checksum") {
			return nil
		}
		return err
	})
	testkit.WaitUntil(t, "three unchecked shards in the status", func() bool { return getStatus(t, u.Cluster).UncheckedShardCount >= 3 })
	testkit.WaitUntil(t, "/readyz to name the start check", func() bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+u.laterNode.AdminAddress+"/readyz", nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		body, _ := io.ReadAll(response.Body) // The next poll repeats the request.
		_ = response.Body.Close()
		if response.StatusCode == http.StatusOK {
			t.Fatal("/readyz passes while the node's shards refuse clients, expected status 503")
		}
		return strings.Contains(string(body), "awaits the transaction checksum")
	})
	u.Must(u.unrelatedNode.Start())
	u.expectValues("1", "1")
	waitUntilReady(t, u.laterNode)
}

// A shard that stays down prevents the checksum round, and the others serve after a timeout.
func TestLimitVolumeSnapshotsServeHalfATransactionWhileAShardIsDown(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, "1")
	u.startVolumesExcept(u.unrelatedNode)
	testkit.ExpectFailure(t, checkAtomicity(t, u.Cluster, u.keys...), "of the transaction's keys .* exist")
}

// expectValues waits until a read of both keys succeeds.
func (u unalignedCopies) expectValues(expected ...string) {
	u.t.Helper()
	client := u.NewClient()
	clustertest.WaitUntil(u.t, func() error {
		values, err := client.Do(u.t.Context(), "TXN", "read", "GET", u.keys[0], "GET", u.keys[1]).Slice()
		if err == nil && (values[0] != expected[0] || values[1] != expected[1]) {
			u.t.Fatalf("values = %v, expected %v", values, expected)
		}
		return err
	})
}

// The shard that lacks the transaction serves while the other is down, so its later write must stay.
func TestLateRedoKeepsAWriteFromBeforeTheLastRestart(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, "1")
	u.startVolumesExcept(u.laterNode)
	client := u.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), u.keys[1], "later", 0).Err() })
	killNodes(u.Cluster, 1, 2, 3, 4)
	u.Must(u.StartNodes())
	u.acceptPartialTransaction()
	u.expectValues("1", "later")
}

// The total does not say which shards have part of a transaction.
func TestLimitLateRedoStopsAnUnrelatedShard(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, "1")
	u.startVolumesExcept(u.laterNode, fault.Point{Name: "recovery.redo", Action: fault.ActionFail})
	client := u.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), u.otherKey, "1", 0).Err() })
	u.Must(u.laterNode.Start())
	waitForReport(t, u.Cluster)
	var violation error
	testkit.WaitUntil(t, "a refusal, or the end of the redo", func() bool {
		violation = client.Get(t.Context(), u.otherKey).Err()
		return strings.Contains(fmt.Sprint(violation), "is completing the transactions") || mustReadLastReport(t, u.Cluster).IsFinal
	})
	testkit.ExpectFailure(t, violation, "^TRYAGAIN .* is completing the transactions")
}
