package kv

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// The bounds of one view of a background scan, so that none pins old data for long.
const (
	maxChunkCount = 2048
	maxChunkBytes = 4 << 20
	// sweepIdleFactor keeps the scanning of live records under 5% of one core and of the disk's time.
	sweepIdleFactor = 19
)

// ScanBudget bounds the work of one chunk of a scan, and paces a background scan.
type ScanBudget struct {
	recordCount, byteCount int
	startTime              time.Time
}

// Admit reports whether the chunk has room for a record of byteCount bytes, and counts it.
func (b *ScanBudget) Admit(byteCount int) bool {
	if b.recordCount == 0 {
		b.startTime = time.Now()
	}
	if b.recordCount >= maxChunkCount || b.byteCount >= maxChunkBytes {
		return false
	}
	b.recordCount, b.byteCount = b.recordCount+1, b.byteCount+byteCount
	return true
}

// Pace sleeps in proportion to the time that the chunk took. Call it right after the chunk. It
// does not sleep if a quarter of the records have expired, so that reclaiming keeps up with writing.
func (b *ScanBudget) Pace(ctx context.Context, expiredCount int) error {
	if expiredCount*4 >= b.recordCount {
		return ctx.Err()
	}
	return syncutil.Sleep(ctx, min(time.Since(b.startTime)*sweepIdleFactor, time.Second))
}
