package pace

import (
	"container/list"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// ErrOverloaded means that a write was refused before it had any effect.
var ErrOverloaded = errors.New("the shard has more writes in progress than it can serve in time")

// gateClock measures the time during which the apply gate was open. Delays and timeouts of admission
// use it, so that a barrier causes no refusal.
type gateClock struct {
	origin time.Time
	// state is the total closed time while the gate is open, and -1 minus the reading while it is closed.
	state atomic.Int64
	// holdCount is the number of times that the gate has closed.
	holdCount atomic.Uint32
	// backlogEnd is the reading until which the writes of the last hold may still be queued.
	backlogEnd atomic.Int64
	// closeTime is relative to origin.
	closeTime atomic.Int64
}

// read also reports whether a hold, or its backlog, may be delaying writes.
func (c *gateClock) read() (now time.Duration, isHolding bool) {
	state := time.Duration(c.state.Load())
	if state < 0 {
		return -1 - state, true
	}
	now = time.Since(c.origin) - state
	return now, int64(now) < c.backlogEnd.Load()
}

// SetGateClosed records that the apply gate has closed or opened. Repeated calls change nothing.
func (p *Pacer) SetGateClosed(isClosed bool) {
	if p == nil {
		return
	}
	state, elapsed := p.gate.state.Load(), int64(time.Since(p.gate.origin))
	switch {
	case isClosed && state >= 0:
		p.gate.holdCount.Add(1)
		p.gate.closeTime.Store(elapsed)
		p.gate.state.CompareAndSwap(state, -1-(elapsed-state))
	case !isClosed && state < 0:
		reading := -1 - state
		p.gate.backlogEnd.Store(reading + elapsed - p.gate.closeTime.Load())
		p.gate.state.CompareAndSwap(state, elapsed-reading)
	}
}

// groupAdmission is the runtime of one group's concurrencyLimit.
type groupAdmission struct {
	pacer *Pacer
	mutex sync.Mutex
	limit concurrencyLimit
	// waiters has a chan Admission for each blocked call of AdmitWrite, oldest first.
	waiters list.List
}

// Admission is one admitted write. Finish does nothing for the zero value.
type Admission struct {
	group     *groupAdmission
	startTime time.Duration
	holdCount uint32
}

// AdmitWrite admits one batch of plain writes before its first log entry. If group has
// its limit of writes in progress, it waits up to maxWait and then returns ErrOverloaded. The caller
// calls Finish once, when it has the reply.
func (p *Pacer) AdmitWrite(group base.GroupID, maxWait time.Duration) (Admission, error) {
	admission, isAdmitted := p.TryAdmitWrite(group)
	if isAdmitted {
		return admission, nil
	}
	if maxWait <= 0 {
		refusedWritesCounter.Inc()
		return Admission{}, ErrOverloaded
	}
	g, granted := p.getGroupAdmission(group), make(chan Admission, 1)
	g.mutex.Lock()
	element := g.waiters.PushBack(granted)
	g.admitWaitersLocked() // A write may have finished since TryAdmitWrite.
	g.mutex.Unlock()
	select {
	case admission = <-granted:
		return admission, nil
	case <-time.After(maxWait):
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(granted) > 0 {
		return <-granted, nil
	}
	g.waiters.Remove(element)
	refusedWritesCounter.Inc()
	return Admission{}, ErrOverloaded
}

// TryAdmitWrite is AdmitWrite without waiting. A failure does not count as a refusal.
func (p *Pacer) TryAdmitWrite(group base.GroupID) (Admission, bool) {
	if p == nil {
		return Admission{}, true
	}
	g := p.getGroupAdmission(group)
	now, isHolding := p.gate.read()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isHolding && !g.limit.isOverloaded(now) {
		return Admission{}, true // It does not count toward the limit.
	}
	if g.waiters.Len() > 0 || !g.limit.tryStart(now) {
		return Admission{}, false
	}
	return Admission{group: g, startTime: now, holdCount: p.gate.holdCount.Load()}, true
}

func (g *groupAdmission) admitWaitersLocked() {
	for gate := &g.pacer.gate; g.waiters.Len() > 0; {
		now, _ := gate.read()
		if !g.limit.tryStart(now) {
			return
		}
		g.waiters.Remove(g.waiters.Front()).(chan Admission) <- Admission{group: g, startTime: now, holdCount: gate.holdCount.Load()}
	}
}

func (p *Pacer) getGroupAdmission(group base.GroupID) *groupAdmission {
	// The generations of a shard share its limit, so the table does not grow with restores.
	slot := &p.shards[group.Shard()%base.SlotCount]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, &groupAdmission{pacer: p, limit: newConcurrencyLimit()})
	}
	return slot.Load()
}

// Finish ends the write, whatever its outcome. It does not block.
func (a Admission) Finish() {
	if a.group == nil {
		return
	}
	g, gate := a.group, &a.group.pacer.gate
	if gate.holdCount.Load() != a.holdCount {
		a.Cancel() // Replication continues behind the gate, so the measured delay would be too low.
		return
	}
	now, _ := gate.read()
	g.mutex.Lock()
	g.limit.finish()
	g.limit.observeDelay(a.startTime, now)
	g.admitWaitersLocked()
	g.mutex.Unlock()
	g.pacer.sampleWrite(now, now-a.startTime)
}

// Cancel replaces Finish for a write that was not started, and whose delay therefore means nothing.
func (a Admission) Cancel() {
	if g := a.group; g != nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.limit.finish()
		g.admitWaitersLocked()
	}
}
