package snapshot_test

import (
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const seriesKeyCount = 2000

// takeSeries takes a full snapshot and then increments, and returns their ids and content digests.
func (c testCluster) takeSeries(snapshotCount int) (ids []string, digests map[string]string) {
	digests = map[string]string{}
	c.writeKeys(0, seriesKeyCount, rand.Text())
	for index := range snapshotCount {
		c.writeKeys(index*50, 50, rand.Text())
		id := c.MustCreateSnapshot().ID
		ids, digests[id] = append(ids, id), c.MustVerifySnapshot(id).ContentDigest
	}
	return ids, digests
}

func (c testCluster) expectIntact(digests map[string]string, ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		if digest := c.MustVerifySnapshot(id).ContentDigest; digest != digests[id] {
			c.t.Fatalf("digest of %s = %s, expected %s", id, digest, digests[id])
		}
	}
}

func (c testCluster) runDeletion(arguments ...string) snapshot.DeleteResponse {
	c.t.Helper()
	return clustertest.DecodeJSON[snapshot.DeleteResponse](c.t, c.MustRunAdmin(append(append([]string{"snapshot"}, arguments...), "--json")...))
}

// listReferencedFiles returns the sorted result of ListReferences.
func (c testCluster) listReferencedFiles() []string {
	isReferenced, err := c.ListReferences(c.t.Context())
	c.Must(err)
	return slices.Sorted(maps.Keys(isReferenced))
}

// waitUntilNoGarbage waits until every data file is referenced. expectIntact checks the converse.
func (c testCluster) waitUntilNoGarbage() {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error { return c.CheckReferences(c.t.Context()) })
}

// findPack returns the path of a pack that the snapshot id wrote.
func (c testCluster) findPack(id string) string {
	paths := c.listReferencedFiles()
	index := slices.IndexFunc(paths, func(path string) bool { return strings.HasPrefix(path, id+"/n") })
	return filepath.Join(c.Repository, "data", paths[index])
}

func (c testCluster) flipByte(path string) {
	data, err := os.ReadFile(path)
	c.Must(err)
	data[len(data)/2] ^= 1
	c.Must(os.WriteFile(path, data, 0o600))
}

func (c testCluster) getSnapshotStatus() snapshot.Status {
	return clustertest.DecodeJSON[struct{ Snapshots snapshot.Status }](c.t, c.MustRunAdmin("status", "--json")).Snapshots
}

func TestDeleteAndPruneKeepWhatOthersNeed(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	ids, digests := c.takeSeries(5)
	// The claims under witness/ change every few seconds, whatever the commands do.
	listBackupFiles := func() map[string]int64 {
		sizes := listFiles(c.Repository)
		maps.DeleteFunc(sizes, func(path string, _ int64) bool { return strings.HasPrefix(path, "witness/") })
		return sizes
	}
	filesBefore := listBackupFiles()
	dryRun := c.runDeletion("prune", "--keep-last", "2", "--dry-run")
	c.runDeletion("delete", ids[0], "--dry-run")
	if filesAfter := listBackupFiles(); !slices.Equal(dryRun.DeletedIDs, ids[:3]) || !maps.Equal(filesBefore, filesAfter) {
		t.Fatalf("the dry run selected %v and left the files %v, expected %v and %v", dryRun.DeletedIDs, filesAfter, ids[:3], filesBefore)
	}
	c.runDeletion("prune")
	c.expectIntact(digests, ids...)

	c.MustRunAdmin("snapshot", "hold", ids[1], "--reason", "audit")
	c.expectCommandError(1, "has a hold", "snapshot", "delete", ids[1])
	c.expectCommandError(1, "no hold with the reason", "snapshot", "hold", ids[1], "--release")
	c.expectCommandError(1, "has no snapshot", "snapshot", "delete", "../escape")
	c.expectCommandError(1, "the cluster's repository is", "snapshot", "delete", ids[0], "--repository", t.TempDir())
	dataBytes := sumSizes(listFiles(filepath.Join(c.Repository, "data")))
	pruned := c.runDeletion("prune", "--keep-last", "2")
	if freedBytes := dataBytes - sumSizes(listFiles(filepath.Join(c.Repository, "data"))); pruned.FreedBytes != freedBytes {
		t.Errorf("reported freed bytes = %d, expected %d", pruned.FreedBytes, freedBytes)
	}
	c.expectListed(ids[1], ids[3], ids[4])
	c.expectIntact(digests, ids[1], ids[3], ids[4])

	for range 2 { // A release that the repository has not recorded in time is repeated.
		c.MustRunAdmin("snapshot", "hold", ids[1], "--reason", "audit", "--release")
	}
	c.runDeletion("delete", "latest", ids[1])
	next := c.MustCreateSnapshot().ID
	digests[next] = digests[ids[4]]
	c.expectListed(ids[3], next)
	c.expectIntact(digests, ids[3], next)
	c.waitUntilNoGarbage()
}

