package repository

import (
	"errors"
	"sync"
	"time"
)

// errUnreadable means that one object cannot be read although others can, as with a bad sector.
var errUnreadable = errors.New("the object is unreadable")

const (
	// unreadableDuration is how long the reads of an object must fail before that counts as damage.
	unreadableDuration = 30 * time.Second
	rereadInterval     = time.Second
	// failureRetention is the longest time between two failed reads that belong to one period.
	failureRetention = 2 * time.Minute
)

type readPosition struct {
	name   string
	offset int64
}

type failurePeriod struct{ firstTime, lastTime time.Time }

// readFailures remembers since when reads have failed, so that callers with short timeouts reach a verdict together.
type readFailures struct {
	// periods maps a readPosition to its failurePeriod.
	periods sync.Map
}

// recordFailure returns for how long the reads at position have failed.
func (f *readFailures) recordFailure(position readPosition) time.Duration {
	now := time.Now()
	period := failurePeriod{now, now}
	if known, isKnown := f.periods.Load(position); isKnown {
		period.firstTime = known.(failurePeriod).firstTime
	}
	f.periods.Store(position, period)
	time.AfterFunc(failureRetention, func() { f.periods.CompareAndDelete(position, period) })
	return now.Sub(period.firstTime)
}

// ListFailingObjects returns the paths of the objects of which a read has failed since startTime, although others
// could be read, and has not succeeded again. They may turn out to be damaged.
func (r *Repository) ListFailingObjects(startTime time.Time) (paths []string) {
	for position, period := range r.failures.periods.Range {
		if !period.(failurePeriod).lastTime.Before(startTime) {
			paths = append(paths, position.(readPosition).name)
		}
	}
	return paths
}
