package snapshot

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

func newTimedReader(duration time.Duration, damage string, err error) batchReader {
	return func(ctx context.Context) ([]string, error) {
		return []string{damage}, errors.Join(syncutil.Sleep(ctx, duration), err)
	}
}

func TestBatchHasTheFirstResultOfItsNodeAndTheCoordinator(t *testing.T) {
	errRead := errors.New("the read has failed")
	for name, test := range map[string]struct {
		nodeDuration, localDuration, expectedDuration time.Duration
		nodeErr, localErr                             error
		expectedReader                                string
	}{
		"punctual node":  {nodeDuration: time.Second, expectedDuration: time.Second, expectedReader: "node"},
		"late node":      {nodeDuration: 3 * time.Second, localDuration: 3 * time.Second, expectedDuration: 3 * time.Second, expectedReader: "node"},
		"frozen node":    {nodeDuration: time.Hour, localDuration: time.Second, expectedDuration: 3 * time.Second, expectedReader: "coordinator"},
		"failing node":   {nodeErr: errRead, localDuration: time.Second, expectedDuration: time.Second, expectedReader: "coordinator"},
		"failing object": {nodeErr: errRead, localErr: errRead, expectedReader: "coordinator"},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			damages, hasNodeAnswered, err := newBatchRepeater().readBatch(t.Context(), 2*time.Second,
				newTimedReader(test.nodeDuration, "node", test.nodeErr), newTimedReader(test.localDuration, "coordinator", test.localErr))
			if !errors.Is(err, test.localErr) || !slices.Equal(damages, []string{test.expectedReader}) ||
				hasNodeAnswered != (test.expectedReader == "node") || time.Since(startTime) != test.expectedDuration {
				t.Errorf("%s: readBatch = %v, %t, %v after %v, expected %+v", name, damages, hasNodeAnswered, err, time.Since(startTime), test)
			}
		})
	}
}

func TestCoordinatorRepeatsFewBatchesWhenAllNodesAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, readDuration = 400, 3 * time.Second
		repeater, startTime := newBatchRepeater(), time.Now()
		var answerCount, repeatedCount atomic.Int64
		var batches sync.WaitGroup
		for range nodeCount {
			batches.Go(func() {
				_, hasNodeAnswered, err := repeater.readBatch(t.Context(), pieceCheckNodeTimeout, newTimedReader(readDuration, "", nil), func(ctx context.Context) ([]string, error) {
					if time.Since(startTime) < readDuration {
						repeatedCount.Add(1)
					}
					return newTimedReader(readDuration, "", nil)(ctx)
				})
				if hasNodeAnswered && err == nil {
					answerCount.Add(1)
				}
			})
		}
		batches.Wait()
		if answerCount.Load() != nodeCount || repeatedCount.Load() != maxRepeatedBatchCount || time.Since(startTime) != readDuration {
			t.Errorf("%d answers and %d repeated batches after %v, expected %d and %d after %v",
				answerCount.Load(), repeatedCount.Load(), time.Since(startTime), nodeCount, maxRepeatedBatchCount, readDuration)
		}
	})
}
