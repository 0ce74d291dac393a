package formats

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

var previousBinary = flag.String("previous-binary", "", "`path` of an earlier release, built with the tag faults, that writes the crashed cluster")

func TestGenerateCrashedCluster(t *testing.T) {
	if *release == "" {
		t.Skip("writes a new fixture, and runs only with -generate RELEASE")
	}
	binary := *previousBinary
	if binary == "" {
		binary = clustertest.BuildBinary(t, "faults")
	}
	path := filepath.Join("testdata", *release, crashArchiveName)
	if _, err := os.Stat(path); err == nil {
		t.Fatalf("%s exists, and a fixture is never regenerated", path)
	}
	lockCrashDirectory(t)
	crashClusterUnderLoad(t, binary)
	writeArchive(t, path, crashDirectory)
}

// Unlike a fixture, these data directories are not copies, and each run has other transactions pending.
func TestPreviousBinaryUpgradesInPlace(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("runs only with -previous-binary PATH")
	}
	lockCrashDirectory(t)
	crashClusterUnderLoad(t, *previousBinary)
	checkUpgrade(t)
}

// crashClusterUnderLoad leaves in crashDirectory a killed cluster with sstables, an unflushed log,
// undecided intents, committed intents that are not resolved, and snapshots taken under load.
func crashClusterUnderLoad(t *testing.T, binary string) {
	ctx := clustertest.NewContext(t)
	_, err := devcluster.RunCommand(ctx, binary, nil, "key", "generate", "signing", "--dir", crashDirectory)
	mustSucceed(t, err)
	cluster := startCrashCluster(t, binary)
	if *previousBinary == "" {
		requireMaxClusterVersion(t, cluster)
	}
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0")
	client := cluster.NewClient(func(options *redis.ClusterOptions) { options.PoolSize, options.MaxRedirects = 500, 1 })
	for account := range uint32(crashLedger.AccountCount) {
		mustSucceed(t, sendCommand(ctx, client, crashLedger.GetOpenCommand(account)).Err())
	}
	mustSucceed(t, client.Do(ctx, "SET", expiringKey, "value", "PXAT", time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()).Err())
	for _, node := range cluster.Nodes() {
		mustSucceed(t, errors.Join(node.Terminate(), node.Start()))
		cluster.MustBecomeHealthy()
	}
	mustSucceed(t, cluster.WaitForStatus(ctx, func(status devcluster.Status) bool { return status.MisplacedLeaderCount == 0 }))

	var expected crashExpectation
	var mutex sync.Mutex
	var transfers sync.WaitGroup
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	transfers.Go(func() {
		for index := 0; syncutil.Sleep(loadContext, time.Millisecond) == nil; index++ {
			mutex.Lock()
			expected.Outcomes = append(expected.Outcomes, outcomeUnknown)
			mutex.Unlock()
			transfers.Go(func() {
				result := classifyReply(sendTransfer(loadContext, client, index).Err())
				mutex.Lock()
				defer mutex.Unlock()
				expected.Outcomes[index] = result
			})
		}
	})
	for range 3 {
		expected.Snapshots = append(expected.Snapshots, cluster.MustVerifySnapshot(cluster.MustCreateSnapshot().ID))
	}
	blockAtFaultPoint(t, cluster, cluster.Nodes()[0], "txn.resolve")
	blockAtFaultPoint(t, cluster, cluster.Nodes()[1], "txn.decide")
	cluster.Kill()
	stopLoad()
	transfers.Wait()

	removeReserve(t, cluster.Repository)
	// These files name the machine's paths.
	mustSucceed(t, os.Remove(filepath.Join(crashDirectory, devcluster.DescriptionFileName)))
	for _, node := range cluster.Nodes() {
		mustSucceed(t, os.Remove(node.LogPath))
	}
	encoded, err := json.Marshal(expected)
	mustSucceed(t, err)
	mustSucceed(t, os.WriteFile(filepath.Join(crashDirectory, expectationName), encoded, 0o600))
}

// blockAtFaultPoint returns once a transaction on node is blocked at the named point.
func blockAtFaultPoint(t *testing.T, cluster *clustertest.Cluster, node *devcluster.Node, name string) {
	cluster.SetFaultPoints(node, fault.Point{Name: name, Action: fault.ActionSleep, Duration: time.Hour})
	client, err := cluster.NewAdminClient(node)
	mustSucceed(t, err)
	defer client.Close()
	clustertest.WaitUntil(t, func() error {
		report, err := admin.GetFaults.Call(t.Context(), client, admin.Empty{})
		if err == nil && report.TriggerCounts[name] == 0 {
			return fmt.Errorf("no transaction has reached %s", name)
		}
		return err
	})
}
