package barrier

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// holdTimeoutPerRoundTrip is the multiple of the slowest probe to which the hold timeout is extended.
	holdTimeoutPerRoundTrip = 4
	// gracePeriod is the end of a hold. It counts from when the timer of the earlier part has run, so that a
	// member that was stalled can first read a CUT that is waiting for it.
	gracePeriod = 10 * time.Millisecond
	// clockDriftDivisor assumes that two monotonic clocks drift apart by at most a thousandth.
	clockDriftDivisor = 1000

	// A member holds for at most maxHoldPerPeriod in any holdBudgetPeriod, and minHoldGap separates its holds.
	maxHoldPerPeriod = 100 * time.Millisecond
	holdBudgetPeriod = time.Second
	minHoldGap       = 200 * time.Millisecond
)

// Window bounds the holds of an attempt. Its times are those of the coordinator's monotonic clock.
type Window struct {
	// StartTime is when ACQUIRE was sent.
	StartTime time.Duration
	// Length is the time from StartTime to the end of every hold, and HoldTimeout bounds a single hold.
	Length, HoldTimeout time.Duration
	// AcquireDuration is the time from StartTime to CUT. It is 0 until then.
	AcquireDuration time.Duration
}

// computeHoldWindow returns the length of the hold window for the configured holdTimeout.
func computeHoldWindow(holdTimeout time.Duration) time.Duration { return 2 * holdTimeout }

// getLongestHoldTimeout returns the limit up to which slow probes extend the configured holdTimeout.
func getLongestHoldTimeout(holdTimeout time.Duration) time.Duration {
	return min(computeHoldWindow(holdTimeout), MaxHoldTimeout)
}

// planWindow returns a window that starts now. That of a raised holdTimeout ends within MaxHoldTimeout, unless roundTrip needs more.
func planWindow(now, holdTimeout, roundTrip time.Duration) Window {
	return Window{
		StartTime:   now,
		Length:      min(computeHoldWindow(holdTimeout), max(MaxHoldTimeout, holdTimeoutPerRoundTrip*roundTrip)),
		HoldTimeout: min(max(holdTimeoutPerRoundTrip*roundTrip, holdTimeout), getLongestHoldTimeout(holdTimeout)),
	}
}

// ClockOffset is a lower bound of a member's monotonic time less that of another node. Its error is the transit time
// of the member's fastest response, and can only shorten a hold.
type ClockOffset struct {
	Duration time.Duration
	IsKnown  bool
}

func (o *ClockOffset) keepHigher(duration time.Duration) {
	if !o.IsKnown || duration > o.Duration {
		*o = ClockOffset{Duration: duration, IsKnown: true}
	}
}

// coordinatorClock is a member's offset from the coordinator. It outlasts an attempt, because a tag can overtake the probe of the next.
type coordinatorClock struct {
	coordinator base.NodeID
	term        uint64
	offset      ClockOffset
	updateTime  time.Duration
}

func (c *coordinatorClock) getOffset(now time.Duration, attempt AttemptID) ClockOffset {
	if c.coordinator != attempt.Coordinator || c.term != attempt.Term {
		return ClockOffset{}
	}
	return ClockOffset{Duration: c.offset.Duration - (now-c.updateTime)/clockDriftDivisor, IsKnown: true}
}

func (c *coordinatorClock) update(now time.Duration, attempt AttemptID, offset ClockOffset) {
	if offset.IsKnown {
		if earlier := c.getOffset(now, attempt); earlier.IsKnown {
			offset.keepHigher(earlier.Duration)
		}
		*c = coordinatorClock{coordinator: attempt.Coordinator, term: attempt.Term, offset: offset, updateTime: now}
	}
}

// holdBudget has the recent holds of a member, oldest first.
type holdBudget struct{ holds []pastHold }

type pastHold struct{ startTime, endTime time.Duration }

func (b *holdBudget) addHold(startTime, duration time.Duration) {
	b.holds = slices.DeleteFunc(b.holds, func(hold pastHold) bool { return hold.endTime < startTime-holdBudgetPeriod })
	b.holds = append(b.holds, pastHold{startTime, startTime + duration})
}

// endHold shortens the last hold if it has ended earlier than was charged.
func (b *holdBudget) endHold(now time.Duration) {
	last := &b.holds[len(b.holds)-1]
	last.endTime = min(last.endTime, now)
}

// getAllowance returns how long a hold may last that starts at startTime. It is exact if that is minDuration, and
// otherwise errs in the direction of minDuration.
func (b *holdBudget) getAllowance(startTime, minDuration time.Duration) time.Duration {
	allowance := maxHoldPerPeriod
	for _, hold := range b.holds {
		if startTime < hold.endTime+minHoldGap {
			return 0
		}
		allowance -= max(hold.endTime-max(hold.startTime, startTime+minDuration-holdBudgetPeriod), 0)
	}
	return allowance
}

// planHold returns the time until a hold of minDuration is possible, and how long that hold may last.
func (b *holdBudget) planHold(now, minDuration time.Duration) (delay, allowance time.Duration) {
	const delayStep = 5 * time.Millisecond
	minDuration = min(minDuration, MaxHoldTimeout)
	for b.getAllowance(now+delay, minDuration) < minDuration {
		delay += delayStep
	}
	return delay, b.getAllowance(now+delay, minDuration)
}
