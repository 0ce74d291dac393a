package durable

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadFile is os.ReadFile on fileSystem.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	var contents bytes.Buffer
	_, err = contents.ReadFrom(file)
	return contents.Bytes(), cmp.Or(err, file.Close())
}

// ReplaceFile atomically and durably creates or replaces the file at path.
func ReplaceFile(fileSystem vfs.FS, path string, contents []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncAndClose(fileSystem.OpenDir(filepath.Dir(path)))
}

// ListSorted returns the names in the directory at path, in ascending order.
func ListSorted(fileSystem vfs.FS, path string) ([]string, error) {
	names, err := fileSystem.List(path)
	slices.Sort(names)
	return names, err
}

// CreateDirectory creates path and its missing parents with mode 0700, and syncs the parent of each.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := cmp.Or(CreateDirectory(fileSystem, parent), fileSystem.MkdirAll(path, 0o700)); err != nil {
		return err
	}
	return SyncAndClose(fileSystem.OpenDir(parent))
}
