package multiraft

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

// scriptedCluster runs Cores on a manual clock, with instant disks and links that a test can cut. It
// is for scenarios that need an exact order of events; package simulator explores random ones.
type scriptedCluster struct {
	t     *testing.T
	now   time.Duration
	nodes []*scriptedNode
	// isCut, unless nil, drops batches.
	isCut func(from, to base.NodeID) bool
	// getDelay, unless nil, returns the propagation delay of a batch that has left a capped link.
	getDelay func(from, to base.NodeID) time.Duration
}

// scriptedBatch is in transit until arrivalTime.
type scriptedBatch struct {
	payload     []byte
	arrivalTime time.Duration
}

// scriptedState is the state of a counterMachine.
type scriptedState struct {
	store   testkit.MapStore
	applied storage.Applied
}

// scriptedNode implements Environment. Each frame has a segment of its own.
type scriptedNode struct {
	*Core
	cluster      *scriptedCluster
	id           base.NodeID
	isDead       bool
	clockError   time.Duration
	frames       [][]byte
	firstSegment uint32
	states       map[base.GroupID]scriptedState
	statuses     map[base.GroupID]ReplicaStatus
	inputs       []func()
	tasks        []*ApplyTask
	fetches      []*Fetch
	// seedOffset changes the random numbers of the next start.
	seedOffset uint64
	// mayDiverge makes ErrDiverged stop the node instead of the test.
	mayDiverge bool
	// The tasks of blockedGroup, and blocked fetches and log writes, wait for the test.
	blockedGroup                    base.GroupID
	areFetchesBlocked, isLogBlocked bool
	// Each log write takes syncDuration. The current one ends at syncEndTime.
	syncDuration, syncEndTime time.Duration
	// linkBytesPerSecond, unless 0, caps what the node sends. Its link has a queue until linkIdleTime.
	linkBytesPerSecond, sentBytes int
	linkIdleTime                  time.Duration
	// arriving has the batches from each capped link, in order.
	arriving [4][]scriptedBatch
}

const scriptedQueueBytes, scriptedLogBytes = 16 << 10, 1 << 20

func listTestVoters(nodes ...base.NodeID) (voters []base.ReplicaID) {
	for _, node := range nodes {
		voters = append(voters, base.NewReplicaID(1, node))
	}
	return voters
}

// newScriptedCluster returns four nodes, of which the first three have groupCount groups that node 1 leads.
func newScriptedCluster(t *testing.T, groupCount base.ShardID) *scriptedCluster {
	c := &scriptedCluster{t: t}
	for id := range base.NodeID(4) {
		c.nodes = append(c.nodes, &scriptedNode{cluster: c, id: id + 1, states: map[base.GroupID]scriptedState{}, statuses: map[base.GroupID]ReplicaStatus{}})
		c.nodes[id].startCore()
	}
	for shard := range groupCount {
		group, voters := base.NewGroupID(1, shard+1), listTestVoters(1, 2, 3)
		for index, id := range voters {
			must(t, c.nodes[index].CreateReplica(group, id, voters, CompleterFunc(func() {})))
			c.nodes[index].SetTarget(group, Target{Voters: voters, Leader: 1})
		}
	}
	c.runFor(3 * time.Second)
	return c
}

func (n *scriptedNode) startCore() {
	recovery := NewRecovery(func(group base.GroupID) storage.Applied { return n.states[group].applied })
	for segment := n.firstSegment; int(segment) < len(n.frames); segment++ {
		must(n.cluster.t, recovery.Replay(n.frames[segment], raftlog.Position(segment)<<32))
	}
	recovery.Finish()
	n.isDead, n.inputs, n.tasks, n.fetches = false, nil, nil, nil
	var err error
	n.Core, err = NewCore(CoreConfig{
		Node: n.id, Environment: n, Random: rand.New(rand.NewPCG(uint64(n.id), 1+n.seedOffset)), Logger: slog.New(slog.DiscardHandler),
		RetainedLogBytes: scriptedLogBytes, QueueBytes: scriptedQueueBytes,
	}, recovery)
	must(n.cluster.t, err)
}

func (n *scriptedNode) GetElapsed() time.Duration { return n.cluster.now }
func (n *scriptedNode) GetWallTime() time.Time {
	return time.Unix(2e9, 0).Add(n.cluster.now + n.clockError)
}
func (n *scriptedNode) FetchEntries(fetch *Fetch)                    { n.fetches = append(n.fetches, fetch) }
func (n *scriptedNode) RemoveLogBefore(segment uint32)               { n.firstSegment = segment }
func (n *scriptedNode) PrefetchEntries(base.GroupID, []raftpb.Entry) {}
func (n *scriptedNode) Apply(task *ApplyTask)                        { n.tasks = append(n.tasks, task) }
func (n *scriptedNode) GetDurableIndex(group base.GroupID) uint64 {
	return n.states[group].applied.Index
}
func (n *scriptedNode) RequestFlush()                     {}
func (n *scriptedNode) UpdateStatus(status ReplicaStatus) { n.statuses[status.Group] = status }
func (n *scriptedNode) BreakHold()                        {}

