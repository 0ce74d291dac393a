package snapshot

import (
	"testing"
	"time"
)

func TestPauseBetweenClockReadingsDoesNotSkewThePair(t *testing.T) {
	origin := time.Unix(1_800_000_000, 0)
	for pausedCall := range 3 {
		var elapsed time.Duration
		callCount := 0
		readMonotonic := func() time.Duration {
			reading := elapsed
			if callCount == pausedCall {
				elapsed += 127 * time.Millisecond
			}
			callCount++
			return reading
		}
		pair := readClockPair(readMonotonic, func() time.Time { return origin.Add(readMonotonic()) })
		if skew := pair.Wall.Sub(origin) - pair.Monotonic; skew != 0 {
			t.Errorf("skew with a pause after reading %d = %v, expected 0", pausedCall, skew)
		}
	}
}
