package system

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
)

func TestFailedCoordinatorCallsBackOff(t *testing.T) {
	const firstDelay = 10 * time.Millisecond
	var member Node
	member.topology.Store(placementtest.NewTopology(3))
	synctest.Test(t, func(t *testing.T) {
		start, callCount := time.Now(), 0
		err := member.retryCoordinatorCall(t.Context(), firstDelay, func(context.Context, base.NodeID) error {
			callCount++
			if callCount <= 3 {
				return ErrNotCoordinator
			}
			return nil
		})
		if elapsed, expected := time.Since(start), (1+2+4)*firstDelay; err != nil || elapsed < expected {
			t.Fatalf("three retries took %v with error %v, expected at least %v", elapsed, err, expected)
		}
	})
}
