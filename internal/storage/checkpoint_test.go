package storage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// mustCreateCheckpoint gives three shards of generation 1 the keys 0 to 99, and links them.
func mustCreateCheckpoint(t *testing.T, engine *Engine) *Checkpoint {
	t.Helper()
	for shard := range base.ShardID(3) {
		requireNoError(t, writeRange(mustOpenGroup(t, engine, base.NewGroupID(1, shard+1)), 0, 100, []byte("old")))
	}
	requireNoError(t, errors.Join(engine.Flush(), engine.checkpoints.createCheckpoint(CheckpointPolicy{Generation: 1})))
	return engine.ListCheckpoints()[len(engine.ListCheckpoints())-1]
}

// cloneTwoShards gives the shards 1 and 3 of generation 2 the keys 5 and 11 to 100.
func cloneTwoShards(engine *Engine, checkpoint *Checkpoint) error {
	reader, err := engine.OpenCheckpoint(checkpoint)
	if err != nil {
		return err
	}
	defer reader.Close()
	patches := []*ReplicaPatch{reader.NewPatch(base.NewGroupID(2, 3)), reader.NewPatch(base.NewGroupID(2, 1))}
	for _, patch := range patches {
		defer patch.Discard()
		err = errors.Join(err, patch.DeleteRange(formatKey(0), formatKey(10)), patch.Set(formatKey(5), nil), patch.Delete(formatKey(10)), patch.Set(formatKey(100), nil), patch.Finish())
	}
	return errors.Join(err, reader.Clone(patches))
}

const clonedRecordCount = 91

func TestCloneIsIndependentOfItsSourceAndIsDeletedWithItsLastGroup(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	checkpoint, source := mustCreateCheckpoint(t, engine), base.NewGroupID(1, 1)
	requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, source), 0, 300, nil), engine.Flush(), engine.root.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
	requireNoError(t, cloneTwoShards(engine, checkpoint))
	written, loaded, untouched := base.NewGroupID(2, 1), base.NewGroupID(2, 2), base.NewGroupID(2, 3)
	requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, written), 500, 510, nil), writeRange(mustOpenGroup(t, engine, source), 300, 400, nil), installRecord(engine, loaded)))
	for range 2 {
		for id, expectedCount := range map[base.GroupID]int{source: 400, written: clonedRecordCount + 10, loaded: 1, untouched: clonedRecordCount} {
			requireRecordCount(t, mustOpenGroup(t, engine, id), expectedCount)
		}
		requireNoError(t, engine.Close())
		engine = mustOpenEngine(t, directory, Options{})
	}

	pin, err := engine.Pin([]base.GroupID{untouched})
	requireNoError(t, errors.Join(err, engine.DropGroup(written), engine.DropGroup(loaded), engine.DropGroup(untouched)))
	if count, err := countRecords(pin.GetReader(untouched)); count != clonedRecordCount || err != nil {
		t.Errorf("pinned record count = %d and error = %v, expected %d", count, err, clonedRecordCount)
	}
	pin.Close()
	testkit.WaitUntil(t, "the clone's directory is deleted", func() bool { return len(listFiles(directory, generationDirectory+"/*")) == 0 })
	requireNoError(t, cloneTwoShards(engine, engine.ListCheckpoints()[0]))
	requireRecordCount(t, mustOpenGroup(t, engine, written), clonedRecordCount)
}

func TestCloneIsWholeOrAbsentAfterACrashAtAnyWrite(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var crashed []*crashableFileSystem
	var isCloning atomic.Bool
	disk := newCrashableFileSystem()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isCloning.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashed = append(crashed, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))})
	checkpoint := mustCreateCheckpoint(t, engine)
	requireNoError(t, engine.syncDirectory("/"))
	isCloning.Store(true)
	requireNoError(t, cloneTwoShards(engine, checkpoint))
	isCloning.Store(false)
	mutex.Lock()
	defer mutex.Unlock()
	var groupCounts []int
	for _, state := range append(crashed, disk.CrashClone(vfs.CrashCloneCfg{})) {
		recovered := mustOpenEngine(t, testDirectory, Options{FileSystem: state})
		groups := recovered.listShardGroups(2)
		for _, listed := range groups {
			requireRecordCount(t, listed.group, clonedRecordCount)
		}
		if names, _ := recovered.listDirectory(recovered.getGenerationsPath()); len(names) != len(groups)/2 {
			t.Fatalf("%d cloned groups have the directories %v", len(groups), names)
		}
		groupCounts = append(groupCounts, len(groups))
		requireNoError(t, recovered.Close())
	}
	if !slices.Equal(slices.Compact(slices.Clone(groupCounts)), []int{0, 2}) {
		t.Errorf("cloned group counts after each crash = %v, expected 0 and then 2", groupCounts)
	}
}

