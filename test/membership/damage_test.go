package membership

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func scrubEverySecond(int) []string {
	return []string{"--scrub-interval", "1s", "--rebuild-after", "1h"}
}

// damageValue flips a bit of value in the sstables of the running node, and waits until its scrub finds that.
func damageValue(t *testing.T, c *clustertest.Cluster, node *devcluster.Node, value []byte) {
	pattern := value[len(value)/2:][:32]
	testkit.WaitUntil(t, "the scrub to find the damage", func() bool {
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "current", "engine", "*.sst"))
		for _, path := range paths {
			data, _ := os.ReadFile(path) // A compaction may have replaced the file.
			offset := bytes.Index(data, pattern)
			if offset < 0 {
				continue
			}
			if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				_, err = file.WriteAt([]byte{pattern[0] ^ 1}, int64(offset))
				c.Must(err)
				c.Must(file.Close())
				t.Logf("flipped a bit at offset %d of %s", offset, path)
			}
		}
		log, _ := os.ReadFile(node.LogPath)
		return bytes.Contains(log, []byte("a replica is damaged"))
	})
}

func TestDamageDuringTheInstallationOfChangesCostsOneReplica(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ShardCount: 1, MemoryBytes: 128 << 20, ServerArguments: scrubEverySecond}, "faults")
	returning, values := c.Nodes()[2], map[string][]byte{}
	writeRandomValues(t, c, values, "old:", 10, 1<<20)
	waitForStatus(t, c, isSettled)
	// A replica counts as current while it is a second behind, or has not applied its log.
	testkit.WaitUntil(t, "the node to apply the values", func() bool {
		return c.MustReadMetric(returning, "stillpoint_storage_flushed_bytes_total")+c.MustReadMetric(returning, "stillpoint_storage_unflushed_bytes") >= 10<<20
	})
	c.Must(returning.Terminate())
	for range 50 { // 150 MiB is over twice what the log retains.
		writeRandomValues(t, c, values, "new:", 3, 1<<20)
	}
	const point = "multiraft.changes.install"
	environment := returning.Environment
	returning.Environment = append(slices.Clone(environment), fmt.Sprintf(`%s={"points":[{"name":%q,"action":"sleep"}]}`, fault.PlanVariable, point))
	c.Must(returning.Start())
	client := newAdminClient(t, c, returning)
	testkit.WaitUntil(t, "the installation to begin", func() bool {
		report, _ := admin.GetFaults.Call(t.Context(), client, admin.Empty{})
		return report.TriggerCounts[point] > 0
	})
	damageValue(t, c, returning, values["old:0"])

	// The node also restarts while its log is ahead of its damaged state.
	returning.ExpectExit()
	c.SetFaultPoints(returning, fault.Point{Name: "multiraft.repair.offer", Action: fault.ActionKill})
	testkit.WaitUntil(t, "the repair to begin", func() bool { return !returning.IsRunning() || len(listQuarantine(returning)) > 0 })
	returning.Environment = environment
	c.Must(returning.Restart())
	waitUntilReady(t, returning)
	if status := waitForStatus(t, c, isSettled); findNode(status, 4).ID != 0 {
		t.Fatal("the node has quarantined its state and joined as node 4, expected it to repair one replica")
	}
	expectValuesOnNode(t, c, returning, values)
}

func TestRecoverySavesTheKeysOfADamagedSurvivor(t *testing.T) {
	t.Parallel()
	// The first node loads the shard from the repository, so it replaces its replica. Another one only erases it.
	for _, id := range []base.NodeID{1, 2} {
		t.Run(fmt.Sprint("node ", id), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 2, ShardCount: 2, ServerArguments: scrubEverySecond})
			c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
			survivor, tag := c.FindNode(id), "{a}"
			if c.FindLeader(tag) != survivor {
				tag = "{b}"
			}
			savedValues, laterValues := map[string][]byte{}, map[string][]byte{}
			writeRandomValues(t, c, savedValues, tag+"saved:", 20, 20_000)
			c.MustCreateSnapshot()
			writeRandomValues(t, c, laterValues, tag+"flushed:", 10, 20_000)
			c.Must(survivor.Terminate())
			c.Must(survivor.Start())
			// These keys are only in memory and in the log, and sort next to the damaged one.
			damagedKey := tag + "flushed:5"
			writeRandomValues(t, c, laterValues, tag+"flushed:4:", 10, 100)
			writeRandomValues(t, c, laterValues, damagedKey+":", 10, 100)
			damageValue(t, c, survivor, laterValues[damagedKey])
			for _, key := range [...]string{tag + "flushed:4", damagedKey, tag + "flushed:6"} {
				delete(laterValues, key) // A block holds two of these values.
			}
			c.Must(survivor.Restart()) // The block cache may have the intact block.
			// An entry that reads the damaged key halts the replica, which remains the leader.
			client := redis.NewClient(&redis.Options{Addr: survivor.ClientAddress, MaxRetries: -1})
			testkit.WaitUntil(t, "the replica to halt", func() bool {
				_ = client.Append(t.Context(), damagedKey, "suffix")
				return strings.Contains(survivor.ReadLogTail(100), "apply index")
			})
			c.Must(client.Close())
			waitForStatus(t, c, func(status health.Status) bool { return status.UnavailableShardCount == 1 })

			report := mustRecover(t, c)
			if len(report.Shards) != 1 {
				t.Fatalf("plan = %+v, expected the halted shard", report.Shards)
			}
			if shard := report.Shards[0]; shard.Source == "" || !slices.Equal(shard.DamagedNodes, []base.NodeID{id}) {
				t.Fatalf("plan = %+v, expected the repository as the source, and node %d as damaged", report.Shards, id)
			}
			expectStoredValues(t, c.NewClient(), savedValues)
			waitForLog(t, survivor, "saved the readable keys")
			paths, _ := filepath.Glob(filepath.Join(survivor.DataDirectory, recovery.DumpDirectoryName, "*.jsonl"))
			dump, err := os.ReadFile(paths[0])
			c.Must(err)
			dumpedValues := map[string][]byte{}
			for line := range bytes.Lines(dump) {
				entry := clustertest.DecodeJSON[dumpedLine](t, line)
				if _, isRepeated := dumpedValues[entry.Key]; isRepeated || entry.IsUncertain != (entry.Key == damagedKey) {
					t.Errorf("the dump has %s with is_uncertain %t (repeated: %t), expected each key once and only %s uncertain", entry.Key, entry.IsUncertain, isRepeated, damagedKey)
				}
				// The stored value is unreadable, so the replay has appended to an absent key, once for each logged APPEND.
				if entry.Key == damagedKey && (entry.Text == "" || strings.ReplaceAll(entry.Text, "suffix", "") != "") {
					t.Errorf("the dump has %d bytes for %s, expected only the logged suffixes", len(entry.Value)+len(entry.Text), damagedKey)
				}
				dumpedValues[entry.Key] = entry.Value
			}
			for key, expected := range laterValues {
				if !bytes.Equal(dumpedValues[key], expected) {
					t.Errorf("the dump has %d bytes for %s, expected its %d acknowledged ones", len(dumpedValues[key]), key, len(expected))
				}
			}
		})
	}
}
