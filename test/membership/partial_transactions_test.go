package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// repeatedLoss is like startUnreplicatedCluster, but its system group keeps a majority without nodes 4 and 5.
type repeatedLoss struct {
	*clustertest.Cluster
	t *testing.T
	// lostTags has a hash tag on each of those.
	lostTags   []string
	healthyTag string
}

func startForRepeatedLoss(t *testing.T) repeatedLoss {
	r := repeatedLoss{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 5, ReplicaCount: 1, ShardCount: 10}, "faults"), t: t}
	r.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	r.MustCreateSnapshot()
	r.lostTags, r.healthyTag = []string{findHashTag(r.Cluster, 4), findHashTag(r.Cluster, 5)}, findHashTag(r.Cluster, 1)
	return r
}

// loseLargePart commits the transaction healthyTag+name, which is too large for a redo, and kills the node of its other part.
func (r repeatedLoss) loseLargePart(node base.NodeID, name string) {
	waitForStatus(r.t, r.Cluster, func(status health.Status) bool { return status.MovingShardCount == 0 })
	setAtomically(r.t, r.Cluster, strings.Repeat("x", 1<<20), r.healthyTag+name, findHashTag(r.Cluster, node)+name)
	killNodes(r.Cluster, node)
}

func (r repeatedLoss) recoverAndAccept() recovery.Report {
	r.t.Helper()
	return clustertest.DecodeJSON[recovery.Report](r.t, r.MustRunAdmin("shard", "recover", "--yes", "--accept-partial", "--json"))
}

func (r repeatedLoss) listRunningNodes() []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes()), func(node *devcluster.Node) bool { return !node.IsRunning() })
}

func (r repeatedLoss) setFaultPoints(points ...fault.Point) {
	for _, node := range r.listRunningNodes() {
		r.SetFaultPoints(node, points...)
	}
}

// restartFromCopies returns once the redo of the copies has ended.
func (r repeatedLoss) restartFromCopies() { r.restartFromCopiesWithAcceptance(false) }

// restartFromCopiesWithAcceptance also runs --accept-partial if mayNeedAcceptance is set and the cluster asks for it. It does
// if no round has recorded the total of a restored PARTIAL cut yet.
func (r repeatedLoss) restartFromCopiesWithAcceptance(mayNeedAcceptance bool) {
	nodes := r.listRunningNodes()
	r.KillNodes()
	for _, node := range nodes {
		directory := r.t.TempDir() + "/copy"
		r.Must(node.SaveDisk(directory))
		r.Must(node.RollBackDisk(directory))
	}
	for _, node := range nodes {
		r.Must(node.Start())
	}
	client := r.NewClient()
	clustertest.WaitUntil(r.t, func() error {
		err := client.Exists(r.t.Context(), r.healthyTag).Err()
		if mayNeedAcceptance && err != nil && strings.Contains(err.Error(), "--accept-partial") {
			r.MustRunAdmin("shard", "recover", "--accept-partial")
		}
		return err
	})
}

func (r repeatedLoss) expectListed(name string, isExpected bool) {
	r.t.Helper()
	if output := string(r.MustRunAdmin("shard", "recover", "--last-report")); strings.Contains(output, r.healthyTag+name) != isExpected {
		r.t.Errorf("the report lists %s: %t, expected %t:\n%s", name, !isExpected, isExpected, output)
	}
}

func (r repeatedLoss) expectPartialCut(isExpected bool) string {
	r.t.Helper()
	return expectCut(r.t, r.Cluster, isExpected)
}

func TestRecoveryOfAReplacedGenerationKeepsTheRestoredCutPartial(t *testing.T) {
	t.Parallel()
	r := startForRepeatedLoss(t)
	r.loseLargePart(4, "first")
	r.recoverAndAccept()
	partialID := r.expectPartialCut(true)
	r.loseLargePart(5, "second")
	r.setFaultPoints(fault.Point{Name: "recovery.redone", Action: fault.ActionFail})
	recovered := startRecovery(t, r.Cluster)
	testkit.WaitUntil(t, "the second redo to store its findings", func() bool {
		report := mustReadLastReport(t, r.Cluster)
		return report.HasRedo && !report.IsFinal
	})
	r.MustRunAdmin("restore", partialID, "--replace", "--allow-partial")
	r.Must(<-recovered)
	r.expectPartialCut(true)
}

func TestSecondRecoveryKeepsTheUnrepairedTransactions(t *testing.T) {
	t.Parallel()
	r := startForRepeatedLoss(t)
	r.loseLargePart(4, "first")
	r.recoverAndAccept()
	r.expectPartialCut(true)
	killNodes(r.Cluster, 5)
	r.recoverAndAccept()
	r.expectListed("first", true)
	r.restartFromCopies()
	r.expectListed("first", true)
	r.expectPartialCut(true)
}

