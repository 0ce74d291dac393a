package snapshot

import (
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
)

// readClockPair returns readings of both clocks from one instant. The time of a cut is derived from such a
// pair, so a thread that was descheduled between the readings would misdate it. The tolerance doubles with
// each repetition, so the loop ends even if readWall is always slow.
func readClockPair(readMonotonic func() time.Duration, readWall func() time.Time) catalog.Clock {
	for tolerance := 100 * time.Microsecond; ; tolerance *= 2 {
		before := readMonotonic()
		wall := readWall()
		if readMonotonic()-before <= tolerance {
			return catalog.Clock{Monotonic: before, Wall: wall}
		}
	}
}