func (n *scriptedNode) Send(to base.NodeID, payload []byte) []byte {
	c, receiver := n.cluster, n.cluster.nodes[to-1]
	n.sentBytes += len(payload)
	switch {
	case c.isCut != nil && c.isCut(n.id, to):
	case n.linkBytesPerSecond == 0:
		receiver.inputs = append(receiver.inputs, func() { receiver.receiveBatch(n.id, payload) })
	default:
		n.linkIdleTime = max(n.linkIdleTime, c.now) + time.Duration(len(payload))*time.Second/time.Duration(n.linkBytesPerSecond)
		batch := scriptedBatch{payload, n.linkIdleTime}
		if c.getDelay != nil {
			batch.arrivalTime += c.getDelay(n.id, to)
		}
		receiver.arriving[n.id-1] = append(receiver.arriving[n.id-1], batch)
	}
	return nil
}

func (n *scriptedNode) receiveBatch(from base.NodeID, payload []byte) {
	if err := n.Receive(from, payload); n.mayDiverge && errors.Is(err, ErrDiverged) {
		n.isDead = true
	} else {
		must(n.cluster.t, err)
	}
}

func (n *scriptedNode) ReceiveState(transfer Transfer) {
	sender := n.cluster.nodes[transfer.From.Node()-1]
	state := sender.states[transfer.Group]
	offer := &Offer{Transfer: transfer, Applied: state.applied, Term: sender.statuses[transfer.Group].Term}
	offer.Done = CompleterFunc(func() {
		if offer.IsAccepted() {
			n.states[transfer.Group] = state
			must(n.cluster.t, n.FinishInstall(offer))
		}
		n.FinishTransfer(transfer)
	})
	n.inputs = append(n.inputs, func() {
		if transfer.CanUse(state.applied) {
			n.OfferState(offer)
		} else {
			offer.Done.Complete()
		}
	})
}

func (n *scriptedNode) readLog(buffer []byte, position raftlog.Position) error {
	if position.Segment() < n.firstSegment {
		return fs.ErrNotExist
	}
	copy(buffer, n.frames[position.Segment()][uint32(position):])
	return nil
}

func (n *scriptedNode) applyTask(task *ApplyTask) (isApplied bool) {
	if task.Group == n.blockedGroup {
		return false
	}
	store := testkit.MapStore{}
	maps.Copy(store, n.states[task.Group].store)
	must(n.cluster.t, errors.Join(task.Load(n.readLog), task.Execute(counterMachine{}, store)))
	n.states[task.Group] = scriptedState{store, task.Applied}
	task.Complete()
	return true
}

func (n *scriptedNode) runStep() {
	inputs := n.inputs
	n.inputs = nil
	for _, input := range inputs {
		input()
	}
	for index, batches := range n.arriving {
		for ; len(batches) > 0 && batches[0].arrivalTime <= n.cluster.now; batches = batches[1:] {
			must(n.cluster.t, n.Receive(base.NodeID(index+1), batches[0].payload))
		}
		n.arriving[index] = batches
	}
	for ; len(n.fetches) > 0 && !n.areFetchesBlocked; n.fetches = n.fetches[1:] {
		n.fetches[0].Read(n.readLog)
		must(n.cluster.t, n.FinishFetch(n.fetches[0]))
	}
	n.Flush()
	if n.HasLogWrite() && !n.isLogBlocked {
		n.frames = append(n.frames, slices.Clone(n.TakeLogWrite()))
		n.syncEndTime = n.cluster.now + n.syncDuration
	}
	if n.isWriting && !n.isLogBlocked && n.cluster.now >= n.syncEndTime {
		n.FinishLogWrite(raftlog.Position(len(n.frames)-1) << 32)
	}
	n.tasks = slices.DeleteFunc(n.tasks, n.applyTask)
	completeAll(n.TakeCompleted())
}

func (n *scriptedNode) getCount(group base.GroupID) uint64 {
	value, _, _ := n.states[group].store.Get([]byte("count"))
	count, _ := binary.Uvarint(value)
	return count
}

// propose returns a proposal whose Reply is set once it has succeeded.
func (n *scriptedNode) propose(group base.GroupID, byteCount int) *Proposal {
	proposal := &Proposal{Group: group, Command: make([]byte, byteCount), Done: CompleterFunc(func() {})}
	n.Propose(proposal)
	return proposal
}

// runFor runs each node once a millisecond.
func (c *scriptedCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += time.Millisecond {
		for _, n := range c.nodes {
			if !n.isDead {
				n.runStep()
			}
		}
	}
}

func (c *scriptedCluster) runUntil(timeout time.Duration, description string, isDone func() bool) {
	c.t.Helper()
	for end := c.now + timeout; !isDone(); c.runFor(time.Millisecond) {
		if c.now >= end {
			c.t.Fatalf("waited %v for %s", timeout, description)
		}
	}
}

func (c *scriptedCluster) mustWrite(n *scriptedNode, group base.GroupID, byteCount int) {
	c.t.Helper()
	proposal := n.propose(group, byteCount)
	c.runUntil(10*time.Millisecond, "a write", func() bool { return proposal.Reply != nil })
}

func isolateNode(node base.NodeID) func(from, to base.NodeID) bool {
	return func(from, to base.NodeID) bool { return from == node || to == node }
}
