package restore_test

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startEmptyServers starts servers that have not formed a cluster. An empty location gives them a repository of their own.
func startEmptyServers(t *testing.T, nodeCount int, location string) testCluster {
	return testCluster{clustertest.Start(t, devcluster.Options{NodeCount: nodeCount, ShardCount: 6, Repository: location, SkipInit: true}, "faults"), t}
}

func (c testCluster) runInit(arguments ...string) (restore.Operation, error) {
	nodeCount := len(c.Nodes())
	output, err := c.RunAdmin(clustertest.NewContext(c.t), append([]string{"init", "--json", "--shards", "6", "--repository", c.Repository,
		"--nodes", strconv.Itoa(nodeCount), "--replicas", strconv.Itoa(nodeCount)}, arguments...)...)
	if err != nil {
		return restore.Operation{}, err
	}
	return clustertest.DecodeJSON[struct{ Restore restore.Operation }](c.t, output).Restore, nil
}

func (c testCluster) expectInitFailure(expectedExitCode int, expectedFragment string, arguments ...string) {
	c.t.Helper()
	_, err := c.runInit(arguments...)
	if commandErr, isExit := errors.AsType[*devcluster.CommandError](err); !isExit || commandErr.ExitCode != expectedExitCode || !strings.Contains(commandErr.Stderr, expectedFragment) {
		c.t.Fatalf("init %v = %v, expected exit status %d with %q", arguments, err, expectedExitCode, expectedFragment)
	}
}

func (c testCluster) isReady(node *devcluster.Node) bool {
	request, err := http.NewRequestWithContext(clustertest.NewContext(c.t), http.MethodGet, "http://"+node.AdminAddress+"/readyz", nil)
	c.Must(err)
	response, err := http.DefaultClient.Do(request)
	c.Must(err)
	c.Must(response.Body.Close())
	return response.StatusCode == http.StatusOK
}

// expectAwaitedRestore checks that each node, once it has started, refuses reads and writes and is not ready.
func (c testCluster) expectAwaitedRestore() {
	c.t.Helper()
	for _, node := range c.Nodes() {
		client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
		for _, command := range [][]any{{"GET", "key:1"}, {"SET", "key:1", "early"}, {"TXN", "id", "INCRBY", "key:1", 1}, {"DBSIZE"}, {"SCAN", 0}, {"TXNSTATUS", "id"}} {
			clustertest.WaitUntil(c.t, func() error {
				err := client.Do(c.t.Context(), command...).Err()
				if err == nil || errors.Is(err, redis.Nil) {
					c.t.Fatalf("node %d has answered %v before the restore", node.Index, command)
				}
				if strings.HasPrefix(err.Error(), "LOADING The cluster awaits") {
					return nil
				}
				return err
			})
		}
		c.Must(client.Close())
		if c.isReady(node) {
			c.t.Fatalf("node %d is ready before the restore", node.Index)
		}
	}
	if _, err := c.RunAdmin(clustertest.NewContext(c.t), "status", "--check"); err == nil || !strings.Contains(err.Error(), "--restore-from") {
		c.t.Fatalf("status --check = %v, expected a failure that names --restore-from", err)
	}
}

func TestNewClusterServesNoClientBeforeItsInitialRestore(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1, 4)
	source.writeKeys(liveValue)
	otherID := source.MustCreateSnapshot().ID
	source.writeKeys(snapshotValue)
	expectedID := source.MustCreateSnapshot().ID
	source.KillNodes()
	cluster := startEmptyServers(t, 3, source.Repository)
	cluster.expectInitFailure(2, "--restore-from has an empty value", "--restore-from", "")
	cluster.expectInitFailure(2, "--source-repository needs --restore-from", "--source-repository", source.Repository)
	cluster.expectInitFailure(1, "serves no client", "--restore-from", "@2001-01-01T00:00:00Z")
	cluster.expectAwaitedRestore()
	cluster.expectInitFailure(1, "awaits its restore")
	cluster.MustCreateSnapshot() // It must not make `latest` ambiguous.
	cluster.KillNodes()
	cluster.Must(cluster.StartNodes())
	cluster.expectAwaitedRestore()

	for _, node := range cluster.Nodes() {
		cluster.SetFaultPoints(node, fault.Point{Name: "restore.member.open", Action: fault.ActionSleep})
	}
	abandoned := cluster.startRestoreRequest(restore.Request{SnapshotID: otherID, IsInitial: true})
	cluster.expectInitFailure(1, "serves no client", "--restore-from", "@2001-01-01T00:00:00Z")
	if running, err := restore.WaitRoute.Call(t.Context(), cluster.newAdminClient(), restore.Selector{}); err != nil || running.ID != abandoned.ID || running.Reason != "" {
		t.Fatalf("restore = %+v, %v; expected that an invalid id does not end it", running, err)
	}
	cluster.expectAwaitedRestore()
	operation := cluster.startRestoreRequest(restore.Request{SnapshotID: "latest", IsInitial: true})
	cluster.waitForState(abandoned, restore.StateFailed)
	coordinator := cluster.FindCoordinator()
	coordinator.Kill()
	cluster.Must(coordinator.Start())
	cluster.expectAwaitedRestore()
	for _, node := range cluster.Nodes() {
		cluster.SetFaultPoints(node)
	}
	for _, selector := range []string{"latest", "latest", expectedID} {
		if repeated, err := cluster.runInit("--restore-from", selector); err != nil || repeated.ID != operation.ID || repeated.SnapshotID != expectedID {
			t.Fatalf("init --restore-from %s = %+v, %v; expected restore %d of %s", selector, repeated, err, operation.ID, expectedID)
		}
	}
	cluster.expectInitFailure(1, "has already switched", "--restore-from", otherID)
	cluster.expectKeys(snapshotValue)
	clustertest.WaitUntil(t, func() error {
		if !cluster.isReady(coordinator) {
			return errors.New("the node is not ready")
		}
		return nil
	})
}

func TestInitialRestoreIsRefusedByAClusterThatHasServed(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	_, err := restore.Start(t.Context(), cluster.newAdminClient(), restore.Request{SnapshotID: snapshotID, IsInitial: true})
	if err == nil || !strings.Contains(err.Error(), "awaits no restore") {
		t.Fatalf("initial restore = %v, expected a refusal", err)
	}
	cluster.expectKeys(liveValue)
}
