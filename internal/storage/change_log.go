package storage

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// agePartBytes is the size of one part of an age list.
const agePartBytes = 16 << 10

// changeRun is the output of one flush of a group. The change log of a group is its memtables, whose
// entries carry the index of their write, over its runs. A run's files are hard links to the sstables that
// were ingested, so they keep every value and tombstone through compaction, and cost no write.
type changeRun struct {
	lastIndex uint64
	// The age list has, for each record in order, the uvarint lastIndex minus the record's index.
	// ageCount is its length, or 0 for a run from a Loader, whose records all count as of lastIndex.
	ageCount    uint64
	byteCount   int64
	fileNumbers []uint64
	// creationTime is not stored. For a run of an earlier process, it is the time of Open.
	creationTime time.Time
}

// runList is an immutable list of runs, oldest first. Their files stay until its last reference ends.
// A nil *runList is empty.
type runList struct {
	runs       []changeRun
	files      *changeFiles
	references syncutil.ReferenceCount
}

func (f *changeFiles) newRunList(runs []changeRun) *runList {
	if len(runs) == 0 {
		return nil
	}
	list := &runList{runs: slices.Clip(runs), files: f}
	list.references.Acquire()
	f.addReferences(runs, 1)
	return list
}

func (l *runList) getRuns() []changeRun {
	if l == nil {
		return nil
	}
	return l.runs
}

// selectRuns returns the runs that end after afterIndex.
func (l *runList) selectRuns(afterIndex uint64) []changeRun {
	runs := l.getRuns()
	for len(runs) > 0 && runs[0].lastIndex <= afterIndex {
		runs = runs[1:]
	}
	return runs
}

func (l *runList) acquire() *runList {
	if l != nil {
		l.references.Acquire()
	}
	return l
}

func (l *runList) release() {
	if l != nil && l.references.Release() {
		l.files.addReferences(l.runs, -1)
	}
}

// appendRun returns runs and then run, unless that is empty. It does not modify runs.
func appendRun(runs []changeRun, run changeRun) []changeRun {
	if len(run.fileNumbers) == 0 {
		return runs
	}
	run.creationTime = time.Now()
	return append(slices.Clip(runs), run)
}

func (g *Group) setRunsLocked(runs []changeRun) {
	if excessCount := len(runs) - maxRunCount; excessCount > 0 {
		if runs[excessCount-1].lastIndex > g.changeFloor.Load() {
			changeLogOverflowsCounter.Inc()
		}
		g.descriptor.changeLogStart, runs = max(g.descriptor.changeLogStart, runs[excessCount-1].lastIndex), runs[excessCount:]
	}
	previous := g.runs
	g.runs = g.engine.changeFiles.newRunList(runs)
	previous.release()
}

// writeAges stages the encoded age list ages. Its parts replace those of the previous flush in Pebble.
func writeAges(files *stagedFiles, space keyspace, ages []byte) error {
	for partNumber := uint32(0); len(ages) > 0; partNumber++ {
		length := min(len(ages), agePartBytes)
		for ages[length-1] >= 0x80 {
			length++ // A part ends with a whole uvarint.
		}
		if err := files.set(binary.BigEndian.AppendUint32(space.encodeKey(sectionAges, nil), partNumber), ages[:length]); err != nil {
			return err
		}
		ages = ages[length:]
	}
	return nil
}

func (v *view) checkChangeLogStart(afterIndex uint64) error {
	if afterIndex < v.descriptor.changeLogStart {
		return fmt.Errorf("changes of %v after index %d: log starts after %d: %w", v.group.id, afterIndex, v.descriptor.changeLogStart, ErrChangeLogGap)
	}
	return nil
}

// estimateChangeBytes assumes that each run and the memtables were written evenly over their indexes.
// It returns 0 only if nothing changed after afterIndex.
func (v *view) estimateChangeBytes(afterIndex uint64) (byteCount int64) {
	previousIndex := v.descriptor.changeLogStart
	for _, run := range append(v.runs.getRuns(), changeRun{lastIndex: v.lastWriteIndex, byteCount: v.memtableBytes}) {
		if run.lastIndex > afterIndex {
			fraction := float64(run.lastIndex-afterIndex) / float64(run.lastIndex-min(previousIndex, afterIndex))
			byteCount += 1 + int64(fraction*float64(run.byteCount))
		}
		previousIndex = run.lastIndex
	}
	return byteCount
}

// EstimateChangeBytes is Pin.EstimateChangeBytes for the latest state. It may return ErrChangeLogGap.
func (g *Group) EstimateChangeBytes(afterIndex uint64) (int64, error) {
	state := view{kind: viewOfChanges}
	if err := state.open(g); err != nil {
		return 0, err
	}
	defer state.close()
	return state.estimateChangeBytes(afterIndex), state.checkChangeLogStart(afterIndex)
}
