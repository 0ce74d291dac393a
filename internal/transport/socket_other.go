//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// setUnacknowledgedTimeout does nothing, because TCP_USER_TIMEOUT exists only on Linux.
func (s *socket) setUnacknowledgedTimeout(time.Duration) {}

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
