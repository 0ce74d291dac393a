package multiraft

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage"
)

func TestBlockedDiskReadsDelayNeitherOtherGroupsNorAHold(t *testing.T) {
	const blockedGroupCount = 40
	var isBlocking atomic.Bool
	var blockedCount atomic.Int32
	unblocked := make(chan struct{})
	engine, err := storage.Open("engine", storage.Options{FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isBlocking.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			blockedCount.Add(1)
			<-unblocked
		}
		return nil
	}))})
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	peers := transport.New(listener, transport.Options{Resolve: func(base.NodeID) string { return "" }})
	peers.SetIdentity("test", 1)
	host, err := Open(Config{
		Node: 1, LogDirectory: t.TempDir(), Engine: engine, Transport: peers, Logger: slog.New(slog.DiscardHandler),
		OpenStateMachine: func(base.GroupID, storage.Reader) (StateMachine, error) { return counterMachine{}, nil },
	})
	must(t, err)
	host.Start()
	unblock := sync.OnceFunc(func() { close(unblocked) })
	defer func() {
		unblock()
		must(t, errors.Join(peers.Close(), host.Close(), engine.Close()))
	}()
	c := &testCluster{t: t}
	write := func(shard base.ShardID) {
		c.waitUntil("a write to succeed", func() bool {
			_, err := host.Execute(base.NewGroupID(1, shard), []byte{1})
			return err == nil
		})
	}
	replica := base.NewReplicaID(1, 1)
	for shard := range base.ShardID(blockedGroupCount + 1) {
		must(t, host.CreateReplica(base.NewGroupID(1, shard+1), replica, []base.ReplicaID{replica}))
		write(shard + 1)
		must(t, engine.Flush()) // Each group gets a file of its own.
	}
	// After this, only the counter of the last group is in memory.
	write(blockedGroupCount + 1)
	isBlocking.Store(true)
	for shard := range base.ShardID(blockedGroupCount) {
		host.Propose(&Proposal{Group: base.NewGroupID(1, shard+1), Command: []byte{1}, Done: CompleterFunc(func() {})})
	}
	c.waitUntil("more blocked reads than workers", func() bool { return int(blockedCount.Load()) > getApplyWorkerCount() })
	write(blockedGroupCount + 1)
	hold, err := host.Hold(time.Minute, 0)
	must(t, err)
	hold.Release()
}

// amplifyingMachine writes a large value for each small command, and records the largest batch.
type amplifyingMachine struct{ batchCount, maxBatchCount, totalCount atomic.Int64 }

func (m *amplifyingMachine) Apply(writer storage.Writer, _ Command) ([]byte, error) {
	writer.Set(fmt.Append(nil, m.totalCount.Add(1)), make([]byte, 1<<20))
	m.maxBatchCount.Store(max(m.maxBatchCount.Load(), m.batchCount.Add(1)))
	return nil, nil
}

func (m *amplifyingMachine) Publish() { m.batchCount.Store(0) }

func TestBatchIsCommittedByTheBytesThatItProduces(t *testing.T) {
	const entryCount = 20
	c := newTestCluster(t)
	count, leader := c.write(1)
	follower, machine := c.nodes[leader%3+1], &amplifyingMachine{}
	c.waitForCount(leader%3+1, count)
	hosted := follower.replicas.get(testGroup)
	must(t, hosted.pool.waitUntilIdle(hosted))
	follower.run(func(*Core) { hosted.machine = machine })
	hold, err := follower.Hold(time.Minute, 0)
	must(t, err)
	for range entryCount {
		c.write(1)
	}
	hold.Release()
	c.waitUntil("the backlog to be applied", func() bool { return machine.totalCount.Load() >= entryCount })
	if count := machine.maxBatchCount.Load(); count != 1 {
		t.Fatalf("a batch held %d MiB, expected one entry's", count)
	}
}

func TestLongTurnOfOneGroupWakesAWorkerForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newApplyPool(&Host{lifetime: t.Context()}, newGate(), 4)
		pool.add(&hostedReplica{}, &ApplyTask{byteCount: 1}, true)
		pool.dispatch(0)
		<-pool.wakeups
		pool.takeNext(nil, nil)
		time.Sleep(2 * maxApplyDelay)
		pool.add(&hostedReplica{}, &ApplyTask{byteCount: 1}, true)
		pool.dispatch(0)
		if len(pool.wakeups) != 1 {
			t.Fatal("no worker was woken, so the second group waits for the first")
		}
	})
}

func TestAwaitedTasksOvertakeThoseOfFollowersForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newApplyPool(&Host{lifetime: t.Context(), startTime: time.Now()}, newGate(), 1)
		follower, elected, leader, lateLeader := &hostedReplica{group: 1}, &hostedReplica{group: 2}, &hostedReplica{group: 3}, &hostedReplica{group: 4}
		pool.add(follower, &ApplyTask{byteCount: maxDeferredBytes}, false)
		pool.add(elected, &ApplyTask{byteCount: 1}, false)
		pool.dispatch(0)
		pool.add(leader, &ApplyTask{byteCount: 1}, true)
		pool.add(elected, &ApplyTask{byteCount: 1}, true)
		time.Sleep(2 * maxDeferral)
		pool.add(lateLeader, &ApplyTask{byteCount: 1}, true)
		var groups []base.GroupID
		for hosted, _ := pool.takeNext(nil, nil); hosted != nil; hosted, _ = pool.takeNext(hosted, nil) {
			groups = append(groups, hosted.group)
		}
		if expected := []base.GroupID{leader.group, elected.group, follower.group, lateLeader.group}; !slices.Equal(groups, expected) {
			t.Fatalf("order of turns = %v, expected %v", groups, expected)
		}
	})
}
