package standby

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// commitFailure keeps a standby at its applied cut.
var commitFailure = fault.Point{Name: "follow.coordinator.commit", Action: fault.ActionFail}

func passToAllServers(arguments ...string) func(int) []string {
	return func(int) []string { return arguments }
}

func (s *testSite) waitForFollowError(text string) {
	s.t.Helper()
	s.waitForStandbyStatus(text, func(status standby.Status) bool { return strings.Contains(status.Error, text) })
}

// loseShards ends a node that is not the coordinator, in a cluster with one replica of each shard, and recovers its shards.
func (s *testSite) loseShards() {
	s.t.Helper()
	coordinator := s.FindCoordinator()
	lost := s.Nodes()[slices.IndexFunc(s.Nodes(), func(node *devcluster.Node) bool { return node != coordinator && node.IsRunning() })]
	lost.Kill()
	clustertest.WaitUntil(s.t, func() error {
		output, err := s.RunAdmin(clustertest.NewContext(s.t), "shard", "recover", "--yes", "--stopped-nodes", fmt.Sprint(lost.ID()))
		if slices.ContainsFunc(s.MustListShards(), func(shard devcluster.Shard) bool { return slices.Contains(shard.Replicas, lost.ID()) }) {
			return fmt.Errorf("node %d still has shards after %q: %w", lost.ID(), output, err)
		}
		return nil
	})
}

// restorePartialCut makes the later cuts of s PARTIAL.
func (s *testSite) restorePartialCut() {
	s.t.Helper()
	ctx, location, now := clustertest.NewContext(s.t), s.t.TempDir(), time.Now().UTC()
	destination, err := repository.Open(ctx, location, repository.Options{})
	s.Must(err)
	manifest, err := destination.WriteSnapshot(ctx, repository.Manifest{
		ID: repository.NewID("othercluster", 1, 1), Kind: repository.KindManual, Generation: 1, ShardCount: 1,
		CutTime: now, CutStartTime: now, CutEndTime: now, MayHavePartialTransactions: true,
	}, []repository.Shard{{ID: 1}})
	s.Must(errors.Join(err, destination.Close()))
	s.MustRunAdmin("restore", manifest.ID, "--repository", location, "--replace", "--yes", "--allow-partial")
}

func TestEveryCutOfStandbyEqualsOneOfPrimaryThroughFailuresAndMoves(t *testing.T) {
	t.Parallel()
	primary, secondary := startSite(t, devcluster.Options{ShardCount: 5}), startSite(t, devcluster.Options{ShardCount: 7})
	primary.startMixedLoad()
	secondary.startFollowing(primary)
	// Transactions stay in flight across cuts.
	primary.SetFaultPlan(primary.Nodes()[0], fault.Plan{Links: []fault.Link{{Delay: 3 * time.Millisecond}}})
	for _, point := range []string{"follow.coordinator.commit", "follow.coordinator.apply"} {
		secondary.killCoordinatorAt(point)()
		secondary.waitForCutAfter(time.Now())
	}
	for _, point := range []string{"follow.member.store", "follow.member.apply"} {
		// The standby's own cuts become due while only some shards have the step.
		secondary.SetFaultPoints(secondary.FindLeader("key"), fault.Point{Name: point, Action: fault.ActionSleep, Duration: 1200 * time.Millisecond})
		secondary.waitForCutAfter(time.Now().Add(time.Second))
	}
	secondary.KillNodes()
	secondary.Must(secondary.StartNodes())
	secondary.MustAddNode()
	secondary.MustRunAdmin("node", "drain", fmt.Sprint(secondary.Nodes()[0].ID()))
	secondary.checkCatchUp(primary, comparison{})
	secondary.checkOwnPoints(primary, comparison{})
	secondary.expectCopyCount(1)
}

func TestStandbyRetiresIDsOnlyAfterPrimary(t *testing.T) {
	t.Parallel()
	primary := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 8, ServerArguments: passToAllServers("--transaction-retention", "4s")})
	secondary := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 3, ServerArguments: passToAllServers("--transaction-retention", "1s")})
	primary.startMixedLoad()
	secondary.startFollowing(primary)
	options := comparison{allowsRetiredIDs: true}
	first, _ := secondary.checkCatchUp(primary, options)
	clustertest.WaitUntil(t, func() error {
		last, _ := secondary.checkCatchUp(primary, options)
		for id := range first.ids {
			if last.ids[id] != "" {
				return fmt.Errorf("the standby still has the id %s", id)
			}
		}
		return nil
	})
	secondary.checkOwnPoints(primary, options)
	secondary.expectCopyCount(1)
}

