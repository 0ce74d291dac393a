package driver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// Freeing a pack of 256 MiB at once stalls the log syncs on the same disk for 13 to 30 ms, so it is
// freed in steps (journal/background-pacing.md).
const (
	truncationStepBytes = 8 << 20
	truncationPause     = 10 * time.Millisecond
)

// truncationMutex keeps the steps of concurrent deletions apart.
var truncationMutex sync.Mutex

func (d directory) Delete(ctx context.Context, name string) (bool, error) {
	root, err := d.openRoot(ctx)
	if err != nil {
		return false, err
	}
	defer func() { _ = root.Close() }()
	err = removeFile(ctx, root, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("delete from %s: %w", d.path, err)
	}
	removeEmptyParent(root, name)
	return err == nil, nil
}

// removeFile durably removes name before it truncates the file, so a crash leaves no partial object.
func removeFile(ctx context.Context, root *os.Root, name string) error {
	file, openErr := root.OpenFile(name, os.O_WRONLY|syscall.O_NONBLOCK, 0)
	if openErr == nil {
		defer func() { _ = file.Close() }()
	}
	if err := root.Remove(name); err != nil {
		return err
	}
	err := durable.SyncAndClose(root.Open(path.Dir(name)))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil // A concurrent Delete has removed the empty directory.
	}
	if err == nil && openErr == nil {
		truncateInSteps(ctx, file)
	}
	return err
}

// truncateInSteps frees most of file unless it has another hard link. It stops at an error, because
// closing the file frees the rest.
func truncateInSteps(ctx context.Context, file *os.File) {
	var status syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &status); err != nil || status.Nlink > 0 {
		return
	}
	var err error
	for size := status.Size - truncationStepBytes; size > 0 && err == nil; size -= truncationStepBytes {
		truncationMutex.Lock()
		// Without the sync, one journal commit would discard the blocks of many steps.
		err = errors.Join(file.Truncate(size), file.Sync(), syncutil.Sleep(ctx, truncationPause))
		truncationMutex.Unlock()
	}
}

// removeEmptyParent removes the directory of name if it is empty and not at the top level.
func removeEmptyParent(root *os.Root, name string) {
	if parent := path.Dir(name); strings.Contains(parent, "/") {
		_ = root.Remove(parent)
	}
}
