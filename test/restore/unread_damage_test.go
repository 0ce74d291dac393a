package restore_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// flipBit replaces the file at path, so that its other links stay intact. It skips a file that is small or has expired.
func flipBit(path string) {
	if contents, err := os.ReadFile(path); err == nil && len(contents) > 256<<10 && os.Remove(path) == nil {
		contents[len(contents)/2] ^= 1
		_ = os.WriteFile(path, contents, 0o600)
	}
}

// startWithCheckpoints returns a snapshot with the bases of mebibytes, and one that follows a checkpoint of each node.
func startWithCheckpoints(t *testing.T, nodeCount, mebibytes int) (cluster testCluster, baseID, snapshotID string) {
	t.Parallel()
	cluster = startCluster(t, nodeCount, 1)
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	cluster.MustRunAdmin("snapshot", "settings", "--scrub-interval", "0")
	cluster.writeLargeValues(mebibytes)
	baseID = cluster.MustCreateSnapshot().ID
	cluster.waitForNewCheckpoints()
	return cluster, baseID, cluster.MustCreateSnapshot().ID
}

// setVerificationFault makes the full reads of cuts fail or succeed. While they fail, the cluster acts like one whose cuts
// are too large to be read before the switch.
func (c testCluster) setVerificationFault(isFailing bool) {
	for _, node := range c.Nodes() {
		if isFailing {
			c.SetFaultPoints(node, fault.Point{Name: snapshot.PointVerification, Action: fault.ActionFail})
		} else {
			c.SetFaultPoints(node)
		}
	}
}

func (c testCluster) expectLargeValues(keyCount int) {
	client := c.NewClient()
	for index := range keyCount {
		clustertest.WaitUntil(c.t, func() error { return client.Get(c.t.Context(), fmt.Sprint("large:", index)).Err() })
	}
}

func (c testCluster) waitUntilUnlisted(id string) {
	clustertest.WaitUntil(c.t, func() error {
		if _, err := c.RunOnRepository(c.t.Context(), "snapshot", "show", id); err == nil {
			return fmt.Errorf("%s is still listed", id)
		}
		return nil
	})
}

func (c testCluster) listKeptDirectories() (paths []string) {
	for _, node := range c.Nodes() {
		matches, _ := filepath.Glob(filepath.Join(node.DataDirectory, "current", "engine", "checkpoints", "kept-*", "description"))
		paths = append(paths, matches...)
	}
	return paths
}

// waitForRelease returns the operation id once no node keeps the data that it has replaced.
func (c testCluster) waitForRelease(id uint64) (operation restore.Operation) {
	client := c.newAdminClient()
	clustertest.WaitUntil(c.t, func() error {
		history, err := restore.HistoryRoute.Call(c.t.Context(), client, admin.Empty{})
		if err != nil {
			return err
		}
		if operation = history[id-1]; operation.KeepsReplacedData || len(c.listKeptDirectories()) > 0 {
			return fmt.Errorf("restore = %+v, and the nodes keep %v", operation, c.listKeptDirectories())
		}
		return nil
	})
	return operation
}

func TestOnlyReplicaIsStagedFromTheRepositoryIfItsLargeCheckpointIsDamaged(t *testing.T) {
	cluster, _, id := startWithCheckpoints(t, 1, 40)
	for _, path := range listCheckpointFiles(cluster.Nodes()[0], "*.sst") {
		flipBit(path)
	}
	if operation := cluster.mustRestore(id, "--replace"); operation.KeyCount != 160 || operation.CheckpointReplicaCount != 0 {
		t.Fatalf("progress = %+v, expected 160 keys and no replica from a checkpoint", operation.Progress)
	}
	cluster.expectLargeValues(160)
}

