package durable

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckJournal returns an error if the file system of file has aborted its journal. An abort lasts
// until the next mount, so nil confirms all earlier syncs on that file system, of any file.
func CheckJournal(file File) error {
	// Removing an absent attribute changes nothing, but starts a journal handle, which an aborted
	// journal refuses. Any other error, normally ENODATA, says nothing about the journal.
	if err := unix.Fremovexattr(int(file.Fd()), "user.stillpoint.absent"); errors.Is(err, unix.EIO) || errors.Is(err, unix.EROFS) {
		return fmt.Errorf("the file system failed during a sync: %w", err)
	}
	return nil
}
