package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// flipBytes inverts 16 bytes at offset in every file below path that is long enough.
func flipBytes(path string, offset int) error {
	return filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) < offset+16 {
			return err
		}
		for index := range 16 {
			data[offset+index] ^= 0xff
		}
		return os.WriteFile(path, data, 0o600)
	})
}

func waitUntilQuarantineIsErased(t *testing.T, node *devcluster.Node) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if paths := listQuarantine(node); len(paths) > 0 {
			return fmt.Errorf("quarantine still holds %v", paths)
		}
		return nil
	})
}

func TestDamagedDiskIsRebuiltAsANewNode(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(state string) error{
		"empty":            func(state string) error { return os.RemoveAll(filepath.Dir(state)) },
		"missing log":      func(state string) error { return os.RemoveAll(filepath.Join(state, "log")) },
		"missing identity": func(state string) error { return os.Remove(filepath.Join(state, "identity")) },
		"corrupt identity": func(state string) error { return flipBytes(filepath.Join(state, "identity"), 20) },
		"corrupt topology": func(state string) error { return flipBytes(filepath.Join(state, "topology"), 20) },
		"corrupt log":      func(state string) error { return flipBytes(filepath.Join(state, "log"), 5000) },
		"corrupt engine":   func(state string) error { return flipBytes(filepath.Join(state, "engine"), 20) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{})
			writes, node := startLoad(t, c), c.FindCoordinator()
			oldID := node.ID()
			c.Must(node.Terminate())
			c.Must(damage(filepath.Join(node.DataDirectory, "current")))
			c.Must(node.Start())
			waitUntilReplaced(t, c, oldID, 3)
			waitUntilQuarantineIsErased(t, node)
			// The rebuilt node is now part of every majority.
			c.Nodes()[(node.Index+1)%3].Kill()
			writes.waitForWrites()
			writes.verify()
		})
	}
}

// The classic loss: writes reach nodes A and B only, B's disk is rolled back and A is down. B and C
// would form a majority without those writes.
func TestOutdatedDiskDoesNotVoteAndIsKeptUntilRebuilt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	writes := startLoad(t, c)
	current, outdated, lagging := c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]
	oldID, backup := outdated.ID(), filepath.Join(t.TempDir(), "backup")
	c.Must(outdated.SaveDisk(backup))
	c.Must(outdated.Start())
	waitUntilReady(t, outdated)
	writes.waitForWrites()
	lagging.Kill()
	writes.waitForWrites()
	current.Kill()
	c.Must(outdated.RollBackDisk(backup))
	c.Must(lagging.Start())
	c.Must(outdated.Start())
	waitForLog(t, outdated, "quarantined this node's state")
	if err := c.NewClient().Set(t.Context(), "key", "value", 0).Err(); err == nil {
		t.Fatal("a write succeeded with one current node of three")
	}
	if paths := listQuarantine(outdated); len(paths) != 1 {
		t.Fatalf("quarantine = %v while no current majority exists, expected one state", paths)
	}
	c.Must(current.Start())
	waitUntilReplaced(t, c, oldID, 3)
	waitUntilQuarantineIsErased(t, outdated)
	writes.verify()
}

// The outdated node's Raft peers stay down, so only the system group can recognize its disk.
func TestSystemGroupDetectsAnOutdatedDisk(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 9, ShardCount: 9, ServerArguments: rebuildAfter("1h")})
	writes, outdated := startLoad(t, c), c.FindNode(9)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must(outdated.SaveDisk(backup))
	c.Must(outdated.Start())
	waitUntilReady(t, outdated)
	// The sequence is reported and recorded at intervals of one second.
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); {
		writes.waitForWrites()
	}
	c.FindNode(3).Kill()
	c.FindNode(6).Kill()
	c.Must(outdated.RollBackDisk(backup))
	c.Must(outdated.Start())
	waitForLog(t, outdated, "older than the state that this node acknowledged")
	c.Must(c.StartNodes())
	waitUntilReplaced(t, c, 9, 9)
	writes.verify()
}

func TestDiskOfAReplacedNodeRejoinsAsANewNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	writes, node := startLoad(t, c), c.Nodes()[2]
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must(node.SaveDisk(backup))
	c.Must(node.Wipe())
	c.Must(node.Start())
	waitUntilReplaced(t, c, 3, 3)
	c.Must(node.RollBackDisk(backup))
	c.Must(node.Start())
	waitUntilReplaced(t, c, 4, 3)
	writes.verify()
}

