package rollback

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

type emptyLog struct{ Log }

func (emptyLog) GetContacts() Contacts                    { return Contacts{} }
func (emptyLog) SetContacts([]base.NodeID)                {}
func (emptyLog) GetHistory() History                      { return History{} }
func (emptyLog) GetSeenSequence(base.NodeID) uint64       { return 0 }
func (emptyLog) FindNearestCommitted([]EntryID) []EntryID { return nil }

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

func TestRestartedCopyIsNoIntactWitnessUntilAllNodesWereUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, err := datadir.Lock(t.TempDir())
		must(t, err)
		defer func() { must(t, directory.Close()) }()
		_, err = directory.LoadIdentity()
		must(t, err)
		for index, start := range []struct{ isCopy, areAllNodesUp, isRestored bool }{{true, false, true}, {false, true, true}, {false, false, false}} {
			checker := Checker{Cluster: fakeCluster{areAllNodesUp: start.areAllNodesUp}, Directory: directory, IsCopy: start.isCopy}
			checker.SetLog(t.Context(), emptyLog{})
			if response, err := checker.handleCheck(t.Context(), 1, checkRequest{}); err != nil || response.IsRestored != start.isRestored {
				t.Errorf("start %d: IsRestored = %t with error %v, expected %t", index, response.IsRestored, err, start.isRestored)
			}
			must(t, checker.finishCheck(nil, nil))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			checker.ExpireRestoreMarker(ctx)
			cancel()
		}
	})
}
