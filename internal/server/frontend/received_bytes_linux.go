package frontend

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// getTotalReceivedBytes returns how many bytes of the stream the kernel has received, read or not.
// It returns 0 if socket is closed or is no TCP socket.
func getTotalReceivedBytes(socket net.Conn) (byteCount uint64) {
	systemSocket, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return 0
	}
	if raw, err := systemSocket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				byteCount = info.Bytes_received
			}
		})
	}
	return byteCount
}
