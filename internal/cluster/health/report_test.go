package health

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestLoadIsNotMeasuredBetweenCloseReports(t *testing.T) {
	var callCount int64
	sampler := loadSampler{getLoad: func(base.GroupID) ShardLoad {
		callCount++
		return ShardLoad{WritesPerSecond: callCount}
	}}
	group, startTime := base.NewGroupID(1, 1), time.Now()
	groups := []GroupReport{{Group: base.SystemGroup}, {Group: group}}
	for _, step := range []struct {
		elapsed      time.Duration
		expectedRate int64
	}{{0, 1}, {10 * time.Millisecond, 1}, {loadSampleInterval, 2}} {
		if rate := sampler.sampleLoads(groups, startTime.Add(step.elapsed))[group].WritesPerSecond; rate != step.expectedRate {
			t.Errorf("WritesPerSecond after %v = %d, expected %d", step.elapsed, rate, step.expectedRate)
		}
	}
}
