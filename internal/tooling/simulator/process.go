package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

var startWallTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// node is a machine. process is nil while it is down.
type node struct {
	id   base.NodeID
	disk disk
	// savedTopology is what the next process starts with.
	savedTopology *topology.Topology
	process       *process
	// isRetired is set once the disk is lost or known to be outdated. The node never returns.
	isRetired, isRolledBack, isDiskFull bool
	clockOffset, syncDelay, applyDelay  time.Duration
}

// process is one run of a server. It implements multiraft.Environment.
type process struct {
	simulation *simulation
	node       *node
	core       *multiraft.Core
	startTime  time.Duration
	replicas   map[base.GroupID]*replica

	isDead, isFrozen, isFlushRequested bool
	// deferred holds the events that arrived while the process was frozen.
	deferred []func()
	// unsyncedFrame is the frame being written, which a crash may or may not keep.
	unsyncedFrame []byte
	// hasInput is set when the Core has received input since its last Flush.
	hasInput bool
	wakeTime time.Duration

	gate        gate
	member      member
	coordinator *coordinator

	topology                        *topology.Topology
	topologyChanges, replicaChanges syncutil.Notifier
	// restoreCore is nil unless the workload restores.
	restoreCore *restore.Core
	tasks       []*task
	runningTask *task
}

func (s *simulation) getNode(id base.NodeID) *node { return s.nodes[id-1] }

func (s *simulation) addNode() *node {
	n := &node{id: base.NodeID(len(s.nodes) + 1), disk: disk{groups: map[base.GroupID]storedGroup{}}, savedTopology: s.getTopology()}
	s.nodes = append(s.nodes, n)
	s.startProcess(n)
	return n
}

func (s *simulation) startProcess(n *node) {
	if n.process != nil || n.isRetired {
		return
	}
	s.log(func() string { return fmt.Sprintf("node %d starts", n.id) })
	p := &process{simulation: s, node: n, startTime: s.now, replicas: map[base.GroupID]*replica{}, topology: n.savedTopology}
	n.process = p
	recovery := multiraft.NewRecovery(func(group base.GroupID) storage.Applied { return n.disk.groups[group].current.applied })
	for _, stored := range n.disk.frames {
		s.fail(recovery.Replay(stored.payload, stored.position))
	}
	recovery.Finish()
	for group := range n.disk.groups {
		if recovery.IsRemoved(group) {
			delete(n.disk.groups, group)
		}
	}
	for _, group := range recovery.ListGroups() {
		p.openReplica(group)
	}
	var err error
	p.core, err = multiraft.NewCore(multiraft.CoreConfig{
		Node: n.id, Environment: p, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
		RetainedLogBytes: segmentBytes << (1 + s.random.IntN(4)), QueueBytes: 2048 << s.random.IntN(8),
	}, recovery)
	if err != nil {
		s.fail(fmt.Errorf("start node %d: %w", n.id, err))
		n.process = nil
		return
	}
	p.startMember()
	if s.restores != nil {
		p.startRestoreCore()
	}
	p.schedule(0, p.reconcilePlacement)
}

// kill ends the process and drops what was not synced. If isAnnounced, the peers see their
// connections refused, as after a process kill; otherwise they see silence, as after a power loss.
func (p *process) kill(isAnnounced bool) {
	s, n := p.simulation, p.node
	s.log(func() string { return fmt.Sprintf("node %d dies", n.id) })
	p.isDead, n.process = true, nil
	p.stopTasks()
	if p.unsyncedFrame != nil && s.drawChance(50) {
		n.disk.appendFrame(p.unsyncedFrame)
	}
	n.disk.dropUnflushed()
	for _, other := range s.nodes {
		if isAnnounced && other.process != nil {
			p.send(other.id, true, func(receiver *process) { receiver.core.ReportPeerDown(n.id) })
		}
	}
}

func (p *process) freeze(duration time.Duration) {
	if p.isFrozen {
		return
	}
	p.simulation.log(func() string { return fmt.Sprintf("node %d freezes for %v", p.node.id, duration) })
	p.isFrozen = true
	p.simulation.schedule(duration, func() {
		deferred := p.deferred
		p.isFrozen, p.deferred = false, nil
		for _, input := range deferred {
			p.run(input)
		}
	})
}

// schedule runs input in the process after delay, or after a freeze, unless the process has died.
func (p *process) schedule(delay time.Duration, input func()) {
	p.simulation.schedule(delay, func() { p.run(input) })
}

