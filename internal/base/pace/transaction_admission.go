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

const (
	// A transaction has a weight of 1 for every stepsPerWeight steps and every bytesPerWeight bytes.
	stepsPerWeight, bytesPerWeight = 4, 1 << 10
	// maxWeight is far below minBurstCount, so that a few transactions of any size cause no refusal of others.
	maxWeight = 256
	// minHeavyWeight is the weight from which a transaction of a stalled shard still counts. See Permit.MarkStalled.
	minHeavyWeight = 8
)

// ComputeTransactionWeight returns the number of transfers that cost about as much as a transaction with
// stepCount steps and byteCount bytes of arguments. It is at least 1.
func ComputeTransactionWeight(stepCount, byteCount int) int {
	return min(max(stepCount/stepsPerWeight+byteCount/bytesPerWeight, 1), maxWeight)
}

// transactionAdmission is the runtime of the node's transactionLimit.
type transactionAdmission struct {
	mutex sync.Mutex
	limit transactionLimit
}

// Permit is one admitted transaction. Its methods do nothing for nil, for the zero value, and after
// Finish or Cancel. They must not be called concurrently.
type Permit struct {
	pacer       *Pacer
	startTime   time.Duration
	weight      int
	holdCount   uint32
	isPipelined bool
	isStalled   bool
}

// AdmitTransaction admits one transaction before any work is done for it, or returns ErrOverloaded.
// weight is from ComputeTransactionWeight. isPipelined means that its connection has an earlier request in
// progress. It blocks only during the first 90 ms of a saturation, not counting barriers, and calls beforeWait first.
func (p *Pacer) AdmitTransaction(weight int, isPipelined bool, beforeWait func()) (Permit, error) {
	if p == nil {
		return Permit{}, nil
	}
	for a := &p.transactions; ; time.Sleep(permitPollInterval) {
		now, isHolding := p.gate.read()
		a.mutex.Lock()
		isExempt := a.limit.tryExempt(now, weight, isHolding)
		isBlocked := a.limit.isBlockedByStalled(weight)
		isCounted := !isExempt && !isBlocked && a.limit.tryStart(now, weight, isPipelined)
		mayWait := !isBlocked && a.limit.mayWait(now)
		a.mutex.Unlock()
		switch {
		case isExempt:
			return Permit{}, nil
		case isCounted:
			return Permit{pacer: p, startTime: now, weight: weight, holdCount: p.gate.holdCount.Load(), isPipelined: isPipelined}, nil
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
	p.releaseWeight(&a.limit)
	if isDecided || !p.isStalled {
		a.limit.observeDelay(now, delay, p.weight, isDecided)
	}
	a.mutex.Unlock()
	if isDecided && !hasMetBarrier && !p.isStalled {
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
	p.releaseWeight(&a.limit)
}

// MarkStalled keeps a transaction whose shard does not answer from causing the refusal of light ones. A heavy one still
// counts against other heavy ones until Finish, because a backlog of those also leaves their shards silent.
func (p *Permit) MarkStalled() {
	if p == nil || p.pacer == nil || p.isStalled {
		return
	}
	if p.weight < minHeavyWeight {
		p.Cancel()
		return
	}
	a := &p.pacer.transactions
	a.mutex.Lock()
	defer a.mutex.Unlock()
	p.releaseWeight(&a.limit)
	p.isStalled = true
	a.limit.stalledCount += p.weight
}

func (p *Permit) releaseWeight(limit *transactionLimit) {
	if p.isStalled {
		limit.stalledCount -= p.weight
	} else {
		limit.finish(p.weight, p.isPipelined)
	}
}
