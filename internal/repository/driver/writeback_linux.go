package driver

import (
	"os"

	"golang.org/x/sys/unix"
)

// cachedTailBytes is the end of a file whose writeback may still be in progress.
const cachedTailBytes = 2 << 20

// startWriteback starts writing a range of file to disk without waiting. It is only a hint: the
// fsync in Commit reports any error.
func startWriteback(file *os.File, offset, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
	// Dropping the earlier pages keeps an export from evicting the engine's, and reuses their memory.
	if end := offset - cachedTailBytes; end > 0 && offset%cachedTailBytes < length {
		_ = unix.Fadvise(int(file.Fd()), 0, end, unix.FADV_DONTNEED)
	}
}
