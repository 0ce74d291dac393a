// Package pace limits a node's background work (export, flush, compaction, replica transfer and
// deletion) to a rate at which the latency of its foreground log syncs stays near the quiet level.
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

// Transfers and engine maintenance wait in separate queues. In one queue, a flush and three
// compactions would leave an export a small fraction of the floor.
const (
	transferQueue = iota
	maintenanceQueue
)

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

// Pacer is shared by all background work of one node. A nil *Pacer is unpaced.
type Pacer struct {
	mutex      sync.Mutex
	controller controller
	queues     [2]queue
}

// New returns a pacer. It starts no goroutine.
func New(options Options) *Pacer {
	if options.FloorBytesPerSecond <= 0 {
		options.FloorBytesPerSecond = 16 << 20
	}
	return &Pacer{controller: newController(options.FloorBytesPerSecond)}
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

// Wait blocks until the caller may process byteCount bytes, or until ctx ends. It always yields the
// processor. Callers pass about 256 KiB at a time, which bounds bursts of both I/O and CPU.
func (p *Pacer) Wait(ctx context.Context, byteCount int) error {
	return p.waitInQueue(ctx, transferQueue, byteCount)
}

// WaitForMaintenance is Wait for flushes and compactions.
func (p *Pacer) WaitForMaintenance(ctx context.Context, byteCount int) error {
	return p.waitInQueue(ctx, maintenanceQueue, byteCount)
}

func (p *Pacer) waitInQueue(ctx context.Context, queueIndex, byteCount int) error {
	if p == nil {
		return ctx.Err()
	}
	return sleepOrYield(ctx, p.reserve(time.Now(), queueIndex, byteCount))
}

func sleepOrYield(ctx context.Context, delay time.Duration) error {
	if delay <= 0 {
		runtime.Gosched()
		return ctx.Err()
	}
	return syncutil.Sleep(ctx, delay)
}

// reserve grants byteCount bytes and returns the delay after which the caller may use them.
func (p *Pacer) reserve(now time.Time, queueIndex, byteCount int) time.Duration {
	bytesCounter.Add(float64(byteCount))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rate := p.controller.observeBackground(now, byteCount)
	rateGauge.Set(rate)
	if isShared := now.Sub(p.queues[1-queueIndex].nextStart) < windowDuration; isShared && queueIndex == transferQueue {
		rate = max(rate/2, p.controller.floor)
	} else if isShared {
		rate /= 2
	}
	return p.queues[queueIndex].reserve(now, byteCount, rate)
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
