package pace

import "time"

// A lasting backlog keeps the queues of a congested network longer than any barrier allows, and a cut may refuse
// no write. So the nodes drain those queues around each multiple of drainInterval on the wall clock, whether or
// not a cut is due, and a snapshot that was delayed starts at such a time. Wrong clocks only make that fail.
const drainInterval, drainDuration = 5 * time.Second, 600 * time.Millisecond

// IsDraining reports whether a node with a lasting backlog admits nothing to its congested peers at wallTime.
func IsDraining(wallTime time.Time) bool {
	return wallTime.Sub(wallTime.Round(drainInterval)).Abs() < drainDuration/2
}

// ComputeDrainDelay returns the time from wallTime until the middle of the next drain, when the queues are short.
func ComputeDrainDelay(wallTime time.Time) time.Duration {
	return wallTime.Truncate(drainInterval).Add(drainInterval).Sub(wallTime)
}
