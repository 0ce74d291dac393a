package transport

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setUnacknowledgedTimeout fails the connection when sent data stays unacknowledged for timeout.
// Otherwise the exponential retransmission backoff would outlast a partition by up to its length.
func (s *socket) setUnacknowledgedTimeout(timeout time.Duration) {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// delayAcknowledgements makes TCP wait for a write that can carry the next acknowledgement.
func (s *socket) delayAcknowledgements() {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}

func (s *socket) getSendProgress() (progress SendProgress) {
	_ = s.raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			progress = SendProgress{AcknowledgedBytes: info.Bytes_acked, HasUnacknowledgedData: info.Unacked > 0 && info.Bytes_acked > 0}
		}
	})
	return progress
}

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return transferNonblocking(unix.SYS_READ, descriptor, buffer)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return transferNonblocking(unix.SYS_WRITE, descriptor, data)
}

// transferNonblocking bypasses the scheduler, which is safe because the call never sleeps. An
// ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs and hands
// the processor to another thread (journal/transport.md).
func transferNonblocking(trap, descriptor uintptr, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// pollNonblocking sets the Revents of descriptors, and returns how many are not zero, or -1 after an error.
func pollNonblocking(descriptors []unix.PollFd) int {
	var timeout unix.Timespec
	count, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(descriptors))), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return int(count)
}

// Send bypasses the scheduler as transferNonblocking does. A dual-stack socket takes both address families.
func (s udpConn) Send(datagram []byte, to netip.AddrPort) error {
	address := unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.Addr().As16()}
	if to.Addr().Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&address.Port))[:], to.Port()) // Both families have it at this offset.
	var errno unix.Errno
	err := s.raw.Control(func(descriptor uintptr) {
		_, _, errno = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(datagram))), uintptr(len(datagram)),
			0, uintptr(unsafe.Pointer(&address)), unix.SizeofSockaddrInet6)
	})
	if errno != 0 {
		return errno
	}
	return err
}
