package storage

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// scanStallTimeout is the time without a release after which one waiting scan exceeds the limit. That
// prevents a deadlock if the visitor of a running scan waits for another scan.
const scanStallTimeout = 2 * time.Second

// scanMemory bounds the blocks that concurrent scans of large values hold.
type scanMemory struct {
	account *memory.Account
	// progressCount counts releases, and reservations above the limit.
	progressCount atomic.Uint64
}

// SkipScanQueue makes the scans of reader, the argument of a Group.View callback, run without a memory
// reservation. It is for event loops, which run one scan at a time and must not wait behind clients.
func SkipScanQueue(reader Reader) {
	if state, isView := reader.(*view); isView {
		state.skipsScanQueue = true
	}
}

// reserveBytes blocks until byteCount bytes are reserved. They exceed the limit after a stall, or once ctx has ended.
func (s *scanMemory) reserveBytes(ctx context.Context, byteCount int64) {
	if s.account.TryReserveBytes(byteCount) {
		memory.WaitForCollection(byteCount)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		s.waitForStall(ctx)
	}()
	if s.account.ReserveBytes(ctx, byteCount) != nil {
		s.account.ChargeBytes(byteCount)
	}
}

// waitForStall returns when ctx ends, or to one of its callers after scanStallTimeout without progress.
func (s *scanMemory) waitForStall(ctx context.Context) {
	for {
		count := s.progressCount.Load()
		if syncutil.Sleep(ctx, scanStallTimeout) != nil || s.progressCount.CompareAndSwap(count, count+1) {
			return
		}
	}
}

func (s *scanMemory) releaseBytes(byteCount int64) {
	if byteCount > 0 {
		s.progressCount.Add(1)
		s.account.ReleaseBytes(byteCount)
	}
}
