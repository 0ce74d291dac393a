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
	"github.com/lirawell/stillpoint/internal/storage"
)

const testRetention = 2 * time.Minute

// testCluster has one unreplicated shard on each node. Shard, node and index + 1 are equal.
type testCluster struct {
	t             *testing.T
	random        *rand.Rand
	nodes         []*testNode
	now           time.Duration
	packets       []func()
	prefersLinear bool
	// hasReplicaSets makes a broadcast reach three consecutive nodes.
	hasReplicaSets bool
	// packetCount counts the packets that were sent.
	packetCount int
}

// testNode implements Environment.
type testNode struct {
	*testCluster
	id      base.NodeID
	core    *Core
	machine *kv.Replica
	// isSilent drops all packets to and from the node. isDeposed fails its quorum checks and proposals.
	isSilent, isDeposed, isDiskFull bool
	records                         testkit.MapStore
	index, term                     uint64
	proposals                       []func()
	// waitingCommand is that of the last element of proposals, or nil.
	waitingCommand     *[]byte
	extensionCallCount int
	// If isThrottled is set, packets to the node stay in inbox until the test delivers them.
	isThrottled bool
	inbox       []queuedPacket
	// isLeaderless stops the node from serving its shard.
	isLeaderless    bool
	sentPacketCount int
	// outdatedLeaders overrides the leaders that this node knows.
	outdatedLeaders map[base.GroupID]base.NodeID
}

