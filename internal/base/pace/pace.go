// Package pace is a node's load controller. From measured delays it decides which writes to admit, and
// how fast background work (replica transfer, backup, flush, compaction and scrub) may run.
package pace

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// maxCredit bounds the unused time that a caller may spend later, and so the size of a burst. It
// exceeds the timer resolution, so that oversleeping does not reduce the rate.
const maxCredit = 2 * time.Millisecond

// Priority is a class of background work.
type Priority int

const (
	// PriorityRedundancy is for rebuilding, moving and restoring replicas.
	PriorityRedundancy Priority = iota
	// PriorityChanges is for the uploads that a recovery point or a snapshot waits for.
	PriorityChanges
	// PriorityMaintenance is for flushes and compactions.
	PriorityMaintenance
	// PriorityBulk is for whole copies and scans that something waits for.
	PriorityBulk
	// PriorityClientScan is for the connections that keep scanning keys.
	PriorityClientScan
	// PriorityScrub is for work that nothing waits for.
	PriorityScrub
	priorityCount
)

// The priorities that have work divide the rate by weight. Each gets at least its fraction of the
// floor, so that all work ends.
var shares = [priorityCount]struct{ weight, floorFraction float64 }{
	PriorityRedundancy:  {32, 1},
	PriorityChanges:     {16, 1},
	PriorityMaintenance: {6, 0.5},
	PriorityBulk:        {8, 1},
	PriorityClientScan:  {8, 1},
	PriorityScrub:       {1, 0.25},
}

var (
	rateGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_background_rate_limit_bytes_per_second",
		Help: "Current limit on background I/O.",
	})
	bytesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_background_bytes_total",
		Help: "Bytes of paced background work.",
	})
)

// Options configures a Pacer. The zero value selects the defaults.
type Options struct {
	// FloorBytesPerSecond is the lowest limit, which guarantees that background work ends. The
	// default is 16 MiB/s.
	FloorBytesPerSecond float64
}

// Pacer is the load controller of one node. A nil *Pacer limits nothing.
type Pacer struct {
	mutex      sync.Mutex
	controller controller
	queues     [priorityCount]queue
	admission  *AdmissionController
}

// New returns a pacer. It starts no goroutine.
func New(options Options) *Pacer {
	if options.FloorBytesPerSecond <= 0 {
		options.FloorBytesPerSecond = 16 << 20
	}
	p := &Pacer{controller: newController(options.FloorBytesPerSecond)}
	p.admission = newAdmissionController(p.observeWrite)
	return p
}

// GetAdmission returns the node's controller of writes, or nil for a nil Pacer.
func (p *Pacer) GetAdmission() *AdmissionController {
	if p == nil {
		return nil
	}
	return p.admission
}

// SetGateClosed records that the apply gate has closed or opened, so that the hold does not count as
// overload. Repeated calls change nothing.
func (p *Pacer) SetGateClosed(isClosed bool) {
	if p != nil {
		p.admission.setGateClosed(isClosed)
	}
}

// ObserveSync records the duration of one foreground log sync.
func (p *Pacer) ObserveSync(duration time.Duration) {
	if p == nil {
		return
	}
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.observeSync(now, duration)
}

func (p *Pacer) observeWrite(delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.observeWrite(time.Now(), delay)
}

// WaitForBytes blocks until the caller may process byteCount bytes, or until ctx ends. It always yields
// the processor. Callers pass about 256 KiB at a time, which bounds bursts of both I/O and CPU.
func (p *Pacer) WaitForBytes(ctx context.Context, priority Priority, byteCount int) error {
	if p == nil {
		return ctx.Err()
	}
	return sleepOrYield(ctx, p.reserve(time.Now(), priority, byteCount))
}

// WaitForBytesWithin is WaitForBytes for work that a client waits for. It returns after at most timeout, and
// forgives the bytes of priority that are not paid for by then.
func (p *Pacer) WaitForBytesWithin(ctx context.Context, priority Priority, byteCount int, timeout time.Duration) error {
	if p == nil {
		return ctx.Err()
	}
	now := time.Now()
	delay := p.reserve(now, priority, byteCount)
	if delay > timeout {
		p.mutex.Lock()
		p.queues[priority].nextStart = p.queues[priority].nextStart.Add(max(timeout, 0) - delay)
		p.mutex.Unlock()
	}
	return sleepOrYield(ctx, min(delay, timeout))
}

func sleepOrYield(ctx context.Context, delay time.Duration) error {
	if delay <= 0 {
		runtime.Gosched()
		return ctx.Err()
	}
	return syncutil.Sleep(ctx, delay)
}

// reserve grants byteCount bytes and returns the delay after which the caller may use them.
func (p *Pacer) reserve(now time.Time, priority Priority, byteCount int) time.Duration {
	bytesCounter.Add(float64(byteCount))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rate := p.controller.observeBackground(now, byteCount)
	rateGauge.Set(rate)
	var totalWeight float64
	for other := range priorityCount {
		if other == priority || now.Sub(p.queues[other].nextStart) < adjustmentInterval/4 {
			totalWeight += shares[other].weight
		}
	}
	share := shares[priority]
	return p.queues[priority].reserve(now, byteCount, max(rate*share.weight/totalWeight, p.controller.floor*share.floorFraction))
}

// queue spaces grants by their sizes. nextStart is the time at which all of them are paid for.
type queue struct{ nextStart time.Time }

func (q *queue) reserve(now time.Time, byteCount int, bytesPerSecond float64) time.Duration {
	if earliest := now.Add(-maxCredit); q.nextStart.Before(earliest) {
		q.nextStart = earliest
	}
	delay := q.nextStart.Sub(now)
	q.nextStart = q.nextStart.Add(time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second)))
	return delay
}
