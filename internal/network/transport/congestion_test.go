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

func TestCongestionIsRecentOnlyWhileLossesOrAQueueContinue(t *testing.T) {
	var detector congestionDetector
	for _, step := range []struct {
		millis   int64
		sample   tcpStatistics
		isRecent bool
	}{
		{0, tcpStatistics{0, 0}, false}, {500, tcpStatistics{1, 0}, false}, {1000, tcpStatistics{4, 0}, true}, {1900, tcpStatistics{4, 0}, true},
		{2000, tcpStatistics{4, 0}, false}, {2500, tcpStatistics{5, 0}, true}, {3500, tcpStatistics{5, 70 * time.Millisecond}, true}, {4000, tcpStatistics{5, 0}, false},
	} {
		now := time.UnixMilli(step.millis)
		if detector.addSample(now, step.sample); detector.isCongestedWithin(now, time.Second) != step.isRecent {
			t.Fatalf("isCongestedWithin = %t, expected %+v", !step.isRecent, step)
		}
	}
}
