package frontend

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// readTCPInfo returns zeros if socket is closed or is no TCP socket.
func readTCPInfo(socket net.Conn) (info unix.TCPInfo) {
	systemSocket, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return info
	}
	if raw, err := systemSocket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *current
			}
		})
	}
	return info
}

// getTotalReceivedBytes returns how many bytes of the stream the kernel has received, read or not.
func getTotalReceivedBytes(socket net.Conn) uint64 { return readTCPInfo(socket).Bytes_received }

// hasUnacknowledgedOutput reports whether the peer's kernel may lack bytes that were written to socket.
func hasUnacknowledgedOutput(socket net.Conn) bool {
	info := readTCPInfo(socket)
	return info.Unacked > 0 || info.Notsent_bytes > 0
}
