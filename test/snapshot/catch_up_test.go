package snapshot_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

var deferExport = fault.Point{Name: snapshot.PointMemberDefer, Action: fault.ActionFail}

func TestBackupContinuesAfterABulkLoadIntoAnEmptiedShard(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	c.writeKeys(0, 1, "trial")
	c.MustCreateSnapshot()
	c.Must(c.NewClient().Del(t.Context(), "key:0").Err())
	// The first of these has the tombstone, and the second drops the chain.
	c.MustCreateSnapshot()
	c.MustCreateSnapshot()
	c.writeKeys(0, 100, "value")
	c.SetFaultPoints(c.Nodes()[0], deferExport)
	if keyCount := c.MustVerifySnapshot(c.MustCreateSnapshot().ID).KeyCount; keyCount != 100 {
		t.Errorf("the snapshot has %d keys, expected 100", keyCount)
	}
}

func TestFirstCopySurvivesARestartOfTheCoordinator(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 4})
	node := c.Nodes()[0]
	c.writeKeys(0, 100, "value")
	c.SetFaultPoints(node, deferExport, fault.Point{Name: snapshot.PointCoordinatorStage, Action: fault.ActionSleep})
	wait := c.startSnapshot(0)
	var interruptedNumber uint64
	clustertest.WaitUntil(t, func() error {
		attempts := clustertest.DecodeJSON[[]catalog.Attempt](t, c.MustRunAdmin("snapshot", "history", "--json"))
		if len(attempts) < 2 || attempts[len(attempts)-2].Cause != catalog.CauseCatchingUp {
			return fmt.Errorf("attempts = %+v, expected one after the first copy", attempts)
		}
		interruptedNumber = attempts[len(attempts)-1].Number
		return nil
	})
	c.Must(node.Restart())
	outcome := wait()
	if keyCount := c.MustVerifySnapshot(outcome.ID).KeyCount; keyCount != 100 {
		t.Errorf("the snapshot has %d keys, expected 100", keyCount)
	}
	store, err := repository.Open(t.Context(), c.Repository, repository.Options{})
	c.Must(err)
	defer func() { c.Must(store.Close()) }()
	manifest, err := store.ReadManifest(t.Context(), outcome.ID)
	c.Must(err)
	c.Must(store.VisitShards(t.Context(), manifest, func(shard repository.Shard) error {
		if _, number, _ := repository.ParseID(shard.Pieces[0].Pack.SnapshotID); number > interruptedNumber {
			t.Errorf("shard %d has the base %s, expected one from before attempt %d", shard.ID, shard.Pieces[0].Pack.GetPath(), interruptedNumber)
		}
		return nil
	}))
}

func TestMergeWhosePackTheCoordinatorDoesNotSeeIsRepeatedBeforeTheCut(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	c.writeKeys(0, 100, "value")
	c.SetFaultPoints(c.Nodes()[0], deferExport, fault.Point{Name: snapshot.PointMemberMerge, Action: fault.ActionSleep})
	wait := c.startSnapshot(0)
	clustertest.WaitUntil(t, func() error {
		paths, _ := filepath.Glob(filepath.Join(c.Repository, "data", "*", "n1-????????"))
		if len(paths) == 0 {
			return errors.New("the merge has not stored its pack")
		}
		return os.Remove(paths[0])
	})
	c.SetFaultPoints(c.Nodes()[0])
	outcome := wait()
	// A stall of the machine can abort any attempt within its barrier.
	outcome.Attempts = slices.DeleteFunc(outcome.Attempts, func(attempt catalog.Attempt) bool {
		return attempt.Cause == barrier.CauseSlowMember || attempt.Cause == barrier.CauseHoldBroken
	})
	if len(outcome.Attempts) != 2 || c.MustVerifySnapshot(outcome.ID).KeyCount != 100 {
		t.Errorf("attempts = %+v, expected the second to complete with 100 keys", outcome.Attempts)
	}
}
