package transport

import (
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
