package driver

import (
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	// Amazon S3 throttles a prefix until it has split its partition, so no try of a throttled request starts after throttleTimeout.
	throttleTimeout = 5 * time.Minute
	// maxThrottledBackoffCount throttled requests of one client count down their delays at a time.
	maxThrottledBackoffCount = 8
)

func isThrottled(err error) bool {
	return slices.Contains([]string{"SlowDown", "TooManyRequests"}, getS3ErrorCode(err))
}

// retryQueue holds the throttled requests of one client, and so lowers its concurrency to what the server accepts. Without
// any success it retries about maxThrottledBackoffCount requests in each delay, and each success releases one more.
type retryQueue struct {
	backoffTokens, successes chan struct{}
}

func newRetryQueue() retryQueue {
	return retryQueue{make(chan struct{}, maxThrottledBackoffCount), make(chan struct{})}
}

// waitForRetry returns an error only if ctx ends.
func (q retryQueue) waitForRetry(ctx context.Context, delay time.Duration) error {
	select {
	case q.backoffTokens <- struct{}{}:
		defer func() { <-q.backoffTokens }()
		return syncutil.Sleep(ctx, delay)
	case <-q.successes:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q retryQueue) recordSuccess() {
	select {
	case q.successes <- struct{}{}:
	default:
	}
}
