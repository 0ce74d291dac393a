package txn

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// testCluster has one unreplicated shard on each node. Shard, node and index + 1 are equal.
type testCluster struct {
	t       *testing.T
	random  *rand.Rand
	nodes   []*testNode
	now     time.Duration
	packets []func()
}

// testNode implements Environment.
type testNode struct {
	*testCluster
	id        base.NodeID
	core      *Core
	machine   *kv.Machine
	records   testkit.MapStore
	index     uint64
	proposals []func()
}

func newTestCluster(t *testing.T, seed uint64, shardCount int) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range shardCount {
		n := &testNode{testCluster: c, id: base.NodeID(index + 1), records: testkit.MapStore{}}
		var err error
		n.machine, err = kv.OpenMachine(base.NewGroupID(1, base.ShardID(n.id)), shardCount, n.records)
		c.mustSucceed(err)
		n.core, c.nodes = NewCore(n.id, n), append(c.nodes, n)
	}
	return c
}

func (c *testCluster) mustSucceed(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) findNode(key []byte) *testNode {
	return c.nodes[base.FindShard(base.ComputeSlot(key), len(c.nodes))-1]
}

func (c *testCluster) begin(pipeline *Pipeline, id string, steps []kv.Operation, done func(kv.Reply, error)) {
	n := c.findNode([]byte(id))
	transaction := NewTransaction(n.machine.GetGroup(), len(c.nodes), []byte(id), steps)
	transaction.Pipeline, transaction.Done = pipeline, done
	n.core.Begin(transaction)
	n.core.Flush()
}

func (c *testCluster) getBalance(key string) int64 {
	data, found := c.findNode([]byte(key)).records[string(record.AppendValueKey(nil, []byte(key)))]
	if !found {
		return 0
	}
	value, err := record.DecodeValue(data)
	c.mustSucceed(err)
	balance, _ := base.ParseInteger(value.Data)
	return balance
}

// runRandomEvent delivers any packet or applies the oldest proposal of any shard, if there is one.
func (c *testCluster) runRandomEvent() bool {
	busy := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return len(n.proposals) == 0 })
	if len(busy)+len(c.packets) == 0 {
		return false
	}
	queue, index := &c.packets, c.random.IntN(len(busy)+len(c.packets))
	if index >= len(c.packets) {
		queue, index = &busy[index-len(c.packets)].proposals, 0
	}
	event := (*queue)[index]
	*queue = slices.Delete(*queue, index, index+1)
	event()
	return true
}

// runRound delivers all packets in order, and then applies the proposals that exist by then.
func (c *testCluster) runRound() {
	for ; len(c.packets) > 0; c.packets = c.packets[1:] {
		c.packets[0]()
	}
	var proposals []func()
	for _, n := range c.nodes {
		proposals, n.proposals = append(proposals, n.proposals...), nil
	}
	for _, apply := range proposals {
		apply()
	}
}

func (c *testCluster) tick() {
	c.now += TickInterval
	for _, n := range c.nodes {
		n.core.Tick()
		n.core.Flush()
	}
}

func (n *testNode) GetElapsed() time.Duration                    { return n.now }
func (n *testNode) GetTimeMillis(base.GroupID) int64             { return 0 }
func (n *testNode) GetShardCount() int                           { return len(n.nodes) }
func (n *testNode) GetServingTerm(g base.GroupID) (uint64, bool) { return 1, n.GetLeader(g) == n.id }
func (n *testNode) GetLeader(group base.GroupID) base.NodeID     { return base.NodeID(group.Shard()) }
func (n *testNode) ListBusyMachines() []*kv.Machine              { return []*kv.Machine{n.machine} }

func (n *testNode) ListReplicaNodes(group base.GroupID) []base.NodeID {
	return []base.NodeID{n.GetLeader(group)}
}

func (n *testNode) Propose(group base.GroupID, command []byte, _ bool, done func(kv.Result, error)) {
	n.proposals = append(n.proposals, func() {
		n.index++
		reply, err := n.machine.Apply(n.records, multiraft.Command{Data: command, Index: n.index, NeedsReply: true})
		n.mustSucceed(err)
		result, resumed, err := kv.DecodeResults(reply)
		n.mustSucceed(err)
		for _, entry := range resumed {
			n.core.HandleResumed(group, entry)
		}
		done(result, nil)
		n.core.Flush()
	})
}

func (n *testNode) Send(to base.NodeID, packet []byte) {
	n.packets = append(n.packets, func() {
		n.mustSucceed(n.nodes[to-1].core.Receive(n.id, packet))
		n.nodes[to-1].core.Flush()
	})
}
