package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func countRecords(reader Reader) (count int, err error) {
	err = reader.Scan(nil, nil, func(_, _ []byte) bool { count++; return true })
	return count, err
}

func requireRecordCount(t *testing.T, group *Group, expected int) {
	t.Helper()
	requireNoError(t, group.View(func(reader Reader) error {
		count, err := countRecords(reader)
		if err == nil && count != expected {
			err = fmt.Errorf("record count = %d, expected %d", count, expected)
		}
		return err
	}))
}

const accountCount = 300

func readBalance(reader Reader, account int) (int64, error) {
	value, found, err := reader.Get(formatKey(account))
	if !found {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}

// checkBalances returns an error unless both point reads and a scan give a total of zero.
func checkBalances(reader Reader) error {
	var readTotal, scanTotal int64
	for account := range accountCount {
		balance, err := readBalance(reader, account)
		if err != nil {
			return err
		}
		readTotal += balance
	}
	err := reader.Scan(nil, nil, func(_, value []byte) bool {
		scanTotal += int64(binary.BigEndian.Uint64(value))
		return true
	})
	if err == nil && (readTotal != 0 || scanTotal != 0) {
		err = fmt.Errorf("totals = %d and %d, expected 0", readTotal, scanTotal)
	}
	return err
}

func commitTransfer(group *Group, random *rand.Rand) error {
	batch := group.NewBatch()
	for _, amount := range []int64{7, -7} {
		account := random.IntN(accountCount)
		balance, err := readBalance(batch, account)
		if err != nil {
			return err
		}
		batch.Set(formatKey(account), append(binary.BigEndian.AppendUint64(nil, uint64(balance+amount)), make([]byte, random.IntN(1500))...))
	}
	return batch.Commit(Applied{Index: group.GetApplied().Index + 1})
}

func TestConcurrentReadersSeeWholeBatches(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), MemoryBytes: 1 << 20})
	var writers, readers sync.WaitGroup
	var isFinished atomic.Bool
	report := func(err error) {
		if err != nil && !isFinished.Swap(true) {
			t.Error(err)
		}
	}
	for id := range base.GroupID(3) {
		group := mustOpenGroup(t, engine, id)
		writers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(id), 0))
			for count := 0; count < 10_000 && !isFinished.Load(); count++ {
				report(commitTransfer(group, random))
			}
		})
		readers.Go(func() {
			for !isFinished.Load() {
				report(group.View(checkBalances))
			}
		})
		readers.Go(func() {
			for !isFinished.Load() {
				pin, err := engine.Pin([]base.GroupID{id})
				if report(err); err != nil {
					return
				}
				report(checkBalances(pin.GetReader(id)))
				// A read that races with Close is either right or refused.
				readers.Go(pin.Close)
				if err := checkBalances(pin.GetReader(id)); !errors.Is(err, ErrClosed) {
					report(err)
				}
			}
		})
	}
	writers.Wait()
	isFinished.Store(true)
	readers.Wait()
	if mustOpenGroup(t, engine, 0).GetDurableIndex() == 0 {
		t.Fatal("no flush ran during the test")
	}
}

func TestCloseWaitsForOpenView(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, errors.Join(writeRange(group, 0, 10, nil), engine.Flush()))
	closeResult := make(chan error, 1)
	requireNoError(t, group.View(func(reader Reader) error {
		go func() { closeResult <- engine.Close() }()
		testkit.WaitUntil(t, "new views are refused", func() bool { return errors.Is(group.View(func(Reader) error { return nil }), ErrClosed) })
		if count, err := countRecords(reader); count != 10 {
			t.Errorf("record count = %d, expected 10; error %v", count, err)
		}
		return nil
	}))
	requireNoError(t, <-closeResult)
}

func TestHotKeysCoalesceAlsoUnderPin(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, writeRange(group, 0, 10, make([]byte, 200)))
	pin, err := engine.Pin([]base.GroupID{1})
	requireNoError(t, err)
	defer pin.Close()
	for range 10_000 {
		requireNoError(t, writeRange(group, 0, 10, make([]byte, 200)))
		requireNoError(t, group.View(func(Reader) error { return nil }))
	}
	if usedBytes := engine.flusher.usedBytes.Load(); usedBytes > 16<<10 {
		t.Fatalf("memtables use %d bytes for 10 keys, expected at most 16 KiB", usedBytes)
	}
}

