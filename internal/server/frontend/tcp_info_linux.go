package frontend

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// backlogBufferBytes holds the backlog of a closed loop with the deepest default pipeline.
const backlogBufferBytes = 1 << 20

// useDescriptor does nothing if socket is closed or has no descriptor.
func useDescriptor(socket net.Conn, use func(descriptor int)) {
	systemSocket, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	if raw, err := systemSocket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}

// readTCPInfo returns zeros if socket is closed or is no TCP socket.
func readTCPInfo(socket net.Conn) (info unix.TCPInfo) {
	useDescriptor(socket, func(descriptor int) {
		if current, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *current
		}
	})
	return info
}

// growReceiveBuffer makes room for backlogBufferBytes. Linux grows the buffer to fit SO_RCVLOWAT, within
// net.ipv4.tcp_rmem. SO_RCVBUF would end its automatic tuning, and has a much lower default maximum.
func growReceiveBuffer(socket net.Conn) {
	useDescriptor(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, backlogBufferBytes)
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}

// getTotalReceivedBytes returns how many bytes of the stream the kernel has received, read or not.
func getTotalReceivedBytes(socket net.Conn) uint64 { return readTCPInfo(socket).Bytes_received }

// getQuietDuration returns the time since the kernel last received data.
func getQuietDuration(socket net.Conn) time.Duration {
	return time.Duration(readTCPInfo(socket).Last_data_recv) * time.Millisecond
}

// getTotalSentBytes is getTotalReceivedBytes, but isKnown only if a full receive buffer holds back none at the peer.
// Linux keeps the window open while half of that buffer is free. tcpi_rcv_wnd would be exact, but needs Linux 6.2.
func getTotalSentBytes(socket net.Conn) (byteCount uint64, isKnown bool) {
	byteCount = getTotalReceivedBytes(socket)
	useDescriptor(socket, func(descriptor int) {
		var usage [unix.SK_MEMINFO_VARS]uint32
		size := uint32(unsafe.Sizeof(usage))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&usage)), uintptr(unsafe.Pointer(&size)), 0)
		isKnown = errno == 0 && usage[unix.SK_MEMINFO_RMEM_ALLOC] < usage[unix.SK_MEMINFO_RCVBUF]/2
	})
	return byteCount, isKnown
}
