package frontend

import "net"

// maxJoinedReadBytes bounds the consecutive socket reads that count as one.
const maxJoinedReadBytes = 1 << 20

// countRead counts a read of the TCP socket into a buffer of bufferBytes. If the previous read left input
// behind, which the client sent without waiting for a reply, both count as one. The number of a read is the
// 1-based offset of its first byte in the stream, so it can be compared with getTotalReceivedBytes.
func (c *connection) countRead(byteCount, bufferBytes int) {
	isContinuation := c.expectsContinuation()
	c.hasFilledBuffer, c.joinedReadBytes = byteCount == bufferBytes, c.joinedReadBytes+byteCount
	if !isContinuation || c.joinedReadBytes > maxJoinedReadBytes {
		c.joinedReadBytes = 0
		c.readCount.Store(c.totalReadBytes + 1)
	}
	c.totalReadBytes += uint64(byteCount)
	inputBytes.Add(int64(byteCount))
}

// countedSocket counts the reads below TLS, which returns one record however many have arrived.
type countedSocket struct {
	net.Conn
	connection *connection
}

func (s countedSocket) Read(buffer []byte) (int, error) {
	s.connection.markReadsDispatched()
	count, err := s.Conn.Read(buffer)
	s.connection.countRead(count, len(buffer))
	return count, err
}

func (c *connection) expectsContinuation() bool {
	return c.hasFilledBuffer || c.reader != nil && c.reader.GetAnnouncedBytes() > 0
}

// markReadsDispatched precedes a socket read. It lets the writer of an idle connection release the failed keys.
func (c *connection) markReadsDispatched() {
	if c.expectsContinuation() {
		return
	}
	p := &c.pipeline
	p.dispatchedReadCount.Store(c.totalReadBytes)
	if p.failedKeys.isInUse.Load() {
		p.wakeWriter()
	}
}
