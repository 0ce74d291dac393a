package transport

import (
	"testing"
	"time"
)

func TestSilentPeerGetsOnePingASecondOnAnOpenConnection(t *testing.T) {
	for isConnected, expectedCount := range map[bool]int{true: 5, false: 124} {
		var detector laneHistory
		pingCount := 0
		for now := time.Unix(0, 0); now.Unix() < 5; now = now.Add(20 * time.Millisecond) {
			if mustPing, _ := detector.poll(now, 0); mustPing && detector.takeSend(now, isConnected) {
				pingCount++
			}
		}
		if pingCount != expectedCount {
			t.Errorf("isConnected = %t: %d pings in 5 s, expected %d", isConnected, pingCount, expectedCount)
		}
	}
}
