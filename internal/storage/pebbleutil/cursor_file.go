package pebbleutil

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// openCursorFile opens path within the descriptors of the FileSets. A merge has hundreds of cursors, so waiting for
// descriptors could deadlock. Beyond the limit, the file is opened for each read instead.
func (c *FileCache) openCursorFile(path string) (sstable.ReadableFile, error) {
	release := sync.OnceFunc(func() { c.openFileCount.Add(-1) })
	// Cursors leave half of the limit to point reads.
	if c.openFileCount.Add(1) > int64(c.options.MaxOpenFiles/2) {
		release()
		return reopenedFile{c.fileSystem, path}, nil
	}
	file, err := c.fileSystem.Open(path)
	if err != nil {
		release()
		return nil, err
	}
	return countedFile{file, release}, nil
}

type countedFile struct {
	vfs.File
	release func()
}

func (f countedFile) Close() error {
	defer f.release()
	return f.File.Close()
}

// reopenedFile has a descriptor only during a read.
type reopenedFile struct {
	fileSystem vfs.FS
	path       string
}

func (f reopenedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := f.fileSystem.Open(f.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

func (f reopenedFile) Stat() (vfs.FileInfo, error) { return f.fileSystem.Stat(f.path) }

func (reopenedFile) Close() error { return nil }
