package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// journal/repository-s3.md explains these limits.
const (
	maxTryCount = 16
	// No try starts after retryTimeout, unless the server throttles the request.
	retryTimeout = time.Minute
	minBackoff   = 20 * time.Millisecond
	maxBackoff   = time.Second
	// A background request waits at least minBackgroundBackoff after an overload, and up to maxBackgroundBackoff more.
	// After other errors it has backgroundTryCount tries.
	minBackgroundBackoff = 250 * time.Millisecond
	maxBackgroundBackoff = 4 * time.Second
	backgroundTryCount   = 4
	// A try that moves no byte for hedgeDelay is repeated in parallel, and after stallTimeout it is
	// cancelled. Both double with each such event of a request, so that a slow server still gets through.
	hedgeDelay   = time.Second
	stallTimeout = 4 * time.Second
	// stallCheckInterval is the resolution of those two.
	stallCheckInterval = 100 * time.Millisecond
	// uploadStepBytes of a request body are sent without a pause.
	uploadStepBytes = 128 << 10
	// A request body of up to maxUnobservedBytes fits in the socket buffer, so reading it shows no progress.
	maxUnobservedBytes = 64 << 10
)

var (
	errStalled        = errors.New("the server stopped responding")
	errIncompleteBody = errors.New("the response ended early")
)

// tryOrder says whether two tries of a request may run at once.
type tryOrder bool

const (
	sequential tryOrder = false
	hedged     tryOrder = true
)

func isTransient(err error) bool {
	// S3 sends ConditionalRequestConflict when two conditional writes of one name overlap. InternalError
	// and SlowDown can arrive with status 200, at the end of a multipart upload.
	switch getS3ErrorCode(err) {
	case "ConditionalRequestConflict", "OperationAborted", "InternalError", "SlowDown", "TooManyRequests":
		return true
	}
	return errors.Is(err, errStalled) || errors.Is(err, errIncompleteBody) || errors.Is(err, io.ErrUnexpectedEOF) ||
		retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool()
}

type tryLimitKey struct{}

// WithTryLimit returns a context in which a failed S3 request is not repeated after tryCount tries.
func WithTryLimit(ctx context.Context, tryCount int) context.Context {
	return context.WithValue(ctx, tryLimitKey{}, tryCount)
}

type outageReportKey struct{}

// WithEndlessRetries returns a context for reads, in which an S3 request that has used up its tries passes its
// transient error to reportOutage, and starts again.
func WithEndlessRetries(ctx context.Context, reportOutage func(error)) context.Context {
	return context.WithValue(ctx, outageReportKey{}, reportOutage)
}

type replaceRetryReportKey struct{}

// WithReplaceRetryReport returns a context in which Replace calls reportRetry if it has needed several tries. The server
// can apply an earlier one at any later time, like the request of a Replace that has failed.
func WithReplaceRetryReport(ctx context.Context, reportRetry func()) context.Context {
	return context.WithValue(ctx, replaceRetryReportKey{}, reportRetry)
}

type backgroundKey struct{}

// WithBackgroundPriority returns a context whose S3 requests yield to all others while the server is overloaded.
// They are repeated less often, and for longer.
func WithBackgroundPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// joinsRetryQueue is false for a background request, whose long delays would hold up the others.
func joinsRetryQueue(ctx context.Context, err error) bool {
	return isThrottled(err) && ctx.Value(backgroundKey{}) == nil
}

// planRetry returns the delay after the transient error err, which retryCount delays have preceded, and the limit of tries.
func planRetry(ctx context.Context, retryCount int, err error) (delay time.Duration, tryLimit int) {
	tryLimit, _ = ctx.Value(tryLimitKey{}).(int)
	doublingCount := min(retryCount, maxTryCount)
	delay = rand.N(min(minBackoff<<doublingCount, maxBackoff))
	switch {
	case joinsRetryQueue(ctx, err):
		return delay, cmp.Or(tryLimit, math.MaxInt)
	case ctx.Value(backgroundKey{}) == nil:
		return delay, cmp.Or(tryLimit, maxTryCount)
	case IsObjectError(err):
		return delay, backgroundTryCount
	}
	return minBackgroundBackoff + rand.N(min(2*minBackgroundBackoff<<doublingCount, maxBackgroundBackoff)), cmp.Or(tryLimit, math.MaxInt)
}

type stallTimeoutKey struct{}

// WithStallTimeout returns a context in which a silent S3 request is not restarted before timeout.
func WithStallTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, stallTimeoutKey{}, timeout)
}

// runRequest calls try until it succeeds or fails for good, and returns the number of calls. It replaces
// the SDK's retries, which cover neither a response body nor a server that stops responding. No call is
// running when it returns.
func runRequest[Output any](ctx context.Context, bucket *s3Bucket, order tryOrder, try func(context.Context) (Output, error)) (output Output, tryCount int, err error) {
	ctx = addResendBudget(ctx)
	minStallTimeout, _ := ctx.Value(stallTimeoutKey{}).(time.Duration)
	request := &request[Output]{try: try, order: order, hedgeDelay: hedgeDelay, stallTimeout: max(stallTimeout, minStallTimeout)}
	if order == hedged {
		request.minTryDuration, _ = ctx.Value(resendLimitKey{}).(time.Duration)
	}
	startTime, canReload := time.Now(), bucket.credentials != nil
	for retryCount := 0; ; retryCount++ {
		output, err = request.runTries(ctx)
		if err == nil {
			bucket.retries.recordSuccess()
		}
		if err == nil || ctx.Err() != nil {
			return output, request.tryCount, err
		}
		delay, tryLimit := planRetry(ctx, retryCount, err)
		timeout, waitForRetry := retryTimeout, syncutil.Sleep
		if joinsRetryQueue(ctx, err) {
			timeout, waitForRetry = throttleTimeout, bucket.retries.waitForRetry
		}
		switch {
		case canReload && isCredentialError(err):
			canReload = false
			bucket.credentials.reloadProvider(ctx)
		case !isTransient(err):
			return output, request.tryCount, err
		case request.tryCount >= tryLimit || request.tryCount > 2 && time.Since(startTime) > timeout:
			if reportOutage, isEndless := ctx.Value(outageReportKey{}).(func(error)); isEndless {
				reportOutage(err)
				return runRequest(ctx, bucket, order, try)
			}
			return output, request.tryCount, fmt.Errorf("after %d tries: %w", request.tryCount, err)
		}
		if waitErr := waitForRetry(ctx, delay); waitErr != nil {
			return output, request.tryCount, fmt.Errorf("%w after the error: %w", waitErr, err)
		}
	}
}

