package multiraft

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestHaltedReplicaIsRepairedOnlyAfterItsStateWasRead(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	count, leader := c.write(1)
	follower := c.nodes[leader%3+1]
	c.waitForCount(follower.config.Node, count)
	must(t, follower.HaltReplica(testGroup, func(*HaltedLog) error {
		stored := follower.replicas.get(testGroup).storage
		haltIndex := stored.GetApplied().Index
		for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(tickInterval) {
			count, _ = c.write(1)
		}
		if index := stored.GetApplied().Index; index != haltIndex {
			t.Errorf("applied index = %d while the state is read, expected %d", index, haltIndex)
		}
		return nil
	}))
	c.waitForCount(follower.config.Node, count)
}

func TestHaltedLogSkipsACorruptEntryAndFailsAtAReadError(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	c := &testCluster{t: t, directory: t.TempDir(), nodes: map[base.NodeID]testNode{}}
	c.logFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	host, id := c.startNode(1), base.NewReplicaID(1, 1)
	must(t, host.CreateReplica(testGroup, id, []base.ReplicaID{id}))
	c.write(1)
	stored := host.replicas.get(testGroup).storage
	applied := stored.GetApplied()
	for range 3 {
		c.write(1)
	}
	// The state returns to before those entries, as if their replay had halted the replica.
	must(t, host.HaltReplica(testGroup, func(*HaltedLog) error { return stored.NewBatch().Commit(applied) }))
	expectEntries := func(entryCount int, hasGap bool) {
		t.Helper()
		must(t, host.HaltReplica(testGroup, func(halted *HaltedLog) error {
			if len(halted.entries) != entryCount || halted.HasGap != hasGap {
				t.Errorf("%d entries with HasGap %t, expected %d with %t", len(halted.entries), halted.HasGap, entryCount, hasGap)
			}
			return nil
		}))
	}
	isFailing.Store(true)
	if err := host.HaltReplica(testGroup, func(*HaltedLog) error { return nil }); !errors.Is(err, syscall.EIO) {
		t.Errorf("error = %v, expected EIO", err)
	}
	isFailing.Store(false)
	expectEntries(3, false)
	host.run(func(core *Core) {
		log := core.replicas[testGroup].log
		log.locations[len(log.locations)-3].checksum ^= 1
	})
	expectEntries(2, true)
}
