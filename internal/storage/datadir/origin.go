package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
)

// The origin file names itself, by its birth time or inode number, and is created anew at each
// start. So a copy of it differs from its contents, and so do old contents written over it.
const (
	originName    = "origin"
	originVersion = "1 "
)

// GetOriginPath returns the file whose removal makes IsCopy report false.
func (d *Directory) GetOriginPath() string { return d.GetPath(originName) }

// IsCopy reports whether the node's state was copied file by file since the last MarkAsOriginal. It
// does not notice a rename, or a rollback of the whole file system or block device.
func (d *Directory) IsCopy() (bool, error) {
	recorded, err := readChecksummedFile(d.GetOriginPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, base.ErrCorrupt):
		return true, nil
	case err != nil:
		return false, err
	}
	actual, err := describeOrigin(d.GetOriginPath())
	return string(recorded) != string(actual), err
}

// MarkAsOriginal durably records that the state in this location is the node's own.
func (d *Directory) MarkAsOriginal() error {
	return replaceChecksummedFile(d.GetOriginPath(), describeOrigin)
}

// describeOrigin prefers the birth time, because inode numbers are reused, and are not stable on
// every file system.
func describeOrigin(path string) ([]byte, error) {
	if birthNanoseconds, isKnown := readBirthTime(path); isKnown {
		return fmt.Appendf(nil, "%sbirth_time=%d", originVersion, birthNanoseconds), nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "%sinode=%d", originVersion, info.Sys().(*syscall.Stat_t).Ino), nil
}
