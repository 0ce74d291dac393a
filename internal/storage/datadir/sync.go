package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lirawell/stillpoint/internal/base/durable"
)

// SyncState makes the node's current state durable. Programs that copy files do not sync them. It must
// precede opening the engine, because closing any descriptor of the engine's lock file releases that lock.
func (d *Directory) SyncState() error {
	if err := errors.Join(syncTree(d.GetPath("")), syncDirectory(d.path)); err != nil {
		return err
	}
	// The server's user need not be able to read the parent directory.
	if err := syncDirectory(d.path + "/.."); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// syncTree follows symbolic links.
func syncTree(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		entries, err := os.ReadDir(path)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.Name() == "lost+found" {
				continue // A mounted file system has it, and only root may read it.
			}
			if err := syncTree(filepath.Join(path, entry.Name())); err != nil {
				return err
			}
		}
	}
	return durable.SyncAndClose(os.Open(path))
}
