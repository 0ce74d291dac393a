package rollback

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

type fakeLog struct {
	Log
	history History
}

func (fakeLog) GetContacts() Contacts     { return Contacts{IsRecorded: true} }
func (fakeLog) SetContacts([]base.NodeID) {}
func (l fakeLog) GetHistory() History     { return l.history }

// fakeCluster is that of node 2, whose only peer is node 1.
type fakeCluster struct {
	Cluster
	areAllNodesUp bool
	// startNumber is that of both records, and peerBody the body of node 1's.
	startNumber uint64
	peerBody    string
	peerErr     error
}

func (fakeCluster) GetID() base.NodeID    { return 2 }
func (fakeCluster) UsesRecords() bool     { return true }
func (c fakeCluster) AreAllNodesUp() bool { return c.areAllNodesUp }

func (fakeCluster) GetTopology() *topology.Topology {
	editor := topology.New("cluster", 1, "")
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{1, 2}))
	return editor.Topology
}

func (c fakeCluster) ReadRecord(context.Context, base.NodeID) (string, error) {
	return fmt.Sprintf(recordFormat, c.startNumber, 0, false), nil
}

func (c fakeCluster) ReadRecordBody(context.Context, base.NodeID, string) ([]byte, error) {
	return []byte(c.peerBody), c.peerErr
}

func createDirectory(t *testing.T) *datadir.Directory {
	t.Helper()
	directory, err := datadir.Lock(t.TempDir())
	must(t, err)
	t.Cleanup(func() { must(t, directory.Close()) })
	_, err = directory.LoadIdentity()
	must(t, err)
	return directory
}

func startChecker(t *testing.T, directory *datadir.Directory, cluster fakeCluster, history History) *Checker {
	checker := &Checker{Cluster: cluster, Directory: directory, Logger: slog.Default(), IsCopy: true}
	checker.SetLog(t.Context(), fakeLog{history: history})
	return checker
}

func expectOrigin(t *testing.T, checker *Checker, startNumber uint64, expected diskOrigin) {
	t.Helper()
	if actual, err := checker.handleOrigin(t.Context(), 1, originRequest{&startNumber}); actual != expected || err != nil {
		t.Errorf("origin for start number %d = %d with error %v, expected %d", startNumber, actual, err, expected)
	}
}

func TestCopyOfACurrentDiskIsAnIntactWitness(t *testing.T) {
	expectOrigin(t, startChecker(t, createDirectory(t), fakeCluster{}, History{}), 5, originIntact)
}

func TestRestoredNodeAttestsOnlyTheFirstRollbackOfAPeer(t *testing.T) {
	directory := createDirectory(t)
	checker := startChecker(t, directory, fakeCluster{startNumber: 1}, History{})
	expectOrigin(t, checker, 5, originBehind)
	expectOrigin(t, checker, 6, originRolledBack)
	must(t, checker.finishCheck(nil, evidence{}))
	// The restarted node has run since, so its waiting peer attests nothing for it.
	restarted := startChecker(t, directory, fakeCluster{}, History{Durable: 9})
	must(t, restarted.finishCheck(nil, evidence{
		Witnesses:   Witnesses{Peers: []base.NodeID{1}},
		testimonies: map[base.NodeID]testimony{1: testimonyConfirmed}, origins: map[base.NodeID]diskOrigin{1: originRolledBack},
	}))
	for _, checker := range []*Checker{checker, restarted} {
		expectOrigin(t, checker, 5, originRestored)
		expectOrigin(t, checker, 6, originIntact)
	}
	// The whole cluster starts from the same copies again.
	expectOrigin(t, startChecker(t, directory, fakeCluster{startNumber: 2}, History{}), 6, originBehind)
}

func TestRestoredStateExpiresOnceAllNodesWereUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checker := startChecker(t, createDirectory(t), fakeCluster{startNumber: 1}, History{})
		must(t, checker.finishCheck(nil, evidence{}))
		for _, expected := range []diskOrigin{originRestored, originIntact} {
			checker.Cluster = fakeCluster{areAllNodesUp: expected == originIntact}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			checker.ExpireRestoredState(ctx)
			cancel()
			expectOrigin(t, checker, 5, expected)
		}
	})
}

func TestDiskStaysBehindUntilItsLogIsReplaced(t *testing.T) {
	directory := createDirectory(t)
	startChecker(t, directory, fakeCluster{startNumber: 1}, History{Durable: 3})
	expectOrigin(t, startChecker(t, directory, fakeCluster{}, History{Durable: 3}), 5, originBehind)
	expectOrigin(t, startChecker(t, directory, fakeCluster{}, History{Durable: 9}), 5, originIntact)
}

func TestDiskIsComparedWithTheRecordsOfItsPeers(t *testing.T) {
	errRead := errors.New("read error")
	for name, test := range map[string]struct {
		cluster  fakeCluster
		expected recordState
	}{
		"empty body":                       {fakeCluster{}, recordConsistent},
		"last sequence":                    {fakeCluster{peerBody: `{"2":20,"3":21}`}, recordConsistent},
		"later sequence":                   {fakeCluster{peerBody: `{"2":21}`}, recordAhead},
		"sequence of an accepted loss":     {fakeCluster{peerBody: `{"2":7}`}, recordConsistent},
		"read error":                       {fakeCluster{peerErr: errRead}, recordUnread},
		"read error, and own record ahead": {fakeCluster{peerErr: errRead, startNumber: 1}, recordAhead},
	} {
		checker := startChecker(t, createDirectory(t), test.cluster, History{Durable: 20, gaps: []gap{{5, 10}}})
		if actual := checker.getRecordState(); actual != test.expected {
			t.Errorf("%s: record state = %d, expected %d", name, actual, test.expected)
		}
	}
}
