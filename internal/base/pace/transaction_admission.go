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
	// maxWeight lets several transactions of any size run at once.
	maxWeight = 256
	// minHeavyWeight is the weight from which transactions have a limit of their own, so that they cause no refusal of transfers.
	minHeavyWeight = 8
	// heavyWaitTimeout replaces saturationWaitTimeout for pipelined heavy transactions, of which two short pipelines fill the limit.
	heavyWaitTimeout = time.Second
)

// ComputeTransactionWeight returns the number of transfers that cost about as much as a transaction with
// stepCount steps and byteCount bytes of arguments. It is at least 1.
func ComputeTransactionWeight(stepCount, byteCount int) int {
	return min(max(stepCount/stepsPerWeight+byteCount/bytesPerWeight, 1), maxWeight)
}

// transactionAdmission is the runtime of one transactionLimit of the node.
type transactionAdmission struct {
	mutex sync.Mutex
	limit transactionLimit
}

func (p *Pacer) getTransactionAdmission(weight int) *transactionAdmission {
	if weight >= minHeavyWeight {
		return &p.heavyTransactions
	}
	return &p.transactions
}

// Permit is one admitted transaction. Its methods do nothing for nil, for the zero value, and after
// Finish or Cancel. They must not be called concurrently.
type Permit struct {
	pacer       *Pacer
	startTime   time.Duration
	weight      int
	holdCount   uint32
	isPipelined bool
}

// AdmitTransaction admits one transaction before any work is done for it, or returns ErrOverloaded.
// weight is from ComputeTransactionWeight. isPipelined means that its connection has an earlier request in
// progress. It blocks only during the first 90 ms of a saturation, or heavyWaitTimeout, not counting barriers,
// and calls beforeWait first.
func (p *Pacer) AdmitTransaction(weight int, isPipelined bool, beforeWait func()) (Permit, error) {
	if p == nil {
		return Permit{}, nil
	}
	for a := p.getTransactionAdmission(weight); ; time.Sleep(permitPollInterval) {
		now, isHolding := p.gate.read()
		a.mutex.Lock()
		isExempt := a.limit.tryExempt(now, weight, isHolding)
		isCounted := !isExempt && a.limit.tryStart(now, weight, isPipelined)
		mayWait := a.limit.mayWait(now) || isPipelined && weight >= minHeavyWeight && now-a.limit.saturation.startTime < heavyWaitTimeout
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
	for _, a := range [...]*transactionAdmission{&p.transactions, &p.heavyTransactions} {
		a.mutex.Lock()
		if !isHolding && a.limit.activeCount > maxBulkLoadCount {
			a.limit.extendSaturation(now)
		}
		a.mutex.Unlock()
	}
}

// Finish ends the transaction. isDecided means that it has committed, or failed a guard.
func (p *Permit) Finish(isDecided bool) {
	if p == nil || p.pacer == nil {
		return
	}
	pacer, a := p.pacer, p.pacer.getTransactionAdmission(p.weight)
	p.pacer = nil
	now, _ := pacer.gate.read()
	wallTime := time.Duration(time.Now().UnixNano())
	delay, hasMetBarrier := now-p.startTime, pacer.gate.holdCount.Load() != p.holdCount
	a.mutex.Lock()
	if hasMetBarrier {
		delay = max(delay, a.limit.lastDelay) // Replication continues behind the gate, while its clock stands still.
	}
	a.limit.wallTime = wallTime
	a.limit.finish(p.weight, p.isPipelined)
	a.limit.observeDelay(now, delay, p.weight, isDecided)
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
	a := p.pacer.getTransactionAdmission(p.weight)
	p.pacer = nil
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.limit.finish(p.weight, p.isPipelined)
}

// MarkStalled keeps a light transaction whose shard does not answer from causing the refusal of others. A heavy one
// still counts, because a backlog of those also leaves their shards silent.
func (p *Permit) MarkStalled() {
	if p != nil && p.weight < minHeavyWeight {
		p.Cancel()
	}
}
