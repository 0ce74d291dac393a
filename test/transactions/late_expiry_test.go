package transactions

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

// Each entry that advances the clock takes 700 ms to apply, so the replicated clock is at least that far behind at the cut.
func TestCutOfASlowShardHasNoOverdueKey(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	const keyCount, spacing, tolerance = 2400, 50 * time.Millisecond, 500 * time.Millisecond
	startTime, pipeline := time.Now(), c.client.Pipeline()
	getExpiryTime := func(index int) time.Time { return startTime.Add(time.Duration(index) * spacing) }
	for index := range keyCount {
		pipeline.Do(t.Context(), "SET", fmt.Sprint("{k}", index), "v", "PXAT", getExpiryTime(index).UnixMilli())
	}
	_, err := pipeline.Exec(t.Context())
	c.Must(err)
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, fault.Point{Name: "kv.reclaim", Action: fault.ActionSleep, Duration: 700 * time.Millisecond})
	}
	c.waitForTrigger(c.FindLeader("k"), "kv.reclaim")
	time.Sleep(tolerance + 2*spacing) // The first due key becomes overdue.
	snapshot := c.MustCreateSnapshot()
	dump := c.MustRun("snapshot", "dump", snapshot.ID, "--repository", c.Repository)
	for index := range keyCount {
		isPresent := bytes.Contains(dump, fmt.Appendf(nil, `"{k}%d"`, index))
		if overdue := snapshot.CutTime.Sub(getExpiryTime(index)); isPresent && overdue > tolerance || !isPresent && overdue < -tolerance {
			t.Fatalf("key %d: present = %t, %v after its expiry time", index, isPresent, overdue)
		}
	}
}