func TestRecoveryThatLosesARepairListsItsTransactionAgain(t *testing.T) {
	t.Parallel()
	r := startForRepeatedLoss(t)
	r.loseLargePart(4, "first")
	r.recoverAndAccept()
	shard := base.FindShard(base.ComputeSlot([]byte(r.lostTags[0])), len(r.MustListShards()))
	if node := r.MustListShards()[shard-1].Replicas[0]; node != 5 {
		r.MustRunAdmin("shard", "move", fmt.Sprint(shard), "--from", fmt.Sprint(node), "--to", "5")
	}
	r.expectPartialCut(true)
	setAtomically(t, r.Cluster, "repaired", r.lostTags[0]+"first")
	r.MustRunAdmin("shard", "recover", "--confirm-repair")
	killNodes(r.Cluster, 5)
	r.recoverAndAccept()
	if checkAtomicity(t, r.Cluster, r.healthyTag+"first", r.lostTags[0]+"first") == nil {
		t.Fatal("the transaction is whole, expected its repair to be lost")
	}
	r.expectListed("first", true)
	r.expectPartialCut(true)
}

func TestRecoveryOmitsTheRepairedTransactionsOfAStartFromCopies(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, strings.Repeat("x", 1<<20))
	u.startFromCopies(false)
	u.acceptPartialTransaction()
	setAtomically(t, u.Cluster, "repaired", u.keys[1])
	u.MustRunAdmin("shard", "recover", "--confirm-repair")
	u.MustCreateSnapshot()
	killNodes(u.Cluster, u.laterNode.ID())
	if report := mustRecover(t, u.Cluster); len(report.Transactions) > 0 {
		t.Errorf("report = %+v, expected no transaction to repair", report)
	}
	expectCut(t, u.Cluster, false)
}

func TestSalvageCopyDuringARecoveryIsPartial(t *testing.T) {
	t.Parallel()
	r := startForRepeatedLoss(t)
	r.loseLargePart(4, "first")
	finalize := fault.Point{Name: "recovery.finalize", Action: fault.ActionFail}
	staging := fault.Point{Name: "restore.coordinator.STAGING", Action: fault.ActionSleep}
	r.setFaultPoints(finalize, staging, fault.Point{Name: "recovery.redo", Action: fault.ActionFail})
	recovered := startRecovery(t, r.Cluster)
	waitForReport(t, r.Cluster)
	restored := make(chan []byte, 1)
	go func() {
		output, _ := r.RunAdmin(t.Context(), "restore", "latest", "--replace", "--json")
		restored <- output
	}()
	waitForStatus(t, r.Cluster, func(status health.Status) bool { return status.Sections["restore"] != nil })
	r.setFaultPoints(finalize)
	salvage := clustertest.DecodeJSON[restore.Operation](t, <-restored).Salvage
	if output := r.MustRun("snapshot", "show", "latest", "--json", "--allow-partial", "--repository", salvage.Repository); !strings.Contains(string(output), "may_have_partial_transactions") {
		t.Errorf("the salvage copy %+v lacks may_have_partial_transactions", salvage)
	}
	r.setFaultPoints()
	r.Must(<-recovered)
}

// startWithRepairedTransaction returns a PARTIAL snapshot with the partial transaction "first", which is then repaired.
func startWithRepairedTransaction(t *testing.T) (r repeatedLoss, partialID string) {
	r = startForRepeatedLoss(t)
	r.loseLargePart(4, "first")
	r.recoverAndAccept()
	partialID = r.expectPartialCut(true)
	setAtomically(t, r.Cluster, "repaired", r.lostTags[0]+"first")
	r.MustRunAdmin("shard", "recover", "--confirm-repair")
	return r, partialID
}

func TestRestoreOfAnEarlierPartialCutReplacesTheListOfALaterRecovery(t *testing.T) {
	t.Parallel()
	r, partialID := startWithRepairedTransaction(t)
	r.MustCreateSnapshot()
	r.loseLargePart(5, "second")
	r.recoverAndAccept()
	r.MustRunAdmin("restore", partialID, "--replace", "--allow-partial")
	if output := string(r.MustRunAdmin("shard", "recover", "--last-report")); !strings.Contains(output, "A restore has replaced") {
		t.Errorf("the report does not mention the restore:\n%s", output)
	}
	r.restartFromCopiesWithAcceptance(true)
	r.expectListed("second", false)
	if report := mustReadLastReport(t, r.Cluster); report.EarlierUnlistedUntil.IsZero() {
		t.Errorf("report = %+v, expected earlier_unlisted_until for the transaction of the restored cut", report)
	}
	r.expectPartialCut(true)
}

func TestRecoveryAfterTheRestoreOfAnEarlierPartialCutHasATimeRange(t *testing.T) {
	t.Parallel()
	r, partialID := startWithRepairedTransaction(t)
	r.MustCreateSnapshot()
	r.loseLargePart(5, "second")
	r.recoverAndAccept()
	added := r.MustAddNode()
	r.MustRunAdmin("restore", partialID, "--replace", "--allow-partial")
	r.expectPartialCut(true)
	killNodes(r.Cluster, added.ID())
	if report := r.recoverAndAccept(); len(report.EarlierTransactions) > 0 || report.EarlierUnlistedUntil.IsZero() {
		t.Errorf("report = %+v, expected no transaction of the replaced data, and earlier_unlisted_until", report)
	}
}