func newTestCluster(t *testing.T, seed uint64, shardCount int) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range shardCount {
		n := &testNode{testCluster: c, id: base.NodeID(index + 1), records: testkit.MapStore{}, term: 1}
		machine, err := kv.OpenMachine(base.NewGroupID(1, base.ShardID(n.id)), shardCount, n.records)
		c.mustSucceed(err)
		n.machine, n.core, c.nodes = kv.NewReplica(machine, n), NewCore(n.id, n, testRetention), append(c.nodes, n)
		machine.HandleEvents = n.core.HandleEvents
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

// testConnection lists the predecessors of its transactions as the front end does. The zero value is ready to use.
type testConnection struct {
	lastGuards map[string]*Transaction
	increments map[string][]*Transaction
}

// followIncrements sets MayOvertake in operations, and returns the commutative predecessors.
func (c *testConnection) followIncrements(operations []kv.Operation) (predecessors []Predecessor) {
	for index, operation := range operations {
		isGuarded := slices.ContainsFunc(operations, func(other kv.Operation) bool { return other.Code.IsGuard() && slices.Equal(other.Key, operation.Key) })
		if earlier := c.increments[string(operation.Key)]; operation.Code == kv.CodeIncrement && !isGuarded && len(earlier) > 0 {
			operations[index].MayOvertake = true
			predecessors = append(predecessors, Predecessor{earlier[len(earlier)-1], base.ComputeSlot(operation.Key), true})
		}
	}
	return predecessors
}

func (c *testConnection) orderTransaction(transaction *Transaction, operations []kv.Operation) {
	if c.lastGuards == nil {
		c.lastGuards, c.increments = map[string]*Transaction{}, map[string][]*Transaction{}
	}
	for _, operation := range operations {
		key := string(operation.Key)
		earlier := []*Transaction{c.lastGuards[key]}
		if operation.Code.IsGuard() {
			earlier, c.lastGuards[key], c.increments[key] = append(earlier, c.increments[key]...), transaction, nil
		} else if earlier[0] != transaction {
			c.increments[key] = append(c.increments[key], transaction)
		}
		for _, predecessor := range earlier {
			if predecessor != transaction {
				transaction.Predecessors = append(transaction.Predecessors, Predecessor{predecessor, base.ComputeSlot(operation.Key), false})
			}
		}
	}
}

func (c *testCluster) begin(connection *testConnection, id string, operations []kv.Operation, done func(kv.Reply, error)) {
	n := c.findNode([]byte(id))
	operations = slices.Clone(operations)
	predecessors := connection.followIncrements(operations)
	transaction := NewTransaction(n.machine.GetGroup(), len(c.nodes), []byte(id), operations)
	transaction.Done, transaction.Predecessors = done, predecessors
	connection.orderTransaction(transaction, operations)
	n.core.Begin(transaction)
	n.core.Flush()
}

// getBalance reads key as a GET does.
func (c *testCluster) getBalance(key string) (balance int64) {
	selection := kv.Selection{Operations: []kv.Operation{{Code: kv.CodeGet, Key: []byte(key)}}}
	c.mustSucceed(c.findNode([]byte(key)).machine.View(new(kv.View), &selection, func(view *kv.View) error {
		data, found, err := view.Get(record.AppendValueKey(nil, []byte(key)))
		if found {
			balance, _ = base.ParseInteger(data[1:])
		}
		return err
	}))
	return balance
}

// countPending returns the number of intents and waiters, and that of the other votes.
func (n *testNode) countPending() (unsettledCount, settledCount int) {
	list, totalCount := n.machine.ListPending(kv.AllPending)
	list = slices.DeleteFunc(list, func(pending kv.Pending) bool { return pending.IsSettled })
	return len(list), totalCount - len(list)
}

func (c *testCluster) hasVotes() bool {
	return slices.ContainsFunc(c.nodes, func(n *testNode) bool {
		unsettledCount, settledCount := n.countPending()
		return unsettledCount+settledCount > 0
	})
}

// runFor runs all events and ticks for duration.
func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; ; c.tick() {
		for c.runRandomEvent() {
		}
		if c.now >= end {
			return
		}
	}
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

func (n *testNode) GetElapsed() time.Duration        { return n.now }
func (n *testNode) GetTimeMillis(base.GroupID) int64 { return n.GetWallTime().UnixMilli() }
func (n *testNode) GetWallTime() time.Time           { return time.Unix(1000, 0).Add(n.now) }
func (n *testNode) GetShardCount() int               { return len(n.nodes) }
func (n *testNode) GetNodeCount() int                { return len(n.nodes) }
func (n *testNode) GetServingTerm(g base.GroupID) (uint64, bool) {
	return n.term, n.GetLeader(g) == n.id
}
func (n *testNode) ListServingReplicas() []*kv.Replica         { return []*kv.Replica{n.machine} }
func (n *testNode) GetReplica(base.GroupID) *kv.Replica        { return n.machine }
func (n *testNode) PrefersLinearSchedule() bool                { return n.prefersLinear }
func (n *testNode) GetHoldCount() uint64                       { return 0 }
func (n *testNode) HasRecentBarrier() bool                     { return false }
func (n *testNode) IsSuspected(node base.NodeID) bool          { return n.nodes[node-1].isSilent }
func (n *testNode) GetApplied() storage.Applied                { return storage.Applied{Index: n.index, Term: n.term} }
func (n *testNode) View(read func(storage.Reader) error) error { return read(n.records) }

func (n *testNode) GetLeader(group base.GroupID) base.NodeID {
	if n.isLeaderless && base.NodeID(group.Shard()) == n.id {
		return 0
	}
	if leader, found := n.outdatedLeaders[group]; found {
		return leader
	}
	return base.NodeID(group.Shard())
}

func (n *testNode) RunRead(read, done func()) {
	n.packets = append(n.packets, func() {
		read()
		done()
		n.core.Flush()
	})
}

func (n *testNode) ConfirmLeadership(_ base.GroupID, _ uint64, done func(error)) {
	n.packets = append(n.packets, func() {
		done(map[bool]error{true: multiraft.ErrNotLeader}[n.isDeposed])
		n.core.Flush()
	})
}

func (n *testNode) ListReplicaNodes(group base.GroupID) []base.NodeID {
	if first := base.NodeID((group.Shard()-1)/3*3 + 1); n.hasReplicaSets && int(first)+2 <= len(n.nodes) {
		return []base.NodeID{first, first + 1, first + 2}
	}
	return []base.NodeID{base.NodeID(group.Shard())}
}

func (n *testNode) Propose(group base.GroupID, command []byte, isEssential bool, done func(kv.Result, error)) {
	n.waitingCommand = &command
	n.proposals = append(n.proposals, func() {
		if n.waitingCommand == &command {
			n.waitingCommand = nil
		}
		defer n.core.Flush()
		if n.isDeposed {
			done(kv.Result{}, multiraft.ErrNotProposed)
			return
		}
		if n.isDiskFull && !isEssential {
			done(kv.Result{}, multiraft.ErrDiskFull)
			return
		}
		n.index++
		reply, err := n.machine.Apply(n.records, multiraft.Command{Data: command, Index: n.index, Term: n.term, NeedsReply: true})
		n.mustSucceed(err)
		n.machine.Publish()
		done(kv.DecodeResult(reply))
	})
}

// TryExtendProposal refuses every third call, as if a sync had ended.
func (n *testNode) TryExtendProposal(_ base.GroupID, command []byte, extend func() []byte) bool {
	n.extensionCallCount++
	if n.waitingCommand == nil || &(*n.waitingCommand)[0] != &command[0] || n.extensionCallCount%3 == 0 {
		return false
	}
	*n.waitingCommand = extend()
	return true
}

func (n *testNode) Send(to base.NodeID, packet []byte) {
	packet = slices.Clone(packet)
	n.packetCount++
	n.sentPacketCount++
	if receiver := n.nodes[to-1]; receiver.isThrottled {
		receiver.inbox = append(receiver.inbox, queuedPacket{n.id, packet})
		return
	}
	n.packets = append(n.packets, func() {
		if n.nodes[to-1].isSilent || n.isSilent {
			return
		}
		n.mustSucceed(n.nodes[to-1].core.Receive(n.id, packet))
		n.nodes[to-1].core.Flush()
	})
}

func (*testNode) ReadLogTail(base.GroupID, uint64) (multiraft.LogTail, bool) {
	return multiraft.LogTail{}, false
}
