package storage

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// Groups 4 to 7 share a file, and each has a quarter of its data blocks. Its last bytes belong to all of them.
// The ingestion has cached its first block, so no read can locate damage there.
func TestDamagedBlockOfASharedFileCostsOnlyItsGroups(t *testing.T) {
	const keyCount = 200
	for permille, maxDamagedCount := range map[int64]int{1: 4, 10: 1, 120: 1, 248: 2, 370: 1, 497: 2, 620: 1, 870: 1, 1000: 4} {
		t.Run(fmt.Sprint(permille), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			engine := mustOpenEngine(t, directory, Options{ScrubInterval: DefaultScrubInterval})
			for id := base.GroupID(1); id <= 600; id++ {
				if group := mustOpenGroup(t, engine, id); id <= 8 {
					requireNoError(t, writeRange(group, 0, keyCount, generateRandomBytes(5000)))
				}
			}
			requireNoError(t, engine.Flush())
			path := listFiles(directory, "*.sst")[1]
			info, err := os.Stat(path)
			requireNoError(t, err)
			flipBit(t, path, int(min(info.Size()*permille/1000, info.Size()-200)))
			requireNoError(t, (&scrubber{engine: engine}).scrubDueFiles())

			repairedCount := 0
			testkit.WaitUntil(t, "the damaged block is removed", func() bool {
				for id := base.GroupID(4); id <= 7; id++ {
					if mustOpenGroup(t, engine, id).GetDamage() != nil {
						requireNoError(t, installRecord(engine, id))
						repairedCount++
					}
				}
				return repairedCount > 0 && len(engine.listSharedDamage()) == 0
			})
			requireNoError(t, (&scrubber{engine: engine}).scrubDueFiles())
			for id := base.GroupID(1); id <= 8; id++ {
				requireNoError(t, writeRange(mustOpenGroup(t, engine, id), 0, keyCount, nil))
			}
			requireNoError(t, errors.Join(engine.Flush(), engine.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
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
