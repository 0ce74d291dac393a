package storage

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// Each read that misses the block cache holds the top-level index of a file.
func TestLongCommonPrefixesKeepIndexBlocksSmall(t *testing.T) {
	t.Parallel()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	long, short := mustOpenGroup(t, engine, 1), mustOpenGroup(t, engine, 2)
	checkFiles := func(step string) {
		t.Helper()
		levels, err := engine.root.SSTables(pebble.WithProperties())
		requireNoError(t, err)
		for _, files := range levels {
			for _, file := range files {
				properties := file.Properties
				if properties.TopLevelIndexSize > pebbleutil.MinLongKeyFileBytes {
					t.Errorf("after the %s, a file of %d bytes has an index block of %d bytes", step, file.Size, properties.TopLevelIndexSize)
				}
				if engine.root.number.getKeyspaces(&file).first == short.space && properties.RawValueSize > properties.NumDataBlocks*blockBytes {
					t.Errorf("after the %s, a file with short keys has %d bytes in %d blocks", step, properties.RawValueSize, properties.NumDataBlocks)
				}
			}
		}
	}
	for index := range uint64(2) {
		batch := long.NewBatch()
		for number := range 1000 {
			suffix := sha256.Sum256(formatKey(number))
			batch.Set(append(make([]byte, 16_000), suffix[:]...), nil)
		}
		requireNoError(t, errors.Join(batch.Commit(Applied{Index: index + 1}), writeRange(short, 0, 1000, make([]byte, 100)), engine.Flush()))
		checkFiles("flush")
		testkit.WaitUntil(t, "the sizes of the files are known", func() bool { return engine.sizes.Load().byKeyspace[long.space].entryCount >= 1000 })
	}
	requireNoError(t, errors.Join(engine.root.compactKeyspace(long.space), engine.root.compactKeyspace(short.space)))
	checkFiles("compaction")
}

// After a checksum mismatch, Pebble computes the block's checksum again for each bit that might have flipped, which takes seconds.
func TestDamagedLargeBlockFailsBeforePebbleSearchesIt(t *testing.T) {
	for name, test := range map[string]struct{ keyBytes, valueBytes int }{"long keys": {9000, 0}, "large values": {10, 299_990}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			engine := mustOpenEngine(t, directory, Options{})
			group := mustOpenGroup(t, engine, 1)
			batch := group.NewBatch()
			for record := range slices.Chunk(generateRandomBytes(1_800_000), test.keyBytes+test.valueBytes) {
				batch.Set(record[:test.keyBytes], record[test.keyBytes:])
			}
			requireNoError(t, errors.Join(batch.Commit(Applied{Index: 1}), engine.Flush()))
			flipBit(t, slices.Max(listFiles(directory, "*.sst")), 400_000)
			err := group.View(func(reader Reader) error { return reader.Scan(nil, nil, func(_, _ []byte) bool { return true }) })
			if !isCorruption(err) || group.GetDamage() == nil || group.IsReadableAgain() {
				t.Fatalf("scan error = %v with damage %v, expected permanent corruption", err, group.GetDamage())
			}
			if strings.Contains(err.Error(), "checksum mismatch") {
				t.Errorf("Pebble has checked the block: %v", err)
			}
		})
	}
}
