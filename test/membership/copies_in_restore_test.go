package membership

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

// startForRestore returns a running cluster with a snapshot, and with copies of all disks from before it.
func startForRestore(t *testing.T) unalignedCopies {
	u := createUnalignedCopies(t, "1")
	u.Must(u.StartNodes())
	u.Must(checkAtomicity(t, u.Cluster, u.keys...))
	u.MustCreateSnapshot()
	return u
}

// killBehindFence starts a restore, and kills all nodes once it has fenced the shard of keys[0].
func (u unalignedCopies) killBehindFence() {
	for _, node := range u.Nodes() {
		u.SetFaultPoints(node, fault.Point{Name: "restore.coordinator.fenced", Action: fault.ActionSleep})
	}
	ctx, cancel := context.WithCancel(u.t.Context())
	defer cancel()
	var command sync.WaitGroup
	command.Go(func() { _, _ = u.RunAdmin(ctx, "restore", "latest", "--replace") })
	client := u.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 1 })
	testkit.WaitUntil(u.t, "the fence", func() bool { return redis.HasErrorPrefix(client.Exists(ctx, u.keys[0]).Err(), "LOADING") })
	u.KillNodes()
	cancel()
	command.Wait()
}

func (u unalignedCopies) replaceCopies(nodes ...*devcluster.Node) {
	u.KillNodes()
	for _, node := range nodes {
		u.Must(errors.Join(os.RemoveAll(node.DataDirectory+"-copy"), node.SaveDisk(node.DataDirectory+"-copy")))
	}
}

func TestStartFromCopiesRemovesTheFenceOfALaterRestore(t *testing.T) {
	t.Parallel()
	u := startForRestore(t)
	u.killBehindFence()
	u.replaceCopies(u.laterNode)
	u.startFromCopies(false)
	u.Must(checkAtomicity(t, u.Cluster, u.keys...))
}

func TestRecoveryLoadsTheRestoredShardsThatAnEarlierCopyLacks(t *testing.T) {
	t.Parallel()
	u := startForRestore(t)
	u.MustRunAdmin("restore", "latest", "--replace")
	key := findHashTag(u.Cluster, u.laterNode.ID())
	u.MustCreateSnapshot()
	for _, node := range u.Nodes() {
		if node != u.laterNode {
			u.replaceCopies(node)
		}
	}
	u.startFromCopies(false)
	waitForReport(t, u.Cluster)
	mustRecover(t, u.Cluster)
	u.Must(errors.Join(checkAtomicity(t, u.Cluster, key), checkAtomicity(t, u.Cluster, u.keys...)))
	expectCut(t, u.Cluster, false)
}

func TestKnownIssueCopiesFromBeforeAndAfterARestoreDoNotServe(t *testing.T) {
	t.Parallel()
	u := startForRestore(t)
	u.MustRunAdmin("restore", "latest", "--replace")
	var keys []string
	for _, node := range u.Nodes() {
		keys = append(keys, findHashTag(u.Cluster, node.ID()))
	}
	u.replaceCopies(u.laterNode)
	u.startFromCopies(false)
	client, deadline := u.NewClient(), time.Now().Add(15*time.Second)
	var violation error
	for len(keys) > 0 && time.Now().Before(deadline) {
		if violation = client.Exists(t.Context(), keys[0]).Err(); violation == nil {
			keys = keys[1:]
		}
		time.Sleep(100 * time.Millisecond)
	}
	testkit.ExpectFailure(t, violation, "^(LOADING|CLUSTERDOWN|TRYAGAIN|MOVED)|connection refused")
}

// The later copy has erased its shards of generation 1, and has those of a generation 2 that the system group lacks.
func TestRestoreOverCopiesFromBeforeAndAfterARestoreReusesNoGeneration(t *testing.T) {
	t.Parallel()
	u := startForRestore(t)
	u.MustRunAdmin("restore", "latest", "--replace")
	u.replaceCopies(u.laterNode)
	for _, node := range u.Nodes() {
		u.Must(node.RollBackDisk(node.DataDirectory + "-copy"))
	}
	u.acceptDisks(u.Nodes()...)
	for _, node := range u.Nodes() {
		if node != u.laterNode {
			u.Must(node.Start())
		}
	}
	waitForReport(t, u.Cluster)
	u.Must(u.laterNode.Start())
	testkit.WaitUntil(t, "the later copy is up", func() bool {
		return !slices.ContainsFunc(getStatus(t, u.Cluster).Nodes, func(node health.NodeStatus) bool { return node.State != health.StateUp })
	})
	u.MustRunAdmin("restore", "latest", "--replace", "--safety-snapshot", "never")
	if generation := getStatus(t, u.Cluster).Generation; generation <= 2 {
		t.Errorf("generation = %d, expected one above the later copy's 2", generation)
	}
	u.Must(checkAtomicity(t, u.Cluster, u.keys...))
	if count, err := u.NewClient().Exists(t.Context(), u.keys[0]).Result(); count != 1 {
		t.Errorf("EXISTS %s = %d, %v, expected 1", u.keys[0], count, err)
	}
}
