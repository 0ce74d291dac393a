package multiraft

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// A failed client read marks a replica damaged without halting it. If that happens to all replicas, none is a repair source.
func TestTransientReadErrorsOnAllReplicasEndWithoutARestart(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	c := newTestCluster(t)
	c.engineFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))
	count, _ := c.write(1)
	for id := base.NodeID(1); id <= 3; id++ {
		c.waitForCount(id, count)
		c.stopNode(id)
		c.addUncachedKeys(id)
		c.startNode(id)
	}
	count, _ = c.write(1)
	for id := range c.nodes {
		c.waitForCount(id, count)
	}
	isFailing.Store(true)
	for _, node := range c.nodes {
		hosted := node.replicas.get(testGroup)
		if err := hosted.storage.View(func(reader storage.Reader) error {
			return reader.Scan(nil, nil, func(_, _ []byte) bool { return true })
		}); !errors.Is(err, base.ErrCorrupt) {
			t.Fatalf("scan error = %v, expected ErrCorrupt", err)
		}
		c.waitUntil("the report of the damage", func() bool { return hosted.status.Load().IsDamaged })
		if node.clearTransientDamage(hosted); !hosted.status.Load().IsDamaged {
			t.Fatal("the damage has ended while reads still fail")
		}
	}
	isFailing.Store(false)
	for _, node := range c.nodes {
		hosted := node.replicas.get(testGroup)
		c.waitUntil("the end of the damage", func() bool { return !hosted.status.Load().IsDamaged && hosted.storage.GetDamage() == nil })
	}
	if next, _ := c.write(1); next <= count {
		t.Errorf("count = %d after %d, expected it to grow", next, count)
	}
}

// addUncachedKeys gives the stopped node id blocks that only a scan reads.
func (c *testCluster) addUncachedKeys(id base.NodeID) {
	engine, err := storage.Open(c.getDirectory(id)+"/engine", storage.Options{})
	must(c.t, err)
	group, err := engine.OpenGroup(testGroup)
	must(c.t, err)
	batch := group.NewBatch()
	for number := range byte(100) {
		batch.Set([]byte{'k', number}, make([]byte, 1000))
	}
	must(c.t, errors.Join(batch.Commit(group.GetApplied()), engine.Close()))
}

func TestReplicaWhoseLogHasPassedItsDurableStateStaysDamaged(t *testing.T) {
	c := newScriptedCluster(t, 1)
	follower := c.nodes[1]
	c.mustWrite(c.nodes[0], testGroup, 1)
	c.runFor(time.Second)
	durableState, r := follower.states[testGroup], follower.replicas[testGroup]
	follower.ReportDamage(testGroup, false)
	r.receiver.nextTransferTime = time.Hour // No peer is a repair source.
	for r.log.compactedIndex <= durableState.applied.Index {
		c.mustWrite(c.nodes[0], testGroup, 5000)
	}
	follower.states[testGroup] = durableState // The damage has blocked every flush since.
	r.receiver.clearDamage()
	follower.writeCheckpoint()
	follower.frames = append(follower.frames, follower.TakeLogWrite())
	follower.startCore() // It fails the test unless the log explains the gap.
	c.runUntil(10*time.Second, "the repair", func() bool { return follower.getCount(testGroup) == c.nodes[0].getCount(testGroup) })
}

func TestIntactLeaderConfirmsEntries(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	count, leader := c.write(1)
	follower := c.nodes[leader%3+1]
	c.waitForCount(leader%3+1, count)
	follower.checkLeaderIsIntact(testGroup)
	if follower.getIntactIndex() == 0 {
		t.Error("intactIndex = 0, expected the index of the write")
	}
}

func (n testNode) getIntactIndex() (index uint64) {
	n.run(func(core *Core) { index = core.replicas[testGroup].receiver.intactIndex })
	return index
}
