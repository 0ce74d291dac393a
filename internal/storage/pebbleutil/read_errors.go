package pebbleutil

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
)

// CheckedReadFileSystem reads with durable.ReadAt. Pebble then reports the file of an unreadable block as corrupt,
// whether a read, an ingestion or a compaction has found it.
type CheckedReadFileSystem struct{ vfs.FS }

// Open implements vfs.FS.
func (s CheckedReadFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &checkedReadFile{File: file, fileSystem: s.FS, path: path}, nil
}

// Unwrap implements vfs.FS.
func (s CheckedReadFileSystem) Unwrap() vfs.FS { return s.FS }

type checkedReadFile struct {
	vfs.File
	fileSystem vfs.FS
	path       string
	// offset is that of the next Read.
	offset int64
}

func (f *checkedReadFile) Read(buffer []byte) (int, error) {
	count, err := f.readRange(buffer, f.offset)
	f.offset += int64(count)
	if count > 0 {
		return count, nil // The next call returns err.
	}
	return 0, err
}

// ReadAt reads a block or the footer of an sstable. All other files are read sequentially.
func (f *checkedReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.readRange(buffer, offset)
	if err == nil && count >= minPrecheckedBlockBytes {
		err = checkBlockChecksum(buffer, offset)
	}
	return count, err
}

func (f *checkedReadFile) readRange(buffer []byte, offset int64) (int, error) {
	count, err := durable.ReadAt(f.File, buffer, offset)
	if errors.Is(err, base.ErrCorrupt) {
		return count, &corruptionError{err, reopenedFile{f.fileSystem, f.path}, offset, len(buffer)}
	}
	return count, err
}

// IsReadError reports whether err is that of a failed read, as opposed to one that has returned wrong data.
func IsReadError(err error) bool {
	_, isReadError := errors.AsType[*corruptionError](err)
	return isReadError
}

// IsReadableAgain reports whether err is that of a read which now succeeds, or whose file a compaction has since read and deleted.
func IsReadableAgain(err error) bool {
	failed, isReadError := errors.AsType[*corruptionError](err)
	if isReadError {
		_, err = failed.file.ReadAt(make([]byte, failed.length), failed.offset)
	}
	return isReadError && (err == nil || errors.Is(err, fs.ErrNotExist))
}

// corruptionError describes a failed read, and makes pebble.IsCorruptionError true.
type corruptionError struct {
	error
	file   reopenedFile
	offset int64
	length int
}

func (e *corruptionError) Unwrap() error { return e.error }

func (*corruptionError) Is(target error) bool { return target == pebble.ErrCorruption }