func TestInterruptedDeletionIsFinishedByTheSuccessor(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	// The second series rewrites every key, so the objects of the first become garbage. Its own
	// deleted snapshots leave packs and shard tables that the last one needs.
	c.takeSeries(2)
	ids, digests := c.takeSeries(4)
	coordinator := c.FindCoordinator()
	coordinator.ExpectExit()
	c.SetFaultPoints(coordinator, fault.Point{Name: snapshot.PointCoordinatorDelete, Action: fault.ActionKill, SkipCount: 1})
	c.runDeletion("prune", "--keep-last", "1")
	c.waitForExit(coordinator)
	c.expectListed(ids[3])
	c.waitUntilNoGarbage()
	c.expectIntact(digests, ids[3])
}

func TestDeletionDuringASnapshot(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	ids, _ := c.takeSeries(2)
	for _, pointName := range []string{snapshot.PointCoordinatorStage, snapshot.PointCoordinatorPublish} {
		c.writeKeys(0, 50, rand.Text())
		coordinator, deleted := c.FindCoordinator(), make(chan error)
		c.SetFaultPoints(coordinator, fault.Point{Name: pointName, Action: fault.ActionSleep, TriggerLimit: 1})
		wait := c.startSnapshot(0)
		c.waitUntilTriggered(coordinator, pointName)
		go func() {
			_, err := c.RunAdmin(t.Context(), append([]string{"snapshot", "delete"}, ids...)...)
			deleted <- err
		}()
		time.Sleep(time.Second) // A deletion that does not wait for the attempt would be done by now.
		c.SetFaultPlan(coordinator, fault.Plan{})
		c.Must(<-deleted)
		ids = []string{wait().ID}
		c.expectListed(ids...)
		if keyCount := c.MustVerifySnapshot(ids[0]).KeyCount; keyCount != seriesKeyCount {
			t.Fatalf("key count = %d, expected %d", keyCount, seriesKeyCount)
		}
	}
	c.waitUntilNoGarbage()
}

func TestClustersThatShareARepositoryDeleteOnlyTheirOwn(t *testing.T) {
	t.Parallel()
	first := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	second := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, Repository: first.Repository})
	firstIDs, firstDigests := first.takeSeries(2)
	secondIDs, secondDigests := second.takeSeries(2)
	second.expectCommandError(1, "belongs to another cluster", "snapshot", "delete", firstIDs[0])
	second.runDeletion("prune", "--keep-last", "1")
	first.expectListed(firstIDs[0], firstIDs[1], secondIDs[1])
	first.expectIntact(firstDigests, firstIDs...)
	second.expectIntact(secondDigests, secondIDs[1])
	first.waitUntilNoGarbage()
}

func TestDamagedManifestBlocksNoOtherWork(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	ids, digests := c.takeSeries(4)
	manifestPath := filepath.Join(c.Repository, "snapshots", ids[1]+".manifest")
	c.flipByte(manifestPath)
	c.expectCommandError(1, ids[1], "snapshot", "scrub")
	if pruned := c.runDeletion("prune", "--keep-last", "1"); !slices.Equal(pruned.DeletedIDs, []string{ids[0], ids[2]}) || !slices.Equal(pruned.DamagedIDs, ids[1:2]) {
		t.Fatalf("prune = %+v, expected it to delete %s and %s and to report %s", pruned, ids[0], ids[2], ids[1])
	}
	c.flipByte(manifestPath)
	c.MustRunAdmin("snapshot", "scrub")
	c.expectIntact(digests, ids[1], ids[3]) // The repaired snapshot still has its base.
	c.flipByte(manifestPath)
	c.runDeletion("delete", ids[1])
	c.expectListed(ids[3])
	c.waitUntilNoGarbage()
}

func TestScrubFailsDamagedSnapshots(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	ids, digests := c.takeSeries(3)
	c.MustRunAdmin("snapshot", "scrub")

	c.Must(os.Rename(c.Repository, c.Repository+".unmounted"))
	c.Must(os.Mkdir(c.Repository, 0o700))
	c.expectCommandError(1, "not mounted", "snapshot", "scrub")
	c.Must(os.Remove(c.Repository))
	c.Must(os.Rename(c.Repository+".unmounted", c.Repository))
	c.expectListed(ids...)

	c.flipByte(c.findPack(ids[2]))
	for range 2 {
		c.expectCommandError(1, ids[2], "snapshot", "scrub")
	}
	c.expectListed(ids[:2]...)
	next := c.MustCreateSnapshot().ID
	digests[next] = digests[ids[2]]
	c.expectIntact(digests, ids[0], ids[1], next)

	c.Must(os.Remove(c.findPack(ids[1])))
	c.MustRunAdmin("snapshot", "settings", "--scrub-interval", "1s")
	clustertest.WaitUntil(t, func() error {
		if listed := c.listSnapshots(); !slices.Equal(listed, []string{ids[0], next}) {
			return fmt.Errorf("listed snapshots = %v, expected the background scrub to remove only %s", listed, ids[1])
		}
		return nil
	})
	for _, attempt := range c.getHistory() {
		if (attempt.Cause == catalog.CauseDamaged) != slices.Contains(ids[1:], attempt.ID) {
			t.Errorf("attempt %s is %s with cause %q", attempt.ID, attempt.State, attempt.Cause)
		}
	}
}

