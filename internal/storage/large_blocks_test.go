package storage

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// readCountingFileSystem adds up the bytes of all positioned reads.
type readCountingFileSystem struct {
	vfs.FS
	readBytes *atomic.Int64
}

type readCountingFile struct {
	vfs.File
	readBytes *atomic.Int64
}

func (s readCountingFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readCountingFile{file, s.readBytes}, nil
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

// A replica reads each key that a command names, so this cost bounds how fast it catches up.
func TestSmallRecordsAreReadWithoutTheirLargeNeighbours(t *testing.T) {
	const smallKeyCount = 4000
	for name, test := range map[string]struct{ keyBytes, valueBytes, maxReadBytes int }{
		"long keys":    {16_000, 0, 80 << 10},
		"large values": {8, 1_000_000, 2 * blockBytes},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fileSystem := readCountingFileSystem{vfs.NewMem(), new(atomic.Int64)}
			engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
			group := mustOpenGroup(t, engine, 1)
			recordBytes := test.keyBytes + test.valueBytes
			noise := generateRandomBytes(8*smallKeyCount + 24_000_000/recordBytes*recordBytes)
			smallKeys, batch := slices.Collect(slices.Chunk(noise[:8*smallKeyCount], 8)), group.NewBatch()
			for _, key := range smallKeys {
				batch.Set(key, key)
			}
			for record := range slices.Chunk(noise[8*smallKeyCount:], recordBytes) {
				batch.Set(record[:test.keyBytes], record[test.keyBytes:])
			}
			requireNoError(t, errors.Join(batch.Commit(Applied{Index: 1}), engine.Flush()))

			testkit.WaitUntil(t, "a point read has made the engine list its files", func() bool {
				_, _, err := group.getLatest(computeTag(nil), nil, nil)
				return err == nil && engine.snapshot.Load().getFiles(group.space) != nil
			})
			fileSystem.readBytes.Store(0)
			requireNoError(t, group.View(func(reader Reader) error {
				for _, key := range smallKeys {
					if value, _, err := reader.Get(key); err != nil || !slices.Equal(value, key) {
						t.Fatalf("Get(%x) = %x, %v", key, value, err)
					}
				}
				return nil
			}))
			if readBytes := int(fileSystem.readBytes.Load() / smallKeyCount); readBytes > test.maxReadBytes {
				t.Errorf("a Get read %d bytes on average, expected at most %d", readBytes, test.maxReadBytes)
			}
		})
	}
}
