package cluster

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestLoadMeterIgnoresPartialWindowsAndBursts(t *testing.T) {
	var meter loadMeter
	group, now := base.NewGroupID(1, 1), time.Now()
	for index, window := range []struct{ requestCount, expectedRate uint64 }{
		{50, 0}, {1000, 0}, {1000, 100}, {90000, 100}, {1000, 100}, {1000, 100}, {5000, 100}, {5000, 500}, {0, 500}, {0, 0},
	} {
		now = now.Add(10 * time.Second)
		rates := meter.closeWindow(now, map[base.GroupID]uint64{group: window.requestCount, base.SystemGroup: 1000})
		if rates[group] != window.expectedRate || (rates == nil) != (window.expectedRate == 0) {
			t.Errorf("window %d: rates = %v, expected %d", index, rates, window.expectedRate)
		}
	}
}
