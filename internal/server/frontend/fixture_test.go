package frontend

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

const testTimeout = 30 * time.Second

// fakeCluster implements Membership and Leadership for node 1.
type fakeCluster struct {
	topology atomic.Pointer[topology.Topology]
	mutex    sync.Mutex
	leaders  map[base.GroupID]base.NodeID
	downPeer base.NodeID
	changes  chan struct{}
}

// newFakeCluster gives each node one run of adjacent shards, replicated on the next two nodes.
func newFakeCluster(nodeCount, shardCount int) *fakeCluster {
	editor := topology.New("test", 3, "")
	for index := range nodeCount {
		editor.AddNode(topology.Endpoint{ClientAddress: fmt.Sprintf("node%d.invalid:7000", index+1), PeerAddress: "node.invalid:7001"})
	}
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{1}))
	cluster := &fakeCluster{leaders: map[base.GroupID]base.NodeID{}, changes: make(chan struct{})}
	layout := topology.Layout{Generation: 1}
	for index := range shardCount {
		var nodes []base.NodeID
		for offset := range min(3, nodeCount) {
			nodes = append(nodes, base.NodeID((index*nodeCount/shardCount+offset)%nodeCount+1))
			if nodes[offset] == 1 {
				cluster.leaders[base.NewGroupID(1, base.ShardID(index+1))] = nodes[0]
			}
		}
		layout.Shards = append(layout.Shards, nodes)
	}
	editor.SetLayout(layout)
	cluster.topology.Store(editor.Topology)
	return cluster
}

func (f *fakeCluster) GetID() base.NodeID              { return 1 }
func (f *fakeCluster) GetTopology() *topology.Topology { return f.topology.Load() }

func (f *fakeCluster) GetServingTerm(group base.GroupID) (uint64, bool) {
	return 1, f.GetLeader(group) == 1
}

func (f *fakeCluster) GetLeader(group base.GroupID) base.NodeID {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.leaders[group]
}

func (f *fakeCluster) IsPeerUp(node base.NodeID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return node != f.downPeer
}

func (f *fakeCluster) Changes() <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.changes
}

func (f *fakeCluster) setLeader(shard base.ShardID, leader, downPeer base.NodeID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.leaders[base.NewGroupID(1, shard)], f.downPeer = leader, downPeer
	close(f.changes)
	f.changes = make(chan struct{})
}

// fakeStore implements GET and SET. While isHeld is set, it keeps logged requests and transactions
// unfinished, like a closed apply gate.
type fakeStore struct {
	mutex      sync.Mutex
	values     map[string][]byte
	err        error
	isHeld     bool
	held       []func()
	readCount  int
	shardCount int
}

func (f *fakeStore) SubmitWithin(maxReadBytes int, requests ...*kv.Request) (count, readBytes int) {
	for ; count < len(requests) && readBytes < maxReadBytes; count++ {
		request := requests[count]
		if !request.IsOrdered {
			f.update(func() { readBytes += len(f.values[string(request.Operations[0].Key)]) })
		}
		var operations []kv.Operation
		for _, operation := range request.Operations {
			operations = append(operations, kv.Operation{Code: operation.Code, Key: []byte(string(operation.Key)), Value: []byte(string(operation.Value))})
		}
		f.schedule(request.IsOrdered, func() {
			request.Replies, request.Err = request.Replies[:0], f.err
			for _, operation := range operations {
				reply := kv.ReplyOK
				if operation.Code.IsWrite() {
					f.values[string(operation.Key)] = operation.Value
				} else {
					f.readCount++
					reply = kv.Reply{Kind: kv.ReplyBulk, Bytes: f.values[string(operation.Key)]}
				}
				request.Replies = append(request.Replies, reply)
			}
			request.Done.Complete()
		})
	}
	return count, readBytes
}

func (f *fakeStore) schedule(isLogged bool, apply func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isHeld && isLogged {
		f.held = append(f.held, apply)
	} else {
		apply()
	}
}

func (f *fakeStore) update(change func()) { f.schedule(false, change) }

func (f *fakeStore) hold() { f.update(func() { f.isHeld = true }) }

func (f *fakeStore) release() {
	f.update(func() {
		for _, apply := range f.held {
			apply()
		}
		f.isHeld, f.held = false, nil
	})
}

func (f *fakeStore) countHeld() (count int) {
	f.update(func() { count = len(f.held) })
	return count
}

