// Package driver stores objects in a directory or an S3 bucket.
package driver

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/lirawell/stillpoint/internal/base/memory"
)

var (
	// ErrNotFound means that the store answered and does not have the object.
	ErrNotFound = errors.New("not found")
	// ErrExists means that an object of the same name was committed first.
	ErrExists = errors.New("object already exists")
	// ErrNoDirectory means that the root directory of a repository does not exist. It may be
	// unmounted, so this error does not wrap ErrNotFound.
	ErrNoDirectory = errors.New("repository directory does not exist")
	// ErrArchived means that the object is in a storage class that cannot be read directly.
	ErrArchived = errors.New("object is archived")
	// ErrAccessDenied means that the store refuses the operation to these credentials.
	ErrAccessDenied = fs.ErrPermission
)

// Driver is a store of objects with slash-separated names. It is safe for concurrent use.
// A call returns when its context ends; the buffer of such a call must not be used again.
type Driver interface {
	// Create starts an object, which is visible under name only after Commit.
	Create(ctx context.Context, name string) (Writer, error)
	// Replace atomically and durably stores the small object data under name, whether or not that exists. A
	// write-once store returns ErrAccessDenied.
	Replace(ctx context.Context, name string, data []byte) error
	// ReadAt fills buffer from offset. The count is less than len(buffer) only if the object ends.
	ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error)
	// List visits, in any order, all objects whose names start with prefix. The directory driver
	// also visits uncommitted objects, under names that end in ".tmp". An error from visit ends the
	// listing and is returned. An S3 server can omit objects, so only ReadAt proves that one is absent.
	List(ctx context.Context, prefix string, visit func(name string, size int64) error) error
	// FindFirst returns the lowest name that starts with directory, which ends in a slash, and that
	// isAccepted accepts. It returns "" if there is none. Accepted names must have equal lengths.
	FindFirst(ctx context.Context, directory string, isAccepted func(name string) bool) (string, error)
	// ListHidden returns the names under prefix, and below limit unless that is empty, whose objects a
	// versioned bucket keeps behind a delete marker.
	ListHidden(ctx context.Context, prefix, limit string) ([]string, error)
	// Delete removes an object durably. Deleting an absent object succeeds. isFreed is false if the
	// store keeps the bytes, as a versioned bucket does, or knows that the object was absent.
	Delete(ctx context.Context, name string) (isFreed bool, err error)
	// AbortUploads discards the uncommitted objects that List does not visit, if their names start
	// with prefix and isSelected accepts them. A process that dies while it writes leaves one.
	AbortUploads(ctx context.Context, prefix string, isSelected func(name string) bool) error
	Close() error
}

// Writer writes one object.
type Writer interface {
	io.Writer
	// Commit makes the object durable and visible. It returns ErrExists instead of overwriting.
	Commit() error
	// Abort discards the object. It does nothing after Commit.
	Abort()
}

// OpenFunc is the type of OpenWithAccount.
type OpenFunc func(ctx context.Context, location string, uploadMemory *memory.Account) (Driver, error)

// Open returns the driver for location. It does not contact the store.
func Open(ctx context.Context, location string) (Driver, error) {
	return OpenWithAccount(ctx, location, nil)
}

// OpenWithAccount is Open for a driver whose upload buffers are charged to uploadMemory, unless that is nil.
func OpenWithAccount(ctx context.Context, location string, uploadMemory *memory.Account) (Driver, error) {
	location, err := Normalize(location)
	if err != nil {
		return nil, err
	}
	if IsS3(location) {
		return openS3(ctx, location, uploadMemory)
	}
	return newCancellable(directory{path: location}, location), nil
}

// WriteObject durably stores data under name. It returns ErrExists instead of overwriting.
func WriteObject(ctx context.Context, store Driver, name string, data []byte) error {
	writer, err := store.Create(ctx, name)
	if err != nil {
		return err
	}
	defer writer.Abort()
	if _, err := writer.Write(data); err != nil {
		return err
	}
	return writer.Commit()
}
