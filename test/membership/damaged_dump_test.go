package membership

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// A block has at most blockKeyCount values of dumpedValueBytes.
const dumpedValueBytes, blockKeyCount = 1000, 8

type dumpedLine struct {
	Key         string
	Value       []byte `json:"value_base64"`
	IsUncertain bool   `json:"is_uncertain"`
	// Text replaces Value if that is valid UTF-8.
	Text string `json:"value"`
}

// soleReplica is a cluster with one node and one shard, whose only snapshot is empty.
type soleReplica struct {
	*clustertest.Cluster
	t          *testing.T
	node       *devcluster.Node
	snapshotID string
	values     map[string][]byte
}

func startSoleReplica(t *testing.T) soleReplica {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1, ReplicaCount: 1, MemoryBytes: 128 << 20})
	c.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	return soleReplica{c, t, c.Nodes()[0], c.MustCreateSnapshot().ID, map[string][]byte{}}
}

// setValues sets every stride-th key below end.
func (r soleReplica) setValues(prefix string, end, stride int) {
	client := r.NewClient()
	clustertest.WaitUntil(r.t, func() error {
		pipeline := client.Pipeline()
		for index := 0; index < end; index += stride {
			key, value := fmt.Sprintf("%s%04d", prefix, index), make([]byte, dumpedValueBytes)
			_, _ = rand.Read(value) // It never fails.
			r.values[key] = value
			pipeline.Set(r.t.Context(), key, value, 0)
		}
		_, err := pipeline.Exec(r.t.Context())
		return err
	})
}

func (r soleReplica) flushValues() {
	r.Must(r.node.Terminate())
	r.Must(r.node.Start())
	waitUntilReady(r.t, r.node)
}

// damageTables flips a bit in each table of the stopped node that has the value of key, at the result of selectOffset.
func (r soleReplica) damageTables(key string, selectOffset func(valueOffset, fileBytes int) int) {
	paths, _ := filepath.Glob(filepath.Join(r.node.DataDirectory, "current", "engine", "*.sst"))
	isFound := false
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		r.Must(err)
		if offset := bytes.Index(contents, r.values[key][500:516]); offset >= 0 {
			contents[selectOffset(offset, len(contents))] ^= 1
			r.Must(os.WriteFile(path, contents, 0o600))
			isFound = true
		}
	}
	if !isFound {
		r.t.Fatalf("no table has the value of %s", key)
	}
}

func selectValueOffset(valueOffset, _ int) int { return valueOffset }
func selectFooterOffset(_, fileBytes int) int  { return fileBytes - 1 }

