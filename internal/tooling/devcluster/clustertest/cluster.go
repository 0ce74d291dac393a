// Package clustertest starts real-process clusters for tests:
//
//	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 8}, "faults")
//	client := cluster.NewClient()
//	cluster.FindLeader("key").Kill()
//	snapshot := cluster.MustCreateSnapshot()
//
// The servers are killed when the test ends. If it failed, the end of each log is printed. Set
// KEEP_TEST_CLUSTERS=1 to keep the directory of a failed test.
package clustertest

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

// Timeout limits each operation of this package. It is long because test machines are loaded.
const Timeout = 90 * time.Second

// Cluster is a devcluster.Cluster with methods that fail the test on error. Call those only from
// the test's goroutine; the embedded methods return errors and work in any goroutine.
type Cluster struct {
	*devcluster.Cluster
	t testing.TB
}

// WithRelief is the Environment of a cluster with the build tag faults whose slow nodes pass their leaderships on,
// as those of every other cluster do.
var WithRelief = []string{fault.KeepLeadersVariable + "="}

// Start builds the binary with buildTags and starts a cluster that serves every shard. Zero
// options default to 3 nodes, 8 shards, 256 MiB per node, free ports and a temporary directory.
func Start(t testing.TB, options devcluster.Options, buildTags ...string) *Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t, buildTags...)
	}
	if options.Directory == "" {
		options.Directory = createDirectory(t)
	}
	if options.NodeCount == 0 {
		options.NodeCount = 3
	}
	if options.ShardCount == 0 {
		options.ShardCount = 8
	}
	if options.MemoryBytes == 0 && options.NodeCount <= 32 {
		options.MemoryBytes = 256 << 20
	}
	options.Environment = append([]string{fault.KeepLeadersVariable + "=1"}, options.Environment...)
	// The first call registers the removal of all temporary directories of t. Cleanups run in reverse order, so the servers stop before it.
	t.TempDir()
	avoidScheduledSnapshot(t)
	cluster, err := devcluster.Start(NewContext(t), options)
	if err != nil {
		t.Fatalf("start cluster: %v", err)
	}
	t.Cleanup(func() {
		cluster.Kill()
		for _, node := range cluster.Nodes() {
			reportDataRace(t, node.LogPath)
		}
		for _, node := range cluster.Nodes() {
			if t.Failed() && (node.Index < 12 || node.HasCrashed()) {
				t.Logf("end of %s (node id %d, crashed: %t):\n%s", node.LogPath, node.ID(), node.HasCrashed(), node.ReadLogTail(30))
			}
		}
	})
	return &Cluster{cluster, t}
}

// reportDataRace fails the test if a server that was built with GOFLAGS=-race has logged a race.
func reportDataRace(t testing.TB, logPath string) {
	log, _ := os.ReadFile(logPath) // A server that never started has no log.
	if _, report, isFound := strings.Cut(string(log), "WARNING: DATA RACE\n"); isFound {
		report, _, _ = strings.Cut(report, "==================")
		t.Errorf("data race in %s:\n%s", logPath, report)
	}
}

func createDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("", "stillpoint-cluster-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() && os.Getenv("KEEP_TEST_CLUSTERS") != "" {
			t.Logf("kept %s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// ReservePorts returns the first of count consecutive free ports, reserved until the test ends.
func ReservePorts(t testing.TB, count int) int {
	t.Helper()
	reservation, err := devcluster.ReservePorts(0, count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reservation.Release)
	return reservation.FirstPort
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	if err := devcluster.WaitUntil(NewContext(t), check); err != nil {
		t.Fatal(err)
	}
}

// DecodeJSON parses the output of a command.
func DecodeJSON[T any](t testing.TB, output []byte) (document T) {
	t.Helper()
	if err := json.Unmarshal(output, &document); err != nil {
		t.Fatalf("parse %.500q: %v", output, err)
	}
	return document
}

// Must fails the test if err is not nil, as in cluster.Must(node.Restart()).
func (c *Cluster) Must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// NewClient returns a go-redis cluster client that is closed when the test ends. It resends
// commands after connection errors; set MaxRedirects to -1 in configure to prevent that.
func (c *Cluster) NewClient(configure ...func(*redis.ClusterOptions)) *redis.ClusterClient {
	options := &redis.ClusterOptions{
		Addrs:                      c.ListClientAddresses(),
		TLSConfig:                  c.Credentials.TLS,
		Username:                   c.Credentials.User,
		Password:                   c.Credentials.Password,
		MaxRedirects:               30,
		ClusterStateReloadInterval: 500 * time.Millisecond,
		DialerRetries:              1,
		MaintNotificationsConfig:   &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	}
	for _, apply := range configure {
		apply(options)
	}
	client := redis.NewClusterClient(options)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// MustRun runs the binary with exactly the given arguments and returns its stdout.
func (c *Cluster) MustRun(arguments ...string) []byte {
	c.t.Helper()
	output, err := c.Run(NewContext(c.t), arguments...)
	c.Must(err)
	return output
}

// MustRunAdmin is MustRun with --admin appended.
func (c *Cluster) MustRunAdmin(arguments ...string) []byte {
	c.t.Helper()
	output, err := c.RunAdmin(NewContext(c.t), arguments...)
	c.Must(err)
	return output
}

// MustGetStatus returns the status, waiting for a coordinator if necessary.
func (c *Cluster) MustGetStatus() (status devcluster.Status) {
	c.t.Helper()
	c.Must(c.WaitForStatus(NewContext(c.t), func(current devcluster.Status) bool {
		status = current
		return true
	}))
	return status
}

// MustListShards returns the placement of all shards.
func (c *Cluster) MustListShards() []devcluster.Shard {
	c.t.Helper()
	shards, err := c.ListShards(NewContext(c.t))
	c.Must(err)
	return shards
}

// MustCreateSnapshot takes a COMPLETE snapshot, and calls WaitForCheck.
func (c *Cluster) MustCreateSnapshot(arguments ...string) devcluster.Snapshot {
	c.t.Helper()
	snapshot, err := c.CreateSnapshot(NewContext(c.t), arguments...)
	c.Must(err)
	return c.WaitForCheck(snapshot)
}

// MustVerifySnapshot verifies a snapshot in the cluster's repository.
func (c *Cluster) MustVerifySnapshot(id string, arguments ...string) devcluster.Verification {
	c.t.Helper()
	verification, err := c.VerifySnapshot(NewContext(c.t), id, arguments...)
	c.Must(err)
	return verification
}

// MustAddNode starts one more server and waits until it is UP.
func (c *Cluster) MustAddNode() *devcluster.Node {
	c.t.Helper()
	node, err := c.AddNode(NewContext(c.t))
	c.Must(err)
	return node
}

// MustBecomeHealthy waits until every running node is UP and every shard is fully replicated.
func (c *Cluster) MustBecomeHealthy() {
	c.t.Helper()
	c.Must(c.WaitUntilHealthy(NewContext(c.t)))
}

// FindCoordinator returns the running node that leads the system group.
func (c *Cluster) FindCoordinator() *devcluster.Node {
	c.t.Helper()
	return c.waitForRunningNode(func(status devcluster.Status) base.NodeID { return status.Coordinator })
}

// FindLeader returns the running node that leads the shard of key.
func (c *Cluster) FindLeader(key string) *devcluster.Node {
	c.t.Helper()
	return c.waitForRunningNode(func(devcluster.Status) base.NodeID {
		shards, _ := c.ListShards(NewContext(c.t)) // an error leaves the list empty, and is retried
		for _, shard := range shards {
			if shard.ID == base.FindShard(base.ComputeSlot([]byte(key)), len(shards)) {
				return shard.Leader
			}
		}
		return 0
	})
}

func (c *Cluster) waitForRunningNode(selectID func(devcluster.Status) base.NodeID) (node *devcluster.Node) {
	c.t.Helper()
	c.Must(c.WaitForStatus(NewContext(c.t), func(status devcluster.Status) bool {
		node = c.FindNode(selectID(status))
		return node != nil && node.IsRunning()
	}))
	return node
}
