package storage

import (
	"bytes"
	"errors"
	"math"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// openEngineWithCheckpoints has 30 of 100 MB free, a reserve of 10 MB, and four checkpoints of 10 MB each.
func openEngineWithCheckpoints(t *testing.T) *Engine {
	disk := checkpointedDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.freeBytes.Store(70e6)
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: disk})
	for range 4 {
		mustCreateCheckpoint(t, engine)
	}
	engine.checkpoints.retainedBytes.Store(40e6)
	engine.MeasureDiskSpace()
	return engine
}

func TestReservationTakesTheSpaceOfCheckpoints(t *testing.T) {
	t.Parallel()
	engine := openEngineWithCheckpoints(t)
	requireNoError(t, engine.GetDiskBudget().ReserveBytes(t.Context(), 35e6))
	if list := engine.ListCheckpoints(); len(list) != 1 || list[0].Number != 4 {
		t.Errorf("%d checkpoints remain beside the reservation, expected only the last", len(list))
	}
}

func TestCheckpointsAreDeletedOnlyForSpaceThatTheyCanProvide(t *testing.T) {
	t.Parallel()
	engine := openEngineWithCheckpoints(t)
	for _, test := range []struct{ requiredBytes, expectedBytes int64 }{{30e6, 30e6}, {71e6, 30e6}, {45e6, 50e6}} {
		if actual := engine.FreeCheckpointSpace(test.requiredBytes).FreeBytes; actual != test.expectedBytes {
			t.Errorf("free bytes = %d, expected %+v", actual, test)
		}
	}
}

func TestCheckpointsGiveWayBeforeInodesRunOut(t *testing.T) {
	t.Parallel()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	mustCreateCheckpoint(t, engine)
	engine.disk.freeInodeCount.Store(250)
	engine.disk.reserveInodeCount.Store(100)
	if engine.FreeCheckpointSpace(0); len(engine.ListCheckpoints()) != 1 || engine.checkpoints.hasSpaceForNewCheckpoint() {
		t.Errorf("with 250 free inodes, %d checkpoints remain, expected 1 and no space for another", len(engine.ListCheckpoints()))
	}
	engine.disk.freeInodeCount.Store(150)
	if engine.FreeCheckpointSpace(0); len(engine.ListCheckpoints()) != 0 {
		t.Error("the checkpoint remains with 150 free inodes")
	}
}

// growManifest adds and drops a group with a key of 30 KB in each round.
func growManifest(t *testing.T, engine *Engine, roundCount int) {
	for range roundCount {
		batch := mustOpenGroup(t, engine, base.NewGroupID(1, 9)).NewBatch()
		batch.Set(generateRandomBytes(30_000), nil)
		requireNoError(t, errors.Join(batch.Commit(Applied{Index: 1}), engine.Flush(), engine.DropGroup(base.NewGroupID(1, 9)), engine.exciseDeletedKeyspaces()))
	}
}

func TestManifestStaysSmallAndCountsTowardEachCheckpoint(t *testing.T) {
	t.Parallel()
	disk := newCrashableFileSystem()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: disk})
	growManifest(t, engine, 120)
	checkpoint := mustCreateCheckpoint(t, engine)
	manifestBytes := pebbleutil.MeasureManifest(disk, engine.checkpoints.getPath(checkpoint.Number, ""))
	if manifestBytes == 0 || manifestBytes > 2*maxManifestBytes {
		t.Errorf("the manifest has %d bytes, expected at most %d", manifestBytes, 2*maxManifestBytes)
	}
	requireNoError(t, engine.syncDirectory("/"))
	for _, current := range []*Engine{engine, mustOpenEngine(t, testDirectory, Options{FileSystem: disk.CrashClone(vfs.CrashCloneCfg{})})} {
		requireRecordCount(t, mustOpenGroup(t, current, base.NewGroupID(1, 1)), 100)
		if retainedBytes := current.checkpoints.measureRetainedBytes(); retainedBytes < manifestBytes {
			t.Errorf("checkpoints take %d bytes, expected at least their manifest of %d", retainedBytes, manifestBytes)
		}
	}
}

func TestDueKeysOfACheckpointStayWithinTheirLimit(t *testing.T) {
	t.Parallel()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), GetExpiry: getTestExpiry})
	const expiryMillis = math.MaxInt64 / 2
	requireNoError(t, writeRange(mustOpenGroup(t, engine, base.NewGroupID(1, 1)), 0, 1000, encodeExpiry(expiryMillis)))
	requireNoError(t, errors.Join(engine.Flush(), engine.checkpoints.createCheckpoint(CheckpointPolicy{Generation: 1})))
	reader, err := engine.OpenCheckpoint(engine.ListCheckpoints()[0])
	requireNoError(t, err)
	defer reader.Close()
	for maxBytes, expectedCount := range map[int64]int{20_000: 0, 200_000: 1000} {
		keys, isComplete, err := reader.GetReplica(1).ListDueKeys(expiryMillis, maxBytes)
		if err != nil || len(keys) != expectedCount || isComplete != (expectedCount > 0) {
			t.Errorf("%d keys within %d bytes, with isComplete %t and error %v, expected %d", len(keys), maxBytes, isComplete, err, expectedCount)
		}
	}
}

func TestRepeatedFlushKeepsTheExpiryEntriesOfItsOwnState(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "staging") {
			return syscall.ENOSPC
		}
		return nil
	}))
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: disk, GetExpiry: getTestExpiry})
	const expiryMillis = math.MaxInt64 / 2
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, errors.Join(writeRange(group, 0, 1, encodeExpiry(expiryMillis)), engine.Flush(), writeRange(group, 1, 2, nil)))
	isFull.Store(true)
	if err := engine.Flush(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error = %v, expected ENOSPC", err)
	}
	// The active memtable removes the expiry, so the stored entry is stale, but not in the state of the frozen one.
	requireNoError(t, writeRange(group, 0, 1, bytes.Repeat([]byte{0}, 100)))
	deleteDueKeys(t, group, expiryMillis)
	engine.ingestMutex.Lock()
	defer engine.ingestMutex.Unlock()
	if flush := engine.listByKeyspace()[0].freeze(); flush.staleExpiryEnd != nil {
		t.Errorf("the repeated flush deletes the expiry entries before %x, expected none", flush.staleExpiryEnd)
	}
}

func TestFailedDirectorySyncFailsOnlyTheCheckpoint(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSync && filepath.Base(filepath.Dir(operation.Path)) == checkpointDirectory {
			return syscall.EIO
		}
		return nil
	}))
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: disk})
	mustCreateCheckpoint(t, engine)
	isFailing.Store(true)
	if err := engine.checkpoints.createCheckpoint(CheckpointPolicy{Generation: 1}); !errors.Is(err, syscall.EIO) {
		t.Errorf("error = %v, expected EIO", err)
	}
	isFailing.Store(false)
	if mustCreateCheckpoint(t, engine); len(engine.ListCheckpoints()) != 2 {
		t.Errorf("%d checkpoints exist, expected 2", len(engine.ListCheckpoints()))
	}
}
