package lease

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const survivorID base.NodeID = 4

var recoveryFence = witness.NewFenceValue(reform.RecoveryGap+100, 1000, survivorID)

// startExcludedHolder returns the coordinator of a whole cluster that has removed survivorID, and has not read recoveryFence yet.
func startExcludedHolder(t *testing.T) *Holder {
	editor := placementtest.NewTopology(int(survivorID)).Edit()
	editor.RepositoryURL = t.TempDir()
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{1, 2, 3}))
	holders := startHolders(t, editor.Topology)
	holders[survivorID].StaysOut.Store(true)
	holder, current := holders[1], *editor.Topology
	current.Nodes = slices.Clone(current.Nodes[:survivorID-1])
	holder.ResetTopology(&current)
	store := holder.Witness.GetStore(&current)
	if err := errors.Join(store.MarkCluster(t.Context()), store.WriteValue(t.Context(), store.GetFenceName(), recoveryFence)); err != nil {
		t.Fatal(err)
	}
	testkit.WaitUntil(t, "the cluster to be whole", holder.isClusterWhole)
	return holder
}

// runCheck returns the result of a new check, without the wait for reformCheckInterval.
func runCheck(t *testing.T, holder *Holder) error {
	check, minStartTime := &holder.reformCheck, time.Now()
	check.checkTime = time.Time{}
	holder.startReformCheck()
	testkit.WaitUntil(t, "the check to end", func() bool { return check.hasEndedCheck(minStartTime.Add(-time.Nanosecond)) && !check.isReading.Load() })
	return (&Grantor{holder: holder}).GetFenceError()
}

func expectExclusion(t *testing.T, description string, err error) {
	t.Helper()
	if !errors.Is(err, errFenced) || !strings.Contains(err.Error(), "node 4 has fenced") || !strings.Contains(err.Error(), "stillpoint node accept-disk") {
		t.Fatalf("error of %s = %v, expected errFenced with the author and the remedy", description, err)
	}
}

func removeRepository(t *testing.T, holder *Holder) {
	if err := os.RemoveAll(holder.GetTopology().RepositoryURL); err != nil {
		t.Fatal(err)
	}
}

func setTopologyVersion(holder *Holder, version uint64) {
	current := *holder.GetTopology()
	current.Version = version
	holder.ResetTopology(&current)
}

func TestExclusionOutlastsTheRemovalOfItsAuthorAndAnOutageOfTheRepository(t *testing.T) {
	holder := startExcludedHolder(t)
	expectExclusion(t, "the first check", runCheck(t, holder))
	expectExclusion(t, "the second check", runCheck(t, holder))
	removeRepository(t, holder)
	expectExclusion(t, "a check without the repository", runCheck(t, holder))
}

func TestWholeClusterThatIsExcludedKeepsItsScopeAndGrantsNoLease(t *testing.T) {
	holder := startExcludedHolder(t)
	holder.reformCheck.markAsEnded(time.Now())
	expectExclusion(t, "CheckExclusion", holder.CheckExclusion(holder.GetTopology(), recoveryFence))
	removeRepository(t, holder)
	expectExclusion(t, "the next check", runCheck(t, holder))
}

func TestRecoveredClusterServesWithoutTheAuthorOfItsFence(t *testing.T) {
	holder := startExcludedHolder(t)
	setTopologyVersion(holder, reform.RecoveryGap+100)
	if err := errors.Join(runCheck(t, holder), holder.CheckExclusion(holder.GetTopology(), recoveryFence)); err != nil {
		t.Fatalf("error at the version of the fence = %v, expected nil", err)
	}
}

func TestExclusionOfAnOutdatedNodeEndsWithoutTheRepository(t *testing.T) {
	holder := startExcludedHolder(t)
	expectExclusion(t, "the check with the outdated topology", runCheck(t, holder))
	removeRepository(t, holder)
	setTopologyVersion(holder, reform.RecoveryGap+100)
	if err := runCheck(t, holder); err != nil {
		t.Fatalf("error at the version of the fence = %v, expected nil", err)
	}
}

func TestKnownIssueRestartWithoutTheRepositoryForgetsAnExclusion(t *testing.T) {
	holder := startExcludedHolder(t)
	expectExclusion(t, "the check before the restart", runCheck(t, holder))
	removeRepository(t, holder)
	var violation error
	if runCheck(t, NewHolder(holder.Node, holder.prober)) == nil {
		violation = errors.New("the restarted coordinator grants leases")
	}
	testkit.ExpectFailure(t, violation, "^the restarted coordinator grants leases$")
}

// checkAcceptanceAfterRecovery returns the check of a recovered cluster, whose lost nodes are lostNodes, after survivorID has fenced it.
// Soon after a recovery, the versions of the two sides are closer than reform.RecoveryGap/2.
func checkAcceptanceAfterRecovery(t *testing.T, failureTimeMillis int64, lostNodes ...base.NodeID) error {
	holder := startExcludedHolder(t)
	current := *holder.GetTopology()
	current.Version, current.LostNodes = reform.RecoveryGap+100, lostNodes
	holder.ResetTopology(&current)
	store := holder.Witness.GetStore(&current)
	if err := store.WriteValue(t.Context(), store.GetFenceName(), witness.NewFenceValue(current.Version+1<<16, failureTimeMillis, survivorID)); err != nil {
		t.Fatal(err)
	}
	return runCheck(t, holder)
}

func TestAcceptanceOfALostNodeExcludesTheRecoveredCluster(t *testing.T) {
	expectExclusion(t, "the check after the acceptance", checkAcceptanceAfterRecovery(t, 0, survivorID))
}

// The lost node has recovered the system group too, and its fence has a failure time.
func TestKnownIssueSecondRecoveryDoesNotExcludeTheFirstSurvivor(t *testing.T) {
	var violation error
	if checkAcceptanceAfterRecovery(t, 1000, survivorID) == nil {
		violation = errors.New("the first survivor grants leases")
	}
	testkit.ExpectFailure(t, violation, "^the first survivor grants leases$")
}

// The first survivor has published its last fence while no node was down, and the second recovery has a lower version.
func TestKnownIssueFenceOfTheFirstSurvivorExcludesASecondRecovery(t *testing.T) {
	published := newFence(placementtest.NewTopology(int(survivorID)))
	testkit.ExpectFailure(t, checkAcceptanceAfterRecovery(t, published.failureTimeMillis, survivorID), "node 4 has fenced these nodes")
}

func TestKnownIssueAcceptanceSoonAfterARecoveryExcludesOnlyThroughALostNode(t *testing.T) {
	var violation error
	if checkAcceptanceAfterRecovery(t, 0) == nil {
		violation = errors.New("the recovered coordinator grants leases")
	}
	testkit.ExpectFailure(t, violation, "^the recovered coordinator grants leases$")
}
