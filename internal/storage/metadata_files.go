package storage

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const shortagePollInterval = 100 * time.Millisecond

// metadataFileSystem repeats the writes of Pebble's manifest, markers and options while disk space or file
// descriptors are lacking. Pebble ends the process if one of those fails.
type metadataFileSystem struct {
	vfs.FS
	engine *Engine
}

func (s metadataFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isSSTable(path) {
		return s.FS.Create(path, category)
	}
	return s.openFile(func() (vfs.File, error) { return s.FS.Create(path, category) })
}

func (s metadataFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return s.openFile(func() (vfs.File, error) { return s.FS.OpenReadWrite(path, category, options...) })
}

func (s metadataFileSystem) Unwrap() vfs.FS { return s.FS }

func (s metadataFileSystem) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	for {
		file, err := open()
		if err == nil {
			return metadataFile{file, s.engine}, nil
		}
		if !s.engine.prepareMetadataRetry(err) {
			return nil, err
		}
	}
}

type metadataFile struct {
	vfs.File
	engine *Engine
}

func (f metadataFile) Write(data []byte) (writtenBytes int, err error) {
	for {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		if !f.engine.prepareMetadataRetry(err) {
			return writtenBytes, err
		}
	}
}

func (f metadataFile) WriteAt(data []byte, offset int64) (int, error) {
	for {
		if count, err := f.File.WriteAt(data, offset); !f.engine.prepareMetadataRetry(err) {
			return count, err
		}
	}
}

// prepareMetadataRetry frees space or waits, and reports whether to repeat the write that returned err.
func (e *Engine) prepareMetadataRetry(err error) bool {
	switch {
	case !isTransient(err):
		return false
	case base.IsDiskFull(err) && ReleaseReserveFile(e.options.FileSystem, e.directory):
		return true
	case e.snapshot.Load() == nil:
		// Nothing could interrupt a wait in Open.
		return base.IsDiskFull(err) && e.changeFiles.deleteOldestUnloadedFile()
	}
	e.disk.recordWriteError(err)
	return syncutil.Sleep(e.lifetime, shortagePollInterval) == nil
}