func TestCutsWaitForTheFullReadOfARestoredCutAndDoNotShareItsDamage(t *testing.T) {
	cluster, baseID, id := startWithCheckpoints(t, 1, 8)
	cluster.setVerificationFault(true)
	flipBit(cluster.findLargestPack(baseID))
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	operation := cluster.mustRestore(id, "--replace", "--safety-snapshot", "never")
	cluster.expectLargeValues(32)
	time.Sleep(3 * time.Second) // Three recovery points are due meanwhile.
	status := clustertest.DecodeJSON[struct{ Snapshots snapshot.Status }](t, cluster.MustRunAdmin("status", "--json")).Snapshots
	if !status.IsVerifyingRestoredCut || status.LatestPointTime.After(operation.SwitchTime) {
		t.Errorf("status = %+v, expected a verification and no point after %v", status, operation.SwitchTime)
	}
	cluster.setVerificationFault(false)
	if count := cluster.MustVerifySnapshot(cluster.MustCreateSnapshot().ID).KeyCount; count != 32 {
		t.Errorf("key count = %d, expected 32", count)
	}
	cluster.waitUntilUnlisted(id)
	cluster.expectRefusal("FAILED", id, "--replace")
	cluster.expectRefusal("run `stillpoint snapshot scrub`", id, "--replace")
}

func TestShardsUploadNewBasesIfARestoredCutStaysUnreadable(t *testing.T) {
	cluster, _, id := startWithCheckpoints(t, 1, 1)
	cluster.setVerificationFault(true)
	cluster.mustRestore(id, "--replace", "--safety-snapshot", "never")
	laterID := cluster.MustCreateSnapshot().ID
	store, err := repository.Open(t.Context(), cluster.Repository, repository.Options{})
	cluster.Must(err)
	defer func() { _ = store.Close() }()
	manifest, err := store.ReadManifest(t.Context(), laterID)
	cluster.Must(err)
	if count := cluster.MustVerifySnapshot(laterID).KeyCount; count != 4 || manifest.Parent != nil {
		t.Errorf("key count = %d and parent = %v, expected 4 and no parent", count, manifest.Parent)
	}
}

func TestDamageThatAStagingNodeWorksAroundReachesTheCatalog(t *testing.T) {
	cluster, baseID, _ := startWithCheckpoints(t, 3, 2)
	// Only the last replica has a checkpoint from before the increment. It can also copy the shard from the first.
	outdated := slices.MaxFunc(cluster.Nodes(), func(a, b *devcluster.Node) int { return cmp.Compare(a.ID(), b.ID()) })
	outdated.Kill()
	cluster.writeKeys(snapshotValue)
	cluster.MustCreateSnapshot()
	cluster.waitForCheckpointsOf(cluster.listOtherNodes(outdated))
	id := cluster.MustCreateSnapshot().ID
	cluster.Must(outdated.Restart())
	cluster.MustBecomeHealthy()
	store, err := repository.Open(t.Context(), cluster.Repository, repository.Options{})
	cluster.Must(err)
	defer func() { _ = store.Close() }()
	manifest, err := store.ReadManifest(t.Context(), id)
	cluster.Must(err)
	shard, err := store.ReadShard(t.Context(), manifest, 1)
	cluster.Must(err)
	increment := slices.MaxFunc(shard.Pieces[1:], func(a, b repository.Piece) int { return cmp.Compare(a.RecordCount, b.RecordCount) }).Pack
	if increment.SnapshotID == baseID {
		t.Fatalf("pieces = %+v, expected an increment in a pack of its own", shard.Pieces)
	}
	path := filepath.Join(cluster.Repository, increment.GetPath())
	cluster.Must(errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, increment.Size), 0o600)))
	cluster.setVerificationFault(true)
	// A node that has no intact copy to fall back on names the pack itself.
	_, err = cluster.runRestore(id, "--replace")
	if message := fmt.Sprint(err); !strings.Contains(message, "snapshot is FAILED, because the scrub has found damage") && !strings.Contains(message, increment.GetPath()) {
		t.Fatalf("restore = %v, expected a refusal because of the damage in %s", err, increment.GetPath())
	}
	cluster.waitUntilUnlisted(id)
}

