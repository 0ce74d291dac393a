package multiraft

import (
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage"
)

var testGroup = base.NewGroupID(1, 1)

// counterMachine counts its commands and replies with the count.
type counterMachine struct{}

func (counterMachine) Publish() {}

func (counterMachine) Apply(writer storage.Writer, _ Command) ([]byte, error) {
	value, _, err := writer.Get([]byte("count"))
	count, _ := binary.Uvarint(value)
	value = binary.AppendUvarint(nil, count+1)
	writer.Set([]byte("count"), value)
	return value, err
}

type testNode struct {
	*Host
	stop func()
}

type testCluster struct {
	t         *testing.T
	pacer     *pace.Pacer
	directory string
	addresses sync.Map
	nodes     map[base.NodeID]testNode
	// The file systems are for the nodes that start from now on.
	logFileSystem, engineFileSystem vfs.FS
	// machine, unless nil, replaces counterMachine.
	machine StateMachine
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, directory: t.TempDir(), nodes: map[base.NodeID]testNode{}}
	voters := []base.ReplicaID{base.NewReplicaID(1, 1), base.NewReplicaID(1, 2), base.NewReplicaID(1, 3)}
	for _, id := range voters {
		must(t, c.startNode(id.Node()).CreateReplica(testGroup, id, voters))
	}
	return c
}

func (c *testCluster) getDirectory(id base.NodeID) string {
	return filepath.Join(c.directory, string(rune('0'+id)))
}

func (c *testCluster) startNode(id base.NodeID) *Host {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, err)
	c.addresses.Store(id, listener.Addr().String())
	peers := transport.New(listener, transport.Options{Resolve: func(node base.NodeID) string {
		value, _ := c.addresses.Load(node)
		address, _ := value.(string)
		return address
	}})
	peers.SetIdentity("test", id)
	engine, err := storage.Open(filepath.Join(c.getDirectory(id), "engine"), storage.Options{FileSystem: c.engineFileSystem})
	must(c.t, err)
	host, err := Open(Config{
		Node: id, LogDirectory: filepath.Join(c.getDirectory(id), "log"), Engine: engine, Transport: peers, Logger: slog.New(slog.DiscardHandler),
		OpenStateMachine: func(base.GroupID, storage.Reader) (StateMachine, error) {
			return cmp.Or[StateMachine](c.machine, counterMachine{}), nil
		},
		LogFileSystem: c.logFileSystem, Pacer: c.pacer,
	})
	must(c.t, err)
	host.Start()
	stop := sync.OnceFunc(func() { must(c.t, errors.Join(peers.Close(), host.Close(), engine.Close())) })
	c.t.Cleanup(stop)
	c.nodes[id] = testNode{host, stop}
	return host
}

func (c *testCluster) stopNode(id base.NodeID) {
	c.nodes[id].stop()
	delete(c.nodes, id)
}

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	testkit.WaitUntil(c.t, description, isDone)
}

// write applies one command of byteCount bytes, and returns the count and the leader.
func (c *testCluster) write(byteCount int) (count uint64, leader base.NodeID) {
	c.t.Helper()
	c.waitUntil("a write to succeed", func() bool {
		for id, node := range c.nodes {
			if reply, err := node.Execute(testGroup, make([]byte, byteCount)); err == nil {
				count, _ = binary.Uvarint(reply)
				leader = id
				return true
			}
		}
		return false
	})
	return count, leader
}

func (c *testCluster) waitForCount(id base.NodeID, expected uint64) {
	c.t.Helper()
	c.waitUntil("a replica to catch up", func() (isCurrent bool) {
		must(c.t, c.nodes[id].replicas.get(testGroup).storage.View(func(reader storage.Reader) error {
			value, _, err := reader.Get([]byte("count"))
			count, _ := binary.Uvarint(value)
			isCurrent = count >= expected
			return err
		}))
		return isCurrent
	})
}

func TestRestartedNodeCatchesUpFromLogAndFromState(t *testing.T) {
	c := newTestCluster(t)
	// The second outage outlasts the retained log of 16 MiB.
	for _, byteCount := range []int{100, 1 << 20} {
		count, leader := c.write(1)
		c.stopNode(leader)
		for range 40 {
			previous := count
			count, _ = c.write(byteCount)
			if count <= previous {
				t.Fatalf("count = %d after %d, expected it to grow", count, previous)
			}
		}
		for _, node := range c.nodes {
			c.waitUntil("the log to be truncated", func() (isTruncated bool) {
				node.run(func(core *Core) { isTruncated = core.GetLogBytes() <= core.RetainedLogBytes })
				return isTruncated
			})
		}
		c.startNode(leader)
		c.waitForCount(leader, count)
	}
}

func TestTargetMovesReplicaAndLeadership(t *testing.T) {
	c := newTestCluster(t)
	count, leader := c.write(1)
	added, removed := base.NewReplicaID(2, 4), base.NewReplicaID(1, leader)
	status, _ := c.nodes[leader].GetStatus(testGroup)
	voters := append(slices.DeleteFunc(slices.Clone(status.Voters), func(id base.ReplicaID) bool { return id == removed }), added)
	must(t, c.startNode(4).CreateReplica(testGroup, added, nil))
	for _, node := range c.nodes {
		node.SetTarget(testGroup, Target{Version: 2, Voters: voters, Leader: 4})
	}
	c.waitUntil("the move", func() bool {
		status, _ := c.nodes[4].GetStatus(testGroup)
		return status.IsServing && status.IsSettled && slices.Equal(status.Voters, voters)
	})
	c.waitForCount(4, count)
	must(t, c.nodes[leader].RemoveReplica(testGroup, removed))
	c.stopNode(leader)
	if err := c.startNode(leader).CreateReplica(testGroup, removed, voters); !errors.Is(err, ErrReplicaRemoved) {
		t.Fatalf("creating a removed replica: error = %v, expected ErrReplicaRemoved", err)
	}
}

