package driver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

// writebackBytes is the amount of data after which a writer starts writeback. It keeps the final
// fsync of a large object from delaying other users of the disk.
const writebackBytes = 256 << 10

// directory stores each object as a file. Every operation goes through an os.Root, so no name or
// symbolic link leads outside path. The root is opened per operation, so a remount takes effect.
type directory struct{ path string }

func (d directory) openRoot(ctx context.Context) (*os.Root, error) {
	if err := errors.Join(fault.Inject("repository.access"), ctx.Err()); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", d.path, ErrNoDirectory)
	}
	return root, err
}

func (d directory) Close() error { return nil }

// AbortUploads has nothing to do, since List visits the temporary files.
func (d directory) AbortUploads(context.Context, string, func(string) bool) error { return nil }

func (d directory) Create(ctx context.Context, name string) (Writer, error) {
	return d.createFile(ctx, name)
}

func (d directory) Replace(ctx context.Context, name string, data []byte) error {
	writer, err := d.createFile(ctx, name)
	if err != nil {
		return err
	}
	defer writer.Abort()
	_, err = writer.Write(data)
	if err := errors.Join(durable.SyncAndClose(writer.file, err), ctx.Err()); err != nil {
		return err
	}
	if err := writer.root.Rename(writer.temporaryName, name); err != nil {
		return err
	}
	return writer.syncParents()
}

func (d directory) createFile(ctx context.Context, name string) (*fileWriter, error) {
	root, err := d.openRootForWriting(ctx)
	if err != nil {
		return nil, err
	}
	writer := &fileWriter{ctx: ctx, root: root, name: name, temporaryName: name + "." + rand.Text()[:8] + ".tmp"}
	// A concurrent Delete can remove the parent directory while it is empty.
	for range 3 {
		err = root.MkdirAll(path.Dir(name), 0o700)
		if err == nil {
			writer.file, err = root.OpenFile(writer.temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create %s in %s: %w", name, d.path, err), root.Close())
	}
	return writer, nil
}

// CreateDirectory durably creates the directory at the absolute directoryPath, with its parents.
func CreateDirectory(directoryPath string) error {
	return durable.CreateDirectory(vfs.Default, directoryPath)
}

// readStepBytes is the most that a directory reads without a report of progress.
const readStepBytes = 1 << 20

func (d directory) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	root, err := d.openRoot(ctx)
	if err != nil {
		return 0, err
	}
	defer func() { _ = root.Close() }()
	// O_NONBLOCK keeps a FIFO in an untrusted repository from blocking the open.
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%s: %w", filepath.Join(d.path, name), ErrNotFound)
	}
	if err != nil {
		return 0, fmt.Errorf("read from %s: %w", d.path, err)
	}
	defer func() { _ = file.Close() }()
	count := 0
	for step := range slices.Chunk(buffer, readStepBytes) {
		stepCount, err := file.ReadAt(step, offset+int64(count))
		if count += stepCount; errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return count, err
		}
		reportTransferProgress(ctx)
	}
	return count, nil
}

