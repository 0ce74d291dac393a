package membership

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// logTickDelay lets each node advance its log sequence, and its peers log that.
const logTickDelay = 2500 * time.Millisecond

// copyDisksExcept copies the disks of all nodes besides absent at one instant. rollBack starts those nodes on the copies, accepts them, and waits until they serve.
func (r rollback) copyDisksExcept(absent *devcluster.Node) (rollBack func()) {
	others := slices.DeleteFunc(slices.Clone(r.Nodes()), func(node *devcluster.Node) bool { return node == absent })
	backups := r.t.TempDir()
	time.Sleep(logTickDelay)
	for _, node := range r.Nodes() {
		node.Pause()
	}
	for _, node := range others {
		waitUntilPaused(r.t, node)
	}
	for _, node := range others {
		r.Must(os.CopyFS(filepath.Join(backups, fmt.Sprint(node.Index)), os.DirFS(node.DataDirectory)))
	}
	for _, node := range r.Nodes() {
		node.Resume()
	}
	time.Sleep(logTickDelay)
	r.MustBecomeHealthy()
	return func() {
		for _, node := range others {
			node.Kill()
		}
		for _, node := range others {
			r.Must(node.RollBackDisk(filepath.Join(backups, fmt.Sprint(node.Index))))
		}
		r.startUntilServing(func() {
			startNodes(r.Cluster, others...)
			for _, node := range others {
				r.Must(node.WaitUntilListening(clustertest.NewContext(r.t)))
			}
			for _, node := range others {
				acceptDiskIfWaiting(r.t, r.Cluster, node)
			}
		}, others...)
		r.waitForOldValue(others[0])
	}
}

// waitForOldValue calls only seed and the shard's leader, because a paused node would delay each request.
func (r rollback) waitForOldValue(seed *devcluster.Node) {
	clustertest.WaitUntil(r.t, func() error {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{seed.ClientAddress}, ReadTimeout: time.Second, MaxRedirects: 1})
		defer func() { _ = client.Close() }()
		if value, err := client.Get(r.t.Context(), "key:0").Result(); value != "old" {
			return errors.Join(err, fmt.Errorf("key:0 = %q, expected %q", value, "old"))
		}
		return nil
	})
}

// waitUntilPaused returns once no thread of node can change a file.
func waitUntilPaused(t *testing.T, node *devcluster.Node) {
	clustertest.WaitUntil(t, func() error {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.ProcessID()))
		for _, path := range paths {
			if status, readErr := os.ReadFile(path); readErr == nil && !bytes.Contains(status, []byte("(stopped)")) {
				return fmt.Errorf("%s lacks the state stopped", path)
			}
		}
		return err
	})
}

// writeMarker returns a value that it has written, once the log of node has it and so all earlier writes of its shard.
func (r rollback) writeMarker(node *devcluster.Node) string {
	value, client := rand.Text(), r.NewClient()
	clustertest.WaitUntil(r.t, func() error { return client.Set(r.t.Context(), "marker", value, 0).Err() })
	testkit.WaitUntil(r.t, "the node to log the marker", func() bool { return hasFileWithText(r.t, node.DataDirectory, value) })
	return value
}

func checkValueCount(dump []byte, value string, expectedCount int) error {
	if count := bytes.Count(dump, fmt.Appendf(nil, `"value":%q`, value)); count != expectedCount {
		return fmt.Errorf("the dump has %d keys with the value %q, expected %d", count, value, expectedCount)
	}
	return nil
}

// startWithSpareNode returns a cluster with one shard, and a node that has neither it nor the system group.
func startWithSpareNode(t *testing.T) (rollback, *devcluster.Node) {
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 6, ShardCount: 1}), t: t}
	r.writeKeys("old")
	spare := r.Nodes()[findNodeIndex(r.Cluster, getStatus(t, r.Cluster).SystemVoters)]
	if slices.Contains(r.MustListShards()[0].Replicas, spare.ID()) {
		r.MustRunAdmin("shard", "move", "1", "--from", formatID(spare.ID()), "--to", formatID(findMove(r.Cluster).To))
	}
	return r, spare
}

func (r rollback) moveReplicaTo(node *devcluster.Node) {
	r.MustRunAdmin("shard", "move", "1", "--from", formatID(r.MustListShards()[0].Replicas[0]), "--to", formatID(node.ID()))
}

func TestResumedPeerKeepsTheLostWritesOfAShardThatItReceivedLater(t *testing.T) {
	t.Parallel()
	r, peer := startWithSpareNode(t)
	rollBack := r.copyDisksExcept(peer)
	r.moveReplicaTo(peer)
	r.writeKeys("new")
	r.writeMarker(peer)
	peer.Pause()
	rollBack()
	peer.ExpectExit()
	peer.Resume()
	waitForSupersession(t, peer)
	r.Must(checkValueCount(r.MustRun("node", "dump", "--data-dir", peer.DataDirectory), "new", rollbackKeyCount))
}

// The peer has a copied directory, but is none of the accepted copies.
func TestCopiedPeerKeepsTheLostWritesOfAShardThatItReceivedLater(t *testing.T) {
	t.Parallel()
	r, peer := startWithSpareNode(t)
	backup := filepath.Join(t.TempDir(), "backup")
	r.Must(errors.Join(peer.SaveDisk(backup), peer.RollBackDisk(backup)))
	r.startUntilServing(func() { r.Must(peer.Start()) }, peer)
	r.MustBecomeHealthy()
	rollBack := r.copyDisksExcept(peer)
	r.moveReplicaTo(peer)
	r.writeKeys("new")
	r.writeMarker(peer)
	peer.Pause()
	rollBack()
	peer.ExpectExit()
	peer.Resume()
	waitForSupersession(t, peer)
	r.Must(checkValueCount(r.MustRun("node", "dump", "--data-dir", peer.DataDirectory), "new", rollbackKeyCount))
	r.expectKeys("old")
}

func TestReturningPeerKeepsItsLastAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	r, peer := startWithSpareNode(t)
	r.moveReplicaTo(peer)
	r.writeMarker(peer)
	rollBack := r.copyDisksExcept(peer)
	value := r.writeMarker(peer)
	peer.Kill()
	rollBack()
	r.Must(peer.Start())
	waitForSupersession(t, peer)
	r.Must(checkValueCount(r.MustRun("node", "dump", "--data-dir", peer.DataDirectory), value, 1))
}

func TestPeerThatIsRemovedAfterARollbackKeepsItsLostWrites(t *testing.T) {
	t.Parallel()
	r, peer := startWithSpareNode(t)
	rollBack := r.copyDisksExcept(peer)
	r.moveReplicaTo(peer)
	r.writeKeys("new")
	r.writeMarker(peer)
	peer.Pause()
	rollBack()
	member := r.Nodes()[findNodeIndex(r.Cluster, []base.NodeID{peer.ID()})]
	r.MustRun("node", "remove", formatID(peer.ID()), "--admin", member.AdminAddress)
	peer.ExpectExit()
	peer.Resume()
	waitForExit(t, peer)
	if countLogSegments(t, peer) == 0 {
		t.Fatal("the removed node has erased its log")
	}
	r.Must(checkValueCount(r.MustRun("node", "dump", "--data-dir", peer.DataDirectory), "new", rollbackKeyCount))
}
