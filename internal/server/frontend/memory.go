package frontend

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// Each connection has a share of Config.Memory within which it never waits, so that small requests
// pass large ones. Beyond its share it reserves memory, in order of arrival, before it reads a
// request or takes the values of a reply. While a connection waits for memory, the server closes
// those that hold more than their share and whose clients have stalled.
const (
	minShareBytes, maxShareBytes = 4 << 10, 1 << 20
	// memoryTimeout is how long a request waits for memory before it is refused.
	memoryTimeout = 5 * time.Second
	// A client has stalled if it has neither sent nor received progressBytes within stallTimeout.
	stallTimeout  = time.Second
	progressBytes = 1 << 20

	errNoMemory = replyError("TRYAGAIN Not applied: other requests are using the clients' share of --memory")
)

// getShareBytes divides a quarter of the memory among the connections.
func (s *Server) getShareBytes() int {
	return int(min(max(s.Memory.GetLimitBytes()/4/max(s.connectionCount.Load(), 1), minShareBytes), maxShareBytes))
}

// usesMemoryFraction reports whether more than 1/divisor of the memory is in use.
func (s *Server) usesMemoryFraction(divisor int64) bool {
	return s.Memory.GetUsedBytes() > s.Memory.GetLimitBytes()/divisor
}

func (c *connection) getFreeShare() int { return c.server.getShareBytes() - int(c.memoryBytes.Load()) }

// addMemory charges byteCount bytes without waiting, or releases them if byteCount is negative.
func (c *connection) addMemory(byteCount int) {
	if byteCount == 0 {
		return
	}
	c.memoryBytes.Add(int64(byteCount))
	if byteCount > 0 {
		c.server.Memory.ChargeBytes(int64(byteCount))
	} else {
		c.server.Memory.ReleaseBytes(int64(-byteCount))
	}
}

func (c *connection) tryReserveMemory(byteCount int) bool {
	switch {
	case byteCount <= max(c.getFreeShare(), 0):
		c.addMemory(byteCount)
	case c.server.Memory.TryReserveBytes(int64(byteCount)):
		c.memoryBytes.Add(int64(byteCount))
	default:
		return false
	}
	return true
}

// reserveMemory returns errNoMemory after memoryTimeout.
func (c *connection) reserveMemory(byteCount int) error {
	if c.isAborted.Load() {
		return errNoMemory
	}
	if c.tryReserveMemory(byteCount) {
		return nil
	}
	err := c.waitForMemory(func(ctx context.Context) error { return c.server.Memory.ReserveBytes(ctx, int64(byteCount)) })
	if err == nil {
		c.memoryBytes.Add(int64(byteCount))
	}
	return err
}

// waitForMemory calls wait, and has stalled connections closed until it returns.
func (c *connection) waitForMemory(wait func(context.Context) error) error {
	c.pipeline.flush()
	ctx, cancel := context.WithTimeout(c.ctx, memoryTimeout)
	defer cancel()
	c.server.memoryWaiterCount.Add(1)
	defer c.server.memoryWaiterCount.Add(-1)
	c.server.scheduleEviction()
	if wait(ctx) != nil {
		return errNoMemory
	}
	return nil
}

// inputMemory is the memory of a connection's reader: its buffer, an open MULTI, and its orderTracker.
type inputMemory struct {
	reservedBytes int
	// hasNewRequest is set if a request was completed since the last reservation.
	hasNewRequest bool
	// hasOverdraft is set while the connection holds Server.overdraft.
	hasOverdraft bool
}

// reserveInput precedes each socket read. It reserves what the incomplete request or MULTI will
// take, including its copy in a log command.
func (c *connection) reserveInput() error {
	input := &c.input
	c.releaseIdleMemory()
	multiBytes, trackedBytes := c.multi.getMemoryBytes(), c.order.getMemoryBytes()
	heldBytes := c.reader.GetMemoryBytes() + multiBytes + trackedBytes
	neededBytes := max(c.reader.GetMemoryBytes(), 2*c.reader.GetAnnouncedBytes()) + 2*multiBytes + trackedBytes
	keptBytes := min(max(input.reservedBytes, heldBytes), neededBytes)
	if input.hasNewRequest && !c.multi.isOpen { // The next request queues behind those of other connections.
		keptBytes = heldBytes
		c.returnOverdraft()
	}
	c.addMemory(keptBytes - input.reservedBytes)
	input.reservedBytes, input.hasNewRequest = keptBytes, false
	err := c.growInput(neededBytes - keptBytes)
	if err == nil {
		input.reservedBytes = neededBytes
	}
	return err
}