func (d directory) List(ctx context.Context, prefix string, visit func(name string, size int64) error) error {
	root, err := d.openRoot(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	parent, namePrefix := path.Split(prefix)
	return listFiles(ctx, root, parent, namePrefix, visit)
}

// listBatchSize is the number of names that a listing holds in memory.
const listBatchSize = 256

// listFiles visits the files below the entries of parent whose names start with namePrefix. parent
// is empty or ends in a slash. An unreadable directory is an error, never an empty result.
func listFiles(ctx context.Context, root *os.Root, parent, namePrefix string, visit func(string, int64) error) error {
	file, err := root.OpenFile(path.Clean(parent), os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("list %s: %w", root.Name(), err)
	}
	defer func() { _ = file.Close() }()
	for ctx.Err() == nil {
		names, err := file.Readdirnames(listBatchSize)
		if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
		for _, name := range names {
			if !strings.HasPrefix(name, namePrefix) {
				continue
			}
			var status unix.Stat_t
			err := unix.Fstatat(int(file.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW)
			switch {
			case errors.Is(err, fs.ErrNotExist):
				continue
			case err != nil:
				err = fmt.Errorf("list %s in %s: %w", parent+name, root.Name(), err)
			case status.Mode&unix.S_IFMT == unix.S_IFDIR:
				err = listFiles(ctx, root, parent+name+"/", "", visit)
			default:
				err = visit(parent+name, status.Size)
			}
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// ListHidden returns nothing, since a directory keeps no deleted object.
func (d directory) ListHidden(context.Context, string, string) ([]string, error) { return nil, nil }

func (d directory) FindFirst(ctx context.Context, parent string, isAccepted func(string) bool) (string, error) {
	root, err := d.openRoot(ctx)
	if err != nil {
		return "", err
	}
	defer func() { _ = root.Close() }()
	return findFirstFile(root, path.Clean(parent), isAccepted)
}

func findFirstFile(root *os.Root, name string, isAccepted func(string) bool) (string, error) {
	if isAccepted(name) {
		return name, nil
	}
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	var children []string
	if err == nil {
		children, err = file.Readdirnames(0)
		_ = file.Close()
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return "", nil
	}
	if err != nil {
		return "", fmt.Errorf("list %s: %w", root.Name(), err)
	}
	slices.Sort(children)
	for _, child := range children {
		if first, err := findFirstFile(root, name+"/"+child, isAccepted); first != "" || err != nil {
			return first, err
		}
	}
	return "", nil
}

// fileWriter writes a temporary file and hard-links it to its name, which fails if the name exists.
type fileWriter struct {
	ctx                 context.Context
	root                *os.Root
	file                *os.File
	name, temporaryName string
	size                int64
	writebackOffset     int64
}

func (w *fileWriter) Write(data []byte) (int, error) {
	if err := errors.Join(fault.Inject("repository.write"), w.ctx.Err()); err != nil {
		return 0, err
	}
	count, err := w.file.Write(data)
	w.size += int64(count)
	if length := w.size - w.writebackOffset; err == nil && length >= writebackBytes {
		err = startWriteback(w.file, w.writebackOffset, length)
		w.writebackOffset = w.size
	}
	return count, err
}

func (w *fileWriter) Commit() error {
	if w.root == nil {
		return fmt.Errorf("commit %s: %w", w.name, fs.ErrClosed)
	}
	defer w.Abort()
	if err := errors.Join(durable.SyncAndClose(w.file, nil), w.ctx.Err()); err != nil {
		return err
	}
	linkErr := w.root.Link(w.temporaryName, w.name)
	if linkErr == nil {
		linkErr = fault.Inject("repository.linked")
	}
	if linkErr != nil && w.isLinked() {
		linkErr = nil
	}
	if errors.Is(linkErr, fs.ErrExist) {
		// The directories are still synced: the first writer may have crashed after its link.
		linkErr = fmt.Errorf("%s: %w", w.name, ErrExists)
	} else if linkErr != nil {
		return linkErr
	}
	if err := w.root.Remove(w.temporaryName); err != nil {
		return err
	}
	return cmp.Or(w.syncParents(), linkErr)
}

func (w *fileWriter) syncParents() error {
	for parent := w.name; parent != "."; {
		parent = path.Dir(parent)
		if err := durable.SyncAndClose(w.root.Open(parent)); err != nil {
			return err
		}
	}
	return nil
}

// isLinked reports whether the name refers to this writer's file. On NFS, link can report a failure
// after it has succeeded, if the server's reply was lost.
func (w *fileWriter) isLinked() bool {
	temporary, temporaryErr := w.root.Lstat(w.temporaryName)
	final, finalErr := w.root.Lstat(w.name)
	return temporaryErr == nil && finalErr == nil && os.SameFile(temporary, final)
}

func (w *fileWriter) Abort() {
	if w.root == nil {
		return
	}
	_ = w.file.Close()
	if w.root.Remove(w.temporaryName) == nil {
		removeEmptyParent(w.root, w.name)
	}
	_ = w.root.Close()
	w.root = nil
}