// haltReplica starts the node, and writes damagedKey until that has halted the replica.
func (r soleReplica) haltReplica(damagedKey string) {
	r.Must(r.node.Start())
	client := redis.NewClient(&redis.Options{Addr: r.node.ClientAddress, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	testkit.WaitUntil(r.t, "the replica to halt", func() bool {
		_ = client.Append(r.t.Context(), damagedKey, "suffix")
		return strings.Contains(r.node.ReadLogTail(100), "a replica is damaged")
	})
	waitForStatus(r.t, r.Cluster, func(status health.Status) bool { return status.UnavailableShardCount == 1 })
}

// expectValues fails if dump lacks over maxLostCount values, has over maxUncertainCount uncertain lines, or has another value
// that is not uncertain.
func (r soleReplica) expectValues(dump []byte, maxLostCount, maxUncertainCount int) {
	r.t.Helper()
	remaining, uncertainCount := maps.Clone(r.values), 0
	for text := range bytes.Lines(dump) {
		line := clustertest.DecodeJSON[dumpedLine](r.t, text)
		if line.IsUncertain {
			uncertainCount++
		}
		if bytes.Equal(line.Value, remaining[line.Key]) {
			delete(remaining, line.Key)
		} else if !line.IsUncertain {
			r.t.Errorf("the dump has an outdated value of %s without is_uncertain", line.Key)
		}
	}
	if uncertainCount > maxUncertainCount {
		r.t.Errorf("the dump has %d uncertain lines, expected at most %d", uncertainCount, maxUncertainCount)
	}
	if len(remaining) > maxLostCount {
		r.t.Errorf("the dump lacks %d of %d keys, such as %s, expected at most %d", len(remaining), len(r.values), slices.Min(slices.Collect(maps.Keys(remaining))), maxLostCount)
	}
}

// readDump returns the only dump in the subdirectory name of the data directory.
func (r soleReplica) readDump(name string) []byte {
	waitForLog(r.t, r.node, "saved the readable keys")
	paths, _ := filepath.Glob(filepath.Join(r.node.DataDirectory, name, "shard-*"))
	if len(paths) != 1 {
		r.t.Fatalf("dumps = %v, expected one", paths)
	}
	dump, err := os.ReadFile(paths[0])
	r.Must(err)
	return dump
}

func TestDumpHasTheIntactKeysBehindASparseDamagedBlock(t *testing.T) {
	r := startSoleReplica(t)
	r.setValues("key:", 1500, 1)
	r.flushValues()
	r.setValues("key:", 1500, 30)
	r.Must(r.node.Terminate())
	r.damageTables("key:0300", selectValueOffset)
	r.haltReplica("key:0300")
	mustRecover(t, r.Cluster)
	r.expectValues(r.readDump("damaged"), blockKeyCount, 3*blockKeyCount) // The filter of the damaged table has false positives.
}

func TestDumpHasTheIntactKeysBetweenTwoDamagedBlocks(t *testing.T) {
	r := startSoleReplica(t)
	r.setValues("{slot}", 1500, 1)
	r.Must(r.node.Terminate())
	r.damageTables("{slot}0100", selectValueOffset)
	r.damageTables("{slot}1400", selectValueOffset)
	r.haltReplica("{slot}0100")
	mustRecover(t, r.Cluster)
	r.expectValues(r.readDump("damaged"), 2*blockKeyCount, 1)

	// The tables outlast the replica and a restart, and have all keys once their blocks are readable again.
	r.flushValues()
	paths, _ := filepath.Glob(filepath.Join(r.node.DataDirectory, "damaged", "tables-of-shard-*", "*.sst"))
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		r.Must(err)
		for _, key := range [...]string{"{slot}0100", "{slot}1400"} {
			if offset := bytes.Index(contents, r.values[key][501:517]); offset >= 0 {
				contents[offset-1] = r.values[key][500]
			}
		}
		r.Must(os.WriteFile(path, contents, 0o600))
	}
	if len(paths) == 0 {
		t.Fatal("damaged/ has no table")
	}
	r.expectValues(r.MustRun("node", "dump", "--data-dir", filepath.Dir(paths[0])), 0, len(r.values)) // It marks each line, because it has no log.
}

// loseDescriptor leaves values in an intact table, in the table with the descriptor, whose footer it damages, and only in the log.
func (r soleReplica) loseDescriptor() {
	r.setValues("key:", 1500, 1)
	r.flushValues()
	r.setValues("key:", 1500, 30)
	r.flushValues()
	r.setValues("logged:", 20, 1)
	r.node.Kill()
	r.damageTables("key:0300", selectFooterOffset)
	r.haltReplica("unused")
}

func TestRecoverySavesAReplicaWhoseDescriptorIsDamaged(t *testing.T) {
	r := startSoleReplica(t)
	// The log then lacks its first entries, because 150 MiB is over twice what it retains.
	for range 50 {
		writeRandomValues(t, r.Cluster, r.values, "large:", 3, 1<<20)
	}
	r.loseDescriptor()
	mustRecover(t, r.Cluster)
	r.expectValues(r.readDump("damaged"), 0, 1)
}

func TestRestoreSavesAReplicaWhoseDescriptorIsDamaged(t *testing.T) {
	r := startSoleReplica(t)
	r.loseDescriptor()
	r.MustRunAdmin("restore", r.snapshotID, "--replace", "--yes")
	r.expectValues(r.readDump("replaced"), 0, 1)
}