func TestDamagedCheckpointIsNotOffered(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(engine *Engine, sstablePath string) error{
		"missing sstable": func(engine *Engine, path string) error {
			if err := errors.Join(os.Remove(path), cloneTwoShards(engine, engine.ListCheckpoints()[0])); !errors.Is(err, base.ErrCorrupt) {
				return fmt.Errorf("the clone is not refused as corrupt: %w", err)
			}
			return nil
		},
		"scrubbed sstable": func(engine *Engine, path string) error {
			info, _ := os.Stat(path)
			testkit.WaitUntil(t, "only the checkpoint has the sstable", func() bool {
				return errors.Join(engine.DropGroup(base.NewGroupID(1, 1)), engine.exciseDeletedKeyspaces()) == nil && len(engine.checkpoints.listRetainedFiles()) > 0
			})
			return errors.Join(os.WriteFile(path, make([]byte, info.Size()), 0o600), (&scrubber{engine: engine}).scrubDueFiles())
		},
		"damaged live replica": func(engine *Engine, _ string) error {
			space := engine.findGroup(base.NewGroupID(1, 1)).space
			engine.reportDamage(keyspaceRange{space, space}, base.ErrCorrupt)
			return engine.checkpoints.removeDamagedShards()
		},
	} {
		directory, options := t.TempDir(), Options{ScrubInterval: time.Hour}
		engine := mustOpenEngine(t, directory, options)
		mustCreateCheckpoint(t, engine)
		requireNoError(t, errors.Join(damage(engine, listFiles(directory, checkpointDirectory+"/1/*.sst")[0]), engine.Close()))
		if list := mustOpenEngine(t, directory, options).ListCheckpoints(); len(list) > 0 && list[0].HasShard(1) {
			t.Errorf("%s: the checkpoint still has shard 1", name)
		}
	}
}

// checkpointedDisk has 100 MB, of which freeBytes are free without checkpoints. Each of those takes 10 MB.
type checkpointedDisk struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (c checkpointedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	names, _ := c.List(c.PathJoin(testDirectory, checkpointDirectory))
	return vfs.DiskUsage{TotalBytes: 100e6, AvailBytes: c.freeBytes.Load() - 10e6*uint64(len(names))}, nil
}

func TestOldestCheckpointsAreDeletedBeforeTheDiskIsNearlyFull(t *testing.T) {
	t.Parallel()
	disk := checkpointedDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.freeBytes.Store(90e6)
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: disk})
	for range 3 {
		mustCreateCheckpoint(t, engine)
	}
	disk.freeBytes.Store(42e6)
	if engine.MeasureDiskSpace(); engine.IsNearlyFull() {
		t.Fatal("the disk is nearly full before any checkpoint is due for deletion")
	}
	testkit.WaitUntil(t, "a checkpoint is deleted", func() bool { return len(engine.ListCheckpoints()) < 3 })
	if list := engine.ListCheckpoints(); len(list) != 2 || list[0].Number != 2 || engine.checkpoints.hasSpaceForNewCheckpoint() {
		t.Errorf("%d checkpoints remain, expected the last 2 and no space for another", len(list))
	}
}

func TestRetentionCoversTheWindowWithBoundedCheckpoints(t *testing.T) {
	t.Parallel()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	mustOpenGroup(t, engine, base.NewGroupID(1, 1))
	store := &checkpointStore{engine: engine}
	store.policy.Store(&CheckpointPolicy{Generation: 1})
	for minute := range 180 {
		store.list = append(store.list, &Checkpoint{Number: uint64(minute + 1), Generation: 1, Time: time.Now().Add(time.Duration(minute-180)*time.Minute + 45*time.Second)})
	}
	store.applyRetention(2 * time.Hour)
	if list := store.list; len(list) != maxCheckpointCount || list[0].Number != 60 || list[len(list)-1].Number != 180 {
		t.Fatalf("%d checkpoints from %d to %d remain, expected %d from 60 to 180", len(list), list[0].Number, list[len(list)-1].Number, maxCheckpointCount)
	}
	for index, checkpoint := range store.list[1:] {
		if gap := checkpoint.Time.Sub(store.list[index].Time); gap > maxCheckpointInterval {
			t.Errorf("gap before checkpoint %d = %v, expected at most %v", checkpoint.Number, gap, maxCheckpointInterval)
		}
	}
	if store.applyRetention(0); len(store.list) != 0 {
		t.Errorf("%d checkpoints remain without a window, expected 0", len(store.list))
	}
}

