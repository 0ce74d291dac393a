package simulator

import (
	"fmt"
	"maps"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

// maxWriteDelay is the bound of P4.
const maxWriteDelay = 100 * time.Millisecond

// corruptionMarker is a key that stands for a damaged block: applying to its state fails, and so does sending it.
const corruptionMarker = "\xff corrupt"

// replica is the part of a replica that multiraft.Host keeps outside the Core.
type replica struct {
	status      multiraft.ReplicaStatus
	machine     multiraft.StateMachine
	appliedTerm uint64
	// steps are the queued apply tasks, installations and erasures. The first one is running.
	steps []func(finish func())
	// isChanging is set during an installation or a removal, which exclude each other.
	isChanging bool
	// isHalted is set from a failed apply to the repair.
	isHalted bool
}

func (p *process) openReplica(group base.GroupID) {
	p.replicas[group] = &replica{machine: p.openStateMachine(group)}
}

func (p *process) openStateMachine(group base.GroupID) multiraft.StateMachine {
	if group == base.SystemGroup {
		return systemMachine{p}
	}
	machine, err := p.simulation.workload.openStateMachine(p, group, p.getRecords(group))
	p.simulation.fail(err)
	return machine
}

// getRecords returns the applied state of group, which later commits do not change.
func (p *process) getRecords(group base.GroupID) records {
	return p.node.disk.groups[group].current.records
}

// GetServingTerm is that of multiraft.Host.
func (p *process) GetServingTerm(group base.GroupID) (uint64, bool) {
	r := p.replicas[group]
	if r == nil {
		return 0, false
	}
	return r.status.Term, r.status.Leader == p.node.id && r.status.Term == r.appliedTerm
}

// GetLeader is that of multiraft.Host.
func (p *process) GetLeader(group base.GroupID) base.NodeID {
	if r := p.replicas[group]; r != nil {
		return r.status.Leader
	}
	return 0
}

// UpdateStatus implements multiraft.Environment.
func (p *process) UpdateStatus(status multiraft.ReplicaStatus) {
	p.simulation.log(func() string { return fmt.Sprintf("node %d: %+v", p.node.id, status) })
	if previous := p.replicas[status.Group].status; status.Leader == p.node.id && (previous.Leader != p.node.id || previous.Term != status.Term) {
		p.checkTermIsDurable(status)
	}
	p.replicas[status.Group].status = status
	p.replicaChanges.Notify()
	p.simulation.observeStatus(p.node.id, status)
}

// checkTermIsDurable checks that a new leader could not win its term a second time after a crash.
func (p *process) checkTermIsDurable(status multiraft.ReplicaStatus) {
	recovery := multiraft.NewRecovery(func(group base.GroupID) storage.Applied { return p.node.disk.groups[group].durable.applied })
	for _, stored := range p.node.disk.frames {
		p.simulation.fail(recovery.Replay(stored.payload, stored.position))
	}
	if term := recovery.GetTerm(status.Group); term < status.Term {
		p.simulation.fail(fmt.Errorf("node %d leads %s in term %d, but its log has term %d", p.node.id, status.Group, status.Term, term))
	}
}

func (p *process) queueStep(r *replica, step func(finish func())) {
	r.steps = append(r.steps, step)
	if len(r.steps) == 1 {
		p.startStep(r)
	}
}

func (p *process) startStep(r *replica) {
	p.schedule(p.simulation.drawDuration(10*time.Microsecond, 300*time.Microsecond+p.node.applyDelay), func() {
		r.steps[0](func() {
			r.steps = r.steps[1:]
			if len(r.steps) > 0 {
				p.startStep(r)
			}
		})
	})
}

// Apply implements multiraft.Environment.
func (p *process) Apply(task *multiraft.ApplyTask) {
	r, groups := p.replicas[task.Group], p.node.disk.groups
	p.queueStep(r, func(finish func()) {
		if r.isHalted || groups[task.Group].current.records[corruptionMarker] != nil {
			r.isHalted, r.appliedTerm = true, 0
			p.core.ReportDamage(task.Group, true)
			task.Complete()
			finish()
			return
		}
		batch := maps.Clone(p.getRecords(task.Group))
		if batch == nil {
			batch = records{}
		}
		p.simulation.fail(task.Load(p.node.disk.readLog))
		p.simulation.fail(task.Execute(r.machine, batch))
		commit := func() {
			groups[task.Group] = storedGroup{groupState{batch, task.Applied}, groups[task.Group].durable}
			r.machine.Publish()
			if r.appliedTerm != task.Applied.Term {
				r.appliedTerm = task.Applied.Term
				p.replicaChanges.Notify()
			}
			task.Complete()
			finish()
		}
		if p.gate.isClosed && task.Group != base.SystemGroup {
			p.gate.waiting = append(p.gate.waiting, commit)
		} else {
			commit()
		}
	})
}

// ReceiveState implements multiraft.Environment.
func (p *process) ReceiveState(transfer multiraft.Transfer) {
	s := p.simulation
	duration := s.drawDuration(time.Millisecond, 200*time.Millisecond)
	p.schedule(duration+s.drawDuration(0, 20*time.Millisecond), func() { p.core.FinishTransfer(transfer) })
	p.send(transfer.From.Node(), false, func(sender *process) {
		r, state := sender.replicas[transfer.Group], sender.node.disk.groups[transfer.Group].current
		if r != nil && transfer.CanUse(state.applied) && state.records[corruptionMarker] == nil {
			offer := &multiraft.Offer{Transfer: transfer, Applied: state.applied, Term: r.status.Term}
			sender.send(p.node.id, false, func(*process) { p.schedule(duration, func() { p.installState(offer, state) }) })
		}
	})
}

func (p *process) installState(offer *multiraft.Offer, state groupState) {
	s, r, transfer := p.simulation, p.replicas[offer.Group], offer.Transfer
	if r == nil || r.isChanging {
		return
	}
	offer.Done = multiraft.CompleterFunc(func() {
		r.isChanging = offer.IsAccepted()
		if !r.isChanging {
			return
		}
		p.queueStep(r, func(finish func()) {
			s.log(func() string {
				return fmt.Sprintf("node %d installs %+v at %d", p.node.id, transfer, state.applied.Index)
			})
			s.TransferCount++
			p.node.disk.groups[transfer.Group] = storedGroup{state, state}
			r.machine, r.isHalted = p.openStateMachine(transfer.Group), false
			s.reachPoint(pointInstall, p)
			p.schedule(s.drawDuration(0, 10*time.Millisecond), func() {
				s.fail(p.core.FinishInstall(offer))
				r.isChanging = false
				finish()
			})
		})
	})
	r.isChanging = true
	p.core.OfferState(offer)
}

// gate is the apply gate, with the same rules as that of multiraft.Host.
type gate struct {
	isClosed bool
	// holdCount identifies the current hold.
	holdCount int
	waiting   []func()
}

func (p *process) closeGate(timeout, gracePeriod time.Duration) {
	p.gate.isClosed = true
	p.gate.holdCount++
	hold := p.gate.holdCount
	isHeld := func() bool { return p.gate.isClosed && p.gate.holdCount == hold }
	p.schedule(timeout, func() {
		p.schedule(gracePeriod, func() {
			if isHeld() {
				p.BreakHold()
			}
		})
	})
	// A process that was frozen meanwhile starts its grace period late.
	p.schedule(maxWriteDelay-gracePeriod, func() {
		p.schedule(gracePeriod, func() {
			if isHeld() {
				p.simulation.fail(fmt.Errorf("P4: node %d has held writes for %v", p.node.id, maxWriteDelay))
			}
		})
	})
}

// BreakHold implements multiraft.Environment.
func (p *process) BreakHold() {
	p.gate.isClosed = false
	if len(p.gate.waiting) > 0 {
		p.schedule(0, func() {
			for len(p.gate.waiting) > 0 && !p.gate.isClosed {
				commit := p.gate.waiting[0]
				p.gate.waiting = p.gate.waiting[1:]
				commit()
			}
		})
	}
}
