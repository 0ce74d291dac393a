// Package durable syncs files so that a nil error means that the data is on the disk.
//
// On ext4, fsync returns 0 if the transaction that holds the file's metadata has ended before the
// call, even if its commit failed. The journal is then aborted, and the data is lost at the next
// mount. So every sync is followed by a check of the journal (journal/false-sync.md).
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// File is an *os.File or a vfs.File.
type File interface {
	Sync() error
	Fd() uintptr
	Close() error
}

// Sync is fsync followed by CheckJournal.
func Sync(file File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	return CheckJournal(file)
}

// SyncAndClose syncs and closes the result of an open call, or returns openErr.
func SyncAndClose(file File, openErr error) error {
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