func TestPromotionFinishesStoredCutWithoutPrimaryRepository(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 1, 1)
	primary.startMixedLoad()
	secondary.waitForCutAfter(time.Now())
	secondary.setFaultPointsOnAllNodes(fault.Point{Name: "follow.member.apply", Action: fault.ActionSleep, SkipCount: 10})
	secondary.waitForStandbyStatus("STALLED", func(status standby.Status) bool { return status.State == follow.StateStalled })
	expected := primary.readCut(secondary.getStandbyStatus().AppliedCutID)
	primary.KillNodes()
	primary.Must(os.RemoveAll(primary.Repository))
	secondary.Must(secondary.Nodes()[0].Restart())
	secondary.MustBecomeHealthy()
	if cut := secondary.runPromotion("promote", "--yes", "--source-stopped"); cut.ID != expected.manifest.ID {
		t.Fatalf("promoted cut = %s, expected %s", cut.ID, expected.manifest.ID)
	}
	for key, data := range expected.values {
		if value, _ := record.DecodeValue([]byte(data)); value.ExpiresAtMillis != 0 {
			delete(expected.values, key)
		}
	}
	secondary.Must(comparison{}.checkEqual(secondary.readCut(secondary.MustCreateSnapshot().ID), expected))
}

func TestStandbyThatIsFarBehindCatchesUpInSeveralSteps(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 1, 1)
	primary.startMixedLoad()
	secondary.setFaultPointsOnAllNodes(commitFailure)
	secondary.waitForStandbyStatus("a catch-up", func(status standby.Status) bool { return status.IsCatchingUp })
	oldest, behindTime := secondary.getStandbyStatus(), time.Now()
	secondary.setFaultPointsOnAllNodes(fault.Point{Name: commitFailure.Name, Action: fault.ActionFail, SkipCount: 1})
	secondary.waitForCutAfter(oldest.AppliedCutTime)
	if own, source := secondary.checkOwnCut(primary, secondary.MustCreateSnapshot().ID, comparison{}); !source.manifest.CutTime.Before(behindTime.Add(-time.Second)) {
		t.Fatalf("cut %s is from %v, expected one before the newest at %v", own.manifest.ID, source.manifest.CutTime, behindTime)
	}
	secondary.setFaultPointsOnAllNodes()
	secondary.checkCatchUp(primary, comparison{})
	secondary.expectCopyCount(1)
}

func TestStandbyFollowsShardRecovery(t *testing.T) {
	t.Parallel()
	primary, secondary := startSite(t, devcluster.Options{NodeCount: 2, ShardCount: 6, ReplicaCount: 1}), startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 4})
	stopLoad := primary.startMixedLoad()
	secondary.startFollowing(primary)
	secondary.waitForCutAfter(time.Now())
	stopLoad()
	primary.MustCreateSnapshot()
	primary.loseShards()
	primary.startMixedLoad()
	secondary.waitForCutAfter(time.Now())
	secondary.checkCatchUp(primary, comparison{})
	secondary.expectCopyCount(1)
}

func TestStandbyFollowsRestoresButNoPartialCut(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 1, 1)
	primary.startMixedLoad()
	secondary.startFollowing(primary)
	restored := primary.MustCreateSnapshot()
	secondary.waitForCutAfter(time.Now())
	primary.MustRunAdmin("restore", restored.ID, "--replace", "--yes")
	secondary.checkCatchUp(primary, comparison{})

	primary.restorePartialCut()
	secondary.waitForFollowError("PARTIAL")
	if applied := primary.readCut(secondary.getStandbyStatus().AppliedCutID).manifest; applied.IsPartial() {
		t.Fatalf("the standby has applied the PARTIAL cut %s", applied.ID)
	}
	primary.MustRunAdmin("restore", restored.ID, "--replace", "--yes")
	secondary.checkCatchUp(primary, comparison{})
	secondary.checkOwnPoints(primary, comparison{})
	secondary.expectCopyCount(1)
}

