package durable

import (
	"errors"

	"golang.org/x/sys/unix"
)

// StartWriteback waits for the earlier writeback of the first length bytes of file, and starts that of their
// dirty pages. It makes nothing durable, but keeps a later Sync short. Unlike Pebble's SyncTo, it does not
// fall back to fdatasync on XFS.
func StartWriteback(file File, length int64) error {
	err := unix.SyncFileRange(int(file.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, unix.EBADF) || errors.Is(err, errors.ErrUnsupported) {
		return nil // The file is in memory, or the kernel lacks the call.
	}
	return err
}
