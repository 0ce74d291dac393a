package follow

import (
	"context"
	"time"
)

const (
	// maxStepDuration is about what a promotion wastes if it interrupts a step, and far more than the time to apply one.
	maxStepDuration           = 4 * time.Second
	minStepLimit    stepLimit = 16
)

// stepLimit is the number of the source's statements that one step may pass. A standby that is far behind thus catches
// up in steps of a few seconds, each of which a promotion can serve.
type stepLimit uint64

// adapt returns the limit after a step that has passed statementCount statements in duration.
func (l stepLimit) adapt(statementCount uint64, duration time.Duration) stepLimit {
	switch {
	case duration > maxStepDuration:
		return max(minStepLimit, l/2)
	case duration < maxStepDuration/2:
		return max(l, stepLimit(2*statementCount))
	}
	return l
}

// takeLimitedStep moves from the position to newest, or to a cut between them.
func (c *coordinator) takeLimitedStep(ctx context.Context, state storedState, newest cutReference) error {
	from, target, startTime := state.Position.Cut, newest, time.Now()
	if from.Repository != newest.Repository || from.Manifest.GetSeries() != newest.Manifest.GetSeries() {
		return c.takeStep(ctx, state, newest)
	}
	if number := from.Manifest.SequenceNumber + uint64(c.stepLimit); number < newest.Manifest.SequenceNumber {
		// If the statement has expired or cannot be read, the step to newest decides what follows.
		statement, _ := c.finder.repository.ReadStatement(ctx, newest.Manifest.GetSeries(), number)
		if cut := statement.Manifest; cut != nil && !cut.IsPartial() && from.Manifest.Precedes(*cut) {
			target = newCutReference(newest.Repository, *cut)
		}
	}
	c.setCatchingUp(target.Link != newest.Link)
	err := c.takeStep(ctx, state, target)
	if err == nil {
		c.stepLimit = c.stepLimit.adapt(target.Manifest.SequenceNumber-from.Manifest.SequenceNumber, time.Since(startTime))
	}
	return err
}

func (c *coordinator) setCatchingUp(isCatchingUp bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCatchingUp = isCatchingUp
}
