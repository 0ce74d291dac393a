package kv

import (
	"testing"
	"time"
)

func TestEntriesArePrefetchedOnlyWhileSlowReadsReachTheDisk(t *testing.T) {
	for _, test := range []struct {
		duration      time.Duration
		blocksPerRead int64
		isUseful      bool
	}{{time.Millisecond, 8, true}, {time.Millisecond, 0, false}, {time.Microsecond, 8, false}} {
		var prefetcher entryPrefetcher
		for readCount := range int64(100) {
			prefetcher.finish(1, prefetcher.estimateDiskWait(test.duration, func() int64 { return readCount * test.blocksPerRead }))
		}
		if score := prefetcher.score.Load(); (score >= minUsefulScore) != test.isUseful {
			t.Errorf("%+v: score = %d", test, score)
		}
	}
}
