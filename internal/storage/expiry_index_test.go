package storage

import (
	"encoding/binary"
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func encodeExpiry(millis int64) []byte { return binary.AppendVarint(nil, millis) }

func getTestExpiry(_, value []byte) int64 {
	millis, _ := binary.Varint(value)
	return millis
}

// deleteDueKeys deletes what is due, and returns the number of keys and the next expiry time.
func deleteDueKeys(t *testing.T, group *Group, clockMillis int64) (keyCount int, nextMillis int64) {
	testkit.WaitUntil(t, "no key is due", func() bool {
		keys, next, err := group.ListDueKeys(clockMillis, 100)
		batch := group.NewBatch()
		for _, key := range keys {
			batch.Delete(key)
		}
		requireNoError(t, errors.Join(err, batch.Commit(Applied{Index: group.GetApplied().Index + 1})))
		keyCount, nextMillis = keyCount+len(keys), next
		return len(keys) == 0 && next > clockMillis
	})
	return keyCount, nextMillis
}

func countStoredEntries(t *testing.T, group *Group) int {
	entries, _, err := group.engine.readExpiryEntries(group.space, nil, math.MaxInt64, &dueBudget{math.MaxInt, math.MaxInt})
	requireNoError(t, err)
	return len(entries)
}

func TestLoadedGroupListsDueKeysWithoutReadingTheOthers(t *testing.T) {
	const keyCount = 100_000 // This takes several sorted runs.
	var callCount atomic.Int64
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), GetExpiry: func(key, value []byte) int64 {
		callCount.Add(1)
		return getTestExpiry(key, value)
	}})
	const firstMillis = math.MaxInt64 / 2 // The background check, which uses the real time, finds nothing due.
	loader, err := engine.NewLoader(1)
	requireNoError(t, err)
	parts := []*LoaderPart{loader.NewPart(), loader.NewPart()}
	for number := range keyCount {
		requireNoError(t, parts[2*number/keyCount].Add(formatKey(number), encodeExpiry(firstMillis+int64(number*7919%keyCount))))
	}
	requireNoError(t, errors.Join(loader.Finish(Applied{Index: 1}), loader.Install()))
	callCount.Store(0)
	dueCount, nextMillis := deleteDueKeys(t, mustOpenGroup(t, engine, 1), firstMillis+249)
	if dueCount != 250 || nextMillis != firstMillis+250 || callCount.Load() > 500 {
		t.Fatalf("%d keys were due, the next at %d, after %d records were examined; expected 250, 250 and at most 500", dueCount, nextMillis-firstMillis, callCount.Load())
	}
}

func TestStaleEntriesAreDeletedWithoutACaller(t *testing.T) {
	// Entries that are due are checked one by one. Distant ones go when the index is rebuilt.
	for name, expiryMillis := range map[string]int64{"due": 5, "distant": math.MaxInt64 / 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), GetExpiry: getTestExpiry})
			group := mustOpenGroup(t, engine, 1)
			keys := make([][]byte, 2000)
			for index := range keys {
				keys[index] = generateRandomBytes(200)
			}
			for round, value := range [][]byte{encodeExpiry(expiryMillis), encodeExpiry(expiryMillis + 1), encodeExpiry(expiryMillis + 2), nil} {
				batch := group.NewBatch()
				for _, key := range keys {
					batch.Set(key, value)
				}
				batch.Set([]byte("live"), encodeExpiry(expiryMillis+9))
				requireNoError(t, errors.Join(batch.Commit(Applied{Index: uint64(round + 1)}), engine.Flush()))
			}
			requireNoError(t, engine.root.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			testkit.WaitUntil(t, "only the live entry is stored", func() bool {
				requireNoError(t, errors.Join(writeRange(group, 0, 0, nil), engine.Flush()))
				return countStoredEntries(t, group) == 1
			})
			if dueCount, _ := deleteDueKeys(t, group, expiryMillis+9); dueCount != 1 {
				t.Fatalf("due key count = %d, expected 1", dueCount)
			}
		})
	}
}

func TestKeyListVersionGetsAnExpiryIndexAndANewChangeLog(t *testing.T) {
	t.Parallel()
	options := Options{FileSystem: vfs.NewMem(), GetExpiry: getTestExpiry}
	engine, space := mustOpenEngine(t, testDirectory, options), keyspace(1)
	files, keyListKey := &stagedFiles{engine: engine, fileBytes: maxFileBytes}, space.encodeKey(sectionAges, make([]byte, 12))
	requireNoError(t, errors.Join(files.set(space.encodeKey(sectionRecords, formatKey(0)), encodeExpiry(7)), files.set(keyListKey, []byte("keys")),
		files.set(space.encodeKey(sectionDescriptor, nil), []byte{keyListVersion, 1, 20, 1, 0, 16, 0}),
		engine.ingest(space, []*stagedFiles{files}, nil, func() {}), engine.Close()))

	engine = mustOpenEngine(t, testDirectory, options)
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, errors.Join(writeRange(group, 1, 2, encodeExpiry(8)), engine.Flush()))
	requireChangeLog(t, engine, 20)
	if dueCount, nextMillis := deleteDueKeys(t, group, 10); dueCount != 2 || nextMillis != math.MaxInt64 {
		t.Fatalf("%d keys were due and the next at %d, expected 2 and none", dueCount, nextMillis)
	}
	if _, _, err := engine.root.Get(keyListKey); err == nil {
		t.Fatal("the list of changed keys is still stored, expected its deletion")
	}
}

func TestUnknownDescriptorVersionOrFlagIsNoCorruption(t *testing.T) {
	for _, encoded := range [][]byte{{descriptorVersion + 1, 1, 1, 1, 0, 0, 0, 0}, {descriptorVersion, 1, 1, 1, 0, 2, 0, 0}} {
		if _, _, err := decodeDescriptor(encoded); !errors.Is(err, base.ErrUnknownVersion) || errors.Is(err, base.ErrCorrupt) {
			t.Errorf("descriptor %v: error = %v, expected only ErrUnknownVersion", encoded, err)
		}
	}
}

func TestCheckWithAFastClockDoesNotHideEarlierKeys(t *testing.T) {
	const nowMillis, hourMillis = math.MaxInt64 / 2, 3_600_000
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), GetExpiry: getTestExpiry})
	group := mustOpenGroup(t, engine, 1)
	writeKeys := func(firstNumber int, expiryMillis int64) {
		batch := group.NewBatch()
		for number := range expiryCheckCount {
			batch.Set(formatKey(firstNumber+number), encodeExpiry(expiryMillis))
		}
		requireNoError(t, errors.Join(batch.Commit(Applied{Index: group.GetApplied().Index + 1}), engine.Flush()))
	}
	writeKeys(0, nowMillis+hourMillis)
	_, _, err := group.ListDueKeys(nowMillis+hourMillis, expiryCheckCount)
	requireNoError(t, err)
	writeKeys(expiryCheckCount, nowMillis)
	if keys, _, err := group.ListDueKeys(nowMillis, 100); len(keys) != 100 {
		t.Fatalf("ListDueKeys returned %d keys and %v, expected 100 keys", len(keys), err)
	}
	for _, clockMillis := range []int64{nowMillis, nowMillis + hourMillis} {
		if dueCount, _ := deleteDueKeys(t, group, clockMillis); dueCount != expiryCheckCount {
			t.Fatalf("due key count = %d, expected %d", dueCount, expiryCheckCount)
		}
	}
}
