package rollback

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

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
	stamp, err := readFileTimes(directory, directory.GetPath(stampName))
	if err != nil || string(recorded) != describeStamp(stamp) {
		return true, nil
	}
	if hasRestoredSegment(directory, stamp.changeNanos) {
		return true, MarkAsCopy(directory)
	}
	return false, nil
}

// hasRestoredSegment finds the work of a program such as rsync, which skips the unchanged stamp. The
// last change of each log segment is otherwise a write, which sets both of its times alike.
func hasRestoredSegment(directory *datadir.Directory, stampNanoseconds int64) bool {
	names, _ := directory.GetFileSystem().List(directory.GetLogPath()) // Opening the log reports the error.
	return slices.ContainsFunc(names, func(name string) bool {
		path := filepath.Join(directory.GetLogPath(), name)
		times, err := readFileTimes(directory, path)
		wasChangedAfterLastWrite := err == nil && times.changeNanos != times.modificationNanos && times.changeNanos > stampNanoseconds
		return filepath.Ext(name) == ".log" && wasChangedAfterLastWrite && !raftlog.IsRenameInterrupted(directory.GetFileSystem(), path)
	})
}

type fileTimes struct{ changeNanos, modificationNanos int64 }

func readFileTimes(directory *datadir.Directory, path string) (fileTimes, error) {
	info, err := directory.GetFileSystem().Stat(path)
	if err != nil {
		return fileTimes{}, err
	}
	return fileTimes{getChangeNanos(info.Sys().(*syscall.Stat_t)), info.ModTime().UnixNano()}, nil
}

func describeStamp(stamp fileTimes) string {
	return fmt.Sprintf("2 change_time=%d", stamp.changeNanos)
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
	if err := directory.WriteFile(stampName, nil); err != nil {
		return err
	}
	stamp, err := readFileTimes(directory, directory.GetPath(stampName))
	if err != nil {
		return err
	}
	return directory.WriteFile(originName, []byte(describeStamp(stamp)))
}

// MarkAsCopy makes CheckOrigin report a copy until MarkAsOriginal.
func MarkAsCopy(directory *datadir.Directory) error {
	return directory.WriteFile(originName, []byte("2 copy"))
}
