package storage

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

const sharedFileKeyCount = 200

// createSharedFile flushes groups 1 to 8 of 600, and returns the path and the layout of the file of groups 4 to 7.
func createSharedFile(t *testing.T, valueBytes int) (*Engine, string, *sstable.Layout) {
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{ScrubInterval: DefaultScrubInterval})
	for id := base.GroupID(1); id <= 600; id++ {
		if group := mustOpenGroup(t, engine, id); id <= 8 {
			requireNoError(t, writeRange(group, 0, sharedFileKeyCount, generateRandomBytes(valueBytes)))
		}
	}
	requireNoError(t, engine.Flush())
	path := listFiles(directory, "*.sst")[1]
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	reader, err := sstable.NewMemReader(contents, engine.pebbleOptions.MakeReaderOptions())
	requireNoError(t, err)
	layout, err := reader.Layout()
	requireNoError(t, errors.Join(err, reader.Close()))
	return engine, path, layout
}

// repairSharedFile replaces the damaged ones of groups 4 to 7 until the damaged block is excised, and returns their number.
func repairSharedFile(t *testing.T, engine *Engine) (repairedCount int) {
	testkit.WaitUntil(t, "the damaged block is removed", func() bool {
		for id := base.GroupID(4); id <= 7; id++ {
			if mustOpenGroup(t, engine, id).GetDamage() != nil {
				requireNoError(t, installRecord(engine, id))
				repairedCount++
			}
		}
		return repairedCount > 0 && len(engine.listSharedDamage()) == 0
	})
	return repairedCount
}

func TestScrubFindsDamageInThePartOfAFileThatAnExcisionLeaves(t *testing.T) {
	for name, selectBlock := range map[string]func(*sstable.Layout) block.Handle{
		"filter":            func(layout *sstable.Layout) block.Handle { return layout.Filter[0].Handle },
		"cached index":      func(layout *sstable.Layout) block.Handle { return layout.Index[len(layout.Index)-1] },
		"cached data block": func(layout *sstable.Layout) block.Handle { return layout.Data[len(layout.Data)-2].Handle },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			engine, path, layout := createSharedFile(t, 5000)
			flipBit(t, path, int(layout.Data[len(layout.Data)/8].Offset))
			requireNoError(t, (&scrubber{engine: engine}).scrubDueFiles())
			if count := repairSharedFile(t, engine); count != 1 {
				t.Fatalf("%d groups were repaired, expected 1", count)
			}
			requireRecordCount(t, mustOpenGroup(t, engine, 7), sharedFileKeyCount)

			flipBit(t, path, int(selectBlock(layout).Offset))
			requireNoError(t, (&scrubber{engine: engine}).scrubDueFiles())
			testkit.WaitUntil(t, "group 7 is damaged", func() bool { return mustOpenGroup(t, engine, 7).GetDamage() != nil })
		})
	}
}

// One checksum covers the index of all groups of a file, and a data block with several small groups.
func TestKnownIssueDamagedSharedBlockCostsSeveralGroups(t *testing.T) {
	t.Parallel()
	engine, path, layout := createSharedFile(t, 100)
	flipBit(t, path, int(layout.Index[0].Offset))
	requireNoError(t, (&scrubber{engine: engine}).scrubDueFiles())
	var violation error
	if count := repairSharedFile(t, engine); count > 1 {
		violation = fmt.Errorf("%d groups were repaired after the damage of one block, expected 1", count)
	}
	testkit.ExpectFailure(t, violation, "groups were repaired")
}

// Groups 4 to 7 share a file, and each has a quarter of its data blocks. Its last bytes belong to all of them.
// The ingestion has cached its first block, so no read can locate damage there.
func TestDamagedBlockOfASharedFileCostsOnlyItsGroups(t *testing.T) {
	const keyCount = sharedFileKeyCount
	for permille, maxDamagedCount := range map[int64]int{1: 4, 10: 1, 120: 1, 248: 2, 370: 1, 497: 2, 620: 1, 870: 1, 1000: 4} {
		t.Run(fmt.Sprint(permille), func(t *testing.T) {
			t.Parallel()
			engine, path, _ := createSharedFile(t, 5000)
			info, err := os.Stat(path)
			requireNoError(t, err)
			flipBit(t, path, int(min(info.Size()*permille/1000, info.Size()-200)))
			requireNoError(t, (&scrubber{engine: engine}).scrubDueFiles())

			repairedCount := repairSharedFile(t, engine)
			requireNoError(t, (&scrubber{engine: engine}).scrubDueFiles())
			for id := base.GroupID(1); id <= 8; id++ {
				requireNoError(t, writeRange(mustOpenGroup(t, engine, id), 0, keyCount, nil))
			}
			requireNoError(t, errors.Join(engine.Flush(), engine.root.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
			for id := base.GroupID(1); id <= 8; id++ {
				requireNoError(t, mustOpenGroup(t, engine, id).GetDamage())
				requireRecordCount(t, mustOpenGroup(t, engine, id), keyCount)
			}
			if repairedCount > maxDamagedCount {
				t.Errorf("%d groups were repaired, expected at most %d", repairedCount, maxDamagedCount)
			}
		})
	}
}