func TestHoldDelaysWritesButNotConfirmations(t *testing.T) {
	c := newTestCluster(t)
	_, leader := c.write(1)
	host := c.nodes[leader]
	hold, err := host.Hold(time.Minute, 0)
	must(t, err)
	applied, confirmed := make(chan struct{}), make(chan struct{})
	proposal := &Proposal{Group: testGroup, Command: []byte{1}, Done: CompleterFunc(func() { close(applied) })}
	host.Propose(proposal)
	term, _ := host.GetServingTerm(testGroup)
	confirmation := &Confirmation{Group: testGroup, Term: term, Done: CompleterFunc(func() { close(confirmed) })}
	host.Confirm(confirmation)
	<-confirmed
	must(t, confirmation.Err)
	select {
	case <-applied:
		t.Fatalf("a held write completed with error %v", proposal.Err)
	case <-time.After(50 * time.Millisecond):
	}
	hold.Release()
	<-applied
	must(t, proposal.Err)
}

func TestOutdatedDiskStopsTheHost(t *testing.T) {
	c := newTestCluster(t)
	c.write(1)
	c.stopNode(3)
	saved := filepath.Join(c.directory, "saved")
	must(t, os.CopyFS(saved, os.DirFS(c.getDirectory(3))))
	c.startNode(3)
	count, _ := c.write(1)
	c.waitForCount(3, count)
	c.stopNode(3)
	must(t, errors.Join(os.RemoveAll(c.getDirectory(3)), os.Rename(saved, c.getDirectory(3))))
	select {
	case err := <-c.startNode(3).Failed():
		if !errors.Is(err, ErrOutdatedDisk) {
			t.Fatalf("failure = %v, expected ErrOutdatedDisk", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("a host on an outdated disk keeps running")
	}
}

// The log of a restored group starts from staged data, so replaying it on an empty engine would
// give a replica that silently lacks that data.
func TestRestoredGroupWithoutItsStagedStateIsCorrupt(t *testing.T) {
	c := &testCluster{t: t, directory: t.TempDir(), nodes: map[base.NodeID]testNode{}}
	host, group, id := c.startNode(1), base.NewGroupID(2, 1), base.NewReplicaID(1, 1)
	loader, err := host.config.Engine.NewLoader(group)
	must(t, err)
	must(t, errors.Join(loader.Add([]byte("count"), []byte{7}), loader.Finish(storage.Applied{}), loader.Install()))
	must(t, host.CreateReplica(group, id, []base.ReplicaID{id}))
	c.stopNode(1)
	c.startNode(1)
	c.stopNode(1)

	config := host.config
	config.Engine, err = storage.Open(t.TempDir(), storage.Options{})
	must(t, err)
	defer func() { must(t, config.Engine.Close()) }()
	host, err = Open(config)
	if err == nil {
		must(t, host.Close())
	}
	if !errors.Is(err, base.ErrCorrupt) {
		t.Fatalf("opening the log with an empty engine: error = %v, expected base.ErrCorrupt", err)
	}
}

// A hold fills the follower's apply queue, which stops its log. Each group's leader may then have
// 8 MiB in flight to it.
func TestFollowerWithStoppedLogBoundsItsNextFrame(t *testing.T) {
	const groupCount, commandCount, commandBytes = 4, 16, 512 << 10
	c := newTestCluster(t)
	voters := []base.ReplicaID{base.NewReplicaID(1, 1), base.NewReplicaID(1, 2), base.NewReplicaID(1, 3)}
	var groups []base.GroupID
	for shard := range base.ShardID(groupCount) {
		groups = append(groups, base.NewGroupID(1, shard+1))
		for _, id := range voters {
			must(t, c.nodes[id.Node()].CreateReplica(groups[shard], id, voters))
			c.nodes[id.Node()].SetTarget(groups[shard], Target{Voters: voters, Leader: 1})
		}
	}
	leader, follower := c.nodes[1], c.nodes[3]
	c.waitUntil("node 1 to lead all groups", func() bool {
		return !slices.ContainsFunc(leader.ListReplicas(), func(status ReplicaStatus) bool { return !status.IsServing })
	})
	hold, err := follower.Hold(time.Minute, 0)
	must(t, err)
	for index := range groupCount * commandCount {
		c.waitUntil("a write to succeed", func() bool {
			_, err := leader.Execute(groups[index%groupCount], make([]byte, commandBytes))
			return err == nil
		})
		var frameBytes int
		follower.run(func(core *Core) { frameBytes = len(core.next.payload) })
		if limit := 2*int(follower.core.QueueBytes) + 2*maxEntryBytes; frameBytes > limit {
			t.Fatalf("next frame has %d bytes after %d writes, expected at most %d", frameBytes, index+1, limit)
		}
	}
	hold.Release()
	c.waitForCount(3, commandCount)
}
