package rollback

import (
	"context"
	"errors"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

type emptyLog struct{ Log }

func (emptyLog) GetContacts() Contacts                     { return Contacts{} }
func (emptyLog) SetContacts([]base.NodeID)                 {}
func (emptyLog) GetHistory() History                       { return History{} }
func (emptyLog) GetSeenSequence(base.NodeID) uint64        { return 0 }
func (emptyLog) FindNearestCommitted([]EntryID) []EntryID  { return nil }
func (emptyLog) ListSeenSequences() map[base.NodeID]uint64 { return nil }

type fakeCluster struct {
	Cluster
	areAllNodesUp bool
}

func (fakeCluster) GetID() base.NodeID    { return 2 }
func (fakeCluster) UsesRecords() bool     { return true }
func (c fakeCluster) AreAllNodesUp() bool { return c.areAllNodesUp }

func (fakeCluster) GetTopology() *topology.Topology {
	editor := topology.New("cluster", 1, "")
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{1}))
	return editor.Topology
}

type seenSequenceLog struct {
	emptyLog
	seenSequences map[base.NodeID]uint64
}

func (l seenSequenceLog) GetSeenSequence(node base.NodeID) uint64 { return l.seenSequences[node] }

func (l seenSequenceLog) ListSeenSequences() map[base.NodeID]uint64 {
	return maps.Clone(l.seenSequences)
}

func startCheckedCopy(t *testing.T, log Log) *Checker {
	t.Helper()
	directory, err := datadir.Lock(t.TempDir())
	must(t, err)
	t.Cleanup(func() { must(t, directory.Close()) })
	_, err = directory.LoadIdentity()
	must(t, err)
	checker := &Checker{Cluster: fakeCluster{}, Directory: directory, IsCopy: true}
	checker.SetLog(t.Context(), log)
	must(t, checker.finishCheck(nil, nil))
	return checker
}

func isReportedAsRestored(t *testing.T, checker *Checker, caller base.NodeID) bool {
	t.Helper()
	response, err := checker.handleCheck(t.Context(), caller, checkRequest{})
	must(t, err)
	return response.IsRestored
}

func restartChecker(t *testing.T, checker *Checker) *Checker {
	restarted := &Checker{Cluster: checker.Cluster, Directory: checker.Directory}
	restarted.SetLog(t.Context(), *checker.log.Load())
	return restarted
}

func TestCopyIsAnIntactWitnessOfAPeerThatRanWithIt(t *testing.T) {
	log := seenSequenceLog{seenSequences: map[base.NodeID]uint64{}}
	checker := startCheckedCopy(t, log)
	log.seenSequences[1]++
	if isReportedAsRestored(t, checker, 1) {
		t.Error("IsRestored is set for node 1, which has sent log writes")
	}
	if !isReportedAsRestored(t, checker, 3) {
		t.Error("IsRestored is not set for node 3, which has sent no log write")
	}
	if isReportedAsRestored(t, restartChecker(t, checker), 1) {
		t.Error("IsRestored is set for node 1 after a restart")
	}
}

func TestRestoredStateExpiresOnceAllNodesWereUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checker := startCheckedCopy(t, emptyLog{})
		for _, areAllNodesUp := range []bool{false, true} {
			checker.Cluster = fakeCluster{areAllNodesUp: areAllNodesUp}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			checker.ExpireRestoredState(ctx)
			cancel()
			if isRestored := isReportedAsRestored(t, checker, 1); isRestored == areAllNodesUp {
				t.Errorf("IsRestored = %t with areAllNodesUp = %t", isRestored, areAllNodesUp)
			}
		}
	})
}

func TestKnownIssueRestartBlocksAStartFromCopiesOfAllDisks(t *testing.T) {
	var violation error
	if !isReportedAsRestored(t, restartChecker(t, startCheckedCopy(t, emptyLog{})), 1) {
		violation = errors.New("a restarted copy answers as an intact witness, so its waiting peers need `node accept-disk`")
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueCopyOfACurrentDiskIsNoIntactWitness(t *testing.T) {
	var violation error
	if isReportedAsRestored(t, startCheckedCopy(t, seenSequenceLog{seenSequences: map[base.NodeID]uint64{1: 1}}), 1) {
		violation = errors.New("the node answers as restored, so peers that were rolled back together pass their check")
	}
	testkit.ExpectFailure(t, violation)
}
