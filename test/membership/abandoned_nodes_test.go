package membership

import (
	"crypto/rand"
	"errors"
	"fmt"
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
	r.acceptDisks(r.rolledBack)
	clustertest.WaitUntil(r.t, func() error { return runOnNode(r.t, r.rolledBack, "SET", "key:0", "accepted") })
	r.Must(r.rolledBack.Terminate())
}

// supersededMessage is in the log of a node that has found its timeline superseded.
const supersededMessage = "which has started without this disk"

// expectAbandonment checks that later refuses clients, and exits until an operator accepts its disk.
func (r rollback) expectAbandonment(later *devcluster.Node) {
	t := r.t
	later.ExpectExit()
	for deadline := time.Now().Add(clustertest.Timeout); later.IsRunning(); time.Sleep(20 * time.Millisecond) {
		if runOnNode(t, later, "GET", "key:0") == nil || runOnNode(t, later, "SET", "key:0", "lost") == nil || time.Now().After(deadline) {
			t.Fatal("the later node serves the given-up data, or does not exit")
		}
	}
	waitForLog(t, later, supersededMessage)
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
			later.ExpectExit()
			r.Must(resume(later))
			r.expectAbandonment(later)
		})
	}
}

func TestUnavailableLaterRepositoryNeedsItsRepairOrAnotherAcceptance(t *testing.T) {
	t.Parallel()
	for _, isRepaired := range []bool{false, true} {
		t.Run(fmt.Sprint("repaired=", isRepaired), func(t *testing.T) {
			t.Parallel()
			location := filepath.Join(t.TempDir(), "later")
			r, later := rollBackBesideLaterNode(t, func(r rollback, _ func()) { r.MustRunAdmin("snapshot", "settings", "--repository", location) }, (*devcluster.Node).Kill)
			r.Must(os.Rename(location, location+".unmounted"))
			r.acceptDisks(r.rolledBack)
			waitForLog(t, r.rolledBack, "other nodes may use a repository that is unavailable")
			if isRepaired {
				r.Must(os.Rename(location+".unmounted", location))
			} else {
				r.acceptDisks(r.rolledBack)
			}
			clustertest.WaitUntil(t, func() error { return runOnNode(t, r.rolledBack, "SET", "key:0", "accepted") })
			if isRepaired {
				r.Must(errors.Join(r.rolledBack.Terminate(), later.Start()))
				waitForSupersession(t, later)
			}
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
func TestKnownIssueAcceptedCopyFencesAStoppedOriginal(t *testing.T) {
	t.Parallel()
	r, original := rollBackBesideLaterNode(t, func(rollback, func()) {}, func(node *devcluster.Node) {
		if err := node.Terminate(); err != nil {
			t.Fatal(err)
		}
	})
	r.acceptAndStopCopy()
	r.Must(original.Start())
	original.ExpectExit()
	var violation error
	clustertest.WaitUntil(t, func() error {
		if countLogLines(original, supersededMessage) > 0 {
			violation = errors.New("the copy has fenced its original")
			return nil
		}
		return runOnNode(t, original, "GET", "key:0")
	})
	testkit.ExpectFailure(t, violation, "^the copy has fenced its original$")
}

// The copy's repository has no entry that leads to the later one, as after a move during its outage.
func TestKnownIssueLaterNodeInAnUnlistedRepositoryIsNotFenced(t *testing.T) {
	t.Parallel()
	var registerPath string
	r, later := rollBackBesideLaterNode(t, func(r rollback, _ func()) {
		former := getStatus(t, r.Cluster)
		registerPath = filepath.Join(former.Repository, "witness", former.ClusterID, "registers", "timelines")
		r.MustRunAdmin("snapshot", "settings", "--repository", t.TempDir())
	}, (*devcluster.Node).Pause)
	r.Must(os.RemoveAll(registerPath))
	r.acceptAndStopCopy()
	later.Resume()
	var violation error
	clustertest.WaitUntil(t, func() error {
		if countLogLines(later, supersededMessage) > 0 {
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
	if chain, err := openWitnessStore(status).ReadChain(t.Context()); chain.GetHead().Repository != location {
		t.Errorf("chain = %+v with error %v, expected a head in %s", chain, err, location)
	}
}

// appendTimeline writes to store what other nodes of its cluster do when they start a timeline.
func appendTimeline(t *testing.T, store witness.Store) error {
	head, err := store.FindHead(t.Context())
	if err == nil {
		entry := head.Chain.GetHead()
		entry.ID, entry.Parent, entry.Cause = rand.Text(), entry.ID, witness.CauseRecovery
		_, err = head.AppendTimeline(t.Context(), entry)
	}
	return err
}

func TestClusterRefusesARepositoryThatHasAbandonedIt(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	status := getStatus(t, r.Cluster)
	for _, supersede := range []func(witness.Store) error{
		func(store witness.Store) error { return appendTimeline(t, store) },
		func(store witness.Store) error { return store.WriteAbandonment(t.Context(), store.GetFenceName()) },
	} {
		location := t.TempDir()
		store := openWitnessStore(status).WithLocation(location)
		r.Must(errors.Join(store.MarkCluster(t.Context()), supersede(store)))
		_, err := r.RunAdmin(clustertest.NewContext(t), "snapshot", "settings", "--repository", location)
		requireFailure(t, err, 1, "have fenced this cluster there")
		if repository := getStatus(t, r.Cluster).Repository; repository != status.Repository {
			t.Errorf("repository = %s, expected %s", repository, status.Repository)
		}
	}
}

func TestAcceptedDiskServesAfterAnAbandonmentOfTheEarlierRelease(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	r.MustCreateSnapshot()
	node, status := r.Nodes()[0], getStatus(t, r.Cluster)
	r.Must(node.Terminate())
	store := new(witness.Client).GetStore(topology.New(status.ClusterID, 1, status.Repository).Topology)
	r.Must(store.WriteAbandonment(t.Context(), store.GetFenceName()))
	r.acceptDisks(node)
	r.Must(node.Start())
	clustertest.WaitUntil(t, func() error { return runOnNode(t, node, "SET", "key", "accepted") })
}
