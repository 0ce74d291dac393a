package frontend

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// Each estimate takes a second, and its partial result is one key too high.
func TestInfoReportsNoEmptyOrOutdatedKeyspaceDuringASlowEstimate(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		var keyCount atomic.Int64
		f.server.Info.EstimateKeys = func(_ context.Context, _ base.Generation, _ int64, reportPartial func(kv.KeyEstimate)) (kv.KeyEstimate, error) {
			reportPartial(kv.KeyEstimate{KeyCount: keyCount.Load() + 1})
			time.Sleep(time.Second)
			return kv.KeyEstimate{KeyCount: keyCount.Load()}, nil
		}
		for _, step := range []struct {
			delay             time.Duration
			command           string
			keyCount          int64
			expectedSubstring string
		}{
			{0, "INFO", 100, "db0:keys=101,"},
			{0, "INFO keyspace", 100, "db0:keys=100,"},
			{time.Minute, "INFO", 200, "db0:keys=100,"},
			{time.Hour, "INFO", 300, "db0:keys=301,"},
			{time.Minute, "INFO keyspace", 400, "db0:keys=400,"},
		} {
			time.Sleep(step.delay)
			keyCount.Store(step.keyCount)
			if reply, err := f.connect().send(step.command).replies.ReadReply(); err != nil || !bytes.Contains(reply.Text, []byte(step.expectedSubstring)) {
				t.Fatalf("%s = %s, %v, expected %s", step.command, reply, err, step.expectedSubstring)
			}
		}
	})
}
