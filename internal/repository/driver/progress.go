package driver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"

	"golang.org/x/sys/unix"
)

type progressKey struct{}

// WithTransferProgress returns a context whose requests call onProgress, from any goroutine, while bytes move to or from
// the repository. ReadAt, Write and Commit can block for long while that goes on. It replaces the onProgress of ctx, and may be nil.
func WithTransferProgress(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

func reportTransferProgress(ctx context.Context) {
	if onProgress, _ := ctx.Value(progressKey{}).(func()); onProgress != nil {
		onProgress()
	}
}

// maxUnsentBytes bounds what a socket accepts beyond the data in flight.
const maxUnsentBytes = 128 << 10

// limitUnsentBytes makes the reads of a request body follow the link. Otherwise the socket accepts
// megabytes at once, and the request looks stalled while they are sent.
func limitUnsentBytes(info httptrace.GotConnInfo) {
	connection := info.Conn
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
}
