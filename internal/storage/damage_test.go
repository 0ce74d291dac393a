package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

const damageKeyCount = 5000

func flipBit(t *testing.T, path string, offset int) {
	t.Helper()
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	contents[offset] ^= 1 << (offset % 8)
	requireNoError(t, os.WriteFile(path, contents, 0o600))
}

func listFiles(directory, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, pattern))
	return paths
}

func TestDamagedManifestDeletesNoSSTable(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	for id := range base.GroupID(4) {
		requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, id), 0, 10, nil), engine.Flush()))
	}
	requireNoError(t, engine.Close())
	expected, manifestPath := listFiles(directory, "*.sst"), slices.Max(listFiles(directory, "MANIFEST-*"))
	contents, err := os.ReadFile(manifestPath)
	requireNoError(t, err)
	requireRefusal := func(damage string) {
		if _, err := Open(directory, Options{}); !errors.Is(err, base.ErrCorrupt) || !slices.Equal(listFiles(directory, "*.sst"), expected) {
			t.Fatalf("%s: error = %v with sstables %v, expected ErrCorrupt and %v", damage, err, listFiles(directory, "*.sst"), expected)
		}
		requireNoError(t, os.WriteFile(manifestPath, contents, 0o600))
	}
	for offset := range contents {
		flipBit(t, manifestPath, offset)
		requireRefusal(fmt.Sprint("flipped bit at ", offset))
		requireNoError(t, os.Truncate(manifestPath, int64(offset)))
		requireRefusal(fmt.Sprint("truncation at ", offset))
	}
	tornContents := append(contents, contents[:20]...)
	requireNoError(t, os.WriteFile(manifestPath, tornContents, 0o600))
	requireRecordCount(t, mustOpenGroup(t, mustOpenEngine(t, directory, Options{}), 3), 10)
}

// createDamagedEngine stores three groups, and flips a bit of the second at fraction of its sstable.
func createDamagedEngine(t *testing.T, fraction float64, options Options) (engine *Engine, damagedPath string) {
	directory := t.TempDir()
	engine = mustOpenEngine(t, directory, Options{})
	for id := range base.GroupID(3) {
		requireNoError(t, writeRange(mustOpenGroup(t, engine, id+1), 0, damageKeyCount, generateRandomBytes(1000)))
	}
	requireNoError(t, engine.Close())
	damagedPath = listFiles(directory, "*.sst")[1]
	info, err := os.Stat(damagedPath)
	requireNoError(t, err)
	flipBit(t, damagedPath, int(fraction*float64(info.Size()-1)))
	return mustOpenEngine(t, directory, options), damagedPath
}

func TestDamageCostsOneGroupAndEndsWithItsReplacement(t *testing.T) {
	scanGroup := func(group *Group) error {
		return group.View(func(reader Reader) error { _, err := countRecords(reader); return err })
	}
	for _, test := range []struct {
		name       string
		fraction   float64
		options    Options
		findDamage func(*Group) error
	}{
		{"read", 0.3, Options{}, scanGroup},
		{"scrub", 0.3, Options{ScrubInterval: 100 * time.Millisecond}, nil},
		{"descriptor", 1, Options{}, scanGroup},
		{"compaction", 0.3, Options{}, func(group *Group) error {
			return errors.Join(writeRange(group, 0, 1, nil), group.engine.Flush(), markCorruption(group.engine.root.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			engine, damagedPath := createDamagedEngine(t, test.fraction, test.options)
			damaged := mustOpenGroup(t, engine, 2)
			if test.findDamage != nil {
				if err := test.findDamage(damaged); !errors.Is(err, base.ErrCorrupt) {
					t.Fatalf("error = %v, expected ErrCorrupt", err)
				}
			}
			// Damage can be found before the handler exists.
			reports := make(chan base.GroupID, 10)
			engine.HandleDamage(func(id base.GroupID, _ error) { reports <- id })
			if id := <-reports; id != 2 || !errors.Is(damaged.GetDamage(), base.ErrCorrupt) {
				t.Fatalf("damaged group = %d with cause %v, expected 2 and ErrCorrupt", id, damaged.GetDamage())
			}
			for range 2 * stopDepth {
				requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, 1), 0, 1, nil), writeRange(damaged, 0, 1, nil), engine.Flush()))
			}
			requireNoError(t, engine.exciseDamagedFiles())
			if _, err := os.Stat(damagedPath); err != nil {
				t.Fatalf("the damaged file, which may be the last copy, is gone: %v", err)
			}

			oldPin, pinErr := engine.Pin([]base.GroupID{2, 3})
			loader, err := engine.NewLoader(2)
			requireNoError(t, errors.Join(err, loader.Add(formatKey(0), nil), loader.Finish(Applied{Index: 99}), loader.Install(), damaged.GetDamage()))
			testkit.WaitUntil(t, "the damaged file is deleted", func() bool { _, err := os.Stat(damagedPath); return err != nil })
			if pinErr == nil {
				defer oldPin.Close()
				if _, _, err := oldPin.GetReader(2).Get(formatKey(7)); !errors.Is(err, ErrUnreadable) {
					t.Errorf("read of an excised group: error = %v, expected ErrUnreadable", err)
				}
				if count, err := countRecords(oldPin.GetReader(3)); count != damageKeyCount {
					t.Errorf("the pin of another group has %d records, expected %d; error %v", count, damageKeyCount, err)
				}
			}
			for id, expected := range map[base.GroupID]int{1: damageKeyCount, 2: 1, 3: damageKeyCount} {
				requireRecordCount(t, mustOpenGroup(t, engine, id), expected)
			}
			if len(reports) > 0 || engine.Err() != nil {
				t.Fatalf("%d further reports and engine error %v, expected none", len(reports), engine.Err())
			}
		})
	}
}

func TestEachFileIsScrubbedOncePerInterval(t *testing.T) {
	start := time.Now()
	for fileNumber := range uint64(100) {
		dueCount := 0
		for elapsed := time.Duration(0); elapsed < DefaultScrubInterval; elapsed += time.Hour {
			if isScrubDue(fileNumber, DefaultScrubInterval, start.Add(elapsed), start.Add(elapsed+time.Hour)) {
				dueCount++
			}
		}
		if dueCount != 1 {
			t.Fatalf("file %d is due %d times in a week, expected once", fileNumber, dueCount)
		}
	}
}

func TestDamagedFooterIsNotReadInABusyLoop(t *testing.T) {
	t.Parallel()
	var openCount atomic.Int64
	createDamagedEngine(t, 1, Options{FileSystem: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen {
			openCount.Add(1)
		}
		return nil
	}))})
	startTime := time.Now()
	openCount.Store(0)
	time.Sleep(500 * time.Millisecond)
	if count, limit := openCount.Load(), 20+int64(time.Since(startTime)/damagedFileRetryInterval); count > limit {
		t.Errorf("the engine opened %d files, expected at most %d", count, limit)
	}
}
