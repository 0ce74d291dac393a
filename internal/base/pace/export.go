package pace

import (
	"context"
	"time"
)

const (
	// The latency that an export adds grows with its rate from the first byte, by less than the
	// controller can tell from noise (journal/background-pacing.md). Only a large export needs a high
	// rate, so the limit starts at initialExportRate and grows by the bytes done so far per
	// exportRampSeconds. It doubles every 10 s.
	initialExportRate = 4 << 20
	exportRampSeconds = 15
	// uploadRateFactor lets an upload catch up with the export that feeds it.
	uploadRateFactor = 1.5
)

// ExportPacer adds a slow start to the node's limit, for one export. A nil *ExportPacer is unpaced.
type ExportPacer struct {
	pacer *Pacer
	// The pacer's mutex guards the remaining fields.
	doneBytes     float64
	work, uploads queue
}

// NewExportPacer returns the pacer of a new export.
func (p *Pacer) NewExportPacer() *ExportPacer {
	if p == nil {
		return nil
	}
	return &ExportPacer{pacer: p}
}

// Wait is Pacer.Wait with the slow start, which does not apply while the node takes no writes.
func (e *ExportPacer) Wait(ctx context.Context, byteCount int) error {
	if e == nil {
		return ctx.Err()
	}
	now := time.Now()
	delay := e.pacer.reserve(now, transferQueue, byteCount)
	e.pacer.mutex.Lock()
	delay = max(delay, e.work.reserve(now, byteCount, e.getRampRate()))
	e.doneBytes += float64(byteCount)
	e.pacer.mutex.Unlock()
	return sleepOrYield(ctx, delay)
}

// WaitForUpload paces the sending of bytes that have passed Wait and were then buffered.
func (e *ExportPacer) WaitForUpload(ctx context.Context, byteCount int) error {
	if e == nil {
		return ctx.Err()
	}
	e.pacer.mutex.Lock()
	delay := e.uploads.reserve(time.Now(), byteCount, uploadRateFactor*min(e.getRampRate(), e.pacer.controller.rate))
	e.pacer.mutex.Unlock()
	return sleepOrYield(ctx, delay)
}

func (e *ExportPacer) getRampRate() float64 {
	if e.pacer.controller.isIdle {
		return maxRate
	}
	return initialExportRate + e.doneBytes/exportRampSeconds
}
