package membership

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func runOnNode(t *testing.T, node *devcluster.Node, command ...any) error {
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	return client.Do(t.Context(), command...).Err()
}

// rollBackBesideLaterNode copies the disk of a single node, runs change, adds a later node and removes the first. It then runs
// silence, and starts the copy, which waits. So the later node has its own coordinator, and never hears from the copy.
func rollBackBesideLaterNode(t *testing.T, change func(r rollback, startCopy func()), silence func(*devcluster.Node)) (r rollback, later *devcluster.Node) {
	r = rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	original, copyPath := r.Nodes()[0], filepath.Join(t.TempDir(), "copy")
	r.rolledBack = original
	r.writeKeys("old")
	r.Must(errors.Join(original.Terminate(), original.SaveDisk(copyPath)))
	startCopy := func() {
		const message = "the disk was rolled back"
		count := countLogLines(original, message)
		r.Must(errors.Join(original.Wipe(), os.CopyFS(original.DataDirectory, os.DirFS(copyPath))))
		r.hideCopy()
		r.Must(original.Start())
		testkit.WaitUntil(t, "the copy to wait", func() bool { return countLogLines(original, message) > count })
	}
	startTime := time.Now()
	r.Must(original.Start())
	r.MustBecomeHealthy()
	r.waitForStartRecords(startTime)
	change(r, startCopy)
	later = r.MustAddNode()
	testkit.WaitUntil(t, "the later node to write its record", func() bool {
		status := getStatus(t, r.Cluster)
		paths, _ := filepath.Glob(filepath.Join(status.Repository, "witness", status.ClusterID, "registers", "nodes*", "[A-Z0-9]*"))
		return len(slices.Compact(slices.Sorted(slices.Values(mapToBaseNames(paths))))) == 2
	})
	original.ExpectExit()
	r.MustRunAdmin("node", "remove", formatID(original.ID()))
	waitUntilReplaced(t, r.Cluster, original.ID(), 1)
	r.writeKeys("new")
	silence(later)
	startCopy()
	return r, later
}

func mapToBaseNames(paths []string) (names []string) {
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

// acceptAndStopCopy returns once the accepted disk of r.rolledBack has taken a write, and has stopped.
func (r rollback) acceptAndStopCopy() {
	r.startUntilServing(func() { r.acceptDisks(r.rolledBack) }, r.rolledBack)
	clustertest.WaitUntil(r.t, func() error { return runOnNode(r.t, r.rolledBack, "SET", "key:0", "accepted") })
	r.Must(r.rolledBack.Terminate())
}

// expectAbandonment checks that later refuses clients until an operator accepts its disk.
func (r rollback) expectAbandonment(later *devcluster.Node) {
	t := r.t
	for deadline := time.Now().Add(clustertest.Timeout); countLogLines(later, "earlier disks were accepted") == 0; time.Sleep(20 * time.Millisecond) {
		if runOnNode(t, later, "GET", "key:0") == nil || runOnNode(t, later, "SET", "key:0", "lost") == nil || time.Now().After(deadline) {
			t.Fatal("the later node serves the given-up data, or does not say why it refuses")
		}
	}
	later.Kill()
	r.acceptDisks(later)
	r.Must(later.Start())
	clustertest.WaitUntil(t, func() error { return runOnNode(t, later, "SET", "key:0", "chosen") })
}

func TestLaterNodeThatMissedAnAcceptanceDoesNotServe(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isKilled bool
		change   func(r rollback, startCopy func())
	}{
		"Frozen": {change: func(rollback, func()) {}},
		"Killed": {isKilled: true, change: func(rollback, func()) {}},
		"InAnotherRepository": {change: func(r rollback, _ func()) {
			r.MustRunAdmin("snapshot", "settings", "--repository", r.t.TempDir())
		}},
		"AfterAnEarlierRollback": {change: func(r rollback, startCopy func()) {
			r.MustCreateSnapshot()
			r.Must(r.rolledBack.Terminate())
			startCopy()
			r.startUntilServing(func() { r.acceptDisks(r.rolledBack) }, r.rolledBack)
			r.MustBecomeHealthy()
			r.MustCreateSnapshot()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			silence, resume := (*devcluster.Node).Pause, func(node *devcluster.Node) error { node.Resume(); return nil }
			if test.isKilled {
				silence, resume = (*devcluster.Node).Kill, (*devcluster.Node).Start
			}
			r, later := rollBackBesideLaterNode(t, test.change, silence)
			r.acceptAndStopCopy()
			r.Must(resume(later))
			r.expectAbandonment(later)
		})
	}
}