func (f *fakeStore) Watch(base.GroupID, [][]byte) (kv.Watch, error)            { return kv.Watch{}, nil }
func (f *fakeStore) Unwatch([]kv.Watch)                                        {}
func (f *fakeStore) CountKeys(context.Context, base.Generation) (int64, error) { return 0, nil }
func (f *fakeStore) IsEmpty(base.GroupID) bool                                 { return false }

// ScanKeys returns the id of each shard as its only key.
func (f *fakeStore) ScanKeys(scan kv.KeyScan) (page kv.KeyPage, err error) {
	for _, group := range scan.Groups {
		page.Keys = append(page.Keys, fmt.Append(nil, group.Shard()))
		_, page.Next.Slot = base.GetSlotRange(group.Shard(), f.shardCount)
	}
	return page, nil
}

// fakeTransactions applies the SET steps of a transaction.
type fakeTransactions struct{ *fakeStore }

func (f fakeTransactions) Submit(request *txn.Request) {
	writes := map[string]string{}
	for _, step := range request.Steps {
		if step.Code == kv.StepSet {
			writes[string(step.Key)] = string(step.Value)
		}
	}
	f.schedule(true, func() {
		for key, value := range writes {
			f.values[key] = []byte(value)
		}
		request.Reply, request.Err = kv.ReplyOK, f.err
		request.Done.Complete()
	})
}

type fixture struct {
	t       testing.TB
	server  *Server
	cluster *fakeCluster
	store   *fakeStore
	address string
}

func newFixture(t testing.TB, cluster *fakeCluster, limits Limits, security auth.Security) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, cluster: cluster, store: &fakeStore{values: map[string][]byte{}, shardCount: cluster.GetTopology().GetShardCount()}, address: listener.Addr().String()}
	f.server = NewServer(Config{
		Membership: cluster, CoveragePath: filepath.Join(t.TempDir(), "coverage"), Limits: limits, Security: security, Logger: slog.New(slog.DiscardHandler),
	})
	f.server.Attach(cluster, f.store, fakeTransactions{f.store})
	go f.server.Serve(listener)
	t.Cleanup(func() {
		f.store.release()
		f.server.Close()
		if memoryBytes := f.server.memoryBytes.Load(); memoryBytes != 0 {
			t.Errorf("memory after Close = %d bytes, expected 0", memoryBytes)
		}
	})
	return f
}

func newSingleNodeFixture(t testing.TB, limits Limits) *fixture {
	return newFixture(t, newFakeCluster(1, 4), limits, auth.Security{})
}

func (f *fixture) waitUntil(description string, isSatisfied func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(testTimeout); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// expectHeld waits until count calls are held, and checks that no further one follows.
func (f *fixture) expectHeld(count int) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("%d calls are held", count), func() bool { return f.store.countHeld() >= count })
	time.Sleep(20 * time.Millisecond)
	if actual := f.store.countHeld(); actual != count {
		f.t.Fatalf("held call count = %d, expected %d", actual, count)
	}
}

type testClient struct {
	t       testing.TB
	socket  net.Conn
	replies *resp.ReplyReader
}

func (f *fixture) connect() *testClient {
	socket, err := net.Dial("tcp", f.address)
	if err != nil {
		f.t.Fatal(err)
	}
	return newTestClient(f.t, socket)
}

func newTestClient(t testing.TB, socket net.Conn) *testClient {
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	return &testClient{t: t, socket: socket, replies: resp.NewReplyReader(socket)}
}

// send writes commands, whose arguments are separated by spaces, as one pipeline.
func (c *testClient) send(commands ...string) *testClient {
	var buffer []byte
	for _, command := range commands {
		buffer = resp.AppendCommand(buffer, strings.Fields(command)...)
	}
	return c.sendBytes(buffer)
}

func (c *testClient) sendBytes(buffer []byte) *testClient {
	c.t.Helper()
	if _, err := c.socket.Write(buffer); err != nil {
		c.t.Fatal(err)
	}
	return c
}

// expect reads one reply for each prefix.
func (c *testClient) expect(prefixes ...string) {
	c.t.Helper()
	for index, prefix := range prefixes {
		if reply, err := c.replies.ReadReply(); err != nil || !strings.HasPrefix(reply.String(), prefix) {
			c.t.Fatalf("reply %d = %.200s, %v, expected prefix %s", index, reply, err, prefix)
		}
	}
}

func (c *testClient) expectClosed() {
	c.t.Helper()
	if reply, err := c.replies.ReadReply(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("reply = %s, %v, expected a closed connection", reply, err)
	}
}