func TestScheduleAndRetentionSurviveAFailover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	c.writeKeys(0, 100, "value")
	held := c.MustCreateSnapshot().ID
	c.MustRunAdmin("snapshot", "hold", held)
	c.MustRunAdmin("snapshot", "retention", "--keep-last", "2")
	c.MustRunAdmin("snapshot", "schedule", "--interval", "1500ms")
	c.expectCommandError(1, "interval is 1ms", "snapshot", "schedule", "--interval", "1ms")
	c.Must(c.FindCoordinator().Restart())
	clustertest.WaitUntil(t, func() error {
		completeCount := len(slices.DeleteFunc(c.getHistory(), func(attempt catalog.Attempt) bool { return attempt.State != catalog.StateComplete }))
		if listed := c.listSnapshots(); completeCount < 5 || len(listed) != 3 || listed[0] != held {
			return fmt.Errorf("listed snapshots = %v of %d, expected %s and the last 2 of at least 5", listed, completeCount, held)
		}
		return nil
	})

	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, fault.Point{Name: "repository.write", Action: fault.ActionFail})
	}
	clustertest.WaitUntil(t, func() error {
		isMissed, err := c.FindCoordinator().ReadMetric(t.Context(), "stillpoint_snapshot_missed")
		if status := c.getSnapshotStatus(); !status.IsMissed || status.MissedCount == 0 || isMissed != 1 {
			return fmt.Errorf("status = %+v, metric = %v, expected a missed snapshot: %w", status, isMissed, err)
		}
		return nil
	})
}

func TestEncryptionAndSigningSurviveFailoverAndSettings(t *testing.T) {
	t.Parallel()
	keys := filepath.Join(t.TempDir(), "keys")
	if _, err := devcluster.RunCommand(t.Context(), clustertest.BuildBinary(t, "faults"), nil, "key", "generate", "--dir", keys); err != nil {
		t.Fatal(err)
	}
	signingArguments := []string{"--signing-key-file", filepath.Join(keys, "signing.key")}
	c := startCluster(t, devcluster.Options{ServerArguments: func(int) []string { return signingArguments }})
	c.writeKeys(0, 100, "value")
	plaintext := c.MustCreateSnapshot().ID
	c.MustRunAdmin("snapshot", "settings", "--recipient", filepath.Join(keys, "encryption.pub"))
	for _, change := range []snapshot.SettingsChange{{Recipients: &[]string{}}, {SigningKeys: &[]string{}}} {
		if _, err := snapshot.UpdateSettingsRoute.Call(t.Context(), c.newAdminClient(), change); err == nil || !strings.Contains(err.Error(), "cannot be turned off") {
			t.Fatalf("error of an empty list of keys = %v, expected a refusal", err)
		}
	}
	c.Must(c.FindCoordinator().Restart())
	encrypted := c.MustCreateSnapshot().ID
	c.runDeletion("delete", plaintext)
	if _, err := c.VerifySnapshot(t.Context(), encrypted); err == nil {
		t.Error("the snapshot after the failover is readable without a key")
	}
	// This also checks the link to the deleted predecessor, and the signature of its deletion record.
	c.MustVerifySnapshot(encrypted, "--identity-file", filepath.Join(keys, "encryption.key"), "--public-key", filepath.Join(keys, "signing.pub"))
	c.waitUntilNoGarbage()

	c.KillNodes()
	for _, node := range c.Nodes() {
		node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return slices.Contains(signingArguments, argument) })
	}
	c.Must(c.StartNodes())
	c.expectCommandError(1, "signing keys", "snapshot", "create")
	c.expectListed(encrypted)
}

func TestDeletionDuringARestoreSparesItsSnapshot(t *testing.T) {
	t.Parallel()
	const pointName = "restore.member.install"
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	ids, digests := c.takeSeries(3)
	node, restored := c.Nodes()[0], make(chan error)
	c.SetFaultPoints(node, fault.Point{Name: pointName, Action: fault.ActionSleep})
	go func() {
		_, err := c.RunAdmin(t.Context(), "restore", ids[1], "--repository", c.Repository, "--replace")
		restored <- err
	}()
	c.waitUntilTriggered(node, pointName)
	c.expectCommandError(1, "has a hold", "snapshot", "delete", ids[1])
	c.runDeletion("prune", "--keep-last", "1")
	c.expectListed(ids[1:]...)
	c.SetFaultPlan(node, fault.Plan{})
	c.Must(<-restored)
	// The next snapshot is of a new generation, and must not build on those of the old one.
	next := c.MustCreateSnapshot().ID
	digests[next] = digests[ids[1]]
	c.runDeletion("prune", "--keep-last", "1")
	remaining := c.listSnapshots()
	if len(remaining) < 2 || slices.ContainsFunc(ids, func(id string) bool { return slices.Contains(remaining, id) }) {
		t.Fatalf("listed snapshots = %v, expected the safety snapshot and %s", remaining, next)
	}
	c.runDeletion(append([]string{"delete"}, remaining[:len(remaining)-1]...)...)
	c.expectListed(next)
	c.expectIntact(digests, next)
	c.waitUntilNoGarbage()
}
