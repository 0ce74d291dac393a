package driver

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// cachedTailBytes is the end of a file whose writeback may still be in progress.
const cachedTailBytes = 2 << 20

// maxDirtyBytes bounds what the fsync in Commit has to write, during which an upload shows no progress.
const maxDirtyBytes = 8 << 20

// startWriteback starts writing a range of file to disk, and waits for the range maxDirtyBytes before it.
func startWriteback(file *os.File, offset, length int64) error {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
	// Dropping the earlier pages keeps an export from evicting the engine's, and reuses their memory.
	if end := offset - cachedTailBytes; end > 0 && offset%cachedTailBytes < length {
		_ = unix.Fadvise(int(file.Fd()), 0, end, unix.FADV_DONTNEED)
	}
	if offset <= maxDirtyBytes {
		return nil
	}
	// A wait consumes the error of a failed write, so the fsync would not report it.
	err := unix.SyncFileRange(int(file.Fd()), 0, offset-maxDirtyBytes, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