func TestCheckpointIsDueByTheSizeOfTheChanges(t *testing.T) {
	t.Parallel()
	for backlog, expected := range map[checkpointBacklog]bool{
		{age: time.Hour, isIdle: true}:                      false,
		{age: 2 * time.Hour, isIdle: true}:                  true,
		{age: 9 * time.Minute, changedBytes: 9e7}:           false,
		{age: 10 * time.Minute, changedBytes: 1}:            true,
		{age: time.Minute, changedBytes: 1e8}:               true,
		{age: time.Second, changedBytes: 1e8}:               false,
		{age: time.Second, changedBytes: 1e8, isIdle: true}: true,
		{age: minCheckpointInterval, isFirst: true}:         true,
	} {
		backlog.groupCount, backlog.totalBytes = 90, 1e10
		if isDue := backlog.isDue(2 * time.Hour); isDue != expected {
			t.Errorf("%+v: is due = %t, expected %t", backlog, isDue, expected)
		}
	}
}

func TestRestoredGenerationGetsACheckpointWithoutDelay(t *testing.T) {
	t.Parallel()
	engine := mustOpenEngine(t, t.TempDir(), Options{})
	requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, base.NewGroupID(1, 1)), 0, 1000, []byte("old")), installRecord(engine, base.NewGroupID(2, 1))))
	for _, policy := range []CheckpointPolicy{{Window: time.Hour, Generation: 1}, {Window: 10000 * time.Hour, Generation: 2, MaxDelay: 1000 * time.Hour}} {
		engine.SetCheckpointPolicy(policy)
		testkit.WaitUntil(t, fmt.Sprintf("generation %d has a checkpoint", policy.Generation), func() bool {
			return slices.ContainsFunc(engine.ListCheckpoints(), func(checkpoint *Checkpoint) bool { return checkpoint.Generation == policy.Generation })
		})
	}
}

func TestSkippedTermsMakeACheckpointDueWithoutAWrite(t *testing.T) {
	t.Parallel()
	engine := mustOpenEngine(t, t.TempDir(), Options{})
	mustCreateCheckpoint(t, engine)
	group, scheduler := mustOpenGroup(t, engine, base.NewGroupID(1, 1)), checkpointScheduler{store: &engine.checkpoints, generation: 1}
	const maxTermGap = 100
	for _, termGap := range []uint64{maxTermGap, maxTermGap + 1} {
		requireNoError(t, group.NewBatch().Commit(Applied{Index: group.GetApplied().Index + 1, Term: 1 + termGap}))
		backlog := scheduler.measureBacklog(maxTermGap)
		backlog.age = minCheckpointInterval
		if isDue := backlog.isDue(time.Hour); isDue != (termGap > maxTermGap) {
			t.Errorf("isDue = %t after %d terms, expected %t", isDue, termGap, !isDue)
		}
	}
}

func TestEarliestCheckpointFollowsSkippedTermsAndNewChains(t *testing.T) {
	t.Parallel()
	engine, policy := mustOpenEngine(t, t.TempDir(), Options{}), CheckpointPolicy{Window: time.Minute, Generation: 1, MaxTermGap: 100}
	expectEarliest := func(expected *Checkpoint) {
		t.Helper()
		if earliest := engine.FindEarliestCheckpoint(policy); earliest != expected {
			t.Fatalf("earliest checkpoint = %+v, expected %+v", earliest, expected)
		}
	}
	first := mustCreateCheckpoint(t, engine)
	mustCreateCheckpoint(t, engine)
	expectEarliest(first)
	group := mustOpenGroup(t, engine, base.NewGroupID(1, 1))
	requireNoError(t, group.NewBatch().Commit(Applied{Index: group.GetApplied().Index + 1, Term: 200}))
	expectEarliest(nil)
	requireNoError(t, errors.Join(engine.Flush(), engine.checkpoints.createCheckpoint(policy)))
	expectEarliest(engine.ListCheckpoints()[2])

	policy.MinTime = time.Now()
	expectEarliest(nil)
	engine.SetCheckpointPolicy(policy)
	testkit.WaitUntil(t, "a checkpoint follows MinTime without a write", func() bool { return engine.FindEarliestCheckpoint(policy) != nil })
}

func TestScrubOfACloneFindsDamageAgainAfterARestart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	value := make([]byte, 64<<10)
	_, _ = rand.Read(value) // It never returns an error.
	requireNoError(t, writeRange(mustOpenGroup(t, engine, base.NewGroupID(1, 1)), 200, 300, value))
	requireNoError(t, errors.Join(cloneTwoShards(engine, mustCreateCheckpoint(t, engine)), engine.Close()))
	for _, path := range listFiles(directory, generationDirectory+"/*/*.sst") {
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		if len(contents) > 10*len(value) {
			contents[len(contents)/2] ^= 1
		}
		requireNoError(t, os.WriteFile(path, contents, 0o600))
	}
	for range 2 {
		engine = mustOpenEngine(t, directory, Options{})
		requireNoError(t, engine.findGroup(base.NewGroupID(2, 1)).GetDamage())
		engine.SetCheckpointPolicy(CheckpointPolicy{Generation: 2})
		testkit.WaitUntil(t, "the damage is found", func() bool { return engine.findGroup(base.NewGroupID(2, 1)).GetDamage() != nil })
		requireNoError(t, engine.Close())
	}
}
