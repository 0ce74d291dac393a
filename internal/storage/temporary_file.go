package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateTemporaryFile returns a file without a name on the engine's disk. Its space is free again once it is closed, or
// the process ends. The caller keeps it within the DiskSpace of its use.
func (e *Engine) CreateTemporaryFile() (vfs.File, error) {
	fileSystem := e.options.FileSystem
	path := fileSystem.PathJoin(e.getStagingPath(), fmt.Sprintf("%d.tmp", e.lastStagedFile.Add(1)))
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := fileSystem.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
