package storage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// DefaultChangeRetention applies until SetChangeRetention is called.
	DefaultChangeRetention = 30 * time.Minute
	noChangeFloor          = math.MaxUint64
	// maxRunCount bounds a descriptor, and the files that reading a group's changes opens. It covers
	// DefaultChangeRetention with a flush every 3 s.
	maxRunCount = 600
	// The change logs take at most 1/changeLogDiskDivisor of the disk.
	changeLogDiskDivisor = 10
	// minUsefulChangeBytes is the size up to which changes are retained even if the state is smaller.
	// So are those younger than floorDelay, for which backup may be about to set a floor.
	minUsefulChangeBytes = 1 << 30
	floorDelay           = 2 * time.Minute
)

// SetChangeRetention sets how long changes are kept at or below a group's floor, for replicas that return.
func (e *Engine) SetChangeRetention(retention time.Duration) {
	e.changeRetention.Store(int64(retention))
}

// SetChangeFloor keeps the changes of the group id after index, however old they are, unless they
// exceed the disk limit. The floor is not stored. An unknown group is ignored.
func (e *Engine) SetChangeFloor(id base.GroupID, index uint64) {
	if group := e.findGroup(id); group != nil {
		group.changeFloor.Store(index)
	}
}

// InitializeChangeFloor is SetChangeFloor for a group that has no floor.
func (e *Engine) InitializeChangeFloor(id base.GroupID, index uint64) {
	if group := e.findGroup(id); group != nil {
		group.changeFloor.CompareAndSwap(noChangeFloor, index)
	}
}

// ClearChangeFloor removes the floor of the group id.
func (e *Engine) ClearChangeFloor(id base.GroupID) { e.SetChangeFloor(id, noChangeFloor) }

// trimChangeLog removes the runs up to lastIndex, unless the group has left space.
func (g *Group) trimChangeLog(space keyspace, lastIndex uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.space == space {
		g.descriptor.changeLogStart = max(g.descriptor.changeLogStart, lastIndex)
		g.setRunsLocked(g.runs.selectRuns(lastIndex))
	}
}

// computeChangeLogLimit returns the bytes that the change logs may take, given that they take usedBytes.
// They give way before the disk is nearly full, but keep enough for recovery points to continue, unless
// that would take most of the remaining space.
func (s DiskSpace) computeChangeLogLimit(usedBytes int64) int64 {
	if s.TotalBytes == 0 {
		return math.MaxInt64
	}
	return max(min(s.TotalBytes/changeLogDiskDivisor, (s.GetUsableBytes(UseHistory)+usedBytes)/2), min(s.ReserveBytes, s.computeBaseReserveBytes(), s.FreeBytes+usedBytes)/4)
}

// trimChangeLogs removes runs, oldest first: those that no floor needs once they are too old or larger than
// the state that they could replace, and then any until the logs are within their disk limit.
func (e *Engine) trimChangeLogs() {
	type candidate struct {
		listedGroup
		run      *changeRun
		isNeeded bool
		// diskBytes is the run's share of the space of its files.
		diskBytes int64
	}
	var candidates []candidate
	runCounts := map[uint64]int64{}
	for _, listed := range e.listByKeyspace() {
		runs := listed.runs
		floor := listed.group.changeFloor.Load()
		for index := range runs {
			candidates = append(candidates, candidate{listed, &runs[index], runs[index].lastIndex > floor, 0})
			for _, number := range runs[index].fileNumbers {
				runCounts[number]++
			}
		}
	}
	var usedBytes int64
	for index := range candidates {
		for _, number := range candidates[index].run.fileNumbers {
			candidates[index].diskBytes += e.changeFiles.measureFile(number) / runCounts[number]
		}
		usedBytes += candidates[index].diskBytes
	}
	slices.SortStableFunc(candidates, func(first, second candidate) int {
		return cmp.Compare(first.run.fileNumbers[0], second.run.fileNumbers[0])
	})
	limitBytes := e.GetDiskSpace().computeChangeLogLimit(usedBytes)
	usefulBytes := max(e.sizes.Load().totalBytes, minUsefulChangeBytes)
	retention := time.Duration(e.changeRetention.Load())
	lacksInodes := e.disk.lacksInodes.Load()
	for _, oldest := range candidates {
		age := time.Since(oldest.run.creationTime)
		if !oldest.isNeeded && (age >= retention || usedBytes > limitBytes || age > floorDelay && (usedBytes > usefulBytes || lacksInodes)) {
			oldest.group.trimChangeLog(oldest.space, oldest.run.lastIndex)
			usedBytes -= oldest.diskBytes
		}
	}
	for _, oldest := range candidates {
		if oldest.isNeeded && usedBytes > limitBytes {
			oldest.group.trimChangeLog(oldest.space, oldest.run.lastIndex)
			usedBytes -= oldest.diskBytes
			changeLogOverflowsCounter.Inc()
		}
	}
	e.checkpoints.changeLogBytes.Store(usedBytes)
	changeLogBytesGauge.Set(float64(usedBytes))
	e.changeFiles.deleteGarbage()
}
