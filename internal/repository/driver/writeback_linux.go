package driver

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback starts writing a range of file to disk without waiting. It is only a hint: the
// fsync in Commit reports any error.
func startWriteback(file *os.File, offset, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}
