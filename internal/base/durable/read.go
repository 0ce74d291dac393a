package durable

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
)

// ReadableFile is an *os.File or a vfs.File.
type ReadableFile interface {
	File
	io.ReaderAt
}

// ReadAt is file.ReadAt for a node's own files. The error for a block that the disk cannot read wraps base.ErrCorrupt,
// as that for a wrong checksum does. An EIO that does not recur, or that concerns the whole file system, is no damage.
func ReadAt(file ReadableFile, buffer []byte, offset int64) (int, error) {
	count, err := file.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) {
		count, err = file.ReadAt(buffer, offset)
	}
	if errors.Is(err, syscall.EIO) && CheckJournal(file) == nil {
		return count, fmt.Errorf("%w: %w", base.ErrCorrupt, err)
	}
	return count, err
}
