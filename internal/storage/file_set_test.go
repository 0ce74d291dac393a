package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// acquireFileSet returns the latest snapshot with its fileSet. The caller releases both.
func acquireFileSet(e *Engine) (*sharedSnapshot, *pebbleutil.FileSet) {
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	return e.acquireSnapshot(), e.root.files.ListFiles(e.root.DB, e.snapshot.Load().getFiles(0))
}

// TestFileSetAgreesWithPebble has overlapping flushes, deletions, compactions that keep old versions for
// pins, and keyspaces that are reused under a range tombstone after a restart.
func TestFileSetAgreesWithPebble(t *testing.T) {
	const groupCount, keyCount = 3, 300
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	options := Options{FileSystem: vfs.NewMem()}
	engine := mustOpenEngine(t, testDirectory, options)
	var pin *Pin
	resultCounts := map[pebbleutil.LookupResult]int{}
	for round := range 150 {
		id := base.GroupID(1 + random.IntN(groupCount))
		group := mustOpenGroup(t, engine, id)
		batch, first := group.NewBatch(), random.IntN(keyCount)
		for range 60 {
			if key := formatKey((first + random.IntN(100)) % keyCount); random.IntN(4) == 0 {
				batch.Delete(key)
			} else {
				batch.Set(key, bytes.Repeat(fmt.Append(nil, round), random.IntN(100)))
			}
		}
		if random.IntN(10) == 0 {
			batch.DiscardRange(formatKey(first), formatKey(first+random.IntN(30)))
		}
		requireNoError(t, errors.Join(batch.Commit(Applied{Index: uint64(round + 1)}), engine.Flush()))
		switch action := random.IntN(20); {
		case action == 0:
			if pin != nil {
				pin.Close()
			}
			requireNoError(t, errors.Join(engine.DropGroup(id), engine.Close()))
			engine, pin = mustOpenEngine(t, testDirectory, options), nil
		case action < 3:
			requireNoError(t, engine.root.Compact(context.Background(), []byte{0}, []byte{0xff}, false))
		case action < 6 && pin == nil:
			var err error
			pin, err = engine.Pin([]base.GroupID{id})
			requireNoError(t, err)
		}

		snapshot, files := acquireFileSet(engine)
		for range 300 {
			key := keyspace(1+random.Uint32N(engine.lastKeyspace.Load()+1)).encodeKey(sectionRecords, formatKey(random.IntN(keyCount)))
			expected, expectedResult, err := getFromPebble(snapshot.databases[0].Snapshot, key)
			isStored := expectedResult == pebbleutil.LookupFound
			requireNoError(t, err)
			value, result := files.Get(key)
			resultCounts[result]++
			if result != pebbleutil.LookupUnknown && (isStored != (result == pebbleutil.LookupFound) || !bytes.Equal(value, expected)) {
				t.Fatalf("seed %d, round %d: key %q has result %d and value %.20q, expected %v and %.20q", seed, round, key, result, value, isStored, expected)
			}
		}
		files.Release()
		snapshot.release()
	}
	if pin != nil {
		pin.Close()
	}
	if min(resultCounts[pebbleutil.LookupFound], resultCounts[pebbleutil.LookupDeleted], resultCounts[pebbleutil.LookupAbsent], resultCounts[pebbleutil.LookupExcluded]) < 100 {
		t.Fatalf("seed %d: counts by result = %v, expected at least 100 of each answer", seed, resultCounts)
	}
	requireNoError(t, engine.Close())
	if engine.files.IsInUse() {
		t.Fatalf("seed %d: files or filters are open after Close, expected none", seed)
	}
}

func TestPointReadOfADamagedBlockIsCorruption(t *testing.T) {
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, errors.Join(writeRange(group, 0, 20_000, make([]byte, 200)), engine.Flush()))
	requireValue(t, group, 0, make([]byte, 200))
	testkit.WaitUntil(t, "the snapshot has a fileSet", func() bool { return engine.snapshot.Load().getFiles(0) != nil })
	paths, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	contents, err := os.ReadFile(paths[0])
	copy(contents[len(contents)/3:], "damaged!")
	requireNoError(t, errors.Join(err, os.WriteFile(paths[0], contents, 0o600)))
	err = group.View(func(reader Reader) error {
		for number := range 20_000 {
			if _, found, err := reader.Get(formatKey(number)); err != nil || !found {
				return errors.Join(err, fmt.Errorf("key %d was not found", number))
			}
		}
		return nil
	})
	if !errors.Is(err, base.ErrCorrupt) {
		t.Fatalf("error = %v, expected ErrCorrupt", err)
	}
}
