package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func installRecord(engine *Engine, id base.GroupID) error {
	loader, err := engine.NewLoader(id)
	if err != nil {
		return err
	}
	defer loader.Discard()
	return errors.Join(loader.Add(formatKey(0), nil), loader.NewChangePart(98).Add(formatKey(0), nil), loader.Finish(Applied{Index: 99}), loader.Install())
}

func TestGroupThatCannotBeFlushedLeavesMemoryToOthers(t *testing.T) {
	t.Parallel()
	engine, _ := createDamagedEngine(t, 1, Options{MemoryBytes: 4 << 20})
	damaged, intact := mustOpenGroup(t, engine, 2), mustOpenGroup(t, engine, 1)
	results := make(chan error, 2)
	go func() {
		for _, group := range []*Group{damaged, intact} {
			var err error
			// Each batch exceeds the budget of the memtables.
			for first := 0; first < 9000 && err == nil; first += 3000 {
				err = writeRange(group, first, first+3000, make([]byte, 1000))
			}
			results <- err
		}
	}()
	testkit.WaitUntil(t, "the writes to both groups have ended", func() bool { return len(results) == 2 })
	if err := <-results; !errors.Is(err, base.ErrCorrupt) {
		t.Errorf("error of the damaged group = %v, expected ErrCorrupt", err)
	}
	requireNoError(t, errors.Join(<-results, installRecord(engine, 2), writeRange(damaged, 0, 10, nil), engine.Flush()))
	if byteCount := engine.flusher.getChargedBytes(); byteCount != 0 {
		t.Errorf("%d bytes are charged after the repair and a flush, expected 0", byteCount)
	}
}

func TestCompactionReportsAnUnreadableBlock(t *testing.T) {
	t.Parallel()
	var unreadablePath atomic.Value
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{FileSystem: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == unreadablePath.Load() && operation.Offset>>16 == 1 {
			return syscall.EIO
		}
		return nil
	}))})
	group := mustOpenGroup(t, engine, 1)
	for range 2 {
		requireNoError(t, errors.Join(writeRange(group, 0, damageKeyCount, generateRandomBytes(1000)), engine.Flush()))
		unreadablePath.CompareAndSwap(nil, listFiles(directory, "*.sst")[0])
	}
	err := engine.root.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
	if damage := group.GetDamage(); !errors.Is(damage, base.ErrCorrupt) {
		t.Fatalf("damage = %v after the compaction's error %v, expected ErrCorrupt", damage, err)
	}
	wasReadable := group.IsReadableAgain()
	unreadablePath.Store("")
	if wasReadable || !group.IsReadableAgain() {
		t.Fatalf("readable = %t during the fault and %t after it, expected false and true", wasReadable, group.IsReadableAgain())
	}
}

// createDamagedSharedFile stores groups 1 to 8 except skippedID, and flips a bit in the file of 4 to 7.
func createDamagedSharedFile(t *testing.T, skippedID base.GroupID) (directory, damagedPath string) {
	directory = t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	for id := base.GroupID(1); id <= 600; id++ {
		if group := mustOpenGroup(t, engine, id); id <= 8 && id != skippedID {
			requireNoError(t, writeRange(group, 0, 3, generateRandomBytes(100)))
		}
	}
	requireNoError(t, engine.Close())
	damagedPath = listFiles(directory, "*.sst")[1]
	flipBit(t, damagedPath, 50)
	return directory, damagedPath
}

func TestGroupsInsideADamagedSharedFileAreReplacedAndDropped(t *testing.T) {
	for _, skippedID := range []base.GroupID{0, 6} {
		t.Run(fmt.Sprint("skipped ", uint64(skippedID)), func(t *testing.T) {
			t.Parallel()
			directory, damagedPath := createDamagedSharedFile(t, skippedID)
			engine := mustOpenEngine(t, directory, Options{})
			requireNoError(t, errors.Join(installRecord(engine, 5), engine.DropGroup(6), engine.Close()))

			engine = mustOpenEngine(t, directory, Options{})
			requireNoError(t, errors.Join(installRecord(engine, 4), installRecord(engine, 7)))
			testkit.WaitUntil(t, "the damaged file is deleted", func() bool { _, err := os.Stat(damagedPath); return err != nil })
			requireNoError(t, engine.Close())

			engine = mustOpenEngine(t, directory, Options{})
			if ids, _ := engine.ListGroups(); !slices.Equal(ids, []base.GroupID{1, 2, 3, 4, 5, 7, 8}) {
				t.Errorf("groups = %v, expected 1 to 8 without 6", ids)
			}
			for id, expected := range map[base.GroupID]int{3: 3, 4: 1, 5: 1, 7: 1, 8: 3} {
				requireRecordCount(t, mustOpenGroup(t, engine, id), expected)
			}
		})
	}
}
