package membership

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The restarted node stands for a clone, and the test claims the incarnations of its original.
func TestCloneThatLeavesAnUnreadRepositoryWritesThereOnlyOnceItsOriginalHasStopped(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2})
	c.MustCreateSnapshot()
	status, node, originalPath := getStatus(t, c), c.Nodes()[0], c.Repository+".original"
	node.Kill()
	c.Must(errors.Join(os.Rename(c.Repository, originalPath), os.WriteFile(c.Repository, nil, 0o600), node.Start()))
	location := filepath.Join(t.TempDir(), "own")
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunAdmin(t.Context(), "snapshot", "settings", "--repository", location)
		return err
	})
	c.MustCreateSnapshot()

	store := new(witness.Client).GetStore(topology.New(status.ClusterID, 1, originalPath).Topology)
	claimed, err := store.ReadIncarnation(t.Context())
	c.Must(errors.Join(err, os.Symlink(originalPath, c.Repository+".link"), os.Rename(c.Repository+".link", c.Repository)))
	for range 20 {
		claimed.Claim = witness.Claim{Number: claimed.Number + 1, Token: rand.Text()}
		_, err := store.ClaimIncarnation(t.Context(), claimed)
		c.Must(err)
		time.Sleep(250 * time.Millisecond)
	}
	checkMoveRecorded := func() error {
		if chain, err := store.ReadChain(t.Context()); chain.GetHead().Repository != location {
			return errors.Join(err, errors.New("the former repository has no successor"))
		}
		return nil
	}
	if checkMoveRecorded() == nil {
		t.Fatal("the clone has written to the repository of its running original")
	}
	clustertest.WaitUntil(t, checkMoveRecorded)
}

// After a rollback, the clone claims in a scope that its original's repository lacks, so it sees no claim there.
func TestRolledBackCloneWritesNoNoticeToTheRepositoryThatItHasLeft(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	r.MustCreateSnapshot()
	status, node, originalPath, copyPath := getStatus(t, r.Cluster), r.Nodes()[0], r.Repository+".original", filepath.Join(t.TempDir(), "copy")
	r.rolledBack = node
	r.Must(errors.Join(node.Terminate(), os.Rename(r.Repository, originalPath), os.WriteFile(r.Repository, nil, 0o600), node.Start()))
	location := filepath.Join(t.TempDir(), "own")
	clustertest.WaitUntil(t, func() error {
		_, err := r.RunAdmin(t.Context(), "snapshot", "settings", "--repository", location)
		return err
	})
	r.MustCreateSnapshot()
	time.Sleep(3 * time.Second) // The notice becomes a late one.
	r.Must(errors.Join(node.Terminate(), node.SaveDisk(copyPath), node.Start()))
	clustertest.WaitUntil(t, func() error {
		_, err := r.RunAdmin(t.Context(), "snapshot", "create")
		return err
	})
	r.Must(errors.Join(node.Terminate(), node.RollBackDisk(copyPath)))
	r.acceptDisks(node)
	r.Must(node.Start())
	clustertest.WaitUntil(t, func() error {
		_, err := r.RunAdmin(t.Context(), "snapshot", "create")
		return err
	})

	r.Must(errors.Join(os.Symlink(originalPath, r.Repository+".link"), os.Rename(r.Repository+".link", r.Repository)))
	store := new(witness.Client).GetStore(topology.New(status.ClusterID, 1, originalPath).Topology)
	for range 20 {
		time.Sleep(250 * time.Millisecond)
		if notice, err := store.ReadNotice(t.Context(), status.ClusterID); err != nil || notice.Repository != "" {
			t.Fatalf("notice in the original's repository = %+v, error = %v", notice, err)
		}
	}
}

// The record in the other repository is that of a node which left before the copy, or joined and left after it.
func TestAcceptedDiskServesIfOnlyALaterRepositoryHasAnUnknownNode(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	node, copyPath, other := r.Nodes()[0], filepath.Join(t.TempDir(), "copy"), t.TempDir()
	r.rolledBack = node
	r.Must(errors.Join(node.Terminate(), node.SaveDisk(copyPath)))
	startTime := time.Now()
	r.Must(node.Start())
	r.MustBecomeHealthy()
	r.waitForStartRecords(startTime)
	r.MustRunAdmin("snapshot", "settings", "--repository", other)
	r.MustRunAdmin("snapshot", "settings", "--repository", r.Repository)
	store := new(witness.Client).GetStore(topology.New(getStatus(t, r.Cluster).ClusterID, 1, other).Topology)
	r.Must(store.MarkCluster(t.Context())) // The cluster may have left before its first write.
	r.Must(store.WriteRecord(t.Context(), rand.Text(), witness.Record{Start: witness.Claim{Number: 1, Token: rand.Text()}, IsStopped: true}))
	r.Must(errors.Join(node.Terminate(), node.RollBackDisk(copyPath)))
	r.acceptDisks(node)
	r.Must(node.Start())
	clustertest.WaitUntil(t, func() error { return runOnNode(t, node, "SET", "key:0", "accepted") })
}
