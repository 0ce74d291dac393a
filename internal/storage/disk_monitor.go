package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The reserve is a tenth of the disk, up to maxReserveBytes. It lets flushes, compactions and
	// essential Raft entries continue while client writes are refused. Inodes have a reserve too.
	maxReserveBytes      = 2 << 30
	maxReserveInodeCount = 256
	spaceCheckInterval   = 250 * time.Millisecond
	// The disk is tested every probeInterval, and is hung if that takes hangTimeout.
	probeInterval = 5 * time.Second
	hangTimeout   = 10 * time.Second
	// errorTimeout is how long a failed write makes the disk unhealthy.
	errorTimeout = 2 * probeInterval
)

// DiskSpace describes the file system of the engine. It is zero if that cannot be measured.
type DiskSpace struct {
	TotalBytes, FreeBytes int64
	// ReserveBytes is the free space below which the disk is nearly full.
	ReserveBytes int64
	// FlushableBytes is the size of the memtables, which will take free space, and can be larger than the reserve.
	FlushableBytes int64
	// CheckpointBytes is the space that only checkpoints take. They are deleted when any other use needs it.
	CheckpointBytes int64
	// reservedBytes sums the reservations of the DiskBudget.
	reservedBytes int64
}

// computeBaseReserveBytes returns the reserve without the argument of SetExtraReserveBytes.
func (s DiskSpace) computeBaseReserveBytes() int64 { return min(s.TotalBytes/10, maxReserveBytes) }

// diskMonitor caches the state of the disk, so that a hung disk blocks none of its callers.
type diskMonitor struct {
	fileSystem         vfs.FS
	directory          string
	space              atomic.Pointer[DiskSpace]
	isLow, lacksInodes atomic.Bool
	// freeInodeCount and reserveInodeCount are 0 if the file system has no limit.
	freeInodeCount, reserveInodeCount atomic.Uint64
	budget                            DiskBudget
	budgetOnce                        sync.Once
	extraReserveBytes                 atomic.Int64
	// isFresh is true from the start of a refresh until spaceCheckInterval after its end.
	isFresh atomic.Bool
	// refreshMutex keeps an older measurement from replacing a newer one.
	refreshMutex sync.Mutex

	mutex sync.Mutex
	// probeStart is zero between probes.
	probeStart     time.Time
	writeError     error
	writeErrorTime time.Time
}

// IsNearlyFull reports whether the disk has so little free space that new writes should be refused.
// It does no I/O in the caller's goroutine, and its answer may be a second old.
func (e *Engine) IsNearlyFull() bool {
	space := e.GetDiskSpace()
	lacksFlushSpace := space.TotalBytes > 0 && space.GetUsableBytes(UseLiveData) < 0
	return e.disk.isLow.Load() || e.disk.lacksInodes.Load() || lacksFlushSpace
}

// SetExtraReserveBytes adds byteCount to DiskSpace.ReserveBytes, from the next measurement on.
func (e *Engine) SetExtraReserveBytes(byteCount int64) {
	if e.disk.extraReserveBytes.Load() != byteCount {
		e.disk.extraReserveBytes.Store(byteCount)
	}
}

// GetFlushableBytes returns the size of the memtables that IsNearlyFull counts against the free space.
func (e *Engine) GetFlushableBytes() int64 { return e.flusher.getFlushableBytes() }

// GetDiskSpace does no I/O in the caller's goroutine, and its answer may be a second old.
func (e *Engine) GetDiskSpace() DiskSpace { return e.GetDiskBudget().getSpace() }

// GetDiskBudget returns the budget of the engine's file system.
func (e *Engine) GetDiskBudget() *DiskBudget {
	e.disk.budgetOnce.Do(func() {
		e.disk.budget.getMeasurement, e.disk.budget.deleteCheckpoints = e.getMeasuredSpace, e.FreeCheckpointSpace
	})
	return &e.disk.budget
}

func (e *Engine) getMeasuredSpace() DiskSpace {
	e.disk.requestRefresh()
	if space := e.disk.space.Load(); space != nil {
		measured := *space
		measured.FlushableBytes, measured.CheckpointBytes = e.flusher.getFlushableBytes(), e.GetCheckpointBytes()
		return measured
	}
	return DiskSpace{}
}

// MeasureDiskSpace is GetDiskSpace with a current answer. It blocks while the disk hangs.
func (e *Engine) MeasureDiskSpace() DiskSpace {
	e.disk.refresh()
	return e.GetDiskSpace()
}

// CheckDiskHealth returns an error while the disk hangs or lacks inodes, and shortly after a write to it has
// failed. It does no I/O.
func (e *Engine) CheckDiskHealth() error {
	m := &e.disk
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case !m.probeStart.IsZero() && time.Since(m.probeStart) > hangTimeout:
		return fmt.Errorf("a write to the disk has not finished within %v", hangTimeout)
	case m.lacksInodes.Load():
		return errors.New("the disk has almost no free inodes")
	case time.Since(m.writeErrorTime) < errorTimeout:
		return m.writeError
	}
	return nil
}

func (m *diskMonitor) requestRefresh() {
	if !m.isFresh.Load() && m.isFresh.CompareAndSwap(false, true) {
		go func() {
			m.refresh()
			time.AfterFunc(spaceCheckInterval, func() { m.isFresh.Store(false) })
		}()
	}
}

func (m *diskMonitor) refresh() {
	m.refreshMutex.Lock()
	defer m.refreshMutex.Unlock()
	var statistics syscall.Statfs_t
	if syscall.Statfs(m.directory, &statistics) == nil {
		m.freeInodeCount.Store(statistics.Ffree)
		m.reserveInodeCount.Store(min((statistics.Files+9)/10, maxReserveInodeCount))
		m.lacksInodes.Store(!m.hasFreeInodes(1))
	}
	usage, err := m.fileSystem.GetDiskUsage(m.directory)
	if err != nil {
		return // The previous answer stands. A failing disk is reported by the next write.
	}
	space := DiskSpace{TotalBytes: int64(usage.TotalBytes), FreeBytes: int64(usage.AvailBytes)}
	space.ReserveBytes = space.computeBaseReserveBytes() + m.extraReserveBytes.Load()
	m.space.Store(&space)
	thresholdBytes := space.ReserveBytes
	if m.isLow.Load() {
		thresholdBytes += space.computeBaseReserveBytes() / 8 // Hysteresis.
	}
	isLow := space.FreeBytes < thresholdBytes
	if m.isLow.Swap(isLow) != isLow {
		slog.Warn("free disk space crossed the reserve", "nearly_full", isLow, "available_bytes", space.FreeBytes, "reserve_bytes", thresholdBytes)
	}
}

// hasFreeInodes reports whether at least reserveFactor times the reserve of inodes was free at the last refresh.
func (m *diskMonitor) hasFreeInodes(reserveFactor uint64) bool {
	return m.freeInodeCount.Load() >= reserveFactor*m.reserveInodeCount.Load()
}

func (m *diskMonitor) recordWriteError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeError, m.writeErrorTime = err, time.Now()
}

func (m *diskMonitor) setProbeStart(start time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.probeStart = start
}

// probeDisk writes and syncs one byte, so that an idle node notices a failed disk too.
func (m *diskMonitor) probeDisk() error {
	m.setProbeStart(time.Now())
	defer m.setProbeStart(time.Time{})
	file, err := m.fileSystem.OpenReadWrite(m.fileSystem.PathJoin(m.directory, "probe"), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt([]byte{0}, 0)
		err = errors.Join(err, file.SyncData(), file.Close())
	}
	if err != nil {
		m.recordWriteError(err)
	}
	return err
}
