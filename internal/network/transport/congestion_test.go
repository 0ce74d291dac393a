package transport

import (
	"testing"
	"time"
)

func TestOnlyARecentLossOrAQueueIsCongestion(t *testing.T) {
	var detector congestionDetector
	for _, step := range []struct {
		seconds     int64
		sample      tcpStatistics
		isCongested bool
	}{
		{0, tcpStatistics{7, 0}, false}, {1, tcpStatistics{7, 40 * time.Millisecond}, false}, {2, tcpStatistics{7, 70 * time.Millisecond}, true},
		{3, tcpStatistics{8, 0}, false}, {4, tcpStatistics{11, 0}, true}, {8, tcpStatistics{11, 0}, true}, {9, tcpStatistics{11, 0}, false}, {60, tcpStatistics{19, 0}, false},
	} {
		now := time.Unix(step.seconds, 0)
		if detector.addSample(now, step.sample); detector.isCongested(now) != step.isCongested {
			t.Fatalf("isCongested = %t, expected %+v", !step.isCongested, step)
		}
	}
}
