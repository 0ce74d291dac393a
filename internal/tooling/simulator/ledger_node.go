package simulator

import (
	"bytes"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
	"github.com/lirawell/stillpoint/internal/storage"
)

// ledgerNode runs the production transaction Core in one process. It implements txn.Environment.
type ledgerNode struct {
	*process
	workload     *ledgerWorkload
	transactions *txn.Core
	// pipelines are the connections on which clients send transfers.
	pipelines [2][]*pipelinedTransfer
	isActive  bool
	// tickCount identifies the one scheduled tick that is still valid.
	tickCount int
	// knownLeaders is the node's possibly outdated view of the shards that it has no replica of.
	knownLeaders map[base.GroupID]base.NodeID
	// waiting holds the receivers of plain commands that wait for an intent.
	waiting map[waiterID]func(kv.Result, error)
}

// pipelinedTransfer is an unanswered send of a transfer.
type pipelinedTransfer struct {
	*ledgerTransfer
	transaction *txn.Transaction
}

type waiterID struct {
	group    base.GroupID
	sequence uint64
}

func (w *ledgerWorkload) getLedgerNode(p *process) *ledgerNode {
	n := w.ledgerNodes[p]
	if n == nil {
		n = &ledgerNode{process: p, workload: w, knownLeaders: map[base.GroupID]base.NodeID{}, waiting: map[waiterID]func(kv.Result, error){}}
		n.transactions = txn.NewCore(p.node.id, n, w.retention)
		n.transactions.SetClusterVersionSource(func() base.ClusterVersion { return p.topology.ClusterVersion })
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
		n.isActive = n.transactions.Tick()
		if n.isActive {
			n.scheduleTick(txn.TickInterval)
		} else {
			n.scheduleTick(time.Second)
		}
		n.transactions.Flush()
	})
}

// finishInput must follow each input of the Core.
func (n *ledgerNode) finishInput() {
	n.transactions.Flush()
	if !n.isActive {
		n.isActive = true
		n.scheduleTick(txn.TickInterval)
	}
}

// GetTimeMillis implements txn.Environment.
func (n *ledgerNode) GetTimeMillis(base.GroupID) int64 { return n.GetWallTime().UnixMilli() }

// GetShardCount implements txn.Environment.
func (n *ledgerNode) GetShardCount() int { return n.simulation.shardCount }

// GetNodeCount implements txn.Environment.
func (n *ledgerNode) GetNodeCount() int { return len(n.simulation.nodes) }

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

// PrefersLinearSchedule implements txn.Environment.
func (n *ledgerNode) PrefersLinearSchedule() bool { return n.simulation.drawChance(50) }

// HasRecentBarrier implements txn.Environment.
func (n *ledgerNode) HasRecentBarrier() bool { return n.gate.isClosed }

// GetHoldCount implements txn.Environment.
func (n *ledgerNode) GetHoldCount() uint64 { return uint64(n.gate.holdCount) }

// IsSuspected implements txn.Environment. During chaos it also suspects healthy nodes.
func (n *ledgerNode) IsSuspected(node base.NodeID) bool {
	s, peer := n.simulation, n.simulation.getNode(node).process
	return peer == nil || peer.isFrozen || (s.faults.isChaotic && s.drawChance(2))
}

// GetReplica implements txn.Environment.
func (n *ledgerNode) GetReplica(group base.GroupID) (replica *kv.Replica) {
	if r := n.replicas[group]; r != nil {
		replica, _ = r.machine.(*kv.Replica)
	}
	return replica
}

// ReadLogTail implements txn.Environment.
func (n *ledgerNode) ReadLogTail(group base.GroupID, appliedIndex uint64) (multiraft.LogTail, bool) {
	return n.core.ReadLogTail(group, appliedIndex)
}

// ListServingReplicas implements txn.Environment.
func (n *ledgerNode) ListServingReplicas() (replicas []*kv.Replica) {
	for _, group := range n.simulation.listShardGroups() {
		if _, isServing := n.GetServingTerm(group); isServing {
			replicas = append(replicas, n.GetReplica(group))
		}
	}
	return replicas
}

// groupStore implements kv.Store.
type groupStore struct {
	process *process
	group   base.GroupID
}

func (s groupStore) View(read func(storage.Reader) error) error {
	return read(s.process.getRecords(s.group))
}

func (s groupStore) GetApplied() storage.Applied {
	return s.process.node.disk.groups[s.group].current.applied
}

func (n *ledgerNode) openReplica(group base.GroupID, reader storage.Reader) (multiraft.StateMachine, error) {
	machine, err := kv.OpenMachine(group, n.GetShardCount(), reader)
	if err != nil {
		return nil, err
	}
	machine.GetBarrierVersion = func() int64 { return int64(n.gate.holdCount) }
	machine.HandleEvents = func(group base.GroupID, events kv.Events) {
		n.transactions.HandleEvents(group, events)
		n.finishInput()
		n.schedule(0, func() {
			for _, resumed := range events.Resumed {
				if receive := n.waiting[waiterID{group, resumed.Sequence}]; receive != nil {
					receive(resumed.Result, nil)
				}
			}
		})
	}
	return kv.NewReplica(machine, groupStore{n.process, group}), nil
}

// Propose implements txn.Environment.
func (n *ledgerNode) Propose(group base.GroupID, command []byte, isEssential bool, done func(kv.Result, error)) {
	proposal := &multiraft.Proposal{Group: group, Command: command, IsEssential: isEssential}
	proposal.Done = multiraft.CompleterFunc(func() {
		if proposal.Err != nil {
			done(kv.Result{}, proposal.Err)
		} else {
			done(kv.DecodeResult(proposal.Reply))
		}
		n.finishInput()
	})
	n.process.Propose(proposal)
}

// ConfirmLeadership implements txn.Environment.
func (n *ledgerNode) ConfirmLeadership(group base.GroupID, term uint64, done func(error)) {
	confirmation := &multiraft.Confirmation{Group: group, Term: term}
	confirmation.Done = multiraft.CompleterFunc(func() {
		done(confirmation.Err)
		n.finishInput()
	})
	n.Confirm(confirmation)
}

// RunRead implements txn.Environment.
func (n *ledgerNode) RunRead(read, done func()) {
	read()
	n.schedule(n.simulation.drawDuration(0, time.Millisecond), func() {
		done()
		n.finishInput()
	})
}

// Send implements txn.Environment. During chaos, packets are also reordered and duplicated late.
func (n *ledgerNode) Send(to base.NodeID, packet []byte) {
	s, isChaotic := n.simulation, n.simulation.faults.isChaotic
	packet = bytes.Clone(packet)
	sendCopy := func() {
		n.send(to, !isChaotic, func(receiver *process) {
			destination := n.workload.getLedgerNode(receiver)
			s.fail(destination.transactions.Receive(n.node.id, bytes.Clone(packet)))
			destination.finishInput()
		})
	}
	sendCopy()
	if isChaotic && s.drawChance(10) {
		n.schedule(s.drawDuration(0, 100*time.Millisecond), sendCopy)
	}
	if n.workload.isIntensive && s.drawChance(2) {
		n.schedule(s.drawDuration(0, 3*time.Second), sendCopy) // Late enough to follow the release of its vote.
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
