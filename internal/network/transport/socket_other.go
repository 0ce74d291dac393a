//go:build !linux

package transport

import (
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setUnacknowledgedTimeout does nothing, because TCP_USER_TIMEOUT exists only on Linux.
func (s *socket) setUnacknowledgedTimeout(time.Duration) {}

// delayAcknowledgements does nothing, because TCP_QUICKACK exists only on Linux.
func (s *socket) delayAcknowledgements() {}

func (s *socket) getSendProgress() SendProgress { return SendProgress{} }

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}

// pollNonblocking sets the Revents of descriptors, and returns how many are not zero, or -1 after an error.
func pollNonblocking(descriptors []unix.PollFd) int {
	count, _ := unix.Poll(descriptors, 0)
	return count
}

func (s udpConn) Send(datagram []byte, to netip.AddrPort) error {
	_, err := s.Conn.(*net.UDPConn).WriteToUDPAddrPort(datagram, to)
	return err
}