func TestAcceptedDiskDoesNotServeBesideALaterCoordinator(t *testing.T) {
	t.Parallel()
	r, later := rollBackBesideLaterNode(t, func(rollback, func()) {}, func(*devcluster.Node) {})
	r.acceptDisks(r.rolledBack)
	waitForLog(t, r.rolledBack, "runs as the coordinator, so the node waits")
	clustertest.WaitUntil(t, func() error { return runOnNode(t, later, "SET", "key:0", "later") })
	r.Must(later.Terminate())
	r.acceptAndStopCopy()
	r.Must(later.Start())
	r.expectAbandonment(later)
}

// The copy, the repository and the silence equal those of a rollback whose later nodes are down.
func TestKnownIssueAcceptedCopyFencesAStoppedOriginalThatHasAddedNodes(t *testing.T) {
	t.Parallel()
	r, original := rollBackBesideLaterNode(t, func(rollback, func()) {}, func(node *devcluster.Node) {
		if err := node.Terminate(); err != nil {
			t.Fatal(err)
		}
	})
	r.acceptAndStopCopy()
	r.Must(original.Start())
	var violation error
	clustertest.WaitUntil(t, func() error {
		if countLogLines(original, "earlier disks were accepted") > 0 {
			violation = errors.New("the copy has fenced its original")
			return nil
		}
		return runOnNode(t, original, "GET", "key:0")
	})
	testkit.ExpectFailure(t, violation, "^the copy has fenced its original$")
}

// The copy's repository has no entry that leads to the later one, as after a move by release 0.3.0.
func TestKnownIssueLaterNodeInAnUnlistedRepositoryIsNotFenced(t *testing.T) {
	t.Parallel()
	var successorsPath string
	r, later := rollBackBesideLaterNode(t, func(r rollback, _ func()) {
		former := getStatus(t, r.Cluster)
		successorsPath = filepath.Join(former.Repository, "witness", former.ClusterID, "registers", "successors")
		r.MustRunAdmin("snapshot", "settings", "--repository", t.TempDir())
		clustertest.WaitUntil(t, func() error { _, err := os.Stat(successorsPath); return err })
	}, (*devcluster.Node).Pause)
	r.Must(os.RemoveAll(successorsPath))
	r.acceptAndStopCopy()
	later.Resume()
	var violation error
	clustertest.WaitUntil(t, func() error {
		if countLogLines(later, "earlier disks were accepted") > 0 {
			return nil
		}
		err := runOnNode(t, later, "SET", "key:0", "lost")
		if err == nil {
			violation = errors.New("the later node has acknowledged a write")
		}
		return err
	})
	testkit.ExpectFailure(t, violation, "^the later node has acknowledged a write$")
}

func TestAcknowledgedMoveHasItsSuccessorInTheFormerRepository(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	r.MustCreateSnapshot()
	status, location := getStatus(t, r.Cluster), t.TempDir()
	r.MustRunAdmin("snapshot", "settings", "--repository", location)
	r.Nodes()[0].Kill()
	successors, err := new(witness.Client).GetStore(topology.New(status.ClusterID, 1, status.Repository).Topology).ListSuccessors(t.Context())
	if len(successors) != 1 || successors[0].Repository != location {
		t.Errorf("successors = %+v with error %v, expected one in %s", successors, err, location)
	}
}

func TestClusterRefusesARepositoryThatHasAbandonedIt(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	status, location := getStatus(t, r.Cluster), t.TempDir()
	store := new(witness.Client).GetStore(topology.New(status.ClusterID, 1, location).Topology)
	r.Must(store.MarkCluster(t.Context()))
	r.Must(store.WriteAbandonment(t.Context(), 0, uint64(time.Now().UnixMilli()), 0))
	_, err := r.RunAdmin(clustertest.NewContext(t), "snapshot", "settings", "--repository", location)
	requireFailure(t, err, 1, "have fenced this cluster there")
	if repository := getStatus(t, r.Cluster).Repository; repository != status.Repository {
		t.Errorf("repository = %s, expected %s", repository, status.Repository)
	}
}

func TestAcceptedDiskServesAfterAnAbandonmentFromAFasterClock(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	r.MustCreateSnapshot()
	node, status := r.Nodes()[0], getStatus(t, r.Cluster)
	r.Must(node.Terminate())
	store := new(witness.Client).GetStore(topology.New(status.ClusterID, 1, status.Repository).Topology)
	r.Must(store.WriteAbandonment(t.Context(), 0, uint64(time.Now().Add(time.Hour).UnixMilli()), 0))
	r.acceptDisks(node)
	r.Must(node.Start())
	clustertest.WaitUntil(t, func() error { return runOnNode(t, node, "SET", "key", "accepted") })
}
