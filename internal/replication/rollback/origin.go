package rollback

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

// A program can restore every attribute of a file except its change time. The origin file records
// that of the stamp file, which the node never touches again. So a copy elsewhere and old contents
// written in place both show, and so does a change of owner or mode, which looks the same.
const (
	originName = "origin"
	stampName  = "origin.stamp"
)

// CheckOrigin reports whether files of the node's state may have been copied since MarkAsOriginal.
// It does not notice a rename, or a rollback of the whole file system or block device. It must
// precede the opening of the log, and its result stays until the next MarkAsOriginal.
func CheckOrigin(directory *datadir.Directory) (isCopy bool, err error) {
	recorded, err := directory.ReadFile(originName)
	switch {
	case errors.Is(err, base.ErrCorrupt):
		return true, nil
	case errors.Is(err, fs.ErrNotExist), err == nil && string(recorded) == describeFirstReleaseOrigin(directory.GetPath(originName)):
		return false, MarkAsOriginal(directory)
	case err != nil:
		return false, err
	}
	var stamp unix.Stat_t
	if unix.Stat(directory.GetPath(stampName), &stamp) != nil || string(recorded) != describeStamp(&stamp) {
		return true, nil
	}
	if hasRestoredSegment(directory, stamp.Ctim.Nano()) {
		return true, MarkAsCopy(directory)
	}
	return false, nil
}

// hasRestoredSegment finds the work of a program such as rsync, which skips the unchanged stamp. The
// last change of each log segment is otherwise a write, which sets both of its times alike.
func hasRestoredSegment(directory *datadir.Directory, stampNanoseconds int64) bool {
	entries, _ := os.ReadDir(directory.GetLogPath()) // Opening the log reports the error.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		var status unix.Stat_t
		return filepath.Ext(entry.Name()) == ".log" && unix.Stat(filepath.Join(directory.GetLogPath(), entry.Name()), &status) == nil &&
			status.Ctim != status.Mtim && status.Ctim.Nano() > stampNanoseconds && !raftlog.IsRenameInterrupted(filepath.Join(directory.GetLogPath(), entry.Name()))
	})
}

func describeStamp(stamp *unix.Stat_t) string {
	return fmt.Sprintf("2 change_time=%d", stamp.Ctim.Nano())
}

// describeFirstReleaseOrigin returns what release 0.1 would have written to the file at path.
func describeFirstReleaseOrigin(path string) string {
	if birthNanoseconds, isKnown := readBirthTime(path); isKnown {
		return fmt.Sprintf("1 birth_time=%d", birthNanoseconds)
	}
	var status unix.Stat_t
	_ = unix.Stat(path, &status) // No file has inode 0.
	return fmt.Sprintf("1 inode=%d", status.Ino)
}

// MarkAsOriginal durably records that the state in directory is the node's own.
func MarkAsOriginal(directory *datadir.Directory) error {
	var stamp unix.Stat_t
	if err := errors.Join(directory.WriteFile(stampName, nil), unix.Stat(directory.GetPath(stampName), &stamp)); err != nil {
		return err
	}
	return directory.WriteFile(originName, []byte(describeStamp(&stamp)))
}

// MarkAsCopy makes CheckOrigin report a copy until MarkAsOriginal.
func MarkAsCopy(directory *datadir.Directory) error {
	return directory.WriteFile(originName, []byte("2 copy"))
}
