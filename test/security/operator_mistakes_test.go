package security_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestCommandsReachOnlyTheIntendedCluster(t *testing.T) {
	t.Parallel()
	production, drill := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.Start(t, devcluster.Options{NodeCount: 1})
	drillID := clustertest.DecodeJSON[struct {
		ID string `json:"cluster_id"`
	}](t, drill.MustRunAdmin("status", "--json")).ID
	ctx, mixed := clustertest.NewContext(t), production.Nodes()[0].AdminAddress+","+drill.Nodes()[0].AdminAddress
	production.Must(production.NewClient().Set(ctx, "key", "old", 0).Err())
	restore := []string{"restore", production.MustCreateSnapshot().ID, "--replace", "--repository", production.Repository}
	production.Must(production.NewClient().Set(ctx, "key", "new", 0).Err())

	_, err := production.Run(ctx, append(restore, "--admin", mixed)...)
	expectFailure(t, err, "different clusters")
	_, err = production.RunAdmin(ctx, append(restore, "--cluster", drillID)...)
	expectFailure(t, err, "expected cluster "+drillID)
	drill.MustRun(append(restore, "--admin", mixed, "--cluster", drillID)...)
	if kept, restored := production.NewClient().Get(ctx, "key"), drill.NewClient().Get(ctx, "key"); kept.Val() != "new" || restored.Val() != "old" {
		t.Errorf("production has %v and the drill %v, expected new and old", kept, restored)
	}
}

func TestCommandsRefuseAClusterThatDoesNotKnowADeadAddress(t *testing.T) {
	t.Parallel()
	production, drill := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1}), clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	ctx, mixed := clustertest.NewContext(t), drill.Nodes()[0].AdminAddress+","+production.Nodes()[0].AdminAddress
	id, inputPath := production.MustCreateSnapshot().ID, filepath.Join(t.TempDir(), "keys.jsonl")
	production.Must(errors.Join(production.NewClient().Set(ctx, "key", "new", 0).Err(), os.WriteFile(inputPath, []byte(`{"key":"imported","value":"1"}`), 0o600)))
	bench := []string{"bench", "--rate", "100", "--warmup", "0s", "--duration", "1s"}
	_, err := production.Run(ctx, append(bench, "--address", drill.Nodes()[0].ClientAddress+","+production.Nodes()[0].ClientAddress)...)
	expectFailure(t, err, "different clusters")
	_, err = drill.RunAdmin(ctx, append(bench, "--snapshots", "1", "--no-check", "--address", production.Nodes()[0].ClientAddress)...)
	expectFailure(t, err, "another cluster")

	drill.KillNodes()
	commands := [][]string{{"restore", id, "--replace"}, {"import", inputPath}, {"status", "--check"}, bench}
	failures := make([]error, len(commands))
	var runs sync.WaitGroup
	for index, arguments := range commands {
		runs.Go(func() { _, failures[index] = production.Run(ctx, append(arguments, "--admin", mixed)...) })
	}
	runs.Wait()
	for _, err := range failures {
		expectFailure(t, err, "has no node at http://"+drill.Nodes()[0].AdminAddress)
	}
	production.MustRun("status", "--admin", mixed)
	if value, count := production.NewClient().Get(ctx, "key"), production.NewClient().DBSize(ctx); value.Val() != "new" || count.Val() != 1 {
		t.Errorf("%v and %v, expected new and 1", value, count)
	}
}

func TestCommandsAcceptTheAddressesOfDeadAndRemovedNodes(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 1})
	dead, addresses := cluster.Nodes()[3], strings.Join(cluster.ListAdminAddresses(), ",")
	dead.Kill()
	cluster.MustRun("node", "remove", fmt.Sprint(dead.ID()), "--admin", addresses)
	cluster.Must(cluster.WaitForStatus(clustertest.NewContext(t), func(status devcluster.Status) bool { return len(status.Nodes) == 3 }))
	cluster.MustRun("snapshot", "schedule", "--interval", "2h", "--admin", addresses)
}

func TestServerOutlivesAStalledAndAClosedLogPipe(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	node, path := cluster.Nodes()[0], filepath.Join(cluster.Directory, "log.fifo")
	cluster.Must(syscall.Mkfifo(path, 0o600))
	pipe, err := syscall.Open(path, os.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	cluster.Must(err)
	for err == nil {
		_, err = syscall.Write(pipe, make([]byte, 4096))
	}
	node.Kill()
	node.Command = slices.Concat([]string{"sh", "-c", `exec "$@" 2>"$0"`, path}, node.Command)
	cluster.Must(node.Start())
	cluster.MustBecomeHealthy()
	cluster.Must(cluster.NewClient().Set(t.Context(), "key", "value", 0).Err())
	cluster.MustRunAdmin("restore", cluster.MustCreateSnapshot().ID, "--replace")

	cluster.Must(syscall.Close(pipe))
	cluster.MustCreateSnapshot()
	if count := cluster.MustReadMetric(node, `stillpoint_log_dropped_lines_total{kind="audit"}`); count == 0 {
		t.Error("the lost audit lines are not counted")
	}
}