// releaseCopyReservation releases what reserveInput took for the copies of requests that the pipeline
// has been charged for since.
func (c *connection) releaseCopyReservation() {
	keptBytes := min(c.input.reservedBytes, c.reader.GetMemoryBytes()+2*c.multi.getMemoryBytes()+c.order.getMemoryBytes())
	c.addMemory(keptBytes - c.input.reservedBytes)
	c.input.reservedBytes = keptBytes
}

// growInput reserves byteCount more bytes. Connections that each hold a part of a large request
// would wait for each other, so they exceed the limit instead, one at a time.
func (c *connection) growInput(byteCount int) error {
	switch {
	case c.input.hasOverdraft:
	case c.tryReserveMemory(byteCount):
		return nil
	case c.input.reservedBytes <= c.server.getShareBytes():
		return c.reserveMemory(byteCount)
	default:
		if err := c.waitForMemory(func(ctx context.Context) error { return c.server.overdraft.Acquire(ctx, 1) }); err != nil {
			return err
		}
		c.input.hasOverdraft = true
	}
	c.addMemory(byteCount)
	return nil
}

func (c *connection) returnOverdraft() {
	if c.input.hasOverdraft {
		c.waitForAllCalls()
		c.server.overdraft.Release(1)
		c.input.hasOverdraft = false
	}
}

// releaseIdleMemory keeps the buffers of all idle connections within a quarter of the memory.
func (c *connection) releaseIdleMemory() {
	c.releaseSpareCalls()
	isMemoryLow := c.server.usesMemoryFraction(4)
	c.reader.ShrinkBuffers(isMemoryLow)
	if trackedBytes := c.order.getMemoryBytes(); isMemoryLow && trackedBytes > c.server.getShareBytes() {
		c.waitForAllCalls()
		c.order = orderTracker{}
	}
}

// stallTimer records since when a goroutine has been blocked by its client.
type stallTimer struct {
	// startNanos is a reading of Server.getUptime, or 0 while the timer is stopped.
	startNanos atomic.Int64
}

func (t *stallTimer) start(uptime time.Duration) { t.startNanos.Store(max(int64(uptime), 1)) }
func (t *stallTimer) stop()                      { t.startNanos.Store(0) }

func (t *stallTimer) hasExpired(uptime time.Duration) bool {
	start := time.Duration(t.startNanos.Load())
	return start != 0 && uptime-start >= stallTimeout
}

func (s *Server) scheduleEviction() {
	if s.isEvictionScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(stallTimeout/4, func() {
			s.evictStalledConnections()
			s.isEvictionScheduled.Store(false)
			if s.memoryWaiterCount.Load() > 0 {
				s.scheduleEviction()
			}
		})
	}
}

// evictStalledConnections closes stalled connections, largest first, until half of the memory is
// free, which admits any reservation.
func (s *Server) evictStalledConnections() {
	type candidate struct {
		connection *connection
		byteCount  int64
	}
	var candidates []candidate
	var totalBytes int64
	uptime, shareBytes := s.getUptime(), int64(s.getShareBytes())
	for _, connection := range s.listConnections() {
		if connection.isAborted.Load() {
			continue
		}
		byteCount := connection.memoryBytes.Load()
		totalBytes += byteCount
		if byteCount > shareBytes && (connection.readStall.hasExpired(uptime) || connection.writeStall.hasExpired(uptime)) {
			candidates = append(candidates, candidate{connection, byteCount})
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.byteCount, left.byteCount) })
	for _, largest := range candidates {
		if totalBytes <= s.Memory.GetLimitBytes()/2 || s.memoryWaiterCount.Load() == 0 {
			return
		}
		s.Logger.Warn("closing a stalled client connection, because others are waiting for its memory",
			"client", largest.connection.socket.RemoteAddr(), "connection_bytes", largest.byteCount, "limit_bytes", s.Memory.GetLimitBytes())
		countDisconnect(reasonMemoryLimit)
		largest.connection.abort()
		totalBytes -= largest.byteCount
	}
}