func TestStandbyThatHasLostShardsCopiesAgain(t *testing.T) {
	t.Parallel()
	primary, secondary := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 4}), startSite(t, devcluster.Options{NodeCount: 2, ShardCount: 6, ReplicaCount: 1})
	primary.startMixedLoad()
	secondary.startFollowing(primary)
	secondary.checkCatchUp(primary, comparison{})
	secondary.MustRunAdmin("standby", "detach")
	secondary.loseShards()
	secondary.startFollowing(primary, "--replace", "--yes")
	secondary.checkCatchUp(primary, comparison{})
	secondary.checkOwnPoints(primary, comparison{})
	secondary.expectCopyCount(2)
}

func TestStandbyWhosePositionHasExpiredCopiesAgain(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 1, 1)
	primary.MustRunAdmin("snapshot", "schedule", "--interval", "0")
	primary.startMixedLoad()
	secondary.waitForCutAfter(time.Now())
	secondary.setFaultPointsOnAllNodes(commitFailure)
	secondary.waitForFollowError("injected")
	appliedID := secondary.getStandbyStatus().AppliedCutID
	secondary.KillNodes()
	// A restore from another cluster starts new chains, so nothing keeps the objects of the applied cut.
	other := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	other.writeKey("other")
	primary.MustRunAdmin("restore", other.MustCreateSnapshot().ID, "--repository", other.Repository, "--replace", "--yes", "--safety-snapshot", "never")
	primary.MustRunAdmin("snapshot", "retention", "--recovery-window", "1s")
	clustertest.WaitUntil(t, func() error {
		primary.MustRunAdmin("snapshot", "prune")
		if _, err := os.Stat(filepath.Join(primary.Repository, "data", appliedID, "shards")); err == nil {
			return fmt.Errorf("cut %s has not expired", appliedID)
		}
		return nil
	})
	primary.MustRunAdmin("snapshot", "retention", "--recovery-window", "1h")
	secondary.Must(secondary.StartNodes())
	secondary.MustBecomeHealthy()
	secondary.checkCatchUp(primary, comparison{})
	secondary.expectCopyCount(2)
}

func TestStandbyFollowsRotationOfSigningAndEncryptionKeys(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	formatPath := func(name string) string { return filepath.Join(directory, name) }
	for _, name := range []string{"old", "new"} {
		if _, err := devcluster.RunCommand(t.Context(), clustertest.BuildBinary(t, "faults"), nil, "key", "generate", "--dir", formatPath(name)); err != nil {
			t.Fatal(err)
		}
	}
	primary := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 4, ServerArguments: passToAllServers("--signing-key-file", formatPath("old/signing.key"))})
	secondary := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 2, ServerArguments: passToAllServers("--identity-file", formatPath("old/encryption.key"))})
	primary.MustRunAdmin("snapshot", "settings", "--recipient", formatPath("old/encryption.pub"), "--allowed-signer", formatPath("old/signing.pub")+","+formatPath("new/signing.pub"))
	primary.startMixedLoad()
	secondary.startFollowing(primary)
	options := comparison{identityFiles: []string{formatPath("old/encryption.key")}}
	if own, _ := secondary.checkCatchUp(primary, options); len(own.manifest.Recipients) == 0 {
		t.Fatal("the standby's own snapshot is not encrypted")
	}

	primary.Must(os.Rename(formatPath("new/signing.key"), formatPath("old/signing.key")))
	primary.Must(primary.Nodes()[0].Restart())
	primary.MustBecomeHealthy()
	primary.MustRunAdmin("snapshot", "settings", "--recipient", formatPath("new/encryption.pub"), "--allowed-signer", formatPath("new/signing.pub"))
	secondary.waitForFollowError("--identity-file")
	var identities []byte
	for _, name := range []string{"old/encryption.key", "new/encryption.key"} {
		identity, err := os.ReadFile(formatPath(name))
		secondary.Must(err)
		identities = append(identities, identity...)
	}
	secondary.Must(os.WriteFile(formatPath("old/encryption.key"), identities, 0o600))
	secondary.checkCatchUp(primary, options)
	secondary.expectCopyCount(1)
}
