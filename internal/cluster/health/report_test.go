package health

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestLoadIsNotMeasuredBetweenCloseReports(t *testing.T) {
	var writeCount int64
	sampler := loadSampler{LoadSource: LoadSource{GetRequestCounts: func(base.GroupID) (int64, int64, int64) { return 0, writeCount, 0 }}}
	group, startTime := base.NewGroupID(1, 1), time.Now()
	for _, step := range []struct {
		elapsed                  time.Duration
		writeCount, expectedRate int64
	}{{0, 5000, 0}, {10 * time.Millisecond, 5900, 0}, {loadTimeConstant, 7000, 632}, {time.Minute, 65_000, 1000}, {2 * time.Minute, 10, 0}} {
		writeCount = step.writeCount
		sampler.sampleCounters([]multiraft.ReplicaStatus{{Group: base.SystemGroup}, {Group: group}}, startTime.Add(step.elapsed))
		if rate := sampler.getShardLoad(group).WritesPerSecond; rate != step.expectedRate {
			t.Errorf("WritesPerSecond after %v = %d, expected %d", step.elapsed, rate, step.expectedRate)
		}
	}
}
