// Package durable syncs files so that a nil error means that the data is on the disk.
//
// On ext4, fsync returns 0 if the transaction that holds the file's metadata has ended before the
// call, even if its commit failed. The journal is then aborted, and the data is lost at the next
// mount. So every sync is followed by a check of the journal (journal/false-sync.md).
package durable

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
)

// File is an *os.File or a vfs.File.
type File interface {
	Sync() error
	Fd() uintptr
}

// Sync is fsync followed by CheckJournal.
func Sync(file File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	return CheckJournal(file)
}

// SyncAndClose syncs and closes the result of an open call, or returns openErr.
func SyncAndClose(file *os.File, openErr error) error {
	if openErr != nil {
		return openErr
	}
	return errors.Join(Sync(file), file.Close())
}

// Rename is os.Rename within one directory, which it then syncs.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncAndClose(os.Open(filepath.Dir(newPath)))
}

// MkdirAll is os.MkdirAll, and syncs the parent of each directory that it creates.
func MkdirAll(path string, mode os.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := cmp.Or(MkdirAll(parent, mode), os.MkdirAll(path, mode)); err != nil {
		return err
	}
	return SyncAndClose(os.Open(parent))
}
