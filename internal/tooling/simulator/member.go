package simulator

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// member runs the production barrier.Node and barrier.Executor.
type member struct {
	machine  *barrier.Node
	executor *barrier.Executor
	// pin is nil while nothing is pinned.
	pin map[base.ShardID]groupState
	// pinCount identifies the pin, so that a released one ends its export.
	pinCount int
	// statePin is nil unless the member answers the queries of the transaction checksum.
	statePin *statePin
}

func (p *process) startMember() {
	p.member.machine = barrier.NewNode(p.node.id, p.simulation.random.Uint64()|1)
	p.member.executor = barrier.NewExecutor(p.member.machine, barrierServer{p})
}

func (p *process) tickMember() {
	if p.GetElapsed() >= p.member.machine.GetDeadline() {
		p.member.executor.Handle(p.member.machine.Tick)
	}
}

func (p *process) sendBarrierMessage(send barrier.Send) {
	s, encoded := p.simulation, send.Message.Encode()
	deliver := func(receiver *process) {
		message, err := barrier.DecodeMessage(encoded)
		s.fail(err)
		s.reachPoint(point(message.Kind), receiver)
		var delay time.Duration
		if receiver.node == s.faults.deafNode {
			delay = max(s.faults.deafUntil-s.now, 0)
		}
		receiver.schedule(delay, func() { receiver.receiveBarrierMessage(p.node.id, message) })
	}
	if p.node == s.faults.slowNode && send.To != p.node.id {
		p.schedule(s.faults.slowDelay, func() { p.send(send.To, false, deliver) })
		return
	}
	p.send(send.To, false, deliver)
	if s.faults.isChaotic && s.drawChance(3) {
		p.schedule(s.drawDuration(0, 2*time.Second), func() { p.send(send.To, false, deliver) })
	}
}

func (p *process) receiveBarrierMessage(from base.NodeID, message barrier.Message) {
	if !message.IsForCoordinator(p.node.id) {
		p.member.executor.Handle(func(now time.Duration) []barrier.Action { return p.member.machine.Receive(now, from, message) })
	} else if c := p.coordinator; c != nil && c.manager != nil {
		c.runActions(c.manager.Receive(p.readClock(), message))
	}
}

// receiveTags precedes Core.Receive, as in multiraft.Host.
func (p *process) receiveTags(batch []byte) {
	encoded, _ := multiraft.SplitBarrierTag(batch)
	tags, err := barrier.DecodeTags(encoded)
	p.simulation.fail(err)
	for _, tag := range tags {
		p.member.executor.Handle(func(now time.Duration) []barrier.Action { return p.member.machine.ReceiveTag(now, tag) })
	}
}

// answerMember passes an answer to the member after the time that a local call takes.
func (p *process) answerMember(answer func(now time.Duration) []barrier.Action) {
	p.schedule(p.simulation.drawDuration(0, 200*time.Microsecond), func() { p.member.executor.Handle(answer) })
}

// barrierServer implements barrier.Server.
type barrierServer struct{ *process }

func (b barrierServer) GetMonotonicTime() time.Duration      { return b.GetElapsed() }
func (b barrierServer) SendMessage(send barrier.Send)        { b.sendBarrierMessage(send) }
func (b barrierServer) SuspendChanges(timeout time.Duration) { b.core.SuspendChanges(timeout) }
func (b barrierServer) ResumeChanges()                       { b.core.SuspendChanges(0) }
func (b barrierServer) StartExport(action barrier.Export) {
	b.exportShard(action, 0, b.member.pinCount)
}

func (b barrierServer) ListGroups() ([]base.GroupID, error) {
	return b.core.ListStableGroups(), nil
}

func (b barrierServer) ListServedShards(generation base.Generation) []barrier.Leadership {
	var served []multiraft.ReplicaStatus
	for _, group := range slices.Sorted(maps.Keys(b.replicas)) {
		if _, isServing := b.GetServingTerm(group); isServing {
			served = append(served, b.replicas[group].status)
		}
	}
	return barrier.ListServedShards(generation, served)
}

func (b barrierServer) SetTag(tag *barrier.Tag) barrier.LogSequences {
	var encoded []byte
	if tag != nil {
		encoded = tag.AppendTo(nil)
	}
	b.core.SetBarrierTag(encoded)
	b.hasInput = true
	return b.core.ListLogSequences()
}

// listLeaderships returns the shards of generation that this node believes it leads.
func (p *process) listLeaderships(generation base.Generation) (leaderships []barrier.Leadership) {
	for _, group := range slices.Sorted(maps.Keys(p.replicas)) {
		if group.Generation() == generation && p.GetLeader(group) == p.node.id {
			leaderships = append(leaderships, barrier.Leadership{Shard: group.Shard(), Term: p.replicas[group].status.Term})
		}
	}
	return leaderships
}

// gateHold implements barrier.Hold.
type gateHold struct {
	process *process
	number  int
}

