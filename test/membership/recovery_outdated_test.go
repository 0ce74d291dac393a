package membership

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const paymentKey = "payment:1"

func setPayment(t *testing.T, c *clustertest.Cluster, value string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error { return c.NewClient().Set(t.Context(), paymentKey, value, 0).Err() })
}

func expectPayment(t *testing.T, c *clustertest.Cluster, expected string) {
	t.Helper()
	var actual []any
	clustertest.WaitUntil(t, func() (err error) {
		actual, err = c.NewClient().MGet(t.Context(), paymentKey).Result()
		return err
	})
	if actual[0] != expected {
		t.Fatalf("%s = %v, expected %q", paymentKey, actual[0], expected)
	}
}

func acceptDiskIfWaiting(t *testing.T, c *clustertest.Cluster, node *devcluster.Node) {
	_, _ = c.Run(t.Context(), "node", "accept-disk", "--data-dir", node.DataDirectory)
}

// recoverFromReturnedNode starts survivor, accepts its disk, and runs `shard recover` on its address.
func recoverFromReturnedNode(t *testing.T, c *clustertest.Cluster, survivor *devcluster.Node) (err error) {
	t.Helper()
	c.Must(survivor.Start())
	clustertest.WaitUntil(t, func() error {
		acceptDiskIfWaiting(t, c, survivor)
		_, err = c.Run(t.Context(), "shard", "recover", "--yes", "--admin", survivor.AdminAddress)
		if err != nil && strings.Contains(err.Error(), "accept-disk") {
			return err
		}
		return nil
	})
	return err
}

// growWithoutThirdNode adds nodes 4 and 5 while node 3 is down. No cut shows them.
func growWithoutThirdNode(t *testing.T) *clustertest.Cluster {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ServerArguments: rebuildAfter("1s")})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	killNodes(c, 3)
	c.MustAddNode()
	c.MustAddNode()
	waitForStatus(t, c, func(status health.Status) bool {
		return isSettled(status) && len(status.Nodes) == 5 && !slices.Contains(status.SystemVoters, 3)
	})
	return c
}

func TestRecoveryIsRefusedOnANodeThatLacksRunningMembers(t *testing.T) {
	c := growWithoutThirdNode(t)
	killNodes(c, 1, 2)
	requireFailure(t, recoverFromReturnedNode(t, c, c.FindNode(3)), 1, "has an outdated topology")
}

func TestRecoveryExcludesNodesThatItsSurvivorNeverKnew(t *testing.T) {
	c := growWithoutThirdNode(t)
	former := c.FindNode(4)
	killNodes(c, 1, 2, 4, 5)
	c.Must(recoverFromReturnedNode(t, c, c.FindNode(3)))
	if id := c.MustAddNode().ID(); id <= 5 {
		t.Errorf("the added node has the used id %d", id)
	}
	c.Must(former.Start())
	former.ExpectExit()
	// The node asks no member of the recovered cluster while it waits for its lost witnesses.
	testkit.WaitUntil(t, "the former node to exit", func() bool {
		acceptDiskIfWaiting(t, c, former)
		return !former.IsRunning()
	})
	waitForLog(t, former, "has excluded the node for good")
}

func TestRecoveryIsRefusedIfItsSurvivorMissedARestore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	snapshotID := c.MustCreateSnapshot().ID
	setPayment(t, c, "replaced")
	killNodes(c, 3)
	c.MustRunAdmin("restore", snapshotID, "--replace")
	c.MustCreateSnapshot()
	killNodes(c, 1, 2)
	requireFailure(t, recoverFromReturnedNode(t, c, c.FindNode(3)), 1, "a restore has replaced the data")
}

func TestRecoveryOnAWaitingSurvivorNamesAcceptDisk(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	killNodes(c, 1, 2, 3)
	survivor := c.FindNode(3)
	c.Must(survivor.Start())
	_, err := c.Run(t.Context(), "shard", "recover", "--dry-run", "--admin", survivor.AdminAddress)
	requireFailure(t, err, 1, "run `stillpoint node accept-disk` on this node")
}

func TestRecoveryIsRefusedWithAnUnmountedRepository(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.MustCreateSnapshot()
	killNodes(c, 1, 2, 3)
	c.Must(os.Rename(c.Repository, c.Repository+"-volume"))
	c.Must(os.Mkdir(c.Repository, 0o700))
	requireFailure(t, recoverFromReturnedNode(t, c, c.FindNode(3)), 1, "the repository is not mounted")
}

func TestRecoveryUsesTheCutsOfAFailedRestore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1}, "faults")
	snapshotID, lost := c.MustCreateSnapshot().ID, c.FindLeader(paymentKey)
	c.SetFaultPoints(lost, fault.Point{Name: "restore.member.install", Action: fault.ActionSleep, Duration: time.Hour})
	_, err := restore.StartRoute.Call(t.Context(), newAdminClient(t, c), restore.Request{SnapshotID: snapshotID, Replace: true})
	c.Must(err)
	setPayment(t, c, "acknowledged")
	c.MustCreateSnapshot()
	lost.Kill()
	c.MustRunAdmin("restore", "cancel")
	mustRecover(t, c)
	expectPayment(t, c, "acknowledged")
}

