package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	testDirectory    = "/log"
	testSegmentBytes = 32 << 10
)

type frame struct {
	payload  []byte
	position Position
}

func openLog(fileSystem vfs.FS) (*Log, []frame, error) {
	var frames []frame
	log, err := Open(testDirectory, Options{SegmentBytes: testSegmentBytes, FileSystem: fileSystem}, func(payload []byte, position Position) error {
		frames = append(frames, frame{bytes.Clone(payload), position})
		return nil
	})
	return log, frames, err
}

func mustOpenLog(t testing.TB, fileSystem vfs.FS) (*Log, []frame) {
	t.Helper()
	log, frames, err := openLog(fileSystem)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, log.Close()) })
	return log, frames
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generatePayload(random *rand.Rand, length int) []byte {
	payload := make([]byte, length)
	for index := range payload {
		payload[index] = byte(1 + random.IntN(255))
	}
	return payload
}

func appendFrames(t testing.TB, log *Log, frameCount, length int) (frames []frame) {
	t.Helper()
	random := rand.New(rand.NewPCG(uint64(frameCount), uint64(length)))
	for range frameCount {
		payload := generatePayload(random, length)
		position, err := log.Append(payload)
		requireNoError(t, err)
		frames = append(frames, frame{payload, position})
	}
	return frames
}

func areFramesEqual(first, second []frame) bool {
	return slices.EqualFunc(first, second, func(a, b frame) bool { return a.position == b.position && bytes.Equal(a.payload, b.payload) })
}

func requireFrames(t testing.TB, actual, expected []frame) {
	t.Helper()
	if !areFramesEqual(actual, expected) {
		t.Fatalf("%d replayed frames differ from the %d expected", len(actual), len(expected))
	}
}

func getSegmentPath(number uint32) string { return fmt.Sprintf("%s/%010d.log", testDirectory, number) }

func flipByte(t *testing.T, fileSystem vfs.FS, position Position) {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(getSegmentPath(position.Segment()), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	data := make([]byte, 1)
	_, err = file.ReadAt(data, int64(uint32(position)))
	requireNoError(t, err)
	data[0] ^= 0x40
	_, err = file.WriteAt(data, int64(uint32(position)))
	requireNoError(t, errors.Join(err, file.Close()))
}

// TestAcknowledgedFramesSurvivePowerLoss fails if Append does not sync.
func TestAcknowledgedFramesSurvivePowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log, _ := mustOpenLog(t, fileSystem)
	var expected []frame
	for _, length := range []int{0, 1, 5000, 3 * testSegmentBytes, 100, 20000, 20000, 20000, 20000} {
		expected = append(expected, appendFrames(t, log, 1, length)...)
		_, actual := mustOpenLog(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		requireFrames(t, actual, expected)
	}
}

// TestPowerLossBeforeAnySyncKeepsAcknowledgedFrames tears frames, also in recycled segments, and
// continues with the recovered log.
func TestPowerLossBeforeAnySyncKeepsAcknowledgedFrames(t *testing.T) {
	tornCount := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		memory := vfs.NewCrashableMem()
		var expected []frame
		for range 8 {
			var isCrashArmed atomic.Bool
			var crashed atomic.Pointer[vfs.MemFS]
			current, crashRandom := memory, rand.New(rand.NewPCG(random.Uint64(), 0))
			log, _ := mustOpenLog(t, errorfs.Wrap(current, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData && isCrashArmed.CompareAndSwap(true, false) {
					crashed.Store(current.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: crashRandom}))
				}
				return nil
			})))
			for range random.IntN(30) {
				expected = append(expected, appendFrames(t, log, 1, random.IntN(12000))...)
				if random.IntN(8) == 0 {
					first := expected[random.IntN(len(expected))].position.Segment()
					requireNoError(t, log.RemoveBefore(first))
					expected = slices.DeleteFunc(expected, func(f frame) bool { return f.position.Segment() < first })
				}
			}
			isCrashArmed.Store(true)
			last := appendFrames(t, log, 1, random.IntN(12000))
			requireNoError(t, log.Close())
			memory = crashed.Load()
			recovered, actual := mustOpenLog(t, memory)
			requireNoError(t, recovered.Close())
			if len(actual) > len(expected) {
				expected = append(expected, last...)
			} else {
				tornCount++
			}
			if !areFramesEqual(actual, expected) {
				t.Fatalf("seed %d: %d replayed frames differ from the %d expected", seed, len(actual), len(expected))
			}
		}
	}
	if tornCount == 0 {
		t.Fatal("no frame was torn")
	}
}

