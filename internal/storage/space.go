package storage

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The reserve is a tenth of the disk, up to maxReserveBytes. It lets flushes, compactions and
	// essential Raft entries continue while client writes are refused.
	maxReserveBytes    = 2 << 30
	spaceCheckInterval = 250 * time.Millisecond
)

// spaceMonitor caches whether the disk is nearly full. It refreshes only when asked.
type spaceMonitor struct {
	fileSystem vfs.FS
	directory  string
	isLow      atomic.Bool
	// isFresh is true from the start of a refresh until spaceCheckInterval after its end.
	isFresh atomic.Bool
}

func (m *spaceMonitor) isNearlyFull() bool {
	if !m.isFresh.Load() && m.isFresh.CompareAndSwap(false, true) {
		go func() {
			m.refresh()
			time.Sleep(spaceCheckInterval)
			m.isFresh.Store(false)
		}()
	}
	return m.isLow.Load()
}

func (m *spaceMonitor) refresh() {
	usage, err := m.fileSystem.GetDiskUsage(m.directory)
	if err != nil {
		return // The previous answer stands. A failing disk is reported by the next write.
	}
	reserveBytes := min(usage.TotalBytes/10, maxReserveBytes)
	if m.isLow.Load() {
		reserveBytes += reserveBytes / 8 // Hysteresis.
	}
	if isLow := usage.AvailBytes < reserveBytes; m.isLow.Swap(isLow) != isLow {
		slog.Warn("free disk space crossed the reserve", "nearly_full", isLow, "available_bytes", usage.AvailBytes, "reserve_bytes", reserveBytes)
	}
}
