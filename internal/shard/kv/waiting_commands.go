package kv

import "slices"

func (m *Machine) tryCommand(c *command, self *waiter) (result Result, isBlocked bool) {
	switch {
	case m.exec.entryOutputBytes >= maxEntryOutputBytes && len(c.operations) > 0:
		m.events.NeedsResume = true
		return Result{}, true
	case c.kind == commandOperations:
		return m.tryOperations(c, self)
	case c.action.Kind == ActionExecute:
		return m.tryExecute(c, self)
	default:
		return m.tryVote(c, self)
	}
}

// executeOrWait runs c, or queues it. data is the encoding of an operations command.
func (m *Machine) executeOrWait(c *command, data []byte) Result {
	if m.records.header.IsFenced {
		return Result{Status: StatusFenced}
	}
	result, isBlocked := m.tryCommand(c, nil)
	if !isBlocked {
		return result
	}
	if c.kind == commandActions {
		data = AppendAction(nil, &c.action)
		SetActionsTime(data, c.timeMillis)
	}
	if !m.waiters.hasCapacity(len(data)) {
		return Result{Status: StatusConflict}
	}
	added, err := m.waiters.add(data)
	if err != nil {
		m.exec.fail(err)
		return Result{}
	}
	m.events.HasNewWaiter = m.events.HasNewWaiter || m.exec.needsReply
	return Result{Status: StatusWaiting, Number: added.sequence, Slot: added.findContendedSlot()}
}

// finishWaiter reports result as the final one of finished. The caller must pass finished.locks to
// resumeWaiters.
func (m *Machine) finishWaiter(finished *waiter, result Result) {
	if m.exec.needsReply || finished.needsReply {
		m.events.Resumed = append(m.events.Resumed, Resumed{Sequence: finished.sequence, Key: finished.command.action.Key, Result: result})
	}
	m.waiters.remove(finished)
}

// resumeWaiters runs all commands that a change of the locks has unblocked.
func (m *Machine) resumeWaiters(changed []*lock) {
	changed = slices.Clip(changed)
	for index := 0; index < len(changed); index++ {
		if len(changed[index].queue) == 0 {
			continue
		}
		first := changed[index].queue[0]
		if slices.ContainsFunc(first.locks, func(other *lock) bool { return other.hasEarlierWaiter(first) }) {
			continue
		}
		m.beginRequest(first.command.timeMillis)
		result, isBlocked := m.tryCommand(&first.command, first)
		if !isBlocked {
			m.finishWaiter(first, result)
			changed = append(changed, first.locks...)
		}
		if result.Status == StatusExpiring {
			m.refuseWaiters(first.appendSuccessorSequences(nil), StatusConflict)
		}
	}
}

// resumeAllWaiters continues the commands that an earlier entry left for lack of output space.
func (m *Machine) resumeAllWaiters() {
	var changed []*lock
	for _, sequence := range m.waiters.listSequences() {
		if queued := m.waiters.bySequence[sequence]; queued.locks[0].queue[0] == queued {
			changed = append(changed, queued.locks[0])
		}
	}
	m.resumeWaiters(changed)
}

func (m *Machine) cancelWaiter(sequence uint64) { m.refuseWaiters([]uint64{sequence}, StatusConflict) }

// refuseInheritedWaiters ends the waiters of earlier terms. Their former leader reports their results,
// possibly before the current one has applied them. After a `shard recover`, lost entries may also
// have refused them already.
func (m *Machine) refuseInheritedWaiters() {
	m.refuseWaiters(slices.DeleteFunc(m.waiters.listSequences(), func(sequence uint64) bool {
		return m.exec.term <= m.waiters.bySequence[sequence].term
	}), StatusConflict)
}

// refuseWaiters ends the waiters with sequences, and their successors, without running them.
func (m *Machine) refuseWaiters(sequences []uint64, status Status) {
	var changed []*lock
	for index := 0; index < len(sequences); index++ {
		refused := m.waiters.bySequence[sequences[index]]
		if refused == nil {
			continue
		}
		m.finishWaiter(refused, Result{Status: status})
		if action := &refused.command.action; action.Kind == ActionPrepare || action.Kind == ActionWrite {
			m.votes.storeRefusal(action)
		}
		sequences = refused.appendSuccessorSequences(sequences)
		changed = append(changed, refused.locks...)
	}
	m.resumeWaiters(changed)
}