func TestDamageBeforeLastFrameIsCorruption(t *testing.T) {
	original := vfs.NewCrashableMem()
	log, _ := mustOpenLog(t, original)
	frames := appendFrames(t, log, 30, 5000)
	for index, damaged := range frames {
		for _, offset := range []int{-frameHeaderBytes, -12, -1, 0, 4999} {
			fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
			flipByte(t, fileSystem, Position(int64(damaged.position)+int64(offset)))
			if index == len(frames)-1 {
				_, actual := mustOpenLog(t, fileSystem)
				requireFrames(t, actual, frames[:index])
			} else if _, _, err := openLog(fileSystem); !errors.Is(err, base.ErrCorrupt) {
				t.Fatalf("frame %d, offset %d: error = %v, expected ErrCorrupt", index, offset, err)
			}
		}
	}
	for name, damage := range map[string]func(vfs.FS){
		"segment header":  func(fileSystem vfs.FS) { flipByte(t, fileSystem, newPosition(1, 17)) },
		"missing segment": func(fileSystem vfs.FS) { requireNoError(t, fileSystem.Remove(getSegmentPath(2))) },
	} {
		fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
		damage(fileSystem)
		if _, _, err := openLog(fileSystem); !errors.Is(err, base.ErrCorrupt) {
			t.Fatalf("%s: error = %v, expected ErrCorrupt", name, err)
		}
	}
}

func TestFailedSyncFailsEveryLaterAppend(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var isFailing atomic.Bool
	log, _ := mustOpenLog(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isFailing.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	appendFrames(t, log, 2, 10)
	isFailing.Store(true)
	for range 3 {
		if _, err := log.Append([]byte("unsynced")); !errors.Is(err, errorfs.ErrInjected) {
			t.Fatalf("error = %v, expected the injected error", err)
		}
	}
	// A restart without power loss replays the unsynced frame, so it must make that frame durable.
	_, replayed := mustOpenLog(t, memory)
	if len(replayed) != 3 {
		t.Fatalf("replayed %d frames, expected 3", len(replayed))
	}
	_, durable := mustOpenLog(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	requireFrames(t, durable, replayed)
}

func TestReadAtAndRemoveBeforeRunConcurrentlyWithAppend(t *testing.T) {
	fileSystem := vfs.NewMem()
	log, _ := mustOpenLog(t, fileSystem)
	appended := make(chan frame, 16)
	var reader sync.WaitGroup
	reader.Go(func() {
		for expected := range appended {
			actual := make([]byte, len(expected.payload)-7)
			if err := log.ReadAt(actual, expected.position+7); err != nil || !bytes.Equal(actual, expected.payload[7:]) {
				t.Errorf("read at %x returned other bytes, error %v", expected.position, err)
			}
			if err := log.RemoveBefore(expected.position.Segment()); err != nil {
				t.Error(err)
			}
		}
	})
	for index := range 1000 {
		appended <- appendFrames(t, log, 1, 3000+index)[0]
	}
	close(appended)
	reader.Wait()
	if err := log.ReadAt(make([]byte, 1), newPosition(1, 100)); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("read of a removed segment: error = %v, expected ErrNotExist", err)
	}
	if names, _ := fileSystem.List(testDirectory); len(names) > 10 {
		t.Fatalf("directory has %d files, expected at most 10", len(names))
	}
}

// TestRealFilesReplayAndReadAllFrameSizes covers direct I/O, which the in-memory file system lacks.
func TestRealFilesReplayAndReadAllFrameSizes(t *testing.T) {
	directory := t.TempDir()
	var expected []frame
	for round := range 4 {
		var actual []frame
		log, err := Open(directory, Options{SegmentBytes: 1 << 20}, func(payload []byte, position Position) error {
			actual = append(actual, frame{bytes.Clone(payload), position})
			return nil
		})
		requireNoError(t, err)
		requireFrames(t, actual, expected)
		for index, length := range []int{blockBytes - 2*frameHeaderBytes, 0, 1, blockBytes, 70_000, maxWriteBytes + round, 5, 900_000, 7} {
			expected = append(expected, appendFrames(t, log, 1, length)...)
			if last := expected[len(expected)-1]; index%4 == round {
				buffer := make([]byte, length)
				if err := log.ReadAt(buffer, last.position); err != nil || !bytes.Equal(buffer, last.payload) {
					t.Fatalf("read of %d bytes returned other bytes, error %v", length, err)
				}
			}
		}
		requireNoError(t, log.Close())
	}
}

func TestMostlyIdleLogUsesLittleDisk(t *testing.T) {
	directory := t.TempDir()
	log, err := Open(directory, Options{}, nil)
	requireNoError(t, err)
	appendFrames(t, log, 10, 1000)
	requireNoError(t, log.Close())
	names, err := vfs.Default.List(directory)
	requireNoError(t, err)
	info, err := vfs.Default.Stat(vfs.Default.PathJoin(directory, names[0]))
	requireNoError(t, err)
	if len(names) != 1 || info.Size() != firstSegmentBytes {
		t.Fatalf("files = %v, the first has %d bytes; expected one file of %d", names, info.Size(), firstSegmentBytes)
	}
}

// FuzzOpen checks that any segment is either refused or usable for further frames.
func FuzzOpen(f *testing.F) {
	fileSystem := vfs.NewMem()
	log, _ := mustOpenLog(f, fileSystem)
	appendFrames(f, log, 3, 20)
	file, err := fileSystem.Open(getSegmentPath(1))
	requireNoError(f, err)
	valid, err := io.ReadAll(file)
	requireNoError(f, errors.Join(err, file.Close()))
	f.Add(valid[:300])
	f.Add(valid[:100])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, contents []byte) {
		fileSystem := vfs.NewMem()
		requireNoError(t, fileSystem.MkdirAll(testDirectory, 0o700))
		file, err := fileSystem.Create(getSegmentPath(1), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt(contents, 0)
		requireNoError(t, errors.Join(err, file.Close()))
		log, expected, err := openLog(fileSystem)
		if err != nil {
			return
		}
		expected = append(expected, appendFrames(t, log, 1, 33)...)
		requireNoError(t, log.Close())
		_, actual := mustOpenLog(t, fileSystem)
		requireFrames(t, actual, expected)
	})
}

