package frontend

import (
	"cmp"
	"slices"
	"time"
)

// The memory of all connections is bounded in three steps:
//
//   - Above half of Limits.MemoryBytes, the server applies backpressure: queues are kept short, a
//     large request waits before it is read, and idle buffers are released.
//   - Above the limit, it closes the largest connections that have made no progress for stallTimeout.
//   - Above twice the limit, it closes the largest connections at once.
const (
	largeRequestBytes     = 256 << 10
	stallTimeout          = time.Second
	admissionTimeout      = 2 * time.Second
	admissionPollInterval = 5 * time.Millisecond
)

func (s *Server) hasMemoryPressure() bool { return s.memoryBytes.Load() > s.Limits.MemoryBytes/2 }

// addMemory changes the memory charged to connection.
func (s *Server) addMemory(connection *connection, byteCount int) {
	if byteCount == 0 {
		return
	}
	connection.memoryBytes.Add(int64(byteCount))
	memoryGauge.Add(float64(byteCount))
	if totalBytes := s.memoryBytes.Add(int64(byteCount)); totalBytes > s.Limits.MemoryBytes && byteCount > 0 {
		if totalBytes > 2*s.Limits.MemoryBytes {
			s.evictConnections(2*s.Limits.MemoryBytes, 0)
		}
		s.scheduleEviction()
	}
}

func (s *Server) scheduleEviction() {
	if s.isEvictionScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(stallTimeout/4, func() {
			s.evictConnections(s.Limits.MemoryBytes, stallTimeout)
			s.isEvictionScheduled.Store(false)
			if s.memoryBytes.Load() > s.Limits.MemoryBytes {
				s.scheduleEviction()
			}
		})
	}
}

// evictConnections closes connections, largest first, until the others use at most limitBytes. It
// spares those that are small, or have made progress within minStallDuration.
func (s *Server) evictConnections(limitBytes int64, minStallDuration time.Duration) {
	type candidate struct {
		connection *connection
		byteCount  int64
	}
	var candidates []candidate
	var totalBytes int64
	s.mutex.Lock()
	defer s.mutex.Unlock()
	uptime := time.Since(s.startTime)
	for connection := range s.connections {
		if connection.isAborted.Load() {
			continue
		}
		byteCount := connection.memoryBytes.Load()
		totalBytes += byteCount
		// Only a connection above the average share can be a cause of the excess.
		isLarge := byteCount*int64(len(s.connections)) > limitBytes
		if isLarge && max(0, uptime-time.Duration(connection.progressUptime.Load())) >= minStallDuration {
			candidates = append(candidates, candidate{connection, byteCount})
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.byteCount, left.byteCount) })
	for _, largest := range candidates {
		if totalBytes <= limitBytes {
			return
		}
		s.Logger.Warn("closing a client connection because all connections exceed their share of --memory",
			"client", largest.connection.socket.RemoteAddr(), "connection_bytes", largest.byteCount, "limit_bytes", limitBytes)
		countDisconnect(reasonMemoryLimit)
		largest.connection.abort()
		totalBytes -= largest.byteCount
	}
}

func (c *connection) recordProgress(now time.Time) {
	c.progressUptime.Store(int64(now.Sub(c.server.startTime)))
}

// chargeReader charges what the reader holds. A large request is charged in full when it is
// admitted, so that concurrent ones take turns instead of all stopping halfway.
func (c *connection) chargeReader() {
	announcedBytes := c.reader.GetAnnouncedBytes()
	if announcedBytes > largeRequestBytes && !c.isAdmitted {
		for deadline := time.Now().Add(admissionTimeout); c.server.hasMemoryPressure() && time.Now().Before(deadline); {
			time.Sleep(admissionPollInterval)
		}
		c.isAdmitted = true
		c.recordProgress(time.Now())
	}
	heldBytes := max(c.reader.GetMemoryBytes(), announcedBytes) + c.multi.queuedBytes + c.multi.watchedBytes
	c.server.addMemory(c, heldBytes-c.chargedBytes)
	c.chargedBytes = heldBytes
}
