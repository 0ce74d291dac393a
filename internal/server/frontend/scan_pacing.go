package frontend

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

const (
	// scanBytesPerKey is the amount of background work that takes as much CPU time as visiting one key.
	scanBytesPerKey = 256
	// scanBytesPerPage is the same for the iterator and the quorum check of one page.
	scanBytesPerPage = 32 * scanBytesPerKey
	// The scans of a connection are not paced up to freeScanBytesPerSecond, with bursts of maxScanDebtBytes.
	freeScanBytesPerSecond = 10_000 * scanBytesPerKey
	maxScanDebtBytes       = 256 << 10
)

// scanDebt is the work of a connection's scans that the pacer has not granted yet.
type scanDebt struct {
	byteCount  int
	updateTime time.Time
}

// waitForScanTurn precedes each page of a scan. A connection that keeps scanning is background work: such
// connections take turns, at the highest rate that leaves the latency of writes within its budget.
func (c *connection) waitForScanTurn() error {
	debt := &c.submitter.scanDebt
	now := time.Now()
	freeBytes := min(now.Sub(debt.updateTime).Seconds(), 1) * freeScanBytesPerSecond
	debt.byteCount, debt.updateTime = max(debt.byteCount-int(freeBytes), 0), now
	debt.byteCount += scanBytesPerPage
	if debt.byteCount < maxScanDebtBytes {
		return nil
	}
	c.submitBatch()
	err := c.server.pacer.WaitForBytes(c.ctx, pace.PriorityClientScan, debt.byteCount)
	debt.byteCount, debt.updateTime = 0, time.Now()
	c.admission.resume()
	return err
}
