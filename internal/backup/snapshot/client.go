package snapshot

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

const (
	// createWaitDuration is how long the coordinator keeps a call of CreateRoute open.
	createWaitDuration = time.Second
	// createCallTimeout abandons a call that was forwarded to a frozen coordinator. It doubles after each
	// timeout, because the first answer needs several commits, which take longer on slow disks.
	createCallTimeout    = 4 * time.Second
	maxCreateCallTimeout = 16 * time.Second
	// Create gives up if no coordinator has answered for this long, before and after the first answer.
	firstContactTimeout = 20 * time.Second
	lostContactTimeout  = time.Minute
	createRetryInterval = 200 * time.Millisecond
)

// CreateOptions configures Create.
type CreateOptions struct {
	// MaxAttempts is 0 for the default limits.
	MaxAttempts int
	// OnProgress, if set, receives the state of the request about once a second, and at its end.
	OnProgress func(catalog.Outcome)
}

// Create requests a snapshot and waits for the outcome, across changes of coordinator. A FAILED
// outcome is not an error. RequestTime in the result is that of the first call that was answered.
func Create(ctx context.Context, client *admin.Client, options CreateOptions) (CreateResponse, error) {
	request := CreateRequest{RequestID: rand.Text(), MaxAttempts: options.MaxAttempts}
	route, deadline := CreateRoute, time.Now().Add(firstContactTimeout)
	var requestTime time.Time
	for callTimeout := createCallTimeout; ; {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := route.Call(callContext, client, request)
		cancel()
		if err != nil {
			if ctx.Err() != nil || isRefusal(err) || time.Now().After(deadline) {
				return CreateResponse{}, fmt.Errorf("wait for the snapshot: %w", err)
			}
			if errors.Is(err, context.DeadlineExceeded) {
				callTimeout = min(2*callTimeout, maxCreateCallTimeout)
			}
			time.Sleep(createRetryInterval)
			continue
		}
		callTimeout = createCallTimeout
		if requestTime.IsZero() {
			requestTime = response.RequestTime
		}
		route, deadline, response.RequestTime = WaitRoute, time.Now().Add(lostContactTimeout), requestTime
		if options.OnProgress != nil {
			options.OnProgress(response.Outcome)
		}
		if response.State != catalog.StateRunning {
			return response, nil
		}
	}
}

func isRefusal(err error) bool {
	refusals := []error{admin.ErrInvalid, admin.ErrUnauthenticated, admin.ErrForbidden, admin.ErrNotFound, admin.ErrConflict, admin.ErrWrongCluster}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// GetHistory returns the recent attempts, oldest first.
func GetHistory(ctx context.Context, client *admin.Client) ([]catalog.Attempt, error) {
	return HistoryRoute.Call(ctx, client, admin.Empty{})
}
