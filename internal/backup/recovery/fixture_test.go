package recovery

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/shard/txn"
	"github.com/lirawell/stillpoint/internal/storage"
)

// shardTags has a hash tag for each shard of a testCluster.
var shardTags = []string{"{b}", "{c}", "{d}", "{a}"}

// versionWithoutWriteSets gives transactions the evidence that release 0.2.0 has left in an upgraded cluster.
const versionWithoutWriteSets base.ClusterVersion = 2

// testCluster runs the commit protocol on one unreplicated shard per node. It implements searchEnvironment.
type testCluster struct {
	isClosedUntilRedo bool

	t       *testing.T
	random  *rand.Rand
	search  suspectSearch
	nodes   []*testNode
	now     time.Duration
	packets []func()
	// redoPermit serializes concurrent calls. Unlike a mutex, it lets the clock of synctest advance.
	redoPermit chan struct{}
	// lookupDelay is the simulated time that each lookup takes.
	lookupDelay time.Duration
	// version is versionWithoutWriteSets by default.
	version    base.ClusterVersion
	pending    topology.PendingRedo
	watermarks survivorWatermarks
	// lastReport is that of the last finished redo. Its repair is never confirmed.
	lastReport Report
	// redoCallDelay is the time, outside the simulation, that each call of a redo takes.
	redoCallDelay time.Duration
	// remainingCallCount, if positive, counts down to a call of the redo that fails.
	remainingCallCount               int
	isAlwaysLinear, isAlwaysParallel bool
	// paddingLength, if positive, is the size of a further value in each random payment.
	paddingLength int
	paymentCount  int
	// allowsReverts is set if a redo may have to revert a direct write.
	allowsReverts bool
}

// testNode implements txn.Environment and kv.Store. Its id is that of its shard.
type testNode struct {
	*testCluster
	id            base.NodeID
	core          *txn.Core
	replica       *kv.Replica
	records       testkit.MapStore
	log           []multiraft.Command
	term          uint64
	isLost        bool
	proposals     []func()
	evidenceLimit kv.EvidenceLimit
	// isDeposed makes the node add its proposals to uncommitted, without a result.
	isDeposed   bool
	uncommitted []multiraft.Command
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	c := &testCluster{t: t, redoPermit: make(chan struct{}, 1), random: rand.New(rand.NewPCG(seed, 0)), nodes: make([]*testNode, len(shardTags))}
	c.search, c.version = suspectSearch{c}, versionWithoutWriteSets
	for index := range c.nodes {
		c.startNode(base.NodeID(index+1), 1, nil)
	}
	return c
}

func (c *testCluster) mustSucceed(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatal(err)
	}
}

// startNode replaces the node with id by one that has applied log.
func (c *testCluster) startNode(id base.NodeID, term uint64, log []multiraft.Command) *testNode {
	n := &testNode{testCluster: c, id: id, records: testkit.MapStore{}, term: term}
	machine, err := kv.OpenMachine(base.NewGroupID(1, base.ShardID(id)), len(c.nodes), n.records)
	c.mustSucceed(err)
	n.replica, n.core, c.nodes[id-1] = kv.NewReplica(machine, n), txn.NewCore(id, n, txn.DefaultRetention), n
	n.core.SetClusterVersionSource(func() base.ClusterVersion { return c.version })
	n.core.SetPendingRedoSource(func(group base.GroupID) bool { return slices.Contains(c.pending.Shards, group.Shard()) })
	for _, command := range log {
		n.applyCommand(command)
	}
	machine.HandleEvents = n.core.HandleEvents
	return n
}

func (n *testNode) applyCommand(command multiraft.Command) (reply []byte) {
	reply, err := n.replica.Apply(n.records, command)
	n.mustSucceed(err)
	n.log = append(n.log, command)
	n.replica.Publish()
	return reply
}

// runEvents delivers packets in any order and applies the proposals of each shard in theirs.
func (c *testCluster) runEvents(maxCount int) {
	for range maxCount {
		busyNodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return len(n.proposals) == 0 })
		if len(busyNodes)+len(c.packets) == 0 {
			return
		}
		queue, index := &c.packets, c.random.IntN(len(busyNodes)+len(c.packets))
		if index >= len(c.packets) {
			queue, index = &busyNodes[index-len(c.packets)].proposals, 0
		}
		event := (*queue)[index]
		*queue = slices.Delete(*queue, index, index+1)
		event()
	}
}

