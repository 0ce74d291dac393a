package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestNewCoordinatorKeepsTheFinishedPartOfAFirstCopy(t *testing.T) {
	c := newDefaultCluster(t, denseOverwrites)
	c.intercept = func(action Action) bool {
		merge, isMerge := action.(Merge)
		return isMerge && merge.Node == 3
	}
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(time.Minute)
	stalled := listActions[Merge](c)[2]
	c.replaceManager()
	c.runFor(5 * time.Second)
	if outcome := c.manager.GetOutcome(c.now, "request"); outcome.State != StateComplete || len(c.stored.Merges) != 0 {
		t.Fatalf("outcome = %+v with %d stored merges, expected a snapshot that has adopted them", outcome, len(c.stored.Merges))
	}
	merges := listActions[Merge](c)
	for _, merge := range merges {
		if isGarbage := slices.Contains(c.stored.Garbage, merge.ID); isGarbage != (merge.ID == stalled.ID) {
			t.Errorf("garbage = %v, expected %s as its only merge, and not %s", c.stored.Garbage, stalled.ID, merge.ID)
		}
	}
	if len(merges) != testNodeCount+1 {
		t.Errorf("%d shards were uploaded, expected each of %d once and the stalled one twice", len(merges), testNodeCount)
	}
}

func TestMissingPackCostsOnlyItsOwnMerge(t *testing.T) {
	c := newDefaultCluster(t, denseOverwrites)
	c.intercept = func(action Action) bool {
		stage, isStage := action.(Stage)
		if !isStage || stage.Change.Cut == nil {
			return false
		}
		c.intercept = nil
		c.enqueue(c.manager.OnStaged(c.now, stage.Ticket, StageResult{}, &repository.MissingPacksError{Packs: repository.ListPacks(stage.Change.Cut.Shards)[:1]}))
		return true
	}
	c.runFor(20 * time.Second)
	if count := len(listActions[Merge](c)); len(c.listCuts()) == 0 || count > testNodeCount+1 || c.chains[1][0].Pack.SnapshotID != listActions[Merge](c)[1].ID {
		t.Errorf("%d merges led to the chain %+v, expected the first base of shard 2", count, c.chains[1])
	}
}

func TestAbandonedFullCopyOfTheLargestClusterIsReclaimed(t *testing.T) {
	c := newTestCluster(t)
	for number := range uint64(base.SlotCount) {
		c.stored.OpenUploads = append(c.stored.OpenUploads, formatID(number))
	}
	c.replaceManager()
	c.runFor(2 * time.Minute)
	isReclaimed := map[string]bool{}
	for _, reclaim := range listActions[Reclaim](c) {
		if len(reclaim.IDs) > 1024 {
			t.Fatalf("one reclaim has %d uploads, expected at most 1024, so that it ends before its timeout", len(reclaim.IDs))
		}
		for _, id := range reclaim.IDs {
			isReclaimed[id] = true
		}
	}
	if len(isReclaimed) != base.SlotCount {
		t.Errorf("%d uploads were reclaimed, expected %d", len(isReclaimed), base.SlotCount)
	}
}

func TestUsersHoldsCannotBlockARestore(t *testing.T) {
	c := newTestCluster(t)
	id := c.takeSnapshot()
	for index := range maxHoldCount {
		c.run(c.manager.AddUserHold(c.now, Hold{ID: id, Reason: fmt.Sprint(index)}, "auditor"))
	}
	if _, err := c.manager.AddUserHold(c.now, Hold{ID: id}, "auditor"); err == nil {
		t.Errorf("hold %d was accepted, expected a refusal", maxHoldCount+1)
	}
	c.run(c.manager.AddHold(c.now, Hold{ID: id, Reason: "restore 1"}))
}

func TestPreviousSeriesIsTheLastOneWithACut(t *testing.T) {
	c := newTestCluster(t)
	for index, expected := range []string{"test", "series0", "series0"} {
		if index < 2 {
			c.takeSnapshot()
		}
		c.manager.config.NewSeries = func() string { return fmt.Sprint("series", index) }
		c.run(c.manager.SetRepository(c.now, "/repository", false), nil)
		if c.stored.PreviousSeries != expected {
			t.Errorf("previous series of %s = %q, expected %s", c.stored.Series, c.stored.PreviousSeries, expected)
		}
	}
}
