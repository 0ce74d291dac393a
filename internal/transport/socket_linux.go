package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// setUnacknowledgedTimeout fails the connection when sent data stays unacknowledged for timeout.
// Otherwise the exponential retransmission backoff would outlast a partition by up to its length.
func (s *socket) setUnacknowledgedTimeout(timeout time.Duration) {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return unix.Write(int(descriptor), data)
}