func (c *testCluster) tickNodes() {
	c.now += txn.TickInterval
	for _, n := range c.nodes {
		n.runInput(func() { n.core.Tick() })
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.tickNodes() {
		c.runEvents(10_000)
	}
}

func (n *testNode) runInput(input func()) {
	if !n.isLost {
		input()
		n.core.Flush()
	}
}

func (n *testNode) queueInput(queue *[]func(), input func()) {
	*queue = append(*queue, func() { n.runInput(input) })
}

func (c *testCluster) getShardCount() int { return len(c.nodes) }

func (c *testCluster) readShard(group base.GroupID, read func(record.Scanner) error) error {
	records := maps.Clone(c.nodes[group.Shard()-1].records)
	return read(pinnedRecords{records, slices.Sorted(maps.Keys(records))})
}

// pinnedRecords is one state of a shard, with its keys in order.
type pinnedRecords struct {
	testkit.MapStore
	keys []string
}

func (p pinnedRecords) Scan(lower, upper []byte, visit func(key, data []byte) bool) error {
	start, _ := slices.BinarySearch(p.keys, string(lower))
	for _, key := range p.keys[start:] {
		if key >= string(upper) || !visit([]byte(key), p.MapStore[key]) {
			break
		}
	}
	return nil
}

func (c *testCluster) callSearch(ctx context.Context, _ base.NodeID, request searchRequest) (searchResult, error) {
	return c.search.handleSearch(ctx, request)
}

func (c *testCluster) callLookup(ctx context.Context, _ base.NodeID, request lookupRequest) ([]record.Outcome, error) {
	c.runFor(c.lookupDelay)
	return c.search.handleLookup(ctx, request)
}

func (n *testNode) GetElapsed() time.Duration                { return n.now }
func (n *testNode) GetWallTime() time.Time                   { return time.Unix(1000, 0).Add(n.now) }
func (n *testNode) GetTimeMillis(base.GroupID) int64         { return n.GetWallTime().UnixMilli() }
func (n *testNode) GetShardCount() int                       { return len(n.nodes) }
func (n *testNode) GetLeader(group base.GroupID) base.NodeID { return base.NodeID(group.Shard()) }
func (n *testNode) ListServingReplicas() []*kv.Replica       { return []*kv.Replica{n.replica} }
func (n *testNode) GetReplica(base.GroupID) *kv.Replica      { return n.replica }
func (n *testNode) GetNodeCount() int                        { return n.GetShardCount() }
func (n *testNode) PrefersLinearSchedule() bool {
	return n.isAlwaysLinear || !n.isAlwaysParallel && n.random.IntN(2) == 0
}
func (n *testNode) ComputeEvidenceLimit() kv.EvidenceLimit     { return n.evidenceLimit }
func (n *testNode) GetHoldCount() uint64                       { return 0 }
func (n *testNode) HasRecentBarrier() bool                     { return false }
func (n *testNode) IsSuspected(node base.NodeID) bool          { return n.nodes[node-1].isLost }
func (n *testNode) View(read func(storage.Reader) error) error { return read(n.records) }
func (n *testNode) RunRead(_, _ func())                        { n.t.Fatal("unexpected read-only transaction") }

func (n *testNode) GetApplied() storage.Applied {
	return storage.Applied{Index: uint64(len(n.log)), Term: n.term}
}

func (n *testNode) GetServingTerm(group base.GroupID) (uint64, bool) {
	return n.term, n.GetLeader(group) == n.id
}

func (n *testNode) ListReplicaNodes(group base.GroupID) []base.NodeID {
	return []base.NodeID{n.GetLeader(group)}
}

func (n *testNode) ConfirmLeadership(_ base.GroupID, _ uint64, done func(error)) {
	if !n.isDeposed {
		n.queueInput(&n.packets, func() { done(nil) })
	}
}

func (n *testNode) Propose(_ base.GroupID, command []byte, _ bool, done func(kv.Result, error)) {
	n.queueInput(&n.proposals, func() {
		if n.isDeposed {
			n.uncommitted = append(n.uncommitted, multiraft.Command{Data: slices.Clone(command), Index: uint64(len(n.log) + len(n.uncommitted) + 1), Term: n.term})
			return
		}
		done(kv.DecodeResult(n.applyCommand(multiraft.Command{Data: slices.Clone(command), Index: uint64(len(n.log) + 1), Term: n.term, NeedsReply: true})))
	})
}

func (n *testNode) Send(to base.NodeID, packet []byte) {
	receiver, packet := n.nodes[to-1], slices.Clone(packet)
	receiver.queueInput(&n.packets, func() { n.mustSucceed(receiver.core.Receive(n.id, packet)) })
}

func (c *testCluster) hasReplacedEntry(group base.GroupID, saved reform.LogPosition) bool {
	return hasOtherTerm([]multiraft.EntryID{{Index: saved.Index, Term: c.nodes[group.Shard()-1].log[saved.Index-1].Term}}, saved)
}

func (c *testCluster) getRedoEpoch() uint64 { return c.pending.Epoch }

func (c *testCluster) wasClosedUntilRedo(base.GroupID, uint64) bool { return c.isClosedUntilRedo }

func (c *testCluster) callRedo(ctx context.Context, _ base.NodeID, request redoRequest) (redoResponse, error) {
	if err := syncutil.Sleep(ctx, c.redoCallDelay); err != nil {
		return redoResponse{}, err
	}
	c.redoPermit <- struct{}{}
	defer func() { <-c.redoPermit }()
	c.runFor(c.lookupDelay)
	if c.remainingCallCount--; c.remainingCallCount == 0 {
		request.Steps = request.Steps[:c.random.IntN(len(request.Steps)+1)]
		_, err := c.search.handleRedo(ctx, request)
		return redoResponse{}, cmp.Or(err, multiraft.ErrUnknown)
	}
	return c.search.handleRedo(ctx, request)
}

func (c *testCluster) executeCommand(group base.GroupID, command []byte) (kv.Result, error) {
	n := c.nodes[group.Shard()-1]
	kv.SetActionsTime(command, n.GetTimeMillis(group))
	return kv.DecodeResult(n.applyCommand(multiraft.Command{Data: kv.SetCommandVersion(command), Index: uint64(len(n.log) + 1), Term: n.term, NeedsReply: true}))
}

func (c *testCluster) decideAttempts(home base.GroupID, ids [][]byte) {
	node := c.nodes[home.Shard()-1]
	node.runInput(func() { node.core.DecideAttempts(home, ids) })
}

func (*testNode) ReadLogTail(base.GroupID, uint64) (multiraft.LogTail, bool) {
	return multiraft.LogTail{}, false
}
