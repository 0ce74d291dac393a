package driver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync"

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

type resendProgressKey struct{}

// WithoutResendProgress returns a context in which the bytes that an earlier try of an S3 request has sent are not
// reported to the onProgress of WithTransferProgress again.
func WithoutResendProgress(ctx context.Context) context.Context {
	return context.WithValue(ctx, resendProgressKey{}, true)
}

// sentOffsetKey is the context key of the *sentOffset of a request.
type sentOffsetKey struct{}

// sentOffset is the furthest offset in a request body that any try has reached.
type sentOffset struct {
	mutex sync.Mutex
	value int64
}

// trackSentOffset returns the context for all tries of one request.
func trackSentOffset(ctx context.Context) context.Context {
	if ctx.Value(resendProgressKey{}) == nil {
		return ctx
	}
	return context.WithValue(ctx, sentOffsetKey{}, new(sentOffset))
}

// reportSentBytes is reportTransferProgress for a try that has sent its body up to offset.
func reportSentBytes(ctx context.Context, offset int64) {
	if sent, isTracked := ctx.Value(sentOffsetKey{}).(*sentOffset); isTracked {
		sent.mutex.Lock()
		isResent := offset <= sent.value
		sent.value = max(sent.value, offset)
		sent.mutex.Unlock()
		if isResent {
			return
		}
	}
	reportTransferProgress(ctx)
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
