package kv

import (
	"testing"
	"testing/synctest"
	"time"
)

// The group's time is an hour behind its upper bound. A TTL starts at that bound, wherever the replicated clock is.
func TestTTLExtensionExcludesTheLeadOfTheReplicatedClock(t *testing.T) {
	for _, lead := range []time.Duration{0, time.Minute, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			h := newTestHost(t)
			h.mustExecute(AppendOperationsCommand(nil, time.Now().Add(lead).UnixMilli(), []Operation{newSet("earlier", "1", FlagExpireAfter, 1e9)}, nil))
			h.maxTimeLagMillis.Store(time.Hour.Milliseconds())
			h.expect("OK", newSet("lock", "1", FlagExpireAfter, 2000))
			time.Sleep(time.Millisecond)
			for _, step := range []struct {
				elapsed  time.Duration
				expected string
			}{{1900 * time.Millisecond, "1"}, {2100 * time.Millisecond, "nil"}} {
				h.mustExecute(encodeReclaimCommand(time.Now().Add(time.Hour+step.elapsed).UnixMilli(), nil))
				h.expect(step.expected, newGet("lock"))
			}
		})
	}
}
