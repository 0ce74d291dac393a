package membership

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// damageLog flips a bit of the logged value of key, while the node runs.
func (r soleReplica) damageLog(key string) {
	paths, _ := filepath.Glob(filepath.Join(r.node.DataDirectory, "current", "*", "*.log"))
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		r.Must(err)
		if offset := bytes.Index(contents, r.values[key][500:516]); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			r.Must(err)
			_, err = file.WriteAt([]byte{contents[offset] ^ 1}, int64(offset))
			r.Must(err)
			r.Must(file.Close())
			return
		}
	}
	r.t.Fatalf("no segment in %v has the value of %s", paths, key)
}

func TestDumpHasTheWritesAfterACorruptLogEntry(t *testing.T) {
	r := startSoleReplica(t)
	r.setValues("key:", 1500, 1)
	r.flushValues()
	r.Must(r.NewClient().Append(t.Context(), "key:0700", "suffix").Err()) // Its replay halts the replica.
	r.setValues("key:", 1, 1)
	r.setValues("later:", 200, 1)
	r.node.Kill()
	r.damageTables("key:0700", selectValueOffset)
	r.haltReplica("key:0700")
	r.damageLog("key:0000")
	mustRecover(t, r.Cluster)
	dump := r.readDump("damaged")
	r.expectValues(dump, blockKeyCount+1, bytes.Count(dump, []byte("\n"))) // The lost entry may have written any key.
}

// The votes of a shard sort before its values, so they are in the first block of the table.
func TestDumpMarksTheKeyOfAnUnreadablePendingVote(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2, ReplicaCount: 1, MemoryBytes: 128 << 20}, "faults")
	c.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	r := soleReplica{c, t, c.Nodes()[0], c.MustCreateSnapshot().ID, map[string][]byte{}}
	r.setValues("{b}", 300, 1)
	r.flushValues()
	c.SetFaultPoints(r.node, fault.Point{Name: "txn.stage", Action: fault.ActionFail})
	client := redis.NewClient(&redis.Options{Addr: r.node.ClientAddress, MaxRetries: -1, ReadTimeout: time.Second})
	defer func() { _ = client.Close() }()
	_, _ = rand.Read(r.values["{b}0100"]) // It never fails.
	if err := client.Do(t.Context(), "TXN", "{b}id", "SET", "{a}", 1, "SET", "{b}0100", r.values["{b}0100"]).Err(); err == nil {
		t.Fatal("the transaction has committed, expected it to be pending")
	}
	r.Must(r.node.Terminate())
	r.damageTables("{b}0100", selectValueOffset)
	r.Must(r.node.Start())
	// Both shards are in that block.
	waitForStatus(t, c, func(status health.Status) bool { return status.UnavailableShardCount == 2 })
	mustRecover(t, c)
	var dump []byte
	clustertest.WaitUntil(t, func() (err error) {
		paths, _ := filepath.Glob(filepath.Join(r.node.DataDirectory, "damaged", "shard-1-*"))
		if len(paths) == 0 {
			return errors.New("shard 1 has no dump")
		}
		dump, err = os.ReadFile(paths[0])
		return err
	})
	r.expectValues(dump, 1, bytes.Count(dump, []byte("\n"))) // The lost vote may have written any key.
}
