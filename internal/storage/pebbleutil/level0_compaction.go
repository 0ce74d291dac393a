package pebbleutil

import (
	"bytes"
	"reflect"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble can merge files within level 0, but has no method that selects them. This file builds such a compaction with
// Pebble's own constructors, and stores it as the one that waits for a grant. Pebble discards a waiting compaction
// when the files change or another compaction starts, and otherwise runs it like one that it has picked itself.

// Level0Compaction selects adjacent runs of one Stack. The zero value selects none.
type Level0Compaction struct {
	Runs []Run
	// LeavesLevel0 merges the runs into the next level that Pebble uses. They must then be all runs of their stack.
	LeavesLevel0 bool
}

// Level0Planner selects the next compaction of level 0. isPebbleWaiting means that a compaction of another level
// or a manual one is waiting too. The result is a subslice of a stack's Runs, of which none IsCompacting.
type Level0Planner func(stacks []Stack, isPebbleWaiting bool) Level0Compaction

//go:linkname newPickedCompactionFromL0 github.com/cockroachdb/pebble/v2.newPickedCompactionFromL0
func newPickedCompactionFromL0(files unsafe.Pointer, options *pebble.Options, version, organizer unsafe.Pointer, baseLevel int, isBase bool) unsafe.Pointer

// setupInputs adds the files of the output level. It fails if a file is being compacted, or has recently caused an error.
// If availableBytes is 0, it adds no files of level 0.
//
//go:linkname setupInputs github.com/cockroachdb/pebble/v2.(*pickedTableCompaction).setupInputs
func setupInputs(picked unsafe.Pointer, options *pebble.Options, availableBytes uint64, inputLevel, problemSpans unsafe.Pointer) bool

// pickedCompactionType is pebble.pickedTableCompaction.
var pickedCompactionType = func() reflect.Type {
	method, _ := reflect.TypeFor[pebble.MultiLevelHeuristic]().MethodByName("pick")
	return method.Type.In(0).Elem()
}()

// tableMetadata is implemented by *manifest.TableMetadata.
type tableMetadata interface {
	TableInfo() pebble.TableInfo
	IsCompacting() bool
}

// getVersionLocked returns the current *manifest.Version of database.
func getVersionLocked(database *pebble.DB) reflect.Value {
	return getField(reflect.ValueOf(database), "mu", "versions", "versions", "root", "prev")
}

// listLevel0 returns the files of level 0, and the *manifest.Version that has them.
func listLevel0(database *pebble.DB) (files []*level0File, version unsafe.Pointer) {
	defer lockDatabase(database).Unlock()
	current := getVersionLocked(database)
	for metadata := range getField(current, "Levels").Index(0).Addr().MethodByName("All").Call(nil)[0].Seq() {
		table := metadata.Interface().(tableMetadata)
		statistics := getFieldAs(metadata, "Stats", pebble.SSTableInfo{}.TableStats)
		files = append(files, &level0File{table.TableInfo(), int64(statistics.NumEntries), int64(statistics.RawValueSize), table.IsCompacting(), metadata})
	}
	return files, current.UnsafePointer()
}

// queueResult is the outcome of queueCompaction.
type queueResult uint8

const (
	compactionQueued queueResult = iota
	compactionOutdated
	compactionBlocked
)

// queueCompaction makes compaction, which was planned for version, the waiting compaction of database.
func queueCompaction(database *pebble.DB, version unsafe.Pointer, compaction Level0Compaction) queueResult {
	defer lockDatabase(database).Unlock()
	options, versions := getOptions(database), getField(reflect.ValueOf(database), "mu", "versions")
	// This is Pebble's condition for picking: no version is being written to the manifest.
	writerCondition := getField(versions, "writerCond").Addr().Interface().(*sync.Cond)
	defer writerCondition.Signal()
	for getField(versions, "writing").Bool() {
		writerCondition.Wait()
	}
	if getVersionLocked(database).UnsafePointer() != version {
		return compactionOutdated
	}
	if options.DisableAutomaticCompactions {
		return compactionBlocked
	}
	selectionField, _ := pickedCompactionType.FieldByName("lcf")
	selection := reflect.New(selectionField.Type.Elem())
	files := getField(selection, "Files")
	for _, run := range compaction.Runs {
		for _, file := range run.files {
			files.Set(reflect.Append(files, file.metadata))
		}
	}
	organizer, baseLevel := getField(versions, "latest", "l0Organizer").UnsafePointer(), int(getField(versions, "picker", "baseLevel").Int())
	picked := reflect.NewAt(pickedCompactionType, newPickedCompactionFromL0(selection.UnsafePointer(), options, version, organizer, baseLevel, compaction.LeavesLevel0))
	getField(picked, "lcf").SetZero() // As in a manual compaction, setupInputs then does not need the selection's intervals.
	problemSpans := getField(reflect.ValueOf(database), "problemSpans").Addr().UnsafePointer()
	if !setupInputs(picked.UnsafePointer(), options, 0, getField(picked, "startLevel").UnsafePointer(), problemSpans) {
		return compactionBlocked
	}
	if compaction.LeavesLevel0 && overlapsCompactionLocked(database, getField(picked, "bounds")) {
		return compactionBlocked // Both could write overlapping files to one level.
	}
	getField(versions, "pickedCompactionCache", "pc").Set(picked)
	getField(versions, "pickedCompactionCache", "waiting").SetBool(true)
	return compactionQueued
}

// overlapsCompactionLocked reports whether a running compaction overlaps the base.UserKeyBounds bounds.
func overlapsCompactionLocked(database *pebble.DB, bounds reflect.Value) bool {
	precedes := func(first, second reflect.Value) bool {
		return bytes.Compare(getField(first, "End", "Key").Bytes(), getField(second, "Start").Bytes()) < 0
	}
	for running := range getField(reflect.ValueOf(database), "mu", "compact", "inProgress").Seq() {
		if other := running.MethodByName("Bounds").Call(nil)[0]; !other.IsNil() && !precedes(bounds, other) && !precedes(other, bounds) {
			return true
		}
	}
	return false
}

// queueLevel0Compaction queues the first compaction of plan that is not blocked.
func queueLevel0Compaction(database *pebble.DB, plan Level0Planner, isPebbleWaiting bool) (isQueued bool) {
	files, version := listLevel0(database)
	for stacks := buildStacks(files); ; {
		compaction := plan(stacks, isPebbleWaiting)
		if len(compaction.Runs) == 0 {
			return false
		}
		switch queueCompaction(database, version, compaction) {
		case compactionQueued:
			return true
		case compactionOutdated:
			files, version = listLevel0(database)
			stacks = buildStacks(files)
		case compactionBlocked:
			compaction.Runs[len(compaction.Runs)-1].IsCompacting = true // It is an element of stacks.
		}
	}
}
