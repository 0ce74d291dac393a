package snapshot

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

const (
	// scrubWaitDuration is how long the coordinator keeps a call of ScrubRoute with a request id open.
	scrubWaitDuration = 5 * time.Second
	// scrubReportRetention is how long the report of a pass waits for the repetition of its request.
	scrubReportRetention   = 10 * time.Minute
	maxRequestedScrubCount = 16
)

// requestedScrub is a pass that continues whatever happens to its caller. done is closed when the other fields are set.
type requestedScrub struct {
	done    chan struct{}
	report  ScrubReport
	err     error
	endTime time.Time
}

func (c *coordinator) handleScrub(ctx context.Context, request ScrubRequest) (ScrubReport, error) {
	if _, err := c.waitForSnapshotList(ctx, ""); err != nil {
		return ScrubReport{}, err
	}
	pass, err := c.startRequestedScrub(request.RequestID)
	if err != nil {
		return ScrubReport{}, err
	}
	var timeout <-chan time.Time
	if request.RequestID != "" {
		timeout = time.After(scrubWaitDuration)
	}
	select {
	case <-timeout:
		return ScrubReport{IsPending: true}, nil
	case <-ctx.Done():
		return ScrubReport{}, ctx.Err()
	case <-pass.done:
	}
	c.mutex.Lock()
	maps.DeleteFunc(c.requestedScrubs, func(_ string, other *requestedScrub) bool { return other == pass })
	c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return ScrubReport{}, system.ErrNotCoordinator
	}
	return pass.report, pass.err
}

// startRequestedScrub returns the pass of requestID, which it starts unless that is known.
func (c *coordinator) startRequestedScrub(requestID string) (*requestedScrub, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.requestedScrubs, func(id string, pass *requestedScrub) bool {
		// Without an id, a request that arrives after the end of a pass may be a new one.
		return !pass.endTime.IsZero() && (id == "" || time.Since(pass.endTime) > scrubReportRetention)
	})
	if pass := c.requestedScrubs[requestID]; pass != nil {
		return pass, nil
	}
	if len(c.requestedScrubs) >= maxRequestedScrubCount {
		return nil, admin.Errorf(admin.ErrConflict, "%d scrubs are running, or have reports that were not collected", maxRequestedScrubCount)
	}
	pass := &requestedScrub{done: make(chan struct{})}
	c.requestedScrubs[requestID] = pass
	go func() {
		defer close(pass.done)
		report, err := c.scrub(c.ctx, scrubScope{isFull: true})
		c.mutex.Lock()
		defer c.mutex.Unlock()
		pass.report, pass.err, pass.endTime = report, err, time.Now()
	}()
	return pass, nil
}

// Scrub requests a pass and waits for its report, across changes of coordinator.
func Scrub(ctx context.Context, client *admin.Client) (ScrubReport, error) {
	for request := (ScrubRequest{NewIdentified()}); ; {
		report, err := ScrubRoute.Call(ctx, client, request)
		if errors.Is(err, admin.ErrInvalid) && request.RequestID != "" {
			request.RequestID = "" // Release 0.2.0 takes none.
		} else if err != nil || !report.IsPending {
			if len(report.DamagedIDs)+len(report.AllDamagedPoints) == 0 {
				// Release 0.2.0 reports only the damage that is new.
				report.DamagedIDs, report.AllDamagedPoints = report.FailedIDs, report.DamagedPoints
			}
			return report, err
		}
	}
}