func BenchmarkAppend(b *testing.B) {
	for _, length := range []int{300, 16 << 10, 256 << 10} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			log, err := Open(b.TempDir(), Options{}, nil)
			requireNoError(b, err)
			payload := make([]byte, length)
			b.SetBytes(int64(length))
			for b.Loop() {
				position, err := log.Append(payload)
				requireNoError(b, errors.Join(err, log.RemoveBefore(max(position.Segment(), 4)-4)))
			}
			requireNoError(b, log.Close())
		})
	}
}

// An append rewrites the block that holds the end of the previous frame. This test tears that write
// in every way that leaves each 512-byte sector old or new.
func TestTornSectorsKeepEarlierFramesOfTheBlock(t *testing.T) {
	const sectorBytes, sectorCount = 512, blockBytes / 512
	after := vfs.NewCrashableMem()
	log, _ := mustOpenLog(t, after)
	acknowledged := appendFrames(t, log, 3, 400)
	before := after.CrashClone(vfs.CrashCloneCfg{})
	appendFrames(t, log, 1, blockBytes)
	block := make([]byte, blockBytes)
	file, err := after.Open(getSegmentPath(1))
	requireNoError(t, err)
	_, err = file.ReadAt(block, 0)
	requireNoError(t, errors.Join(err, file.Close()))
	for writtenSectors := range 1 << sectorCount {
		torn := before.CrashClone(vfs.CrashCloneCfg{})
		file, err := torn.OpenReadWrite(getSegmentPath(1), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		for sector := range sectorCount {
			if writtenSectors&(1<<sector) != 0 {
				_, err = file.WriteAt(bytes.Clone(block[sector*sectorBytes:][:sectorBytes]), int64(sector*sectorBytes))
				requireNoError(t, err)
			}
		}
		requireNoError(t, file.Close())
		_, actual := mustOpenLog(t, torn)
		requireFrames(t, actual, acknowledged)
	}
}
