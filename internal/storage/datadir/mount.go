package datadir

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const presenceCheckInterval = time.Second

// GetMountPoint returns the path at which the directory's file system is mounted, or "" if that is unknown.
func (d *Directory) GetMountPoint() string {
	path, _ := filepath.Abs(d.path)
	path, err := filepath.EvalSymlinks(path)
	var own, parent syscall.Stat_t
	if err != nil || syscall.Stat(path, &own) != nil {
		return ""
	}
	for path != filepath.Dir(path) && syscall.Stat(filepath.Dir(path), &parent) == nil && parent.Dev == own.Dev {
		path = filepath.Dir(path)
	}
	return path
}

// isSameFile is os.SameFile for the results of vfs.FS.Stat. It is true on a file system without inodes.
func isSameFile(first, second os.FileInfo) bool {
	firstStatus, hasInode := first.Sys().(*syscall.Stat_t)
	secondStatus, _ := second.Sys().(*syscall.Stat_t)
	return !hasInode || firstStatus.Dev == secondStatus.Dev && firstStatus.Ino == secondStatus.Ino
}

// WatchPresence returns an error once a restart would no longer find the state that the node is
// using, because it was deleted, moved, unmounted or mounted over. It returns nil when ctx ends.
func (d *Directory) WatchPresence(ctx context.Context) error {
	originals := map[string]os.FileInfo{}
	for ctx.Err() == nil {
		for _, name := range [...]string{logName, engineName} {
			path := d.GetPath(filepath.Join(name, ownerName))
			info, err := d.fileSystem.Stat(path)
			if err == nil && originals[name] != nil && !isSameFile(info, originals[name]) {
				err = fmt.Errorf("%s was replaced", path)
			}
			if err != nil {
				return fmt.Errorf("the files of the running node are gone: %w", err)
			}
			originals[name] = info
		}
		_ = syncutil.Sleep(ctx, presenceCheckInterval)
	}
	return nil
}