type request[Output any] struct {
	try                      func(context.Context) (Output, error)
	order                    tryOrder
	hedgeDelay, stallTimeout time.Duration
	// minTryDuration postpones the cancellation of stalled tries. A further one starts beside them after each stallTimeout instead.
	minTryDuration time.Duration
	tryCount       int
}

// runTries runs one try, and further ones beside it while it is stalled. It returns the first result
// that is not a transient error, or else the last.
func (r *request[Output]) runTries(ctx context.Context) (Output, error) {
	type result struct {
		output Output
		err    error
	}
	var tries sync.WaitGroup
	defer tries.Wait()
	hasProgress := new(atomic.Bool)
	ctx, cancel := context.WithCancel(context.WithValue(ctx, transferProgressKey{}, hasProgress))
	defer cancel()
	results, runningCount := make(chan result, maxTryCount), 0
	startTry := func() {
		r.tryCount++
		runningCount++
		tries.Go(func() {
			output, err := r.try(ctx)
			results <- result{output, err}
		})
	}
	startTry()
	ticker := time.NewTicker(stallCheckInterval)
	defer ticker.Stop()
	// Counting ticks keeps a pause of this process from looking like a stalled server.
	var idleTime, newestTryIdleTime time.Duration
	maxIdleTime := max(r.stallTimeout, r.minTryDuration)
	for idleTime < maxIdleTime {
		select {
		case result := <-results:
			runningCount--
			if result.err == nil || runningCount == 0 || !isTransient(result.err) {
				return result.output, result.err
			}
		case <-ticker.C:
			idleTime, newestTryIdleTime = idleTime+stallCheckInterval, newestTryIdleTime+stallCheckInterval
			if hasProgress.Swap(false) {
				idleTime, newestTryIdleTime = 0, 0
			}
			isHedgeDue := idleTime >= r.hedgeDelay || newestTryIdleTime >= r.stallTimeout
			if r.order == hedged && isHedgeDue && r.tryCount < maxTryCount && idleTime < maxIdleTime {
				r.hedgeDelay, newestTryIdleTime = 2*r.hedgeDelay, 0
				startTry()
			}
		}
	}
	r.stallTimeout *= 2
	var zero Output
	return zero, fmt.Errorf("%w for %s", errStalled, idleTime)
}

// transferProgressKey is the context key of an *atomic.Bool that is set when a try moves bytes.
type transferProgressKey struct{}

// sendRateKey is the context key of the limit on a request body, a float64 in bytes per second.
type sendRateKey struct{}

// observedClient reports the progress of a request and of its response, and limits its send rate.
type observedClient struct{ s3.HTTPClient }

func (c observedClient) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	hasProgress, isObserved := ctx.Value(transferProgressKey{}).(*atomic.Bool)
	if !isObserved {
		return c.HTTPClient.Do(request)
	}
	onRead := func() {
		hasProgress.Store(true)
		reportTransferProgress(ctx)
	}
	request.Header.Set("Accept-Encoding", "identity")
	if request.ContentLength > maxUnobservedBytes {
		request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: limitUnsentBytes}))
		budget, _ := ctx.Value(resendBudgetKey{}).(*resendBudget)
		isProgress := budget.beginTry()
		request.Body = observedBody{request.Body, func() {
			hasProgress.Store(true)
			budget.recordSend()
			if isProgress {
				reportTransferProgress(ctx)
			}
		}}
		if bytesPerSecond, isLimited := ctx.Value(sendRateKey{}).(float64); isLimited {
			request.Body = &pacedBody{ReadCloser: request.Body, bytesPerSecond: bytesPerSecond}
		}
	}
	response, err := c.HTTPClient.Do(request)
	if err == nil && response.StatusCode < http.StatusMultipleChoices {
		response.Body = observedBody{response.Body, onRead}
	}
	return response, err
}

type observedBody struct {
	io.ReadCloser
	onRead func()
}

func (b observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.onRead()
	}
	return count, err
}

// pacedBody limits the mean rate since its first read to bytesPerSecond.
type pacedBody struct {
	io.ReadCloser
	bytesPerSecond float64
	nextStepTime   time.Time
	unpacedBytes   int
}

func (b *pacedBody) Read(buffer []byte) (int, error) {
	if b.nextStepTime.IsZero() {
		b.nextStepTime = time.Now()
	}
	if b.unpacedBytes >= uploadStepBytes {
		b.nextStepTime = b.nextStepTime.Add(time.Duration(float64(b.unpacedBytes) / b.bytesPerSecond * float64(time.Second)))
		b.unpacedBytes = 0
		time.Sleep(time.Until(b.nextStepTime))
	}
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), uploadStepBytes)])
	b.unpacedBytes += count
	return count, err
}