// A server that starts once without its volume must not cost the only replica of its shards.
func TestReturningVolumeCancelsTheReplacement(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
	writes, node := startLoad(t, c), c.Nodes()[2]
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must(node.SaveDisk(backup))
	c.Must(node.Wipe())
	c.Must(node.Start())
	_ = writes.stop()
	waitForStatus(t, c, func(status health.Status) bool {
		return findNode(status, 3).Mode == "REPLACED" && status.UnavailableShardCount > 0
	})
	c.MustRunAdmin("node", "drain", "4")
	c.Must(node.RollBackDisk(backup))
	c.Must(node.Start())
	if status := waitUntilReplaced(t, c, 4, 3); findNode(status, 3).Mode != "ACTIVE" {
		t.Errorf("node 3 = %+v, expected it to be active again", findNode(status, 3))
	}
	writes.verify()
}

func TestQuarantineKeepsTheLastCopyOfAShard(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
	node := c.Nodes()[2]
	c.Must(node.Terminate())
	c.Must(flipBytes(filepath.Join(node.DataDirectory, "current", "topology"), 20))
	c.Must(node.Start())
	// The new node has acted on the topology once it has replaced its predecessor as a voter.
	waitForStatus(t, c, func(status health.Status) bool {
		return slices.Contains(status.SystemVoters, 4) && status.MovingShardCount == 0 && status.UnavailableShardCount > 0
	})
	c.Must(node.Terminate())
	if paths := listQuarantine(node); len(paths) != 1 {
		t.Errorf("quarantine = %v, expected it to keep the only replica of node 3's shards", paths)
	}
}

// No peer can tell a node with the only replicas that its log is gone.
func TestEmptiedLogAndEngineAreNotServedAsEmptyShards(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	node := c.Nodes()[0]
	c.Must(c.NewClient().Set(t.Context(), "key", "value", 0).Err())
	node.Kill()
	for _, name := range []string{"log", "engine"} {
		path := filepath.Join(node.DataDirectory, "current", name)
		c.Must(errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)))
	}
	c.Must(node.Start())
	client := c.NewClient()
	clustertest.WaitUntil(t, func() error {
		if err := client.Get(t.Context(), "key").Err(); errors.Is(err, redis.Nil) {
			t.Fatal("the node answered that an acknowledged key does not exist")
		}
		if len(listQuarantine(node)) == 0 {
			return errors.New("the node has not quarantined its state")
		}
		return nil
	})
}

// The erasure of a replica fails, the shard moves back, and the node restarts before the state transfer.
func TestReplicaIsCreatedAgainAfterAFailedErasure(t *testing.T) {
	t.Parallel()
	const dropPoint = "multiraft.replica.drop"
	c := clustertest.Start(t, devcluster.Options{ShardCount: 3, ReplicaCount: 1}, "faults")
	writes, coordinator := startLoad(t, c), c.FindCoordinator()
	node, other := c.Nodes()[(coordinator.Index+1)%3], c.Nodes()[(coordinator.Index+2)%3]
	shards := c.MustListShards()
	shard := shards[slices.IndexFunc(shards, func(shard devcluster.Shard) bool { return shard.Leader == node.ID() })].ID
	c.SetFaultPoints(node, fault.Point{Name: dropPoint, Action: fault.ActionSleep}, fault.Point{Name: dropPoint, Action: fault.ActionFail})
	c.MustRunAdmin("shard", "move", formatID(shard), "--from", formatID(node.ID()), "--to", formatID(other.ID()))
	waitForLog(t, node, "fault triggered")
	go func() {
		// The restart of the receiver can fail the command, which does not undo the move.
		_, _ = c.RunAdmin(t.Context(), "shard", "move", formatID(shard), "--from", formatID(other.ID()), "--to", formatID(node.ID()))
	}()
	waitForStatus(t, c, func(status health.Status) bool { return status.MovingShardCount > 0 })
	_, err := admin.SetFaults.Call(t.Context(), newAdminClient(t, c, node), fault.Plan{Links: []fault.Link{{Peer: other.ID(), DropPercent: 100}}})
	c.Must(err)
	waitForLog(t, node, "cannot update the local replicas")
	time.Sleep(2 * time.Second) // The node retries after one second, and creates the replica.
	c.Must(node.Terminate())
	c.Must(node.Start())
	clustertest.WaitUntil(t, func() error {
		if paths := listQuarantine(node); len(paths) > 0 {
			t.Fatalf("quarantine = %v, expected none for an intact disk", paths)
		}
		if shards, err := c.ListShards(t.Context()); err != nil || shards[shard-1].Leader != node.ID() {
			return errors.Join(err, fmt.Errorf("shards = %+v, expected node %d to lead shard %d", shards, node.ID(), shard))
		}
		return nil
	})
	writes.verify()
}
