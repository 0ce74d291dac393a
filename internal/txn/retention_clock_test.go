package txn

import (
	"testing"
	"time"
)

func TestStepIsTrustedOnlyAfterTheRetentionPeriod(t *testing.T) {
	for _, step := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		clock := retentionClock{retention: DefaultRetention}
		for _, test := range []struct{ elapsed, offset, otherOffset time.Duration }{
			{time.Hour, 0, 0}, {2 * time.Hour, step, 0}, {25 * time.Hour, step, 0}, {26 * time.Hour, step, step}, {27 * time.Hour, 0, step},
		} {
			wall, other := (test.elapsed + test.offset).Milliseconds(), (test.elapsed + test.otherOffset).Milliseconds()
			if earliest, latest := clock.getBounds(wall, test.elapsed); earliest != min(wall, other) || latest != max(wall, other) {
				t.Errorf("step %v at %v: bounds = %d and %d, expected %d and %d", step, test.elapsed, earliest, latest, min(wall, other), max(wall, other))
			}
		}
	}
}
