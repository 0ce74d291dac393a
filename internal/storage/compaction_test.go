package storage

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

func TestPlannedRewritesGrowWithTheLogarithmOfTheFlushCount(t *testing.T) {
	const flushCount = 2000
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		planner, stack := compactionPlanner{maxEntryCount: math.MaxInt64, maxBytes: math.MaxInt64}, plannedStack{bottomLevelBytes: 4 << 30}
		var flushedBytes, rewrittenBytes int64
		for range flushCount {
			flushed := pebbleutil.Run{ByteCount: 1<<20 + random.Int64N(1<<20), FileNumber: random.Uint64()}
			stack.runs = slices.Insert(stack.runs, 0, flushed)
			flushedBytes += flushed.ByteCount
			for {
				stack.depth = len(stack.runs)
				compaction, _ := planner.selectCompaction([]plannedStack{stack})
				if len(compaction.Runs) == 0 {
					break
				}
				if compaction.LeavesLevel0 {
					t.Fatalf("seed %d: a stack of %d runs left level 0 for a larger bottom level, expected a merge", seed, stack.depth)
				}
				merged := sumRuns(compaction.Runs)
				merged.FileNumber = compaction.Runs[0].FileNumber
				start := slices.IndexFunc(stack.runs, func(run pebbleutil.Run) bool { return run.FileNumber == merged.FileNumber })
				stack.runs = slices.Replace(stack.runs, start, start+len(compaction.Runs), merged)
				rewrittenBytes += merged.ByteCount
			}
			if stack.depth >= maxPlannedDepth {
				t.Fatalf("seed %d: depth = %d, expected less than %d", seed, stack.depth, maxPlannedDepth)
			}
		}
		if rewriteCount := float64(rewrittenBytes) / float64(flushedBytes); rewriteCount > math.Log(flushCount)/math.Log(minGrowth) {
			t.Fatalf("seed %d: each byte was rewritten %.1f times in %d flushes, expected at most once for each growth by %v", seed, rewriteCount, flushCount, minGrowth)
		}
	}
}

func TestFullLevel0EvictsItsLargestStack(t *testing.T) {
	newStack := func(byteCount int64) plannedStack {
		return plannedStack{runs: slices.Repeat([]pebbleutil.Run{{ByteCount: byteCount, EntryCount: 100}}, minEvictedRunCount)}
	}
	stacks := []plannedStack{newStack(1000), newStack(3000), newStack(2000)}
	for planner, isExpected := range map[compactionPlanner]bool{
		{maxEntryCount: 1200, maxBytes: 24000}:                        false,
		{maxEntryCount: 1199, maxBytes: 24000}:                        true,
		{maxEntryCount: 1200, maxBytes: 23999}:                        true,
		{maxEntryCount: 1199, maxBytes: 23999, isPebbleWaiting: true}: false,
	} {
		if compaction, index := planner.selectCompaction(stacks); (compaction.LeavesLevel0 && index == 1) != isExpected {
			t.Errorf("%+v selected %+v of stack %d, expected eviction of stack 1: %v", planner, compaction, index, isExpected)
		}
	}
}

// tieredGroup is a group whose bottom level is too large for a few flushes to be merged into it. It needs a synctest bubble.
type tieredGroup struct {
	*testing.T
	*Group
	random  *rand.ChaCha8
	records map[string]string
}

func newTieredGroup(t *testing.T, fileSystem vfs.FS) *tieredGroup {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	g := &tieredGroup{t, mustOpenGroup(t, engine, 1), rand.NewChaCha8([32]byte{}), map[string]string{}}
	g.flushWrites(20_000)
	time.Sleep(2 * maintenanceInterval)
	return g
}

// flushWrites sets and deletes random keys, flushes them and waits for the compactions.
func (g *tieredGroup) flushWrites(writeCount int) {
	batch, value := g.NewBatch(), make([]byte, 200)
	for range writeCount {
		key := formatKey(int(g.random.Uint64() % 10_000))
		if g.random.Uint64()%16 == 0 {
			batch.Delete(key)
			delete(g.records, string(key))
			continue
		}
		_, _ = g.random.Read(value)
		batch.Set(key, value)
		g.records[string(key)] = string(value)
	}
	requireNoError(g, errors.Join(batch.Commit(Applied{Index: g.GetApplied().Index + 1, Term: 1}), g.engine.Flush()))
	synctest.Wait()
}

func (g *tieredGroup) getRunCount() int { return int(g.engine.root.Metrics().Levels[0].Sublevels) }

func requireRecords(t *testing.T, reader Reader, expected map[string]string) {
	t.Helper()
	scanned := map[string]string{}
	requireNoError(t, reader.Scan(nil, nil, func(key, value []byte) bool { scanned[string(key)] = string(value); return true }))
	if !maps.Equal(scanned, expected) {
		t.Fatalf("Scan returned %d records that differ from the %d expected", len(scanned), len(expected))
	}
	for number := 0; number < 10_000; number += 7 {
		value, _, err := reader.Get(formatKey(number))
		if err != nil || string(value) != expected[string(formatKey(number))] {
			t.Fatalf("Get of key %d = %x, %v, expected %x", number, value, err, expected[string(formatKey(number))])
		}
	}
}

func TestMergesInLevel0KeepTheNewestAndThePinnedVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := newCrashableFileSystem()
		g := newTieredGroup(t, fileSystem)
		pinned := map[*Pin]map[string]string{}
		for flushCount := range 120 {
			g.flushWrites(100)
			if flushCount%25 == 8 {
				pin, err := g.engine.Pin([]base.GroupID{1})
				requireNoError(t, err)
				defer pin.Close()
				requireRecords(t, pin.GetReader(1), g.records)
				pinned[pin] = maps.Clone(g.records)
			}
		}
		levels := g.engine.root.Metrics().Levels
		if levels[0].TablesCompacted == 0 || levels[len(levels)-1].TablesCompacted != 0 || g.getRunCount() >= maxPlannedDepth {
			t.Fatalf("expected merges in level 0 alone, and fewer than %d runs:\n%v", maxPlannedDepth, g.engine.root.Metrics())
		}
		for pin, records := range pinned {
			requireRecords(t, pin.GetReader(1), records)
		}
		requireNoError(t, g.engine.root.CheckLevels(nil))
		restarted := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem.CrashClone(vfs.CrashCloneCfg{})})
		requireNoError(t, mustOpenGroup(t, restarted, 1).View(func(reader Reader) error { requireRecords(t, reader, g.records); return nil }))
	})
}

func TestFrequentScansMergeTheRunsOfTheirGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTieredGroup(t, vfs.NewMem())
		for range 4 {
			g.flushWrites(100)
		}
		for _, step := range []struct{ scanCount, expectedRunCount int }{{10, 4}, {1000, 1}} {
			for range step.scanCount {
				requireNoError(t, g.View(func(reader Reader) error { return reader.Scan(nil, nil, func(_, _ []byte) bool { return false }) }))
			}
			time.Sleep(2 * maintenanceInterval)
			if runCount := g.getRunCount(); runCount != step.expectedRunCount {
				t.Fatalf("run count = %d after %d scans, expected %d", runCount, step.scanCount, step.expectedRunCount)
			}
		}
	})
}
