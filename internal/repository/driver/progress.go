package driver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync"
	"time"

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

type resendLimitKey struct{}

// WithResendProgressLimit returns a context in which the resends of an S3 request body are progress only until the request has
// spent maxWaitDuration between its tries' last bytes and the next tries. The time that a slow link takes does not count.
// A hedged request also keeps its stalled tries for that long, because a restart would leave a slow server too little time.
func WithResendProgressLimit(ctx context.Context, maxWaitDuration time.Duration) context.Context {
	return context.WithValue(ctx, resendLimitKey{}, maxWaitDuration)
}

// resendBudgetKey is the context key of the *resendBudget of a request.
type resendBudgetKey struct{}

// resendBudget applies WithResendProgressLimit to the tries of one request. A nil one has no limit.
type resendBudget struct {
	mutex             sync.Mutex
	remainingDuration time.Duration
	// lastSendTime is when a try last began or sent bytes.
	lastSendTime time.Time
}

// addResendBudget returns the context for all tries of one request.
func addResendBudget(ctx context.Context) context.Context {
	if maxWaitDuration, isLimited := ctx.Value(resendLimitKey{}).(time.Duration); isLimited {
		return context.WithValue(ctx, resendBudgetKey{}, &resendBudget{remainingDuration: maxWaitDuration})
	}
	return ctx
}

// beginTry reports whether the bytes that the try sends are progress.
func (b *resendBudget) beginTry() bool {
	if b == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.lastSendTime.IsZero() {
		b.remainingDuration -= time.Since(b.lastSendTime)
	}
	b.lastSendTime = time.Now()
	return b.remainingDuration > 0
}

func (b *resendBudget) recordSend() {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.lastSendTime = time.Now()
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
