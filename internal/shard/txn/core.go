// Package txn commits transactions across shards.
//
// The leader of the shard that owns a transaction's id, its home, coordinates it. An attempt is
// committed if and only if the home has applied its staged record, and every shard with a key has
// applied its grant. The coordinator collects those votes, makes the outcome visible in the memory of
// each shard's leader, and replies. Outcomes are logged later, within entries that are needed anyway.
//
// Core holds the protocol as a deterministic state machine. Service drives it on a real node; the
// simulator drives it on simulated ones. models/transactions checks its rules.
package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// TickInterval is the period at which an active Core needs Tick.
const TickInterval = 20 * time.Millisecond

// Environment is everything that a Core observes and does. None of its methods may block or call
// the Core. Each done function is called later, like any other input of the Core.
type Environment interface {
	// GetElapsed returns a monotonic time.
	GetElapsed() time.Duration
	GetWallTime() time.Time
	// GetTimeMillis returns the time to put in a command for group, or 0 if this node does not lead it.
	GetTimeMillis(group base.GroupID) int64
	GetShardCount() int
	GetNodeCount() int
	// PrefersLinearSchedule reports whether packets between nodes cost more than rounds of replication.
	PrefersLinearSchedule() bool
	// HasRecentBarrier reports whether a snapshot's barrier may be what delays transactions.
	HasRecentBarrier() bool
	// GetHoldCount is that of multiraft.Host. If it changes during a quorum check, a cut whose instant precedes
	// that check can have entries that were not applied at its start. See models/barrier/transaction_reads.pml.
	GetHoldCount() uint64
	// IsSuspected reports whether node is probably dead, frozen or cut off. It may start a ping.
	IsSuspected(node base.NodeID) bool

	GetServingTerm(group base.GroupID) (term uint64, isServing bool)
	// GetLeader returns the last known leader of any group, or 0.
	GetLeader(group base.GroupID) base.NodeID
	// ListReplicaNodes returns the nodes that may lead group.
	ListReplicaNodes(group base.GroupID) []base.NodeID
	// GetReplica returns the local replica of group, or nil.
	GetReplica(group base.GroupID) *kv.Replica
	// ReadLogTail is that of multiraft.Core.
	ReadLogTail(group base.GroupID, appliedIndex uint64) (tail multiraft.LogTail, isValid bool)
	// ListServingReplicas returns the shards that this node serves, in ascending order.
	ListServingReplicas() []*kv.Replica

	// Propose replicates command, which it may use until done. The commands of one group are applied in
	// the order of the calls.
	Propose(group base.GroupID, command []byte, isEssential bool, done func(kv.Result, error))
	// ConfirmLeadership checks with a quorum that no term after term had a leader at the time of the call.
	ConfirmLeadership(group base.GroupID, term uint64, done func(error))
	// RunRead calls read on another goroutine, because it may wait for the disk.
	RunRead(read, done func())
	// Send delivers a copy of packet to the Receive method of another node. It may lose, delay,
	// reorder or duplicate packets.
	Send(to base.NodeID, packet []byte)
}

// Core is the coordinator and the participant of one node. It is not safe for concurrent use.
// Call Flush after each batch of inputs.
type Core struct {
	*coordinatorRole
	*participantRole
}

// NewCore returns the Core of node. It remembers each transaction id for at least retention.
func NewCore(node base.NodeID, environment Environment, retention time.Duration) *Core {
	return &Core{newCoordinatorRole(node, environment), newParticipantRole(node, environment, retention)}
}

// Begin starts coordinating transaction.
func (c *Core) Begin(transaction *Transaction) { c.coordinator.addTransaction(transaction) }

// BeginRead starts a read-only transaction.
func (c *Core) BeginRead(read *Read) {
	c.reader.updateTime()
	c.reader.addRead(read)
}

// Probe is that of kv.TransactionHandler.
func (c *Core) Probe(group base.GroupID, intents []kv.Pending, done func(hasCommit bool, err error)) {
	c.prober.updateTime()
	c.prober.startPlainProbe(group, intents, done)
}

// HandleEvents is that of kv.TransactionHandler.
func (c *Core) HandleEvents(group base.GroupID, events kv.Events) {
	c.participant.updateTime()
	c.participant.handleEvents(group, events)
}

// HandleLeadershipChange makes the next Tick look for the intents that a new leader has inherited.
func (c *Core) HandleLeadershipChange() { c.orphans.hasLeadershipChanged = true }

// Receive handles a packet of another Core, and takes ownership of it.
func (c *Core) Receive(from base.NodeID, packet []byte) error {
	if findPacketRole(packet) == roleCoordinator {
		return c.coordinatorRole.receivePacket(from, packet)
	}
	return c.participantRole.receivePacket(from, packet)
}

// Tick handles timeouts and background work. While it returns true, it must be called every
// TickInterval; otherwise after the next input, and at least once a second.
func (c *Core) Tick() (isActive bool) {
	isActive = c.coordinatorRole.tick()
	return c.participantRole.tick() || isActive
}

// Flush proposes the commands and sends the messages that the preceding inputs produced.
func (c *Core) Flush() {
	for hasInput := true; hasInput; {
		hasInput = false
		c.coordinatorRole.flush(func(passed *handover) { c.participantRole.receiveHandover(passed) })
		c.participantRole.flush(func(passed *handover) {
			hasInput = true
			c.coordinatorRole.receiveHandover(passed)
		})
	}
}
