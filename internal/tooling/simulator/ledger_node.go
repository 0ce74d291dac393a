package simulator

import (
	"bytes"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// ledgerNode runs the production transaction Core in one process. It implements txn.Environment.
type ledgerNode struct {
	*process
	workload     *ledgerWorkload
	transactions *txn.Core
	// pipelines are the connections on which clients send transfers.
	pipelines [2]txn.Pipeline
	isActive  bool
	// tickCount identifies the one scheduled tick that is still valid.
	tickCount int
	// knownLeaders is the node's possibly outdated view of the shards that it has no replica of.
	knownLeaders map[base.GroupID]base.NodeID
	// waiting holds the receivers of plain commands that wait for an intent.
	waiting map[waiterID]func(kv.Result, error)
}

type waiterID struct {
	group    base.GroupID
	sequence uint64
}

func (w *ledgerWorkload) getLedgerNode(p *process) *ledgerNode {
	n := w.ledgerNodes[p]
	if n == nil {
		n = &ledgerNode{process: p, workload: w, knownLeaders: map[base.GroupID]base.NodeID{}, waiting: map[waiterID]func(kv.Result, error){}}
		n.transactions = txn.NewCore(p.node.id, n)
		w.ledgerNodes[p] = n
		n.scheduleTick(time.Second)
	}
	return n
}

// scheduleTick follows txn.Service, except that a change of leadership does not start the ticks.
func (n *ledgerNode) scheduleTick(delay time.Duration) {
	n.tickCount++
	tick := n.tickCount
	n.schedule(delay, func() {
		if tick != n.tickCount {
			return
		}
		if n.isActive = n.transactions.Tick(); n.isActive {
			n.scheduleTick(txn.TickInterval)
		} else {
			n.scheduleTick(time.Second)
		}
		n.transactions.Flush()
	})
}

// finishInput must follow each input of the Core.
func (n *ledgerNode) finishInput() {
	if n.transactions.Flush(); !n.isActive {
		n.isActive = true
		n.scheduleTick(txn.TickInterval)
	}
}

// GetTimeMillis implements txn.Environment.
func (n *ledgerNode) GetTimeMillis(base.GroupID) int64 { return n.GetWallTime().UnixMilli() }

// GetShardCount implements txn.Environment.
func (n *ledgerNode) GetShardCount() int { return n.simulation.shardCount }

// GetLeader implements txn.Environment.
func (n *ledgerNode) GetLeader(group base.GroupID) base.NodeID {
	if n.replicas[group] != nil {
		return n.process.GetLeader(group)
	}
	if n.simulation.drawChance(10) {
		if leader := n.simulation.findLeader(group); leader != nil {
			n.knownLeaders[group] = leader.node.id
		}
	}
	return n.knownLeaders[group]
}

// ListReplicaNodes implements txn.Environment.
func (n *ledgerNode) ListReplicaNodes(group base.GroupID) (nodes []base.NodeID) {
	for _, other := range n.simulation.nodes {
		if _, hasReplica := other.disk.groups[group]; hasReplica {
			nodes = append(nodes, other.id)
		}
	}
	return nodes
}

// ListBusyMachines implements txn.Environment.
func (n *ledgerNode) ListBusyMachines() (machines []*kv.Machine) {
	for _, group := range n.simulation.listShardGroups() {
		if _, isServing := n.GetServingTerm(group); isServing {
			if machine, _ := n.replicas[group].machine.(*kv.Machine); machine.HasAttempts() {
				machines = append(machines, machine)
			}
		}
	}
	return machines
}

// Propose implements txn.Environment.
func (n *ledgerNode) Propose(group base.GroupID, command []byte, isEssential bool, done func(kv.Result, error)) {
	proposal := &multiraft.Proposal{Group: group, Command: command, IsEssential: isEssential}
	proposal.Done = multiraft.CompleterFunc(func() {
		defer n.finishInput()
		if proposal.Err != nil {
			done(kv.Result{}, proposal.Err)
			return
		}
		result, resumed, err := kv.DecodeResults(proposal.Reply)
		n.simulation.fail(err)
		for _, entry := range resumed {
			if entry.Coordinator != 0 {
				n.transactions.HandleResumed(group, entry)
			} else if receive := n.waiting[waiterID{group, entry.Sequence}]; receive != nil {
				receive(entry.Result, nil)
			}
		}
		done(result, nil)
	})
	n.process.Propose(proposal)
}

// Send implements txn.Environment. During chaos, packets are also reordered and duplicated late.
func (n *ledgerNode) Send(to base.NodeID, packet []byte) {
	s, isChaotic := n.simulation, n.simulation.faults.isChaotic
	sendCopy := func() {
		n.send(to, !isChaotic, func(receiver *process) {
			destination := n.workload.getLedgerNode(receiver)
			s.fail(destination.transactions.Receive(n.node.id, bytes.Clone(packet)))
			destination.finishInput()
		})
	}
	if sendCopy(); isChaotic && s.drawChance(10) {
		n.schedule(s.drawDuration(0, 100*time.Millisecond), sendCopy)
	}
}

// execute runs one plain command. done is not called if the command waits and its result is lost.
func (n *ledgerNode) execute(group base.GroupID, operation kv.Operation, done func(kv.Reply, error)) {
	var receive func(kv.Result, error)
	receive = func(result kv.Result, err error) {
		if err == nil {
			err = kv.ConvertStatus(result.Status)
		}
		switch {
		case err != nil:
			done(kv.Reply{}, err)
		case result.Status == kv.StatusWaiting:
			n.waiting[waiterID{group, result.Number}] = receive
		default:
			replies, err := kv.DecodeReplies(nil, result.Payload)
			done(replies[0], err)
		}
	}
	n.Propose(group, kv.AppendOperationsCommand(nil, n.GetTimeMillis(group), []kv.Operation{operation}, nil), false, receive)
}
