package export

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lirawell/stillpoint/internal/storage"
)

// versionMapper gives each block the interval of its keys' versions. Pebble does not show values to
// a collector, so the versions come from a side table. A real design would need them in the keys.
type versionMapper struct{ versions []atomic.Uint32 }

func (m versionMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	const inverseMultiplier = 0xf1de83e19937733d // Of the multiplier in encodeKey.
	version := uint64(m.versions[binary.BigEndian.Uint64(key.UserKey[len(key.UserKey)-8:])*inverseMultiplier].Load())
	return sstable.BlockInterval{Lower: version, Upper: version + 1}, nil
}

func (versionMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// BenchmarkAlternatives takes 40 snapshots, each after changing 1% of the keys, with a change log, a
// version-filtered scan of Pebble, and hard-linked Pebble checkpoints whose new files are uploaded.
func BenchmarkAlternatives(b *testing.B) {
	const snapshotCount = 40
	for _, keyCount := range []int{400_000, 4_000_000} {
		for _, distribution := range []string{"uniform", "zipfian"} {
			b.Run(fmt.Sprintf("%d/%s", keyCount, distribution), func(b *testing.B) {
				f := newFixture(b, 1, openEngine(b, b.TempDir(), storage.Options{}))
				directory, mapper := b.TempDir(), versionMapper{make([]atomic.Uint32, keyCount)}
				database, err := pebble.Open(filepath.Join(directory, "database"), &pebble.Options{
					DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 256 << 20, FormatMajorVersion: pebble.FormatTableFormatV6,
					BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{func() pebble.BlockPropertyCollector {
						return sstable.NewBlockIntervalCollector("version", mapper, nil)
					}},
				})
				requireNoError(b, err)
				defer database.Close()
				value := make([]byte, 8+valueBytes)
				write := func(numbers []int, version uint64) int64 {
					for _, number := range numbers {
						_, _ = f.random.Read(value)
						binary.BigEndian.PutUint64(value, version)
						mapper.versions[number].Store(uint32(version))
						requireNoError(b, database.Set(encodeKey(number), value, pebble.NoSync))
					}
					requireNoError(b, database.Flush())
					byteCount := f.write(numbers, valueBytes)
					requireNoError(b, f.replicas[0].Flush())
					return byteCount
				}
				isUploaded := map[string]bool{}
				takeCheckpoint := func() (newBytes int64) {
					path := filepath.Join(directory, "checkpoint")
					requireNoError(b, database.Checkpoint(path))
					entries, err := os.ReadDir(path)
					requireNoError(b, err)
					for _, entry := range entries {
						if info, err := entry.Info(); err == nil && !isUploaded[entry.Name()] {
							isUploaded[entry.Name()], newBytes = true, newBytes+info.Size()
						}
					}
					requireNoError(b, os.RemoveAll(path))
					return newBytes
				}
				scanVersions := func(version uint64, isFiltered bool) (blockBytes uint64, duration time.Duration) {
					var options pebble.IterOptions
					if isFiltered {
						options.PointKeyFilters = []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter("version", version, version+1, nil)}
					}
					start, count := time.Now(), 0
					iterator, err := database.NewIter(&options)
					requireNoError(b, err)
					for iterator.First(); iterator.Valid(); iterator.Next() {
						if binary.BigEndian.Uint64(iterator.Value()) == version {
							count++
						}
					}
					if count != keyCount/100 {
						b.Fatalf("scan found %d changes, expected %d", count, keyCount/100)
					}
					blockBytes = iterator.Stats().InternalStats.BlockBytes
					requireNoError(b, iterator.Close())
					return blockBytes, time.Since(start)
				}

				write(listRange(0, keyCount), 0)
				waitUntilIdle()
				f.takeSnapshot(0)
				takeCheckpoint()
				totals := map[string]float64{}
				var changedBytes float64
				for version := uint64(1); version <= snapshotCount; version++ {
					changedBytes += float64(write(f.drawKeys(keyCount/100, keyCount, distribution == "zipfian"), version))
					waitUntilIdle()
					start := time.Now()
					totals["log-uploaded/changed"] += float64(f.takeSnapshot(0))
					b.ReportMetric(0, "ns/op")
					totals["log-ms"] += time.Since(start).Seconds() * 1000
					totals["checkpoint-uploaded/changed"] += float64(takeCheckpoint())
					blockBytes, duration := scanVersions(version, true)
					totals["filtered-read/changed"] += float64(blockBytes)
					totals["filtered-ms"] += duration.Seconds() * 1000
					if version%10 == 0 {
						_, duration = scanVersions(version, false)
						totals["unfiltered-ms"] += 10 * duration.Seconds() * 1000
					}
				}
				for name, total := range totals {
					if filepath.Base(name) == "changed" {
						b.ReportMetric(total/changedBytes, name)
					} else {
						b.ReportMetric(total/snapshotCount, name)
					}
				}
			})
		}
	}
}
