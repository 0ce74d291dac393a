package pace

import (
	"sync"
	"time"
)

// permitPollInterval is the period at which a waiting transaction tries again. Waits occur only at the
// start of a saturation, so they need no queue.
const permitPollInterval = 2 * time.Millisecond

// maxBulkLoadCount is two full pipelines of the default depth.
const maxBulkLoadCount = 4096

// transactionAdmission is the runtime of the node's transactionLimit.
type transactionAdmission struct {
	mutex sync.Mutex
	limit transactionLimit
}

// Permit is one admitted transaction. Its methods do nothing for nil, for the zero value, and after the
// first call. They must not be called concurrently.
type Permit struct {
	pacer       *Pacer
	startTime   time.Duration
	holdCount   uint32
	isPipelined bool
}

// AdmitTransaction admits one transaction before any work is done for it, or returns ErrOverloaded.
// isPipelined means that its connection has an earlier request in progress. It blocks only during the
// first 90 ms of a saturation, not counting barriers, and calls beforeWait first.
func (p *Pacer) AdmitTransaction(isPipelined bool, beforeWait func()) (Permit, error) {
	if p == nil {
		return Permit{}, nil
	}
	for a := &p.transactions; ; time.Sleep(permitPollInterval) {
		now, isHolding := p.gate.read()
		a.mutex.Lock()
		isExempt := isHolding && !a.limit.isOverloaded(now)
		isCounted := !isExempt && a.limit.tryStart(now, isPipelined)
		mayWait := a.limit.mayWait(now)
		a.mutex.Unlock()
		switch {
		case isExempt:
			return Permit{}, nil
		case isCounted:
			return Permit{pacer: p, startTime: now, holdCount: p.gate.holdCount.Load(), isPipelined: isPipelined}, nil
		case !mayWait:
			refusedWritesCounter.Inc()
			return Permit{}, ErrOverloaded
		}
		beforeWait()
	}
}

// ObserveFullPipeline records that a connection with transactions is no longer read, so that its backlog
// is invisible to AdmitTransaction. Up to two such connections are a bulk load, and are only slowed down.
func (p *Pacer) ObserveFullPipeline() {
	if p == nil {
		return
	}
	now, isHolding := p.gate.read()
	a := &p.transactions
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !isHolding && a.limit.activeCount > maxBulkLoadCount {
		a.limit.extendSaturation(now)
	}
}

// Finish ends the transaction. isDecided means that it has committed, or failed a guard.
func (p *Permit) Finish(isDecided bool) {
	if p == nil || p.pacer == nil {
		return
	}
	pacer, a := p.pacer, &p.pacer.transactions
	p.pacer = nil
	now, _ := pacer.gate.read()
	wallTime := time.Duration(time.Now().UnixNano())
	delay, hasMetBarrier := now-p.startTime, pacer.gate.holdCount.Load() != p.holdCount
	a.mutex.Lock()
	if hasMetBarrier {
		delay = max(delay, a.limit.lastDelay) // Replication continues behind the gate, while its clock stands still.
	}
	a.limit.wallTime = wallTime
	a.limit.finish(p.isPipelined)
	a.limit.observeDelay(now, delay, isDecided)
	a.mutex.Unlock()
	if isDecided && !hasMetBarrier {
		pacer.sampleWrite(now, delay)
	}
}

// Cancel replaces Finish for a transaction that was not started, or that waits without causing work.
func (p *Permit) Cancel() {
	if p == nil || p.pacer == nil {
		return
	}
	a := &p.pacer.transactions
	p.pacer = nil
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.limit.finish(p.isPipelined)
}
