package catalog

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// restoreInPlace switches to a generation whose parent is the snapshot id, and reports that parent as intact.
func (c *testCluster) restoreInPlace(id string) {
	c.restoreWithoutVerification(id)
	c.run(c.manager.RecordParentVerification(c.now, c.generation, true), nil)
}

func (c *testCluster) restoreWithoutVerification(id string) {
	parent := &repository.Manifest{ID: id, ShardCount: testNodeCount, Tables: make([]repository.TableReference, 1)}
	c.run(c.manager.SetStagedGeneration(c.now, StagedGeneration{Generation: c.generation + 1, Parent: parent}), nil)
	c.generation++
	for index := range c.chains {
		c.chains[index] = []repository.Piece{{AppliedIndex: repository.StagedIndex}}
	}
	c.replaceManager()
	c.run(c.manager.OnRestored(c.now), nil)
}

func (c *testCluster) getNewestParent() *repository.Manifest {
	cuts := c.listCuts()
	return cuts[len(cuts)-1].Manifest.Parent
}

func TestCutsInheritFromADeletedParentUntilEveryShardHasABase(t *testing.T) {
	c := newDefaultCluster(t, workloadModel{initialBytes: 100e6, insertRate: 1000})
	c.updateSettings(func(settings *Settings) { settings.RecoveryInterval = Duration(10 * time.Minute) })
	c.runFor(10 * time.Second)
	id, initialBytes := c.takeSnapshot(), c.uploadedBytes
	c.restoreInPlace(id)
	c.run(c.manager.Delete(c.now, []string{id}, "user", "test"))
	if collects := listActions[Collect](c); len(collects[len(collects)-1].Parents) != 1 {
		t.Errorf("collection = %+v, expected it to retain the parent", collects[len(collects)-1])
	}
	c.runFor(2 * time.Second)
	if c.getNewestParent() == nil || c.uploadedBytes-initialBytes > initialBytes/20 {
		t.Fatalf("parent = %v after %d further bytes, expected a point with a parent and no full copy", c.getNewestParent(), c.uploadedBytes-initialBytes)
	}
	c.runFor(maxInheritedAge + time.Hour)
	if c.getNewestParent() != nil || c.stored.Parent != nil {
		t.Errorf("parents = %v and %v after a day, expected none", c.getNewestParent(), c.stored.Parent)
	}
}

func TestDamagedParentIsNotNamedAndIsCollected(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second)
	id := c.takeSnapshot()
	c.restoreInPlace(id)
	c.run(c.manager.SetDamage(c.now, id, "lost"), nil)
	c.takeSnapshot()
	isCollected := slices.ContainsFunc(listActions[Collect](c), func(collect Collect) bool { return len(collect.UnusedParents) == 1 })
	if c.getNewestParent() != nil || !isCollected || len(c.stored.UnusedParents) > 0 {
		t.Errorf("parent = %v, collected: %t, unused parents = %v, expected a collected parent that no cut names", c.getNewestParent(), isCollected, c.stored.UnusedParents)
	}
}

func TestStagedUploadsOutlastACoordinatorAndEndWithAFailedRestore(t *testing.T) {
	for _, isRestored := range []bool{true, false} {
		c := newTestCluster(t)
		c.runFor(10 * time.Second)
		c.run(c.manager.SetStagedGeneration(c.now, StagedGeneration{Generation: 2}), nil)
		for _, expected := range []bool{false, true} {
			actions, isDone := c.manager.UploadStagedShards(c.now, 2, 1, []base.ShardID{1, 2, 3, 4, 5, 6})
			if c.run(actions, nil); isDone != expected {
				t.Fatalf("isDone = %t, expected %t", isDone, expected)
			}
			c.replaceManager()
		}
		if isRestored {
			c.generation++
		} else {
			c.run(c.manager.SetStagedGeneration(c.now, StagedGeneration{}), nil)
		}
		c.takeSnapshot()
		uploadID := listActions[Merge](c)[0].ID
		isAdopted, isAbandoned := c.chains[0][0].Pack.SnapshotID == uploadID, slices.Contains(c.stored.Garbage, uploadID)
		if isAdopted != isRestored || isAbandoned == isRestored {
			t.Errorf("restored: %t, but the upload is adopted: %t, and abandoned: %t", isRestored, isAdopted, isAbandoned)
		}
	}
}

func TestRestoreWaitsForNoPlaintextOrFailingUpload(t *testing.T) {
	for isEncrypted, expectedCount := range map[bool]int{true: 0, false: maxStagedUploadFailures} {
		c := newTestCluster(t)
		c.intercept = interceptAll[Merge]
		c.run(c.manager.SetStagedGeneration(c.now, StagedGeneration{Generation: 2, IsEncrypted: isEncrypted}), nil)
		for count := range expectedCount + 1 {
			actions, isDone := c.manager.UploadStagedShards(c.now, 2, 1, []base.ShardID{1})
			if c.run(actions, nil); isDone != (count == expectedCount) {
				t.Fatalf("isDone = %t after %d failures, expected that after %d", isDone, count, expectedCount)
			}
			if !isDone {
				c.run(c.manager.OnMerged(c.now, listActions[Merge](c)[count].ID, nil, errors.New("refused")), nil)
			}
		}
	}
}

func TestInheritingChainGetsABaseBeforeItReachesTwiceTheShard(t *testing.T) {
	for _, replacedBytes := range []float64{1000, overwrites.initialBytes} {
		c := newDefaultCluster(t, workloadModel{initialBytes: replacedBytes})
		c.updateSettings(func(settings *Settings) { settings.RecoveryInterval = Duration(time.Minute) })
		c.runFor(10 * time.Second)
		id := c.takeSnapshot()
		c.workload = overwrites
		c.restoreInPlace(id)
		if c.runFor(time.Hour); c.getNewestParent() == nil {
			t.Errorf("replaced bytes = %v: no parent after overwrites of 36%% of each shard, expected one", replacedBytes)
		}
		if c.runFor(2 * time.Hour); c.getNewestParent() != nil {
			t.Errorf("replaced bytes = %v: a parent after overwrites of 108%% of each shard, expected none", replacedBytes)
		}
	}
}
