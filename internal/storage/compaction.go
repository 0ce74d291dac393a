package storage

import (
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

const (
	// Compactions are paced less and less from urgentDepth to unpacedDepth of level 0. Flushes wait at stopDepth.
	urgentDepth  = maxPlannedDepth + 2
	unpacedDepth = 24
	stopDepth    = 36
	// Level 0 holds at most level0MemoryFactor times Options.MemoryBytes, and 1/level0DiskDivisor of the free disk
	// space. Its filters take at most 1/level0FilterDivisor of the block cache.
	level0MemoryFactor  = 4
	level0DiskDivisor   = 8
	level0FilterDivisor = 3
)

// planCompaction is the pebbleutil.Level0Planner of the database.
func (d *database) planCompaction(stacks []pebbleutil.Stack, isPebbleWaiting bool) pebbleutil.Level0Compaction {
	e := d.engine
	planner := compactionPlanner{
		maxEntryCount: e.pebbleOptions.Cache.MaxSize() / level0FilterDivisor * 8 / level0FilterBits,
		maxBytes:      level0MemoryFactor * e.options.MemoryBytes, isPebbleWaiting: isPebbleWaiting,
	}
	if disk := e.GetDiskSpace(); disk.TotalBytes > 0 {
		planner.maxBytes = min(planner.maxBytes, disk.FreeBytes/level0DiskDivisor)
	}
	groups, sizes := map[keyspace]*Group{}, e.sizes.Load().byKeyspace
	for _, listed := range e.listByKeyspace() {
		groups[listed.space] = listed.group
	}
	planned, stackGroups := make([]plannedStack, len(stacks)), make([][]*Group, len(stacks))
	for index, stack := range stacks {
		planned[index] = plannedStack{runs: stack.Runs, depth: e.computeDepth(stack.Runs)}
		for space := d.number.decodeKeyspace(stack.FirstKey); space <= d.number.decodeKeyspace(stack.LastKey); space++ {
			if group := groups[space]; group != nil {
				stackGroups[index] = append(stackGroups[index], group)
				planned[index].bottomLevelBytes += sizes[space].bottomLevelBytes
				planned[index].scanCount += group.scanCount.Load()
			}
		}
	}
	compaction, index := planner.selectCompaction(planned)
	if len(compaction.Runs) > 0 && len(compaction.Runs) == len(stacks[index].Runs) {
		for _, group := range stackGroups[index] {
			group.scanCount.Store(0)
		}
	}
	return compaction
}

// wakeCompactions follows a change of what planCompaction depends on. No compaction runs before the first call.
func (e *Engine) wakeCompactions() {
	for _, d := range e.listDatabases() {
		d.compactionScheduler.Start(d.DB, d.planCompaction)
	}
}

// changeSuspensionCount adds addend to suspensionCount.
func (d *database) changeSuspensionCount(addend int) {
	d.suspensionMutex.Lock()
	defer d.suspensionMutex.Unlock()
	d.suspensionCount += addend
	pebbleutil.SetAutomaticCompactions(d.DB, d.suspensionCount == 0)
	if d.suspensionCount == 0 {
		d.compactionScheduler.Start(d.DB, d.planCompaction)
	}
}

func (g *Group) noteScan() {
	g.scanCount.Add(1)
	if !g.engine.hasNewScans.Load() {
		g.engine.hasNewScans.Store(true)
	}
}

// computeDepth returns the number of runs. One that may have a large value counts several times, because a compaction
// holds a block of every run at once.
func (e *Engine) computeDepth(runs []pebbleutil.Run) (depth int) {
	maxLargeRunCount := min(max(e.limitConcurrency(readerCopyCount), minLargeRunCount), stopDepth)
	largeRunCount, largestBytes := 0, e.largeValues.getLargestBytes()
	for _, run := range runs {
		if run.EntryCount == 0 || run.ValueBytes >= largestBytes/2 {
			largeRunCount++
		}
	}
	return max(len(runs), largeRunCount*stopDepth/maxLargeRunCount)
}

// depthCache limits the rate of measureDepth, which takes Pebble's locks.
type depthCache struct {
	mutex        sync.Mutex
	depth        int
	isCompacting bool
	expiry       time.Time
}

// measureDepth returns the depth of the deepest stack of the database.
func (d *database) measureDepth() (depth int, isCompacting bool) {
	metrics := d.Metrics()
	depth = int(metrics.Levels[0].Sublevels)
	if d.engine.limitConcurrency(readerCopyCount) < stopDepth {
		for _, stack := range pebbleutil.ListStacks(d.DB) {
			depth = max(depth, d.engine.computeDepth(stack.Runs))
		}
	}
	return depth, metrics.Compact.NumInProgress > 0
}

// getDepth returns the highest recent result of measureDepth.
func (e *Engine) getDepth() (depth int, isCompacting bool) {
	cache := &e.depth
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if now := time.Now(); now.After(cache.expiry) && e.snapshot.Load() != nil {
		cache.depth, cache.isCompacting, cache.expiry = 0, false, now.Add(compactionPollInterval)
		for d := range e.yieldDatabases {
			if depth, isCompacting := d.measureDepth(); depth >= cache.depth {
				cache.depth, cache.isCompacting = depth, isCompacting
			}
		}
		sublevelsGauge.Set(float64(cache.depth))
	}
	return cache.depth, cache.isCompacting
}

// isWaitingForCompactions reports whether flushes should pause. After a compaction has failed, Pebble
// avoids its keys for a while and sets no timer, so only an ingestion starts the next one.
func (e *Engine) isWaitingForCompactions() bool {
	depth, isCompacting := e.getDepth()
	return depth >= stopDepth && isCompacting
}

func (e *Engine) getCompactionUrgency() float64 {
	if e.isSpaceShort() {
		return 1
	}
	depth, _ := e.getDepth()
	return float64(depth-urgentDepth) / (unpacedDepth - urgentDepth)
}
