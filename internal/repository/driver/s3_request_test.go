package driver

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/smithy-go"
)

func TestStalledRequestIsRepeatedInTime(t *testing.T) {
	for _, test := range []struct {
		order            tryOrder
		stallCount       int32
		expectedDuration time.Duration
		expectedErr      error
	}{{hedged, 1, time.Second, nil}, {hedged, 2, 2 * time.Second, nil}, {sequential, 1, 4 * time.Second, nil}, {hedged, 100, time.Minute, errStalled}} {
		synctest.Test(t, func(t *testing.T) {
			var tryCount atomic.Int32
			startTime := time.Now()
			_, _, err := runRequest(t.Context(), &s3Bucket{}, test.order, func(ctx context.Context) (bool, error) {
				if tryCount.Add(1) <= test.stallCount {
					<-ctx.Done()
				}
				return true, ctx.Err()
			})
			if duration := time.Since(startTime).Round(time.Second); !errors.Is(err, test.expectedErr) || duration != test.expectedDuration {
				t.Errorf("%+v: the request ended after %s with error %v", test, duration, err)
			}
		})
	}
}

func TestSlowRequestThatMovesBytesIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, tryCount, err := runRequest(t.Context(), &s3Bucket{}, hedged, func(ctx context.Context) (bool, error) {
			for range 1000 {
				time.Sleep(hedgeDelay / 2)
				ctx.Value(transferProgressKey{}).(*atomic.Bool).Store(true)
			}
			return true, ctx.Err()
		})
		if err != nil || tryCount != 1 {
			t.Errorf("try count = %d with error %v, expected 1", tryCount, err)
		}
	})
}

func TestBackgroundRequestOutlastsThrottlingWithFewTries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, earlyTryCount := time.Now(), 0
		_, _, err := runRequest(WithBackgroundPriority(t.Context()), &s3Bucket{}, hedged, func(context.Context) (bool, error) {
			if time.Since(startTime) < time.Second {
				earlyTryCount++
			}
			if time.Since(startTime) < 50*time.Second {
				return false, &smithy.GenericAPIError{Code: "SlowDown"}
			}
			return true, nil
		})
		if err != nil || earlyTryCount > 4 {
			t.Errorf("error = %v with %d tries in the first second, expected success and at most 4", err, earlyTryCount)
		}
	})
}

func TestEndlessRetriesOutlastTheLimitOfTries(t *testing.T) {
	tryCount, reportCount := 0, 0
	ctx := WithEndlessRetries(WithTryLimit(t.Context(), 2), func(error) { reportCount++ })
	_, _, err := runRequest(ctx, &s3Bucket{}, sequential, func(context.Context) (int, error) {
		if tryCount++; tryCount <= 5 {
			return 0, errIncompleteBody
		}
		return 0, nil
	})
	if err != nil || reportCount != 2 {
		t.Errorf("error = %v after %d reports, expected none after 2", err, reportCount)
	}
}

// The body of each try is progress, so the hedge delays would add up.
func TestKeptTriesAreAtMostAStallTimeoutApart(t *testing.T) {
	for _, hasBody := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const outageDuration = 17 * time.Second
			startTime := time.Now()
			ctx := WithResendProgressLimit(t.Context(), time.Minute)
			_, _, err := runRequest(ctx, &s3Bucket{}, hedged, func(ctx context.Context) (bool, error) {
				ctx.Value(transferProgressKey{}).(*atomic.Bool).Store(hasBody)
				if time.Since(startTime) < outageDuration {
					<-ctx.Done()
				}
				return true, ctx.Err()
			})
			if duration := time.Since(startTime); err != nil || duration > outageDuration+stallTimeout {
				t.Errorf("hasBody = %t: the request ended after %s with error %v", hasBody, duration, err)
			}
		})
	}
}