func (p *process) run(input func()) {
	if p.isFrozen {
		p.deferred = append(p.deferred, input)
		return
	}
	if p.isDead {
		return
	}
	input()
	for p.hasInput = true; p.hasInput && !p.isDead; {
		p.hasInput = false
		p.core.SetDiskFull(p.node.isDiskFull)
		p.core.Flush()
		for _, completer := range p.core.TakeCompleted() {
			completer.Complete()
		}
		p.tickMember()
		p.tickCoordinator()
		if p.runTasks() {
			p.hasInput = true
		}
	}
	if !p.isDead {
		p.writeLog()
		p.scheduleWake()
	}
}

func (p *process) scheduleWake() {
	deadline := min(p.core.GetDeadline(), p.member.machine.GetDeadline())
	if p.coordinator != nil && p.coordinator.manager != nil {
		deadline = min(deadline, p.coordinator.manager.GetDeadline())
	}
	if now := p.GetElapsed(); p.wakeTime <= now || deadline < p.wakeTime {
		p.wakeTime = max(deadline, now+time.Microsecond)
		p.schedule(p.wakeTime-now, func() {})
	}
}

func (p *process) writeLog() {
	if payload := p.core.TakeLogWrite(); payload != nil {
		p.unsyncedFrame = bytes.Clone(payload)
		duration := p.simulation.drawDuration(200*time.Microsecond, 2*time.Millisecond+p.node.syncDelay)
		if faults := &p.simulation.faults; p.node.syncDelay > 0 {
			faults.slowSyncEndTime = max(faults.slowSyncEndTime, p.simulation.now+duration)
		}
		p.schedule(duration, func() {
			p.core.FinishLogWrite(p.node.disk.appendFrame(p.unsyncedFrame))
			p.unsyncedFrame = nil
		})
	}
}

// Propose submits proposals, as multiraft.Host does. It must be called inside the process.
func (p *process) Propose(proposals ...*multiraft.Proposal) {
	p.core.Propose(proposals...)
	p.hasInput = true
}

// Confirm submits quorum checks, as multiraft.Host does. It must be called inside the process.
func (p *process) Confirm(confirmations ...*multiraft.Confirmation) {
	p.core.Confirm(confirmations...)
	p.hasInput = true
}

// GetElapsed implements multiraft.Environment.
func (p *process) GetElapsed() time.Duration { return p.simulation.now - p.startTime }

// GetWallTime implements multiraft.Environment.
func (p *process) GetWallTime() time.Time {
	return startWallTime.Add(p.simulation.now + p.node.clockOffset)
}

// Send implements multiraft.Environment.
func (p *process) Send(to base.NodeID, payload []byte) (spare []byte) {
	p.send(to, true, func(receiver *process) {
		receiver.receiveTags(payload)
		if receiver.isDead {
			return
		}
		err := receiver.core.Receive(p.node.id, payload)
		if errors.Is(err, multiraft.ErrOutdatedDisk) && receiver.node.isRolledBack {
			p.simulation.retireNode(receiver.node)
		} else if err != nil {
			p.simulation.fail(fmt.Errorf("node %d: %w", to, err))
		}
	})
	return nil
}

// PrefetchEntries implements multiraft.Environment. The simulated engine has no cache.
func (p *process) PrefetchEntries(base.GroupID, []raftpb.Entry) {}

// FetchEntries implements multiraft.Environment.
func (p *process) FetchEntries(fetch *multiraft.Fetch) {
	p.schedule(p.simulation.drawDuration(0, 5*time.Millisecond), func() {
		fetch.Read(p.node.disk.readLog)
		p.simulation.fail(p.core.FinishFetch(fetch))
	})
}

// RemoveLogBefore implements multiraft.Environment.
func (p *process) RemoveLogBefore(segment uint32) {
	p.schedule(p.simulation.drawDuration(0, 50*time.Millisecond), func() { p.node.disk.removeLogBefore(segment) })
}

// GetDurableIndex implements multiraft.Environment.
func (p *process) GetDurableIndex(group base.GroupID) uint64 {
	return p.node.disk.groups[group].durable.applied.Index
}

// RequestFlush implements multiraft.Environment.
func (p *process) RequestFlush() {
	if !p.isFlushRequested {
		p.isFlushRequested = true
		p.schedule(p.simulation.drawDuration(time.Millisecond, 200*time.Millisecond), func() {
			p.isFlushRequested = false
			p.node.disk.flushEngine()
		})
	}
}
