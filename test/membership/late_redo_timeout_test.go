package membership

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestKnownIssueLateRedoIsAbandonedAfterThirtySecondsOfFailures(t *testing.T) {
	t.Parallel()
	u, _ := startBlockedLateRedo(t)
	for deadline := time.Now().Add(45 * time.Second); time.Now().Before(deadline) && !mustReadLastReport(t, u.Cluster).IsFinal; {
		time.Sleep(500 * time.Millisecond)
	}
	u.unblockRedo()
	var violation error
	client := u.NewClient()
	clustertest.WaitUntil(t, func() error {
		value, err := client.Get(t.Context(), u.keys[1]).Result()
		switch {
		case errors.Is(err, redis.Nil), err == nil && value != "1":
			t.Fatalf("GET %s = %q, %v, expected 1 or a refusal", u.keys[1], value, err)
		case err != nil && strings.Contains(err.Error(), "--accept-partial"):
			violation, err = err, nil
		}
		return err
	})
	testkit.ExpectFailure(t, violation, "--accept-partial")
}