func (h gateHold) IsUnbroken() bool {
	return h.process.gate.isClosed && h.process.gate.holdCount == h.number
}

func (h gateHold) Release() {
	if h.IsUnbroken() {
		h.process.BreakHold()
	}
}

func (b barrierServer) CloseGate(action barrier.CloseAndPin) (barrier.Hold, error) {
	b.closeGate(action.Timeout, action.GracePeriod)
	return gateHold{b.process, b.gate.holdCount}, nil
}

func (b barrierServer) PinShards(action barrier.Pin) error {
	s := b.simulation
	s.reachPoint(pointPin, b.process)
	if s.faults.isChaotic && s.drawChance(3) {
		// The pin starts so late that the gate's timer has fired and the held batches have committed.
		waiting := b.gate.waiting
		b.gate.isClosed, b.gate.waiting = false, nil
		for _, commit := range waiting {
			commit()
		}
	}
	b.member.pin = map[base.ShardID]groupState{}
	for _, group := range barrier.ListGroups(action.Generation, action.Leaderships) {
		b.member.pin[group.Shard()] = b.node.disk.groups[group].current
	}
	b.pinState(action)
	return nil
}

func (b barrierServer) GetPinnedIndex(group base.GroupID) uint64 {
	return b.member.pin[group.Shard()].applied.Index
}

func (b barrierServer) GetLastIndex(group base.GroupID) uint64 { return b.core.GetLastIndex(group) }

func (b barrierServer) ReleasePin() {
	b.member.pin = nil
	b.member.pinCount++
}

func (b barrierServer) StartValidation(action barrier.Validate) {
	remainingCount, result := len(action.Leaderships)+1, barrier.Validation{Errors: map[base.ShardID]error{}, DoReadsAgree: action.ChecksReads}
	finishOne := func() {
		remainingCount--
		if remainingCount == 0 {
			b.answerMember(func(now time.Duration) []barrier.Action {
				return b.member.machine.OnValidated(now, action.Attempt, result)
			})
		}
	}
	for _, leadership := range action.Leaderships {
		confirmation := &multiraft.Confirmation{Group: base.NewGroupID(action.Generation, leadership.Shard), Term: leadership.Term}
		confirmation.Done = multiraft.CompleterFunc(func() {
			result.Errors[leadership.Shard] = confirmation.Err
			finishOne()
		})
		b.Confirm(confirmation)
	}
	finishOne()
}

// exportShard uploads the shard at index of action.Leaderships, and then the next.
func (p *process) exportShard(action barrier.Export, index, pinCount int) {
	s, m := p.simulation, &p.member
	s.useRepository(p, func(err error) {
		if m.pinCount != pinCount {
			return
		}
		if err != nil || index == len(action.Leaderships) {
			m.executor.Handle(func(now time.Duration) []barrier.Action {
				return m.machine.OnExportFinished(now, action.Attempt, barrier.CauseRepository, err)
			})
			return
		}
		var plan catalog.UploadPlan
		s.fail(json.Unmarshal(action.Plan, &plan))
		leadership := action.Leaderships[index]
		state := m.pin[leadership.Shard]
		exported := barrier.Piece{Shard: leadership.Shard, Term: state.applied.Term, DeferredBytes: 1}
		if plan.MaxBytes == 0 || s.drawChance(95) {
			result, err := s.uploadPiece(plan.ID, base.NewGroupID(action.Generation, leadership.Shard), export.Range{Shard: leadership.Shard, AfterIndex: leadership.AfterIndex}, state)
			if err != nil {
				s.fail(fmt.Errorf("P2: %w", err))
			}
			exported.Descriptor, exported.DeferredBytes = plan.EncodeExport(result, p.core.ListTermEnds(base.NewGroupID(action.Generation, leadership.Shard))), 0
		}
		m.machine.OnExportProgress(p.GetElapsed(), action.Attempt, barrier.Progress{ProcessedBytes: int64(index + 1)}, []barrier.Piece{exported})
		p.exportShard(action, index+1, pinCount)
	})
}

// mergeShards uploads the shards of action one by one, each from its state at that time, and may stop early.
func (p *process) mergeShards(action catalog.Merge, results []export.Result, onDone func([]export.Result, error)) {
	s := p.simulation
	s.useRepository(p, func(err error) {
		planned := action.Ranges[len(results)]
		group := base.NewGroupID(action.Generation, planned.Shard)
		var result export.Result
		if err == nil {
			result, err = s.uploadPiece(action.ID, group, planned, p.node.disk.groups[group].current)
		}
		results = append(results, result)
		if err != nil || len(results) == len(action.Ranges) || s.drawChance(20) {
			p.schedule(s.drawDuration(0, 1500*time.Millisecond), func() { onDone(results, err) })
		} else {
			p.mergeShards(action, results, onDone)
		}
	})
}
