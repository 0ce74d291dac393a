package storage

import (
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

const (
	// A merge must make the run of each record minGrowth to minGrowth+growthSpread times as large. The factor varies, so
	// that groups and nodes under equal load merge at different times.
	minGrowth, growthSpread = 4.5, 2
	// A stack of maxPlannedDepth is merged with deepGrowth instead, or else leaves level 0.
	maxPlannedDepth = 16
	deepGrowth      = 2.5
	// minRunBytes is the size of a run whose records cost as much to merge as its file.
	minRunBytes = 64 << 10
	// minEvictedRunCount keeps a level 0 with a tiny limit from passing on each flush by itself.
	minEvictedRunCount = 4
	// A scan's seek in one run is worth the merge of entriesPerSeek entries. That takes four times as long, but delays no client.
	entriesPerSeek = 128
	// entriesPerMerge is the fixed cost of a merge, in the same unit.
	entriesPerMerge    = 16 << 10
	minScannedRunCount = 3
)

// plannedStack is a stack of level 0, usually that of one group, with what compactionPlanner needs to know about it.
type plannedStack struct {
	runs []pebbleutil.Run
	// depth is the result of Engine.computeDepth.
	depth int
	// bottomLevelBytes and scanCount are those of its groups.
	bottomLevelBytes, scanCount int64
	// isEvidence means that the stack has only evidence. It is in level 0 because a lower file spans its keys.
	isEvidence bool
}

// compactionPlanner makes level 0 size-tiered. Transaction ids and journal keys are written once and are spread over all
// slots, so a leveled compaction would rewrite all of them for every few flushes. Here a record is rewritten only when its
// run grows about sixfold. A stack moves to Pebble's levels when level 0 is full, and is by then large enough to pay for that.
type compactionPlanner struct {
	// Level 0 is full above maxEntryCount, which bounds its filters, or above maxBytes, which bounds its garbage.
	maxEntryCount, maxBytes int64
	isPebbleWaiting         bool
}

// sumRuns returns the totals of runs as one run.
func sumRuns(runs []pebbleutil.Run) (total pebbleutil.Run) {
	for _, run := range runs {
		total.ByteCount += run.ByteCount
		total.EntryCount += run.EntryCount
		total.IsCompacting = total.IsCompacting || run.IsCompacting
	}
	return total
}

// findMerge returns the longest series of idle runs that together are growth times as large as the largest of them.
func findMerge(runs []pebbleutil.Run, growth float64) (longest []pebbleutil.Run) {
	for start := range runs {
		var totalBytes, largestBytes int64
		for end := start; end < len(runs) && !runs[end].IsCompacting; end++ {
			byteCount := max(runs[end].ByteCount, minRunBytes)
			totalBytes, largestBytes = totalBytes+byteCount, max(largestBytes, byteCount)
			if float64(totalBytes) >= growth*float64(largestBytes) && end-start >= len(longest) {
				longest = runs[start : end+1]
			}
		}
	}
	return longest
}

// planMerge returns the compaction that the stack needs for its own sake.
func (s plannedStack) planMerge() pebbleutil.Level0Compaction {
	total := sumRuns(s.runs)
	if s.isEvidence && !total.IsCompacting {
		return pebbleutil.Level0Compaction{Runs: s.runs, LeavesLevel0: true}
	}
	runs := findMerge(s.runs, minGrowth+float64(s.runs[len(s.runs)-1].FileNumber%(growthSpread+1)))
	if runs == nil && s.depth >= maxPlannedDepth {
		runs = findMerge(s.runs, deepGrowth)
		if runs == nil && !total.IsCompacting {
			return pebbleutil.Level0Compaction{Runs: s.runs, LeavesLevel0: true}
		}
	}
	areScansCostlier := len(s.runs) >= minScannedRunCount && s.scanCount*int64(len(s.runs)-1)*entriesPerSeek > total.EntryCount+entriesPerMerge
	if areScansCostlier && !total.IsCompacting {
		runs = s.runs
	}
	// Including a small bottom level costs little, and removes the tombstones.
	return pebbleutil.Level0Compaction{Runs: runs, LeavesLevel0: len(runs) == len(s.runs) && 2*s.bottomLevelBytes <= max(total.ByteCount, minRunBytes)}
}

// selectCompaction returns the next compaction, which may be empty, and the index of its stack.
func (p compactionPlanner) selectCompaction(stacks []plannedStack) (selected pebbleutil.Level0Compaction, stackIndex int) {
	for index, stack := range stacks {
		if len(selected.Runs) > 0 && stack.depth <= stacks[stackIndex].depth {
			continue
		}
		if merge := stack.planMerge(); len(merge.Runs) > 0 {
			selected, stackIndex = merge, index
		}
	}
	if len(selected.Runs) > 0 || p.isPebbleWaiting {
		return selected, stackIndex
	}
	return p.selectEviction(stacks)
}

// selectEviction moves the largest idle stack out of level 0, if the idle ones fill it.
func (p compactionPlanner) selectEviction(stacks []plannedStack) (selected pebbleutil.Level0Compaction, stackIndex int) {
	var entryCount, byteCount, largestBytes int64
	for index, stack := range stacks {
		total := sumRuns(stack.runs)
		if total.IsCompacting {
			continue
		}
		entryCount, byteCount = entryCount+total.EntryCount, byteCount+total.ByteCount
		if len(stack.runs) >= minEvictedRunCount && total.ByteCount > largestBytes {
			stackIndex, largestBytes = index, total.ByteCount
		}
	}
	if isFull := entryCount > p.maxEntryCount || byteCount > p.maxBytes; !isFull || largestBytes == 0 {
		return selected, 0
	}
	return pebbleutil.Level0Compaction{Runs: stacks[stackIndex].runs, LeavesLevel0: true}, stackIndex
}
