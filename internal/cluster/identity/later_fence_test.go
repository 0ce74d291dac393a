package identity

import (
	"encoding/json"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// continueInSuccessor moves later to repository and scope, and returns its store there, which has the record of node 2.
func continueInSuccessor(t *testing.T, c *checker, later *topology.Editor, repository string, scope witness.Scope) witness.Store {
	formerStore := c.Witness.GetStore(later.Topology)
	document, err := json.Marshal(scope)
	requireNoError(t, err)
	later.SetDocument(witness.ScopeKey, document)
	later.RepositoryURL = repository
	later.SkipVersions(1)
	store := c.Witness.GetStore(later.Topology)
	requireNoError(t, store.MarkCluster(t.Context()))
	requireNoError(t, formerStore.WriteSuccessor(t.Context(), witness.NewSuccessor(later.Topology)))
	writeLaterRecord(t, store, 1)
	return store
}

func TestAcceptedDiskFencesLaterNodesAlongAChainOfSuccessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, later := newAcceptedChecker(t, base.MaxClusterVersion)
		c.recordedNodes = nil
		continueInSuccessor(t, c, later, t.TempDir(), witness.Scope{})
		later.SkipVersions(uint64(time.Now().Add(time.Hour).UnixMilli())) // A rollback on a faster clock.
		scope := witness.Scope{}.NewSuccessor(time.Now())
		continueInSuccessor(t, c, later, later.RepositoryURL, scope)
		store := continueInSuccessor(t, c, later, t.TempDir(), scope)
		expectWait(t, pollAdmission(c, 20*time.Second), reasonLaterNodes)
		expectWait(t, pollAdmission(c, 20*time.Second), "")
		expectAbandonment(t, store, later.Topology, true)
		if version := c.AbandonedVersion.Load(); version <= later.Version {
			t.Errorf("AbandonedVersion = %d, expected more than the later version %d", version, later.Version)
		}
	})
}

func TestAcceptedDiskFencesNoScopeThatDoesNotContinueItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, later := newAcceptedChecker(t, base.MaxClusterVersion)
		own, disk := witness.Scope{}.NewSuccessor(time.Now()), c.diskTopology.Edit()
		document, err := json.Marshal(own)
		requireNoError(t, err)
		disk.SetDocument(witness.ScopeKey, document)
		c.ResetTopology(disk.Topology)
		c.diskTopology, c.recordedNodes = disk.Topology, nil
		c.laterNodes.excludingVersion.Store(disk.Version)
		later.SkipVersions(10)
		sibling := continueInSuccessor(t, c, later, later.RepositoryURL, witness.Scope{}.NewSuccessor(time.Now().Add(time.Second)))
		successor := continueInSuccessor(t, c, later, later.RepositoryURL, own.WithNewID().NewSuccessor(time.Now().Add(time.Minute)))
		expectWait(t, pollAdmission(c, time.Minute), "")
		expectAbandonment(t, sibling, later.Topology, false)
		expectAbandonment(t, successor, later.Topology, true)
	})
}

func TestAcceptedCloneFencesNoRepositoryOfItsRunningOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, formerStore, later := newAcceptedChecker(t, base.MaxClusterVersion)
		store := continueInSuccessor(t, c, later, t.TempDir(), witness.Scope{})
		for number := range uint64(4) {
			claimIncarnation(t, store, number+1, c.GetID())
			pollAdmission(c, witness.ClaimInterval)
		}
		expectWait(t, pollAdmission(c, time.Minute), "")
		expectAbandonment(t, formerStore, later.Topology, false)
		expectAbandonment(t, store, later.Topology, false)
	})
}

func TestSuccessorWithoutLaterNodesShowsWhetherTheOriginalRuns(t *testing.T) {
	for _, isRunning := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c, formerStore, later := newAcceptedChecker(t, base.MaxClusterVersion)
			later.RepositoryURL = t.TempDir()
			store := c.Witness.GetStore(later.Topology)
			requireNoError(t, store.MarkCluster(t.Context()))
			requireNoError(t, formerStore.WriteSuccessor(t.Context(), witness.NewSuccessor(later.Topology)))
			for number := range uint64(4) {
				if isRunning || number == 0 {
					claimIncarnation(t, store, number+1, c.GetID())
				}
				pollAdmission(c, witness.ClaimInterval)
			}
			expectWait(t, pollAdmission(c, time.Minute), "")
			expectAbandonment(t, formerStore, later.Topology, !isRunning)
			expectAbandonment(t, store, later.Topology, false)
		})
	}
}

func TestLaterCoordinatorIsFencedOnlyAfterItHasCalledOrAnotherAcceptance(t *testing.T) {
	for _, hasCalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, store, later := newAcceptedChecker(t, base.MaxClusterVersion)
			writeLaterRecord(t, store, 1)
			claimIncarnation(t, store, 1, 2)
			pollAdmission(c, time.Second)
			if hasCalled {
				c.laterNodes.recordCall(c.diskTopology, 2)
			}
			if claimIncarnation(t, store, 2, 2); !hasCalled {
				expectWait(t, pollAdmission(c, time.Minute), reasonLaterCoordinator)
				expectAbandonment(t, store, later.Topology, false)
				acceptDisk(t, c)
			}
			expectWait(t, pollAdmission(c, time.Minute), "")
			expectAbandonment(t, store, later.Topology, true)
		})
	}
}

func TestUnavailableSuccessorNeedsItsRepairOrAnotherAcceptance(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, formerStore, later := newAcceptedChecker(t, base.MaxClusterVersion)
			repository := t.TempDir()
			store := continueInSuccessor(t, c, later, repository, witness.Scope{})
			requireNoError(t, os.Rename(repository, repository+".unmounted"))
			expectWait(t, pollAdmission(c, time.Minute), reasonLaterRepository)
			if !isRepaired {
				acceptDisk(t, c)
				expectWait(t, pollAdmission(c, time.Minute), "")
			}
			requireNoError(t, os.Rename(repository+".unmounted", repository))
			expectWait(t, pollAdmission(c, time.Minute), "")
			expectAbandonment(t, store, later.Topology, isRepaired)
			expectAbandonment(t, formerStore, later.Topology, true)
		})
	}
}
