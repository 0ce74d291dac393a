// Package txn commits transactions across shards.
//
// The leader of the shard that owns a transaction's id coordinates it: it prepares an intent on
// every shard with a key, records the decision in its own shard, resolves the intents, and then
// replies. Core holds that protocol and the recovery of orphaned intents as a deterministic state
// machine. Service drives it on a real node; the simulator drives it on simulated ones.
package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// TickInterval is the period at which an active Core needs Tick.
	TickInterval = 20 * time.Millisecond
	// maxPacketBytes is the size at which a packet takes no more messages.
	maxPacketBytes = 1 << 20
)

// Environment is everything that a Core observes and does. None of its methods may block or call
// the Core.
type Environment interface {
	// GetElapsed returns a monotonic time.
	GetElapsed() time.Duration
	// GetTimeMillis returns the time to put in a command for group, which this node leads.
	GetTimeMillis(group base.GroupID) int64
	GetShardCount() int
	GetServingTerm(group base.GroupID) (term uint64, isServing bool)
	// GetLeader returns the last known leader of any group, or 0.
	GetLeader(group base.GroupID) base.NodeID
	// ListReplicaNodes returns the nodes that may lead group.
	ListReplicaNodes(group base.GroupID) []base.NodeID
	// ListBusyMachines returns, in ascending order, the served shards that have pending attempts.
	ListBusyMachines() []*kv.Machine
	// Propose replicates command. done is called later, like any other input of the Core.
	Propose(group base.GroupID, command []byte, isEssential bool, done func(kv.Result, error))
	// Send delivers packet to the Receive method of another node. It may lose, delay, reorder or
	// duplicate packets.
	Send(to base.NodeID, packet []byte)
}

// Core is the coordinator and the participant of one node. It is not safe for concurrent use.
// Call Flush after each batch of inputs.
type Core struct {
	node        base.NodeID
	environment Environment

	// jobs holds each transaction that has an attempt under the key of that attempt.
	jobs map[kv.AttemptKey]*Transaction
	// jobList is in order of arrival, and includes finished jobs until the next Tick.
	jobList      []*Transaction
	lastSequence uint64
	leaderHints  map[base.GroupID]leaderHint
	// unblockedJobs and changedPipelines are the work of the next Flush.
	unblockedJobs    []*Transaction
	changedPipelines []*Pipeline

	// orphanThresholds holds, for each busy shard, its newest sequence at the last search for orphans.
	orphanThresholds     map[base.GroupID]uint64
	nextOrphanSearchTime time.Duration

	localMessages []message
	packets       map[base.NodeID][]byte
	recipients    []base.NodeID
}

// leaderHint overrides Environment.GetLeader for as long as that returns outdated.
type leaderHint struct{ leader, outdated base.NodeID }

// NewCore returns the Core of node.
func NewCore(node base.NodeID, environment Environment) *Core {
	return &Core{
		node: node, environment: environment, jobs: map[kv.AttemptKey]*Transaction{},
		leaderHints: map[base.GroupID]leaderHint{}, packets: map[base.NodeID][]byte{},
	}
}

// Receive handles a packet of another Core, and takes ownership of it.
func (c *Core) Receive(from base.NodeID, packet []byte) error {
	return decodePacket(packet, func(received *message) { c.handleMessage(from, received) })
}

// Tick handles timeouts and searches for orphans. While it returns true, it must be called every
// TickInterval; otherwise after the next input or change of leadership.
func (c *Core) Tick() (isActive bool) {
	c.tickJobs()
	c.searchOrphans()
	return len(c.jobList) > 0 || len(c.orphanThresholds) > 0
}

// Flush delivers the messages that the preceding inputs produced, in one packet for each node.
func (c *Core) Flush() {
	for len(c.localMessages)+len(c.unblockedJobs)+len(c.changedPipelines) > 0 {
		drainQueue(&c.unblockedJobs, c.continueUnblocked)
		drainQueue(&c.changedPipelines, c.scanPipeline)
		drainQueue(&c.localMessages, func(local message) { c.handleMessage(c.node, &local) })
	}
	for _, to := range c.recipients {
		c.sendPacket(to)
	}
	c.recipients = c.recipients[:0]
}

// drainQueue passes all elements of queue to handle, which may append more, and empties it.
func drainQueue[T any](queue *[]T, handle func(T)) {
	for index := 0; index < len(*queue); index++ {
		handle((*queue)[index])
	}
	clear(*queue)
	*queue = (*queue)[:0]
}

func (c *Core) send(to base.NodeID, sent *message) {
	if to == c.node {
		c.localMessages = append(c.localMessages, *sent)
		return
	}
	packet := c.packets[to]
	if packet == nil {
		packet = append(make([]byte, 0, 256), packetVersion)
		c.recipients = append(c.recipients, to)
	}
	if c.packets[to] = appendMessage(packet, sent); len(c.packets[to]) >= maxPacketBytes {
		c.sendPacket(to)
	}
}

func (c *Core) sendPacket(to base.NodeID) {
	if packet := c.packets[to]; packet != nil {
		delete(c.packets, to)
		c.environment.Send(to, packet)
	}
}

// broadcast reaches the leader of a group without knowing it. The other replicas stay silent.
func (c *Core) broadcast(sent *message) {
	sent.isBroadcast = true
	for _, to := range c.environment.ListReplicaNodes(sent.group) {
		c.send(to, sent)
	}
}

func (c *Core) sendToLeader(sent *message) {
	if leader := c.findLeader(sent.group); leader == 0 {
		c.broadcast(sent)
	} else {
		c.send(leader, sent)
	}
}

func (c *Core) findLeader(group base.GroupID) base.NodeID {
	leader := c.environment.GetLeader(group)
	if hint, found := c.leaderHints[group]; found {
		if hint.outdated == leader {
			return hint.leader
		}
		delete(c.leaderHints, group)
	}
	return leader
}

func (c *Core) noteLeader(group base.GroupID, leader base.NodeID) {
	if known := c.environment.GetLeader(group); known != leader {
		c.leaderHints[group] = leaderHint{leader: leader, outdated: known}
	} else {
		delete(c.leaderHints, group)
	}
}

func (c *Core) handleMessage(from base.NodeID, received *message) {
	switch received.kind {
	case messagePrepare, messageResolve:
		c.handleRequest(from, received)
	case messageRecover:
		c.handleRecover(from, received)
	case messagePrepared, messageResolved:
		c.handleReply(from, received)
	}
}

func (c *Core) findGroup(generation base.Generation, slot base.Slot) base.GroupID {
	return base.NewGroupID(generation, base.FindShard(slot, c.environment.GetShardCount()))
}

func (c *Core) getStartSlot(group base.GroupID) base.Slot {
	start, _ := base.GetSlotRange(group.Shard(), c.environment.GetShardCount())
	return start
}
