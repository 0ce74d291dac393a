package multiraft

import "time"

// queueDelayMeter measures how long the batches of one peer wait for the network, a processor and the Core. It
// takes the difference between the arrival time and the sender's clock, less the lowest recent difference. That
// removes the offset between the clocks and the propagation delay. A step of a clock only spoils two windows.
type queueDelayMeter struct {
	// baseline and previousBaseline are the lowest differences in the current and the last window, or 0.
	baseline, previousBaseline time.Duration
}

// measure returns the delay of a batch that was sent at sentMillis.
func (m *queueDelayMeter) measure(sentMillis int64, now time.Duration) time.Duration {
	difference := now - time.Duration(sentMillis)*time.Millisecond // It is negative, since now is no Unix time.
	m.baseline = min(m.baseline, difference)
	// The truncation of sentMillis adds half a millisecond on average.
	return difference - min(m.baseline, m.previousBaseline) - time.Millisecond/2
}

func (m *queueDelayMeter) endWindow() { m.baseline, m.previousBaseline = 0, m.baseline }
