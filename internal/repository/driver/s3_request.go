package driver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// journal/repository-s3.md explains these limits.
const (
	maxTryCount = 16
	// No try starts after retryTimeout.
	retryTimeout = time.Minute
	minBackoff   = 20 * time.Millisecond
	maxBackoff   = time.Second
	// A try that moves no byte for hedgeDelay is repeated in parallel, and after stallTimeout it is
	// cancelled. Both double with each such event of a request, so that a slow server still gets through.
	hedgeDelay   = time.Second
	stallTimeout = 4 * time.Second
	// stallCheckInterval is the resolution of those two.
	stallCheckInterval = 100 * time.Millisecond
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

// runRequest calls try until it succeeds or fails for good, and returns the number of calls. It replaces
// the SDK's retries, which cover neither a response body nor a server that stops responding. No call is
// running when it returns.
func runRequest[Output any](ctx context.Context, bucket *s3Bucket, order tryOrder, try func(context.Context) (Output, error)) (output Output, tryCount int, err error) {
	request := &request[Output]{try: try, order: order, hedgeDelay: hedgeDelay, stallTimeout: stallTimeout}
	deadline, canReload := time.Now().Add(retryTimeout), bucket.credentials != nil
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		output, err = request.runTries(ctx)
		switch {
		case err == nil || ctx.Err() != nil:
			return output, request.tryCount, err
		case canReload && isCredentialError(err):
			canReload = false
			bucket.credentials.reloadProvider(ctx)
		case !isTransient(err):
			return output, request.tryCount, err
		case request.tryCount >= maxTryCount || request.tryCount > 2 && time.Now().After(deadline):
			return output, request.tryCount, fmt.Errorf("after %d tries: %w", request.tryCount, err)
		}
		select {
		case <-time.After(rand.N(backoff)):
		case <-ctx.Done():
			return output, request.tryCount, fmt.Errorf("%w after the error: %w", ctx.Err(), err)
		}
	}
}

type request[Output any] struct {
	try                      func(context.Context) (Output, error)
	order                    tryOrder
	hedgeDelay, stallTimeout time.Duration
	tryCount                 int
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
	progress := new(transferProgress)
	ctx, cancel := context.WithCancel(context.WithValue(ctx, transferProgressKey{}, progress))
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
	var idleTime time.Duration
	for idleTime < r.stallTimeout {
		select {
		case result := <-results:
			runningCount--
			if result.err == nil || runningCount == 0 || !isTransient(result.err) {
				return result.output, result.err
			}
		case <-ticker.C:
			idleTime += stallCheckInterval
			if progress.takeProgress() {
				idleTime = 0
			}
			if r.order == hedged && idleTime >= r.hedgeDelay && r.tryCount < maxTryCount && idleTime < r.stallTimeout {
				r.hedgeDelay *= 2
				startTry()
			}
		}
	}
	r.stallTimeout *= 2
	var zero Output
	return zero, fmt.Errorf("%w for %s", errStalled, idleTime)
}

type transferProgressKey struct{}

// transferProgress records whether the tries of a request move bytes.
type transferProgress struct {
	hasMoved atomic.Bool
	// pacedCount is the number of tries that wait for their UploadPacer, which is no stall.
	pacedCount atomic.Int32
}

// takeProgress reports whether there was progress since the previous call.
func (p *transferProgress) takeProgress() bool {
	return p.hasMoved.Swap(false) || p.pacedCount.Load() > 0
}

// observedClient reports the progress of a request and of its response to the transferProgress of its
// context, and applies its UploadPacer.
type observedClient struct{ s3.HTTPClient }

func (c observedClient) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	progress, isObserved := ctx.Value(transferProgressKey{}).(*transferProgress)
	if !isObserved {
		return c.HTTPClient.Do(request)
	}
	request.Header.Set("Accept-Encoding", "identity")
	if request.ContentLength > uploadStepBytes {
		wait, _ := ctx.Value(uploadPacerKey{}).(UploadPacer)
		request.Body = &observedBody{ReadCloser: request.Body, ctx: ctx, progress: progress, wait: wait}
	}
	response, err := c.HTTPClient.Do(request)
	if err == nil && response.StatusCode < http.StatusMultipleChoices {
		response.Body = &observedBody{ReadCloser: response.Body, progress: progress}
	}
	return response, err
}

type observedBody struct {
	io.ReadCloser
	progress *transferProgress
	// The remaining fields are used only if wait is not nil.
	wait         UploadPacer
	ctx          context.Context
	unpacedBytes int
}

func (b *observedBody) Read(buffer []byte) (int, error) {
	if b.wait != nil {
		if err := b.waitForPacer(); err != nil {
			return 0, err
		}
		buffer = buffer[:min(len(buffer), uploadStepBytes)]
	}
	count, err := b.ReadCloser.Read(buffer)
	b.unpacedBytes += count
	b.progress.hasMoved.Store(true)
	return count, err
}

func (b *observedBody) waitForPacer() error {
	if b.unpacedBytes < uploadStepBytes {
		return nil
	}
	b.progress.pacedCount.Add(1)
	defer b.progress.pacedCount.Add(-1)
	byteCount := b.unpacedBytes
	b.unpacedBytes = 0
	return b.wait(b.ctx, byteCount)
}
