package lease

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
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
	return holder
}

func runCheck(holder *Holder) error {
	holder.runHeadCheck(time.Now())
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
	expectExclusion(t, "the first check", runCheck(holder))
	expectExclusion(t, "the second check", runCheck(holder))
	removeRepository(t, holder)
	expectExclusion(t, "a check without the repository", runCheck(holder))
}

func TestWholeClusterThatIsExcludedKeepsItsScopeAndGrantsNoLease(t *testing.T) {
	holder := startExcludedHolder(t)
	expectExclusion(t, "CheckScopeChange", holder.CheckScopeChange(t.Context(), holder.GetTopology(), witness.Timeout))
	removeRepository(t, holder)
	expectExclusion(t, "the next check", runCheck(holder))
}

func TestRecoveredClusterServesWithoutTheAuthorOfItsFence(t *testing.T) {
	holder := startExcludedHolder(t)
	setTopologyVersion(holder, reform.RecoveryGap+100)
	if err := errors.Join(runCheck(holder), holder.CheckScopeChange(t.Context(), holder.GetTopology(), witness.Timeout)); err != nil {
		t.Fatalf("error at the version of the fence = %v, expected nil", err)
	}
}

func TestExclusionOfAnOutdatedNodeEndsWithoutTheRepository(t *testing.T) {
	holder := startExcludedHolder(t)
	expectExclusion(t, "the check with the outdated topology", runCheck(holder))
	removeRepository(t, holder)
	setTopologyVersion(holder, reform.RecoveryGap+100)
	if err := runCheck(holder); err != nil {
		t.Fatalf("error at the version of the fence = %v, expected nil", err)
	}
}

// checkAcceptanceAfterRecovery returns the check of a recovered cluster, whose lost nodes are lostNodes, after survivorID has fenced it.
// Soon after a recovery, the versions of the two sides are closer than reform.RecoveryGap/2.
func checkAcceptanceAfterRecovery(t *testing.T, lostNodes ...base.NodeID) error {
	holder := startExcludedHolder(t)
	current := *holder.GetTopology()
	current.Version, current.LostNodes = reform.RecoveryGap+100, lostNodes
	holder.ResetTopology(&current)
	store := holder.Witness.GetStore(&current)
	if err := store.WriteValue(t.Context(), store.GetFenceName(), witness.NewFenceValue(current.Version+1<<16, 0, survivorID)); err != nil {
		t.Fatal(err)
	}
	return runCheck(holder)
}

func TestAcceptanceOfALostNodeExcludesTheRecoveredCluster(t *testing.T) {
	expectExclusion(t, "the check after the acceptance", checkAcceptanceAfterRecovery(t, survivorID))
}
