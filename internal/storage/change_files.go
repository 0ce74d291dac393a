package storage

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// changeFiles is the directory with the files of all change runs. Each is named by its number.
type changeFiles struct {
	fileSystem vfs.FS
	directory  string

	mutex sync.Mutex
	// referenceCounts has, for each file, the number of references from runLists and from ingestions in progress.
	referenceCounts map[uint64]int
	hasGarbage      bool
	// allocatedBytes caches the results of measureFile.
	allocatedBytes map[uint64]int64
	// isLoaded is set once a group may refer to a file.
	isLoaded bool
}

// open lists the directory, and returns the highest file number.
func (f *changeFiles) open(fileSystem vfs.FS, directory string) (lastNumber uint64, err error) {
	f.fileSystem, f.directory, f.referenceCounts, f.hasGarbage = fileSystem, directory, map[uint64]int{}, true
	f.allocatedBytes = map[uint64]int64{}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return 0, err
	}
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			f.referenceCounts[number], lastNumber = 0, max(lastNumber, number)
		}
	}
	return lastNumber, err
}

func (f *changeFiles) getPath(number uint64) string {
	return f.fileSystem.PathJoin(f.directory, strconv.FormatUint(number, 10))
}

func (f *changeFiles) listPaths(numbers []uint64) (paths []string) {
	for _, number := range numbers {
		paths = append(paths, f.getPath(number))
	}
	return paths
}

// deleteOldestUnloadedFile shortens the change logs before Open has loaded them, and reports whether it could.
func (f *changeFiles) deleteOldestUnloadedFile() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isLoaded || len(f.referenceCounts) == 0 {
		return false
	}
	number := slices.Min(slices.Collect(maps.Keys(f.referenceCounts)))
	delete(f.referenceCounts, number)
	return f.fileSystem.Remove(f.getPath(number)) == nil
}

// selectPresentRuns returns the stored runs after the last one with a missing file, and updates stored.
// Trimming deletes files without writing a descriptor.
func (f *changeFiles) selectPresentRuns(stored *descriptor, runs []changeRun) (present []changeRun) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isLoaded = true
	for _, run := range runs {
		run.creationTime = time.Now()
		present = append(present, run)
		if slices.ContainsFunc(run.fileNumbers, func(number uint64) bool { _, exists := f.referenceCounts[number]; return !exists }) {
			present, stored.changeLogStart = nil, max(stored.changeLogStart, run.lastIndex)
		}
	}
	return present
}

func (f *changeFiles) addReferences(runs []changeRun, count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, run := range runs {
		for _, number := range run.fileNumbers {
			f.referenceCounts[number] += count
			f.hasGarbage = f.hasGarbage || f.referenceCounts[number] == 0
		}
	}
}

// linkRuns durably links the finished staged files of runs into the directory. The caller releases the
// result once groups refer to the runs, or the ingestion has failed.
func (e *Engine) linkRuns(runs []changeRun) (*runList, error) {
	f := &e.changeFiles
	list := f.newRunList(runs)
	var numbers []uint64
	for _, run := range runs {
		numbers = append(numbers, run.fileNumbers...)
	}
	if len(numbers) == 0 {
		return list, nil
	}
	for _, number := range slices.Compact(numbers) { // Consecutive runs may share a file.
		// A failed ingestion of the same file leaves its link.
		if err := vfs.LinkOrCopy(f.fileSystem, e.getStagedPath(number), f.getPath(number)); err != nil && !errors.Is(err, fs.ErrExist) {
			return list, err
		}
	}
	directory, err := f.fileSystem.OpenDir(f.directory)
	if err != nil {
		return list, err
	}
	return list, errors.Join(directory.Sync(), directory.Close())
}

// measureFile returns the disk space of a finished file, or 0 if it is unknown.
func (f *changeFiles) measureFile(number uint64) int64 {
	const allocationBytes = 4 << 10
	f.mutex.Lock()
	byteCount := f.allocatedBytes[number]
	f.mutex.Unlock()
	if byteCount != 0 {
		return byteCount
	}
	info, err := f.fileSystem.Stat(f.getPath(number))
	if err != nil {
		return 0
	}
	byteCount = (info.Size() + allocationBytes - 1) / allocationBytes * allocationBytes
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.referenceCounts[number] > 0 {
		f.allocatedBytes[number] = byteCount
	}
	return byteCount
}

// takeGarbage returns the files without references, and forgets them.
func (f *changeFiles) takeGarbage() (numbers []uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.hasGarbage {
		return nil
	}
	f.hasGarbage = false
	for number, count := range f.referenceCounts {
		if count == 0 {
			numbers = append(numbers, number)
			delete(f.referenceCounts, number)
			delete(f.allocatedBytes, number)
		}
	}
	return numbers
}

// deleteGarbage deletes the files without references. The next Open finds any that remain.
func (f *changeFiles) deleteGarbage() {
	for _, path := range f.listPaths(f.takeGarbage()) {
		if err := f.fileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("a file of the change log was not deleted", "error", err)
		}
	}
}
