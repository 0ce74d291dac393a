package driver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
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
	if err := CreateDirectory(d.path); err != nil {
		return nil, err
	}
	root, err := d.openRoot(ctx)
	if err != nil {
		return nil, err
	}
	writer := &fileWriter{ctx: ctx, root: root, name: name, temporaryName: name + "." + rand.Text()[:8] + ".tmp"}
	// A concurrent Delete can remove the parent directory while it is empty.
	for range 3 {
		if err = root.MkdirAll(path.Dir(name), 0o700); err == nil {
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
	if _, err := os.Stat(directoryPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directoryPath)
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directoryPath, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncAndClose(os.Open(parent))
}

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
	count, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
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

// listBatchSize bounds the calls of lstat between two pauses. A snapshot lists many directories at once.
const listBatchSize = 32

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
		entries, err := file.Readdir(listBatchSize)
		if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
		for index, entry := range entries {
			pace.YieldProcessor(index)
			switch name := entry.Name(); {
			case !strings.HasPrefix(name, namePrefix):
			case entry.IsDir():
				err = listFiles(ctx, root, parent+name+"/", "", visit)
			default:
				err = visit(parent+name, entry.Size())
			}
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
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
		startWriteback(w.file, w.writebackOffset, length)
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
	if errors.Is(linkErr, fs.ErrExist) {
		// The directories are still synced: the first writer may have crashed after its link.
		linkErr = fmt.Errorf("%s: %w", w.name, ErrExists)
	} else if linkErr != nil {
		return linkErr
	}
	if err := w.root.Remove(w.temporaryName); err != nil {
		return err
	}
	for parent := w.name; parent != "."; {
		parent = path.Dir(parent)
		if err := durable.SyncAndClose(w.root.Open(parent)); err != nil {
			return err
		}
	}
	return linkErr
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
