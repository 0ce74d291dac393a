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
	// maxScanDelay bounds the pacing of one command, and so the delay of a request that arrives meanwhile.
	maxScanDelay = 50 * time.Millisecond
	// multiplexingRetention is how long a connection is not paced after it has carried another request beside a scan.
	multiplexingRetention = time.Second
)

// scanDebt is the work of a connection's scans that the pacer has not granted yet.
type scanDebt struct {
	byteCount  int
	updateTime time.Time
	// commandCount is that of the session at its last scan.
	commandCount int64
	// multiplexingEndTime is multiplexingRetention after a scan last had other requests before or behind it.
	multiplexingEndTime time.Time
}

// waitForScanTurn precedes each page of a scan. A connection that sends only scans, one at a time, is background work: such
// connections take turns, at the highest rate that leaves the latency of writes within its budget. Replies are
// in order, so a wait on any other connection would delay its reads and writes too.
func (c *connection) waitForScanTurn() error {
	debt := &c.submitter.scanDebt
	now := time.Now()
	if debt.commandCount > 0 && c.commandCount > debt.commandCount+1 || c.reader.GetUnparsedBytes() > 0 {
		debt.multiplexingEndTime = now.Add(multiplexingRetention)
	}
	freeBytes := min(now.Sub(debt.updateTime).Seconds(), 1) * freeScanBytesPerSecond
	debt.byteCount, debt.updateTime, debt.commandCount = max(debt.byteCount-int(freeBytes), 0), now, c.commandCount
	debt.byteCount += scanBytesPerPage
	if now.Before(debt.multiplexingEndTime) {
		debt.byteCount = 0
	}
	if debt.byteCount < maxScanDebtBytes {
		return nil
	}
	c.submitBatch()
	err := c.server.pacer.WaitForBytesWithin(c.ctx, pace.PriorityClientScan, debt.byteCount, maxScanDelay-now.Sub(c.arrivalTime))
	debt.byteCount, debt.updateTime = 0, time.Now()
	c.admission.resume()
	return err
}
