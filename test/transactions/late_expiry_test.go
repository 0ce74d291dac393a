package transactions

import (
	"bytes"
	"fmt"
	"sync"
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

// The shards learn the outcome only after the cut, which therefore has the intents.
func TestCutHasNoOverdueKeyOfACommittedTransaction(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, fault.Point{Name: "txn.resolve", Action: fault.ActionSleep, Duration: 3 * time.Second})
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		c.client.Do(t.Context(), "TXN", "id", "SET", "{a}due", 1, "PEXPIRE", "{a}due", 100, "SET", "{b}due", 1, "PEXPIRE", "{b}due", 100, "SET", "{b}kept", 1)
	})
	c.waitForTrigger(c.FindLeader("id"), "txn.resolve")
	time.Sleep(600 * time.Millisecond)
	dump := c.MustRun("snapshot", "dump", c.MustCreateSnapshot().ID, "--repository", c.Repository)
	if bytes.Contains(dump, []byte("}due")) || !bytes.Contains(dump, []byte("{b}kept")) {
		t.Errorf("contents = %s, expected only {b}kept", dump)
	}
}
