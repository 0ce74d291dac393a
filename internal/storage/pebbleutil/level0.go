package pebbleutil

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// level0File describes one sstable of level 0.
type level0File struct {
	pebble.TableInfo
	entryCount, valueBytes int64
	isCompacting           bool
	// metadata is Pebble's *manifest.TableMetadata.
	metadata reflect.Value
}

// Run is the output of one flush or merge in a Stack.
type Run struct {
	ByteCount int64
	// EntryCount and the uncompressed ValueBytes omit the files whose statistics Pebble is still loading.
	EntryCount, ValueBytes int64
	IsCompacting           bool
	// FileNumber is that of one of its files.
	FileNumber uint64
	files      []*level0File
}

// Stack is a set of files of level 0 that no other file of level 0 overlaps. Every key of a run has a higher sequence
// number than every key of the next run, so the merge of adjacent runs keeps its position in Pebble's order of level 0.
type Stack struct {
	// Runs is ordered from newest to oldest.
	Runs              []Run
	FirstKey, LastKey []byte
}

// ListStacks describes level 0 of database. It does no I/O.
func ListStacks(database *pebble.DB) []Stack {
	files, _ := listLevel0(database)
	return buildStacks(files)
}

// buildStacks reorders files.
func buildStacks(files []*level0File) (stacks []Stack) {
	slices.SortFunc(files, func(first, second *level0File) int {
		return bytes.Compare(first.Smallest.UserKey, second.Smallest.UserKey)
	})
	for len(files) > 0 {
		count, last := 1, files[0]
		for ; count < len(files) && !endsBefore(&last.TableInfo, files[count].Smallest.UserKey); count++ {
			if endsBefore(&last.TableInfo, files[count].Largest.UserKey) {
				last = files[count]
			}
		}
		stack := Stack{FirstKey: files[0].Smallest.UserKey, LastKey: last.Largest.UserKey}
		stack.Runs = buildRuns(files[:count])
		stacks, files = append(stacks, stack), files[count:]
	}
	return stacks
}

// buildRuns reorders files.
func buildRuns(files []*level0File) (runs []Run) {
	slices.SortFunc(files, func(first, second *level0File) int { return cmp.Compare(second.LargestSeqNum, first.LargestSeqNum) })
	lowestSequence := files[0].SmallestSeqNum
	for _, file := range files {
		isOverlapped := func(newer *level0File) bool { return haveOverlap(&file.TableInfo, &newer.TableInfo) }
		if len(runs) == 0 || file.LargestSeqNum < lowestSequence && slices.ContainsFunc(runs[len(runs)-1].files, isOverlapped) {
			runs = append(runs, Run{FileNumber: uint64(file.FileNum)})
		}
		run := &runs[len(runs)-1]
		run.files, run.IsCompacting = append(run.files, file), run.IsCompacting || file.isCompacting
		run.ByteCount += int64(file.Size)
		run.EntryCount += file.entryCount
		run.ValueBytes += file.valueBytes
		lowestSequence = min(lowestSequence, file.SmallestSeqNum)
	}
	return runs
}

// endsBefore reports whether all keys of file are less than key.
func endsBefore(file *pebble.TableInfo, key []byte) bool {
	order := bytes.Compare(file.Largest.UserKey, key)
	return order < 0 || order == 0 && file.Largest.IsExclusiveSentinel() // A range tombstone excludes its end.
}

func haveOverlap(first, second *pebble.TableInfo) bool {
	return !endsBefore(first, second.Smallest.UserKey) && !endsBefore(second, first.Smallest.UserKey)
}