func TestRestoreUploadsNewBasesBeforeItsSafetySnapshotIfTheChainsAreDamaged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 2)
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	cluster.MustRunAdmin("snapshot", "settings", "--checkpoint-window", "0", "--scrub-bytes-per-second", fmt.Sprint(1<<20))
	emptyID := cluster.MustCreateSnapshot().ID
	cluster.writeLargeValues(8)
	flipBit(cluster.findLargestPack(cluster.MustCreateSnapshot().ID))
	operation := cluster.mustRestore(emptyID, "--replace")
	if count := cluster.MustVerifySnapshot(operation.SafetySnapshotID).KeyCount; count != 32 {
		t.Errorf("key count of the safety snapshot = %d, expected 32", count)
	}
	if salvage := cluster.waitForRelease(operation.ID).Salvage; salvage != (restore.Salvage{}) {
		t.Errorf("salvage = %+v, expected none", salvage)
	}
}

func TestReplacedDataIsUploadedAgainIfItsSafetySnapshotIsDamaged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 2)
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	cluster.MustRunAdmin("snapshot", "settings", "--checkpoint-window", "0")
	emptyID := cluster.MustCreateSnapshot().ID
	cluster.writeLargeValues(4)
	basePath := cluster.findLargestPack(cluster.MustCreateSnapshot().ID)
	cluster.writeKeys(liveValue)
	cluster.setVerificationFault(true)
	operation := cluster.mustRestore(emptyID, "--replace")
	expected := cluster.MustVerifySnapshot(operation.SafetySnapshotID)
	flipBit(basePath)
	clustertest.WaitUntil(t, func() error {
		if paths := cluster.listKeptDirectories(); len(paths) != 3 {
			return fmt.Errorf("kept directories = %v, expected 3", paths)
		}
		return nil
	})
	// The kept data outlasts a crash of all nodes, which also ends the fault.
	for _, node := range cluster.Nodes() {
		node.Kill()
	}
	for _, node := range cluster.Nodes() {
		cluster.Must(node.Restart())
	}
	salvage := cluster.waitForRelease(operation.ID).Salvage
	if salvage.Repository == "" || salvage.StaleShardCount+salvage.MissingShardCount > 0 {
		t.Fatalf("salvage = %+v, expected a copy of every shard", salvage)
	}
	cluster.waitUntilUnlisted(operation.SafetySnapshotID)
	cluster.MustBecomeHealthy()
	if undo := cluster.mustRestore("latest", "--repository", salvage.Repository, "--allow-partial"); undo.KeyCount != expected.KeyCount {
		t.Errorf("key count = %d, expected %d", undo.KeyCount, expected.KeyCount)
	}
	cluster.expectKeys(liveValue)
	cluster.expectLargeValues(16)
}

func TestKeptReplicasOfFollowersReplaceThoseOfAnIdleLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 3)
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	emptyID := cluster.MustCreateSnapshot().ID
	cluster.writeLargeValues(4)
	basePath := cluster.findLargestPack(cluster.MustCreateSnapshot().ID)
	cluster.setVerificationFault(true)
	operation := cluster.mustRestore(emptyID, "--replace")
	flipBit(basePath)
	clustertest.WaitUntil(t, func() error {
		if paths := cluster.listKeptDirectories(); len(paths) != 3 {
			return fmt.Errorf("kept directories = %v, expected 3", paths)
		}
		return nil
	})
	cluster.Must(os.RemoveAll(filepath.Dir(cluster.listKeptDirectories()[0])))
	cluster.setVerificationFault(false)
	if salvage := cluster.waitForRelease(operation.ID).Salvage; salvage.Repository == "" || salvage.StaleShardCount+salvage.MissingShardCount > 0 {
		t.Errorf("salvage = %+v, expected a complete copy of every shard", salvage)
	}
}
