package storage

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func requireCachedRows(t *testing.T, group *Group, expected map[int]bool) {
	t.Helper()
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for number, isExpected := range expected {
		if isCached := group.cachedRows.find(computeTag(formatKey(number)), formatKey(number), latestAddress) != nil; isCached != isExpected {
			t.Errorf("key %d is cached: %v, expected %v", number, isCached, isExpected)
		}
	}
}

func TestFlushCachesTheRowsThatWereReadOrExpireSoon(t *testing.T) {
	getExpiry := func(_, value []byte) int64 {
		expiryMillis, _ := strconv.ParseInt(string(value), 10, 64)
		return expiryMillis
	}
	formatExpiry := func(delay time.Duration) []byte { return strconv.AppendInt(nil, time.Now().Add(delay).UnixMilli(), 10) }
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), GetExpiry: getExpiry})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, errors.Join(writeRange(group, 0, 2, []byte("value")), writeRange(group, 2, 3, formatExpiry(time.Minute)), writeRange(group, 3, 4, formatExpiry(time.Hour))))
	requireValue(t, group, 0, []byte("value"))
	requireNoError(t, errors.Join(writeRange(group, 0, 1, []byte("a value that needs a new entry")), engine.Flush()))
	requireCachedRows(t, group, map[int]bool{0: true, 1: false, 2: true, 3: false})
	requireValue(t, group, 0, []byte("a value that needs a new entry"))
}

func TestRowCacheDropsOnlyTheDiscardedAndTheDeletedRows(t *testing.T) {
	for name, removeRows := range map[string]func(*Batch){
		"discarded": func(batch *Batch) { batch.DiscardRange(formatKey(1), formatKey(9)) },
		"deleted": func(batch *Batch) {
			for number := 1; number < 9; number++ {
				batch.Delete(formatKey(number))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
			group := mustOpenGroup(t, engine, 1)
			requireNoError(t, writeRange(group, 0, 10, []byte("value")))
			for number := range 10 {
				requireValue(t, group, number, []byte("value"))
			}
			requireNoError(t, engine.Flush())
			batch := group.NewBatch()
			removeRows(batch)
			requireNoError(t, errors.Join(batch.Commit(Applied{Index: 2, Term: 1}), engine.Flush()))
			requireCachedRows(t, group, map[int]bool{0: true, 1: false, 8: false, 9: true})
			if usedBytes := engine.rows.usedBytes.Load(); usedBytes != group.cachedRows.byteCount {
				t.Fatalf("the row cache is charged %d bytes, expected %d", usedBytes, group.cachedRows.byteCount)
			}
		})
	}
}