// TestFullDiskBlocksWritersUntilSpaceReturns also shows that the memtables stay within their budget.
func TestFullDiskBlocksWritersUntilSpaceReturns(t *testing.T) {
	const memoryBytes, keyCount = 2 << 20, 10_000
	memory := newCrashableFileSystem()
	var isFull atomic.Bool
	engine := mustOpenEngine(t, testDirectory, Options{MemoryBytes: memoryBytes, FileSystem: errorfs.Wrap(memory,
		errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		}))})
	group := mustOpenGroup(t, engine, 1)
	isFull.Store(true)
	result := make(chan error, 1)
	go func() {
		var err error
		for first := 0; first < keyCount && err == nil; first += 10 {
			err = writeRange(group, first, first+10, make([]byte, 500))
		}
		result <- err
	}()
	testkit.WaitUntil(t, "the memtables are full", func() bool { return engine.flusher.usedBytes.Load() >= memoryBytes/2 })
	if err := engine.Flush(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Flush: error = %v, expected ENOSPC", err)
	}
	if usedBytes := engine.flusher.usedBytes.Load(); usedBytes > memoryBytes*6/10 || len(result) > 0 {
		t.Fatalf("memtables use %d bytes, expected the writer to block at %d", usedBytes, memoryBytes/2)
	}
	requireRecordCount(t, group, 10*int(group.GetApplied().Index))

	isFull.Store(false)
	requireNoError(t, errors.Join(<-result, engine.Flush(), engine.Err()))
	recovered := mustOpenEngine(t, testDirectory, Options{FileSystem: memory.CrashClone(vfs.CrashCloneCfg{})})
	requireRecordCount(t, mustOpenGroup(t, recovered, 1), keyCount)
}

func TestFailedSyncFailsEngineAndIsNotDurable(t *testing.T) {
	var isFailing atomic.Bool
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSync {
			return syscall.EIO
		}
		return nil
	}))})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, writeRange(group, 0, 10, nil))
	isFailing.Store(true)
	engine.RequestFlush()
	<-engine.Failed()
	if !errors.Is(engine.Err(), syscall.EIO) || group.GetDurableIndex() != 0 {
		t.Fatalf("error = %v, durable index = %d; expected EIO and 0", engine.Err(), group.GetDurableIndex())
	}
}

func TestNearlyFullFollowsFreeSpace(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	for _, isExpected := range []bool{true, false} {
		usage := vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 3 << 30}
		if isExpected {
			usage.AvailBytes = 1 << 30
		}
		fileSystem.TestingSetDiskUsage(usage)
		testkit.WaitUntil(t, fmt.Sprint("IsNearlyFull is ", isExpected), func() bool { return engine.IsNearlyFull() == isExpected })
	}
}

func TestDamagedFilesAreReportedAsCorruption(t *testing.T) {
	overwrite := func(fraction float64) func(string, []byte) error {
		return func(path string, contents []byte) error {
			copy(contents[int(fraction*float64(len(contents)-8)):], "damaged!")
			return os.WriteFile(path, contents, 0o600)
		}
	}
	truncate := func(path string, contents []byte) error { return os.Truncate(path, int64(len(contents)/2)) }
	remove := func(path string, _ []byte) error { return os.Remove(path) }
	for _, test := range []struct {
		name, pattern string
		damage        func(path string, contents []byte) error
	}{
		{"data block", "*.sst", overwrite(0.3)}, {"footer", "*.sst", overwrite(1)},
		{"truncated sstable", "*.sst", truncate}, {"missing sstable", "*.sst", remove},
		{"manifest", "MANIFEST-*", overwrite(0)}, {"missing manifest", "MANIFEST-*", remove},
		{"missing format marker", "marker.format-version.*", remove}, {"missing manifest marker", "marker.manifest.*", remove},
		{"missing markers", "marker.*", remove}, {"empty manifest", "MANIFEST-*", func(path string, _ []byte) error { return os.Truncate(path, 0) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory := t.TempDir()
			engine := mustOpenEngine(t, directory, Options{})
			requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, 1), 0, 20_000, make([]byte, 200)), engine.Close()))
			paths, _ := filepath.Glob(filepath.Join(directory, test.pattern))
			if len(paths) == 0 {
				t.Fatalf("no file matches %s", test.pattern)
			}
			for _, path := range paths {
				contents, err := os.ReadFile(path)
				requireNoError(t, errors.Join(err, test.damage(path, contents)))
			}
			engine, err := Open(directory, Options{})
			if err == nil {
				defer engine.Close()
				err = mustOpenGroup(t, engine, 1).View(func(reader Reader) error { _, err := countRecords(reader); return err })
				if damage := mustOpenGroup(t, engine, 1).GetDamage(); !errors.Is(damage, base.ErrCorrupt) {
					t.Errorf("damage = %v, expected ErrCorrupt", damage)
				}
			}
			if !errors.Is(err, base.ErrCorrupt) {
				t.Fatalf("error = %v, expected ErrCorrupt", err)
			}
		})
	}
}

