package pace

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// A rebuild begins with a failover, which raises the latency whatever the background work does.
func TestHigherQuietLatencyDoesNotHoldTheRateAtTheFloor(t *testing.T) {
	const step, duration, capacity = 2 * time.Millisecond, 20 * time.Second, 200e6
	for _, factor := range []float64{1, 1.5, 2, 4} {
		c, random, now := newController(floorRate), rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0)
		var meanRate, rate float64
		for elapsed := -duration; elapsed < duration; elapsed += step {
			now = now.Add(step)
			latency := float64(5*time.Millisecond) * math.Exp(0.3*random.NormFloat64())
			if elapsed >= 0 {
				rate = c.observeBackground(now, int(c.rate*step.Seconds()))
				meanRate += rate * step.Seconds() / duration.Seconds()
				latency *= factor * max(1, math.Pow(rate/capacity, 4))
			}
			c.observeSync(now, time.Millisecond)
			c.observeWrite(now, time.Duration(latency))
		}
		t.Logf("quiet latency times %v: %.0f MB/s", factor, meanRate/1e6)
		if meanRate < 0.6*capacity || meanRate > 1.1*capacity {
			t.Errorf("rate = %.0f B/s, expected 0.6 to 1.1 times %.0f", meanRate, capacity)
		}
	}
}
