package frontend

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

const (
	testTimeout       = 30 * time.Second
	testMemoryBytes   = 64 << 20
	socketBufferBytes = 128 << 10
)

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
	mutex     sync.Mutex
	values    map[string][]byte
	err       error
	isHeld    bool
	held      []heldCall
	readCount int
	// transactionIDs and predecessorIDs describe the transactions that have begun.
	transactionIDs map[*txn.Transaction]string
	predecessorIDs map[string][]string
	// overtakingEvents describes their commutative predecessors, and their operations with MayOvertake.
	overtakingEvents []string
	shardCount       int
	otherWatchEnded  chan struct{}
	// These count the calls of EndExec, and the operations of their requests.
	endedExecCount, endedOperationCount atomic.Int64
}

type heldCall struct {
	kind  callKind
	apply func()
}

func (f *fakeStore) SubmitWithin(maxReadBytes int, requests ...*kv.Request) (count, readBytes int) {
	for ; count < len(requests) && readBytes < maxReadBytes; count++ {
		request := requests[count]
		if !request.IsOrdered {
			valueBytes := f.MeasureValues(request)
			if readBytes+valueBytes > maxReadBytes {
				break
			}
			readBytes += valueBytes
		}
		var operations []kv.Operation
		for _, operation := range request.Operations {
			operations = append(operations, kv.Operation{Code: operation.Code, Key: []byte(string(operation.Key)), Value: []byte(string(operation.Value))})
		}
		f.schedule(callOperation, request.IsOrdered, func() {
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

func (f *fakeStore) MeasureValues(request *kv.Request) (byteCount int) {
	f.update(func() { byteCount = len(f.values[string(request.Operations[0].Key)]) })
	return byteCount
}

func (f *fakeStore) SubmitPrefixScan(_ int, request *kv.Request, _ kv.PrefixScan) (count, readBytes int) {
	request.Replies = append(request.Replies, kv.Reply{Kind: kv.ReplyArray})
	request.Done.Complete()
	return 1, 0
}

func (f *fakeStore) SubmitTransactionStatus(request *kv.Request, _ []byte) {
	request.Replies = append(request.Replies[:0], kv.FormatTransactionStatus(0))
	request.Done.Complete()
}

func (f *fakeStore) schedule(kind callKind, isLogged bool, apply func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isHeld && isLogged {
		f.held = append(f.held, heldCall{kind, apply})
	} else {
		apply()
	}
}

func (f *fakeStore) update(change func()) { f.schedule(callLocal, false, change) }

func (*fakeStore) Flush() {}

func (f *fakeStore) hold() { f.update(func() { f.isHeld = true }) }

func (f *fakeStore) release() {
	f.update(func() {
		for _, held := range f.held {
			held.apply()
		}
		f.isHeld, f.held = false, nil
	})
}

// releaseOne finishes a random held transaction, or the oldest held request.
func (f *fakeStore) releaseOne(random *rand.Rand) {
	f.update(func() {
		index := random.IntN(len(f.held))
		if f.held[index].kind == callOperation {
			index = slices.IndexFunc(f.held, func(held heldCall) bool { return held.kind == callOperation })
		}
		f.held[index].apply()
		f.held = slices.Delete(f.held, index, index+1)
	})
}

func (f *fakeStore) countReads() (count int) {
	f.update(func() { count = f.readCount })
	return count
}

func (f *fakeStore) countHeld() (count int) {
	f.update(func() { count = len(f.held) })
	return count
}

func (f *fakeStore) AddWatch(base.GroupID, [][]byte, *kv.WatchOwner) (kv.Watch, error) {
	return kv.Watch{}, nil
}

// BeginExec makes an EXEC without a watch wait until otherWatchEnded, unless that is nil, is closed.
func (f *fakeStore) BeginExec(request *kv.Request) func(context.Context) {
	if f.otherWatchEnded == nil || len(request.Watches) > 0 {
		return nil
	}
	return func(context.Context) { <-f.otherWatchEnded }
}

func (f *fakeStore) EndExec(request *kv.Request) {
	f.endedExecCount.Add(1)
	f.endedOperationCount.Add(int64(len(request.Operations)))
}

func (f *fakeStore) AbandonWatches([]kv.Watch)                                 {}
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

func (f fakeTransactions) Begin(request *txn.Request) *txn.Transaction {
	started := &txn.Transaction{}
	f.update(func() {
		if f.transactionIDs == nil {
			f.transactionIDs, f.predecessorIDs = map[*txn.Transaction]string{}, map[string][]string{}
		}
		id := string(request.ID)
		f.transactionIDs[started] = id
		for _, predecessor := range request.Predecessors {
			if predecessor.IsCommutative {
				f.overtakingEvents = append(f.overtakingEvents, id+" follows "+f.transactionIDs[predecessor.Transaction])
			} else {
				f.predecessorIDs[id] = append(f.predecessorIDs[id], f.transactionIDs[predecessor.Transaction])
			}
		}
		for _, step := range request.Steps {
			if step.MayOvertake {
				f.overtakingEvents = append(f.overtakingEvents, id+" flags "+string(step.Key))
			}
		}
	})
	writes := map[string]string{}
	for _, step := range request.Steps {
		if step.Code == kv.CodeSet {
			writes[string(step.Key)] = string(step.Value)
		}
	}
	f.schedule(callTransaction, true, func() {
		for key, value := range writes {
			f.values[key] = []byte(value)
		}
		request.Reply, request.Err = kv.ReplyOK, f.err
		request.Done.Complete()
	})
	return started
}

type fixture struct {
	t        testing.TB
	server   *Server
	cluster  *fakeCluster
	store    *fakeStore
	listener *bufconn.Listener
	pacer    *pace.Pacer
}

// newFixture serves in-memory connections, so it also works in a synctest bubble.
func newFixture(t testing.TB, cluster *fakeCluster, limits Limits, security auth.Security) *fixture {
	f := &fixture{t: t, cluster: cluster, store: &fakeStore{values: map[string][]byte{}, shardCount: cluster.GetTopology().GetShardCount()}}
	f.listener, f.pacer = bufconn.Listen(socketBufferBytes), pace.New(pace.Options{})
	f.server = NewServer(Config{
		Membership: cluster, FileSystem: vfs.Default, CoveragePath: filepath.Join(t.TempDir(), "coverage"), Limits: limits,
		Memory: memory.NewAccount(testMemoryBytes), Security: security, Logger: slog.New(slog.DiscardHandler),
	})
	f.server.Attach(cluster, f.store, fakeTransactions{f.store}, f.pacer)
	go f.server.Serve(f.listener)
	t.Cleanup(func() {
		f.store.release()
		f.server.Close()
		if memoryBytes := f.server.Memory.GetUsedBytes(); memoryBytes != 0 {
			t.Errorf("memory after Close = %d bytes, expected 0", memoryBytes)
		}
		if keyCount := f.server.failedKeyCount.Load(); keyCount != 0 {
			t.Errorf("failedKeyCount after Close = %d, expected 0", keyCount)
		}
	})
	return f
}

func newSingleNodeFixture(t testing.TB, limits Limits) *fixture {
	return newFixture(t, newFakeCluster(1, 4), limits, auth.Security{})
}

// runSimulated runs test against a single node, on the simulated clock of synctest.
func runSimulated(t *testing.T, limits Limits, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Lets the timers of closed connections end.
		test(t, newSingleNodeFixture(t, limits))
	})
}

// expectHeld checks the number of held calls once the server is idle. It needs runSimulated.
func (f *fixture) expectHeld(count int) {
	f.t.Helper()
	synctest.Wait()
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
	socket, err := f.listener.Dial()
	if err != nil {
		f.t.Fatal(err)
	}
	return newTestClient(f.t, socket)
}

// connectTCP is connect with a real socket.
func (f *fixture) connectTCP() *testClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		f.t.Fatal(err)
	}
	go f.server.Serve(listener)
	socket, err := net.Dial("tcp", listener.Addr().String())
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

func (*fakeCluster) CheckServing() error { return nil }

func (*fakeCluster) GetMissedPause() *lease.MissedPause { return nil }
