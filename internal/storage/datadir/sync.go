package datadir

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/durable"
)

// SyncState makes the node's current state durable. Programs that copy files do not sync them. It must
// precede opening the engine, because closing any descriptor of the engine's lock file releases that lock.
func (d *Directory) SyncState() error {
	if err := errors.Join(syncTree(d.fileSystem, d.GetPath("")), d.syncDirectory(d.path)); err != nil {
		return err
	}
	// The server's user need not be able to read the parent directory.
	if err := d.syncDirectory(d.path + "/.."); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// syncTree follows symbolic links.
func syncTree(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		names, err := fileSystem.List(path)
		if err != nil {
			return err
		}
		for _, name := range names {
			if name == "lost+found" {
				continue // A mounted file system has it, and only root may read it.
			}
			if err := syncTree(fileSystem, filepath.Join(path, name)); err != nil {
				return err
			}
		}
	}
	return durable.SyncAndClose(fileSystem.Open(path))
}
