package driver

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"
)

var errSlowDown = &smithy.GenericAPIError{Code: "SlowDown"}

func TestRequestsOutlastMinutesOfThrottlingAtALowRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, throttleDuration, maxTriesPerSecond = 500, 3 * time.Minute, 40
		bucket, startTime := &s3Bucket{retries: newRetryQueue()}, time.Now()
		var requests errgroup.Group
		var tryCount atomic.Int64
		for range requestCount {
			requests.Go(func() error {
				_, _, err := runRequest(t.Context(), bucket, hedged, func(context.Context) (bool, error) {
					tryCount.Add(1)
					if time.Sleep(5 * time.Millisecond); time.Since(startTime) < throttleDuration {
						return false, errSlowDown
					}
					return true, nil
				})
				return err
			})
		}
		err := requests.Wait()
		if delay := time.Since(startTime) - throttleDuration; err != nil || delay > 3*time.Second || tryCount.Load() > maxTriesPerSecond*int64(throttleDuration.Seconds()) {
			t.Errorf("the requests ended %v after the throttling, with %d tries and error %v", delay, tryCount.Load(), err)
		}
	})
}

func TestThrottledRequestEndsAtItsTimeoutOrTryLimit(t *testing.T) {
	for tryLimit, expectedDuration := range map[int]time.Duration{0: throttleTimeout, 3: 0} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			_, _, err := runRequest(WithTryLimit(t.Context(), tryLimit), &s3Bucket{retries: newRetryQueue()}, hedged, func(context.Context) (bool, error) { return false, errSlowDown })
			if duration := time.Since(startTime).Truncate(time.Second); !isThrottled(err) || duration != expectedDuration {
				t.Errorf("tryLimit = %d: the request ended after %v with error %v, expected %v", tryLimit, duration, err, expectedDuration)
			}
		})
	}
}
