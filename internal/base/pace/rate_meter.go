package pace

import "time"

// measurementDuration spans several waves of the longest target delay.
const measurementDuration = 2 * maxBurstDelay

// rateMeter measures the rate of a window while its node delays writes. Unlike the rate of a round, it
// averages the waves in which deep pipelines finish. It reads no clock.
type rateMeter struct {
	// finishedCost has finished from startTime until lastFinishTime.
	startTime, lastFinishTime time.Duration
	finishedCost              int
}

// addFinishedWrite forgets the writes before delayStartTime, when the node had spare capacity.
func (m *rateMeter) addFinishedWrite(now, delayStartTime time.Duration, cost int) {
	switch {
	case m.startTime < delayStartTime:
		m.startTime, m.finishedCost = delayStartTime, 0
	case now-m.startTime > measurementDuration*3/2:
		m.startTime, m.finishedCost = now-measurementDuration, m.getCostWithin(now, measurementDuration)
	}
	m.lastFinishTime, m.finishedCost = now, m.finishedCost+cost
}

// getCostWithin returns the cost that the window finishes within duration.
func (m *rateMeter) getCostWithin(now, duration time.Duration) int {
	return int(float64(m.finishedCost) * float64(duration) / float64(max(now-m.startTime, minRoundDuration)))
}