func TestLockedDirectoryIsNotCorruption(t *testing.T) {
	directory := t.TempDir()
	mustOpenEngine(t, directory, Options{})
	if _, err := Open(directory, Options{}); err == nil || errors.Is(err, base.ErrCorrupt) {
		t.Fatalf("error = %v, expected a lock error", err)
	}
}

func TestDroppedGroupFreesItsDiskSpaceAfterLastPin(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	value := make([]byte, 200)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, 1), 0, 100_000, value), engine.Flush()))
	pin, err := engine.Pin([]base.GroupID{1})
	requireNoError(t, errors.Join(err, engine.DropGroup(1)))
	if count, err := countRecords(pin.GetReader(1)); count != 100_000 {
		t.Fatalf("pin has %d records, expected 100000; error %v", count, err)
	}
	pin.Close()
	testkit.WaitUntil(t, "the files are deleted", func() bool { return engine.root.Metrics().Total().TablesSize < 10_000 })
}

func TestWritesAtRepeatedIndexLeaveGap(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, writeRange(group, 0, 1, nil))
	batch := group.NewBatch()
	batch.Delete(formatKey(0))
	requireNoError(t, batch.Commit(Applied{Index: 1}))
	pin, err := engine.Pin([]base.GroupID{1})
	requireNoError(t, err)
	defer pin.Close()
	if _, err := pin.OpenChanges(1, 1); !errors.Is(err, ErrChangeLogGap) {
		t.Fatalf("error = %v, expected ErrChangeLogGap", err)
	}
}

// TestSlowPacerDoesNotBlockWriters writes 20 MB, which would take hours at the pacer's rate.
func TestSlowPacerDoesNotBlockWriters(t *testing.T) {
	pacer := pace.New(pace.Options{FloorBytesPerSecond: 1 << 10})
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), MemoryBytes: 4 << 20, Pacer: pacer})
	group := mustOpenGroup(t, engine, 1)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1000)
	for number := range 20_000 {
		_, _ = random.Read(value)
		requireNoError(t, writeRange(group, number%7000, number%7000+1, value))
	}
	requireRecordCount(t, group, 7000)
}

func FuzzDecodeDescriptor(f *testing.F) {
	f.Add(descriptor{group: 7, applied: Applied{Index: 9, Term: 2, Configuration: []byte("voters")}, changeLogStart: 3}.encode([]changeRun{{lastIndex: 8, fileNumbers: []uint64{4}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, runs, err := decodeDescriptor(data)
		if err != nil {
			return
		}
		decoded.hasKeyLists = false
		if again, runsAgain, err := decodeDescriptor(decoded.encode(runs)); err != nil || !reflect.DeepEqual(runsAgain, runs) || !reflect.DeepEqual(again, decoded) {
			t.Fatalf("round trip of %+v gave %+v, error %v", decoded, again, err)
		}
	})
}

func TestWriterResumesWhenALoadOfLargeValuesTakesItsMemory(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), MemoryBytes: 16 << 20})
	group := mustOpenGroup(t, engine, 1)
	for number := 0; engine.flusher.usedBytes.Load() <= engine.flusher.budgetBytes/2; number++ { // No flush starts yet.
		requireNoError(t, writeRange(group, number, number+1, make([]byte, 1000)))
	}
	loader, err := engine.NewLoader(2)
	requireNoError(t, errors.Join(err, loader.Add(nil, make([]byte, 4<<20))))
	defer loader.Discard()
	result := make(chan error, 1)
	go func() { result <- writeRange(group, 0, 1, nil) }()
	testkit.WaitUntil(t, "the write is committed", func() bool { return len(result) > 0 })
	requireNoError(t, <-result)
}
