package storage

import (
	"errors"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The reserve file holds disk space for the small writes without which a full disk could not be freed: a start
// writes a new manifest, and each compaction extends it. The file has blocks but no length, so copies skip it.
const (
	reserveFileName     = "reserve"
	minReserveFileBytes = 2 << 20
	// The manifest grows with the sstables, and so does the reserve file, by 1/reserveFileDivisor of their size.
	reserveFileDivisor = 4096
	// inodeFileCount empty files beside the reserve file hold the inodes of the files that a start creates.
	inodeFileCount = 16
)

// ReleaseReserveFile frees the space that the engine in directory has kept for a start on a full disk.
func ReleaseReserveFile(fileSystem vfs.FS, directory string) (wasReleased bool) {
	for _, path := range append(listInodeFiles(fileSystem, directory), fileSystem.PathJoin(directory, reserveFileName)) {
		if _, err := fileSystem.Stat(path); err == nil && fileSystem.Remove(path) == nil {
			wasReleased = true
		}
	}
	return wasReleased
}

func listInodeFiles(fileSystem vfs.FS, directory string) (paths []string) {
	for index := range inodeFileCount {
		paths = append(paths, fileSystem.PathJoin(directory, reserveFileName+"-"+strconv.Itoa(index)))
	}
	return paths
}

// createInodeFiles creates them unless the last one exists, or inodes are short.
func (e *Engine) createInodeFiles() error {
	fileSystem := e.options.FileSystem
	paths := listInodeFiles(fileSystem, e.directory)
	if _, err := fileSystem.Stat(paths[len(paths)-1]); err == nil || !e.disk.hasFreeInodes(keptInodeFactor) {
		return nil
	}
	for _, path := range paths {
		file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}

// growReserveFile takes at most half of the free space, so that it cannot itself fill the disk.
func (e *Engine) growReserveFile() error {
	if err := e.createInodeFiles(); err != nil {
		return err
	}
	fileSystem := e.options.FileSystem
	path := fileSystem.PathJoin(e.directory, reserveFileName)
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		e.reserveFileBytes = 0
	}
	byteCount := min(minReserveFileBytes+e.sizes.Load().totalBytes/reserveFileDivisor, (e.GetDiskSpace().FreeBytes+e.reserveFileBytes)/2)
	if byteCount <= e.reserveFileBytes*5/4 {
		return nil
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if file.Preallocate(0, byteCount) == nil { // Not every file system supports it.
		e.reserveFileBytes = byteCount
	}
	return file.Close()
}