func TestRecoveryAfterTheRestoreOfALaterPartialCutKeepsTheList(t *testing.T) {
	t.Parallel()
	r, partialID := startWithRepairedTransaction(t)
	r.MustRunAdmin("restore", partialID, "--replace", "--allow-partial")
	r.expectPartialCut(true)
	killNodes(r.Cluster, 5)
	if report := r.recoverAndAccept(); len(report.EarlierTransactions) != 1 || !report.EarlierUnlistedUntil.IsZero() {
		t.Errorf("report = %+v, expected one earlier transaction, and no time range", report)
	}
}

func TestStartFromCopiesOmitsTheRepairOfReplacedData(t *testing.T) {
	t.Parallel()
	r, _ := startWithRepairedTransaction(t)
	r.MustRunAdmin("restore", r.MustCreateSnapshot().ID, "--replace")
	r.restartFromCopies()
	r.expectListed("first", false)
	r.expectPartialCut(false)
}

// startWithMissedRecovery leaves a partial transaction while the voter 3 is down. Node 5 is lost, and nodes 1 and 2 are the other voters.
func startWithMissedRecovery(t *testing.T) repeatedLoss {
	r := repeatedLoss{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 5, ReplicaCount: 1, ShardCount: 2}), t: t}
	r.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	r.pinShard(1, 4)
	r.pinShard(2, 5)
	r.MustCreateSnapshot()
	r.healthyTag = findHashTag(r.Cluster, 4)
	killNodes(r.Cluster, 3)
	r.loseLargePart(5, "first")
	r.recoverAndAccept()
	return r
}

// pinShard moves shard to target at least once, which keeps the balancer from moving it.
func (r repeatedLoss) pinShard(shard base.ShardID, target base.NodeID) {
	testkit.WaitUntil(r.t, "the move of a shard", func() bool {
		source, next := r.MustListShards()[shard-1].Replicas[0], target
		if source == target {
			next = 1
		}
		_, err := r.RunAdmin(r.t.Context(), "shard", "move", fmt.Sprint(shard), "--from", fmt.Sprint(source), "--to", fmt.Sprint(next))
		return err == nil && next == target
	})
}

// expectMissedRecovery re-forms the system group from node 3.
func (r repeatedLoss) expectMissedRecovery() {
	r.t.Helper()
	var output []byte
	survivor := r.FindNode(3)
	r.Must(survivor.Start())
	clustertest.WaitUntil(r.t, func() (err error) {
		acceptDiskIfWaiting(r.t, r.Cluster, survivor)
		output, err = r.Run(r.t.Context(), "shard", "recover", "--yes", "--accept-partial", "--admin", survivor.AdminAddress)
		return err
	})
	lastReport, _ := r.RunAdmin(r.t.Context(), "shard", "recover", "--last-report")
	for _, report := range []string{string(output), string(lastReport)} {
		if !strings.Contains(report, "The list is incomplete") || !strings.Contains(report, "--confirm-repair") {
			r.t.Errorf("the report has no time range for the recovery that node 3 has missed:\n%s", report)
		}
	}
	r.expectPartialCut(true)
}

func TestReformedSystemGroupFindsThePartialTransactionOfTheNewestCut(t *testing.T) {
	t.Parallel()
	r := startWithMissedRecovery(t)
	r.expectPartialCut(true)
	killNodes(r.Cluster, 1, 2, 4)
	r.expectMissedRecovery()
}

func TestRecoveryOfOnlyTheSystemGroupReportsAMissedRecovery(t *testing.T) {
	t.Parallel()
	r := startWithMissedRecovery(t)
	r.pinShard(2, 4)
	killNodes(r.Cluster, 1, 2)
	r.expectMissedRecovery()
}

func TestFallbackToAPartialCutAfterAMissedRepairIsReported(t *testing.T) {
	t.Parallel()
	r := startWithMissedRecovery(t)
	r.expectPartialCut(true)
	r.MustRunAdmin("shard", "recover", "--confirm-repair")
	pattern := filepath.Join(r.Repository, "data", "*", "n*")
	intactPaths, _ := filepath.Glob(pattern)
	setAtomically(t, r.Cluster, "repaired", "a", "b") // Both shards get a new piece.
	r.expectPartialCut(false)
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		if !slices.Contains(intactPaths, path) {
			r.Must(os.Truncate(path, 1))
		}
	}
	_, err := r.RunAdmin(t.Context(), "snapshot", "scrub")
	requireFailure(t, err, 1, "damaged")
	killNodes(r.Cluster, 1, 2, 4)
	r.expectMissedRecovery()
}
