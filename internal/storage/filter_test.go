package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

func TestNewIDsReadNoBlockWithoutTheFilterOfOtherKeys(t *testing.T) {
	t.Parallel()
	const valueCount, idCount = 300_000, 2000
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	group := mustOpenGroup(t, engine, 1)
	formatID := func(number int) []byte { return append([]byte{0, 7, 0x11 + byte(number%2)}, formatKey(number)...) }
	batch := group.NewBatch()
	for number := range valueCount {
		batch.Set(formatKey(number), nil)
	}
	for number := range idCount {
		batch.Set(formatID(number), nil)
	}
	requireNoError(t, errors.Join(batch.Commit(Applied{Index: 1}), engine.Flush()))
	snapshot, files := acquireFileSet(engine)
	defer snapshot.release()
	defer files.Release()
	countResults := func(first int, expected pebbleutil.LookupResult) (count int) {
		for number := range idCount {
			if _, result := files.Get(group.space.encodeKey(sectionRecords, formatID(first+number))); result == expected {
				count++
			}
		}
		return count
	}
	testkit.WaitUntil(t, "99.5% of new ids read no block", func() bool { return countResults(idCount, pebbleutil.LookupExcluded) >= idCount*995/1000 })
	if count, filterBytes := countResults(0, pebbleutil.LookupFound), engine.files.GetFilterBytes(); count != idCount || filterBytes > 3*idCount {
		t.Fatalf("%d ids were found with %d bytes of filters, expected %d with at most %d", count, filterBytes, idCount, 3*idCount)
	}
}
