package storage

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
)

func requireValue(t *testing.T, group *Group, number int, expected []byte) {
	t.Helper()
	requireNoError(t, group.View(func(reader Reader) error {
		value, _, err := reader.Get(formatKey(number))
		if !bytes.Equal(value, expected) {
			t.Errorf("value of key %d = %.20q, expected %.20q", number, value, expected)
		}
		return err
	}))
}

func TestPrefetchReadsConcurrentlyAndChangesNoResult(t *testing.T) {
	var isSlow atomic.Bool
	var readCount, activeCount, overlapCount atomic.Int64
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			if readCount.Add(1); activeCount.Add(1) > 1 {
				overlapCount.Add(1)
			}
			time.Sleep(10 * time.Millisecond)
			activeCount.Add(-1)
		}
		return nil
	}))})
	group, oldValue := mustOpenGroup(t, engine, 1), make([]byte, 200)
	requireNoError(t, writeRange(group, 0, 10_000, oldValue))
	requireNoError(t, engine.Flush())
	isSlow.Store(true)
	requireValue(t, group, 0, oldValue)

	var prefetch Prefetch
	for number := 0; number <= 10_000; number += 100 {
		prefetch.Add(group, formatKey(number))
	}
	requireNoError(t, writeRange(group, 100, 101, []byte("before")))
	prefetch.Run()
	requireNoError(t, writeRange(group, 200, 201, []byte("after")))
	if overlapCount.Load() < readCount.Load()/2 {
		t.Fatalf("%d of %d reads overlapped another, expected at least half", overlapCount.Load(), readCount.Load())
	}
	if cachedCount := group.cachedRows.keyCount; cachedCount != 100 {
		t.Fatalf("cached row count = %d, expected 100", cachedCount)
	}
	isSlow.Store(false)
	for range 2 {
		for number, expected := range map[int][]byte{100: []byte("before"), 200: []byte("after"), 300: oldValue, 10_000: nil} {
			requireValue(t, group, number, expected)
		}
		requireNoError(t, engine.Flush())
	}
}

func TestPinnedMemtablesAreChargedToTheRowCache(t *testing.T) {
	const memoryBytes, keyCount = 16 << 20, 5000
	engine := mustOpenEngine(t, testDirectory, Options{MemoryBytes: memoryBytes, FileSystem: vfs.NewMem()})
	cached, pinned, value := mustOpenGroup(t, engine, 1), mustOpenGroup(t, engine, 2), make([]byte, 200)
	requireNoError(t, writeRange(cached, 0, keyCount, value))
	requireNoError(t, engine.Flush())
	readAll := func() (usedBytes int64) {
		for number := range keyCount {
			requireValue(t, cached, number, value)
			usedBytes = max(usedBytes, engine.rows.usedBytes.Load())
		}
		return usedBytes
	}
	unpinnedBytes := readAll()
	requireNoError(t, writeRange(pinned, 0, keyCount, value))
	memtableBytes := engine.flusher.usedBytes.Load()
	pin, err := engine.Pin([]base.GroupID{2})
	requireNoError(t, err)
	requireNoError(t, engine.Flush())
	if usedBytes := readAll(); usedBytes+memtableBytes > memoryBytes/8 {
		t.Errorf("rows use %d bytes and the pinned memtable %d, expected at most %d together", usedBytes, memtableBytes, memoryBytes/8)
	}
	pin.Close()
	if usedBytes := readAll(); usedBytes < unpinnedBytes*9/10 || engine.rows.retainedBytes.Load() != 0 {
		t.Errorf("rows use %d bytes after the pin, expected about %d", usedBytes, unpinnedBytes)
	}
}