func TestRecoveryKeepsAKeyRotationThatItsSurvivorMissed(t *testing.T) {
	t.Parallel()
	c, oldKeys, newKeys := clustertest.Start(t, devcluster.Options{}), t.TempDir(), t.TempDir()
	rotateKey := func(directory string) {
		c.MustRun("key", "generate", "encryption", "--dir", directory)
		c.MustRunAdmin("snapshot", "settings", "--recipient", filepath.Join(directory, "encryption.pub"))
		c.MustCreateSnapshot()
	}
	setPayment(t, c, "acknowledged")
	rotateKey(oldKeys)
	killNodes(c, 3)
	rotateKey(newKeys)
	killNodes(c, 1, 2)
	survivor, identity := c.FindNode(3), []string{"--identity-file", filepath.Join(newKeys, "encryption.key")}
	survivor.Command = append(survivor.Command, identity...)
	c.Must(recoverFromReturnedNode(t, c, survivor))
	c.MustVerifySnapshot(c.MustCreateSnapshot().ID, identity...)
}

func TestRecoveryDoesNotTurnSigningOff(t *testing.T) {
	t.Parallel()
	c, keys := clustertest.Start(t, devcluster.Options{}), t.TempDir()
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	c.MustCreateSnapshot()
	c.MustRun("key", "generate", "signing", "--dir", keys)
	for _, node := range []*devcluster.Node{c.FindNode(1), c.FindNode(2)} {
		node.Command = append(node.Command, "--signing-key-file", filepath.Join(keys, "signing.key"))
		c.Must(node.Restart())
		c.MustBecomeHealthy()
	}
	killNodes(c, 3)
	c.MustCreateSnapshot()
	killNodes(c, 1, 2)
	c.Must(recoverFromReturnedNode(t, c, c.FindNode(3)))
	_, err := c.RunAdmin(t.Context(), "snapshot", "create")
	requireFailure(t, err, 1, "signing")
}

func waitForNotice(t *testing.T, repository string) {
	testkit.WaitUntil(t, "a notice in the repository", func() bool {
		paths, _ := filepath.Glob(filepath.Join(repository, "witness", "*", "registers", "notice", "*[0-9]"))
		return len(paths) > 0
	})
}

func TestRecoveryKeepsAWritePauseThatItsSurvivorMissed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	setPayment(t, c, "acknowledged")
	c.MustCreateSnapshot()
	killNodes(c, 3)
	c.MustRunAdmin("pause-writes", "--reason", "incident")
	waitForNotice(t, c.Repository)
	killNodes(c, 1, 2)
	c.Must(recoverFromReturnedNode(t, c, c.FindNode(3)))
	expectPayment(t, c, "acknowledged")
	if err := c.NewClient().Set(t.Context(), paymentKey, "later", 0).Err(); err == nil {
		t.Error("SET succeeded, expected writes to stay paused")
	}
}

func TestRecoveryIsRefusedIfItsSurvivorMissedAChangeOfRepository(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.MustCreateSnapshot()
	killNodes(c, 3)
	waitForStatus(t, c, func(status health.Status) bool { return findNode(status, 3).State == "DOWN" })
	c.MustRunAdmin("snapshot", "settings", "--repository", c.Repository+"-new")
	waitForNotice(t, c.Repository)
	killNodes(c, 1, 2)
	requireFailure(t, recoverFromReturnedNode(t, c, c.FindNode(3)), 1, "has moved to the repository")
}

func TestRecoveryNeedsTheSeriesOfAFormerRepositoryToBeNamed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
	setPayment(t, c, "acknowledged")
	series, _, _ := strings.Cut(c.MustCreateSnapshot().ID, "-")
	lost := c.FindLeader(paymentKey)
	lost.Kill()
	waitForStatus(t, c, func(status health.Status) bool { return findNode(status, lost.ID()).State == "DOWN" })
	c.MustRunAdmin("snapshot", "settings", "--repository", c.Repository+"-new")
	recoverOnCoordinator := func(arguments ...string) error {
		_, err := c.Run(t.Context(), append([]string{"shard", "recover", "--yes", "--admin", c.FindCoordinator().AdminAddress}, arguments...)...)
		return err
	}
	requireFailure(t, recoverOnCoordinator(), 1, "of the former repository")
	c.MustRunAdmin("snapshot", "settings", "--repository", c.Repository)
	c.Must(recoverOnCoordinator("--source-cluster", series))
	expectPayment(t, c, "acknowledged")
}

func TestRecoveryLoadsNoCutOfACopyOfTheCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	setPayment(t, c, "acknowledged")
	series, _, _ := strings.Cut(c.MustCreateSnapshot().ID, "-")
	shards := make([]repository.Shard, len(c.MustListShards()))
	killNodes(c, 1, 2, 3)
	for index := range shards {
		shards[index] = repository.Shard{ID: base.ShardID(index + 1), Term: 1000, AppliedIndex: 1000, Node: 1}
	}
	store, err := repository.Open(t.Context(), c.Repository, repository.Options{})
	c.Must(err)
	defer func() { _ = store.Close() }()
	id, now := repository.FormatID(repository.NewForkID(series, 1), 1), time.Now()
	_, err = store.WriteSnapshot(t.Context(), repository.Manifest{ID: id, Generation: 1, ShardCount: len(shards), CutTime: now, CutStartTime: now, CutEndTime: now}, shards)
	c.Must(err)
	requireFailure(t, recoverFromReturnedNode(t, c, c.FindNode(3)), 1, "may be that of a copy")
	c.MustRunAdmin("shard", "recover", "--yes", "--source-cluster", series)
	expectPayment(t, c, "acknowledged")
}
