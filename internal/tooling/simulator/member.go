package simulator

import (
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// member carries out the actions of the production barrier.Node.
type member struct {
	machine *barrier.Node
	// pin is nil while nothing is pinned.
	pin map[base.ShardID]groupState
	// pinCount identifies the pin, so that a released one ends its export.
	pinCount int
}

func (p *process) startMember() {
	p.member.machine = barrier.NewNode(p.node.id, p.simulation.random.Uint64())
}

func (p *process) tickMember() {
	if now := p.GetElapsed(); now >= p.member.machine.GetDeadline() {
		p.runMemberActions(p.member.machine.Tick(now))
	}
}

func (p *process) sendBarrierMessage(send barrier.Send) {
	s, encoded := p.simulation, send.Message.Encode()
	deliver := func(receiver *process) {
		message, err := barrier.DecodeMessage(encoded)
		s.fail(err)
		s.reachPoint(point(message.Kind), receiver)
		receiver.schedule(0, func() { receiver.receiveBarrierMessage(p.node.id, message) })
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
		p.runMemberActions(p.member.machine.Receive(p.GetElapsed(), from, message))
	} else if c := p.coordinator; c != nil && c.manager != nil {
		c.runActions(c.manager.Receive(p.readClock(), message))
	}
}

// answerMember runs answer after the time that a local call takes, in which faults can strike.
func (p *process) answerMember(answer func(now time.Duration) []barrier.Action) {
	p.schedule(p.simulation.drawDuration(0, 200*time.Microsecond), func() { p.runMemberActions(answer(p.GetElapsed())) })
}

func (p *process) runMemberActions(actions []barrier.Action) {
	m := &p.member
	for _, action := range actions {
		switch action := action.(type) {
		case barrier.Send:
			p.sendBarrierMessage(action)
		case barrier.SuspendChanges:
			p.core.SuspendChanges(action.Timeout)
		case barrier.ResumeChanges:
			p.core.SuspendChanges(0)
		case barrier.ListLeaderships:
			p.answerMember(func(now time.Duration) []barrier.Action {
				return m.machine.OnLeadershipsListed(now, action.Attempt, p.listLeaderships(action.Generation))
			})
		case barrier.CloseGate:
			p.closeGate(action.Timeout)
			appliedTerms := p.listAppliedTerms(action.Generation, action.Leaderships)
			p.answerMember(func(now time.Duration) []barrier.Action {
				return m.machine.OnGateClosed(now, action.Attempt, appliedTerms, nil)
			})
		case barrier.OpenGate:
			p.BreakHold()
		case barrier.Pin:
			p.pinShards(action)
		case barrier.Unpin:
			m.pin = nil
			m.pinCount++
		case barrier.Validate:
			p.validateLeaderships(action)
		case barrier.Export:
			p.exportShard(action, 0, m.pinCount)
		default:
			p.simulation.fail(fmt.Errorf("unhandled barrier action %T", action))
		}
	}
}

func (p *process) listLeaderships(generation base.Generation) (leaderships []barrier.Leadership) {
	for shard := range p.simulation.shardCount {
		if group := base.NewGroupID(generation, base.ShardID(shard+1)); p.GetLeader(group) == p.node.id {
			leaderships = append(leaderships, barrier.Leadership{Shard: group.Shard(), Term: p.replicas[group].status.Term})
		}
	}
	return leaderships
}

func (p *process) listAppliedTerms(generation base.Generation, leaderships []barrier.Leadership) []uint64 {
	appliedTerms := make([]uint64, len(leaderships))
	for index, leadership := range leaderships {
		if term, isServing := p.GetServingTerm(base.NewGroupID(generation, leadership.Shard)); isServing {
			appliedTerms[index] = term
		}
	}
	return appliedTerms
}

func (p *process) pinShards(action barrier.Pin) {
	m, pinCount, hold := &p.member, p.member.pinCount, p.gate.holdCount
	p.simulation.reachPoint(pointPin, p)
	p.answerMember(func(now time.Duration) []barrier.Action {
		if m.pinCount == pinCount {
			m.pin = map[base.ShardID]groupState{}
			for _, leadership := range action.Leaderships {
				m.pin[leadership.Shard] = p.node.disk.groups[base.NewGroupID(action.Generation, leadership.Shard)].current
			}
		}
		return m.machine.OnPinned(now, action.Attempt, p.gate.isClosed && p.gate.holdCount == hold, nil)
	})
}

func (p *process) validateLeaderships(action barrier.Validate) {
	remainingCount, err := len(action.Leaderships), error(nil)
	for _, leadership := range action.Leaderships {
		confirmation := &multiraft.Confirmation{Group: base.NewGroupID(action.Generation, leadership.Shard), Term: leadership.Term}
		confirmation.Done = multiraft.CompleterFunc(func() {
			err = errors.Join(err, confirmation.Err)
			if remainingCount--; remainingCount == 0 {
				p.answerMember(func(now time.Duration) []barrier.Action {
					return p.member.machine.OnValidated(now, action.Attempt, err)
				})
			}
		})
		p.Confirm(confirmation)
	}
}

// exportShard uploads the shard at index of action.Leaderships, and then the next.
func (p *process) exportShard(action barrier.Export, index, pinCount int) {
	s, m := p.simulation, &p.member
	s.useRepository(p, func(err error) {
		if m.pinCount != pinCount {
			return
		}
		plan, isRunning := s.getExportPlan(action.Attempt)
		if err == nil && !isRunning {
			err = errors.New("the attempt has ended")
		}
		if err != nil || index == len(action.Leaderships) {
			p.runMemberActions(m.machine.OnExportFinished(p.GetElapsed(), action.Attempt, barrier.CauseRepository, err))
			return
		}
		shard := action.Leaderships[index].Shard
		state := m.pin[shard]
		pieces := []barrier.Piece{{Shard: shard, Term: state.applied.Term, Descriptor: s.uploadPiece(plan, shard, state)}}
		p.runMemberActions(m.machine.OnExportProgress(p.GetElapsed(), action.Attempt, int64(index+1), pieces))
		p.exportShard(action, index+1, pinCount)
	})
}
