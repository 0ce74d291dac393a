package storage

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestLongQueueOfScansStaysWithinTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes, scanBytes = 100, 50
		scans := scanMemory{account: memory.NewAccount(limitBytes)}
		var scanners sync.WaitGroup
		for range 100 {
			scanners.Go(func() {
				scans.reserveBytes(t.Context(), scanBytes)
				defer scans.releaseBytes(scanBytes)
				if usedBytes := scans.account.GetUsedBytes(); usedBytes > limitBytes {
					t.Errorf("used bytes = %d, expected at most %d", usedBytes, limitBytes)
				}
				time.Sleep(scanStallTimeout / 3)
			})
		}
		scanners.Wait()
	})
}

func TestStalledScanAdmitsOneWaiterPerTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanBytes, scanCount = 100, 4
		scans := scanMemory{account: memory.NewAccount(scanBytes)}
		for range scanCount {
			go scans.reserveBytes(t.Context(), scanBytes)
		}
		for admittedCount := int64(1); admittedCount <= scanCount; admittedCount++ {
			synctest.Wait()
			if usedBytes := scans.account.GetUsedBytes(); usedBytes != admittedCount*scanBytes {
				t.Errorf("used bytes after %d timeouts = %d, expected %d", admittedCount-1, usedBytes, admittedCount*scanBytes)
			}
			time.Sleep(scanStallTimeout)
		}
	})
}

func TestScanReservesMemoryUnlessItSkipsTheQueue(t *testing.T) {
	engine := mustOpenEngine(t, t.TempDir(), Options{})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, writeRange(group, 0, 1, make([]byte, 1<<20)))
	requireNoError(t, engine.Flush())
	measureReservedBytes := func(prepare func(Reader)) (byteCount int64) {
		requireNoError(t, group.View(func(reader Reader) error {
			prepare(reader)
			return reader.Scan(nil, nil, func(_, _ []byte) bool {
				byteCount = engine.scanMemory.account.GetUsedBytes()
				return false
			})
		}))
		return byteCount
	}
	testkit.WaitUntil(t, "a scan of a 1 MiB value reserves memory", func() bool { return measureReservedBytes(func(Reader) {}) > 0 })
	if byteCount := measureReservedBytes(SkipScanQueue); byteCount != 0 {
		t.Errorf("reserved bytes after SkipScanQueue = %d, expected 0", byteCount)
	}
}
