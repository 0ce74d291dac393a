// Package driver stores immutable objects in a directory or an S3 bucket.
package driver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"strings"
)

var (
	// ErrNotFound means that the store answered and does not have the object.
	ErrNotFound = errors.New("not found")
	// ErrExists means that an object of the same name was committed first.
	ErrExists = errors.New("object already exists")
	// ErrNoDirectory means that the root directory of a repository does not exist. It may be
	// unmounted, so this error does not wrap ErrNotFound.
	ErrNoDirectory = errors.New("repository directory does not exist")
)

// Driver is a store of immutable objects with slash-separated names. It is safe for concurrent use.
// A call returns when its context ends; the buffer of such a call must not be used again.
type Driver interface {
	// Create starts an object, which is visible under name only after Commit.
	Create(ctx context.Context, name string) (Writer, error)
	// ReadAt fills buffer from offset. The count is less than len(buffer) only if the object ends.
	ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error)
	// List visits, in any order, all objects whose names start with prefix. The directory driver
	// also visits uncommitted objects, under names that end in ".tmp". An error from visit ends the
	// listing and is returned.
	List(ctx context.Context, prefix string, visit func(name string, size int64) error) error
	// Delete removes an object durably. Deleting an absent object succeeds.
	Delete(ctx context.Context, name string) error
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

// Normalize validates location and returns either an absolute directory path or an s3:// URL.
func Normalize(location string) (string, error) {
	if location == "" {
		return "", errors.New("repository location is empty; expected a directory, a file:// URL or an s3:// URL")
	}
	if !strings.Contains(location, "://") {
		return filepath.Abs(location)
	}
	// The errors below omit location, because it could contain credentials.
	parsed, err := url.Parse(location)
	if err != nil {
		return "", errors.New("repository location is not a valid URL")
	}
	if parsed.User != nil {
		return "", errors.New("repository URL contains credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	}
	switch parsed.Scheme {
	case "file":
		if (parsed.Host != "" && parsed.Host != "localhost") || parsed.Path == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
			return "", errors.New("repository URL is not of the form file:///absolute/path")
		}
		return filepath.Clean(parsed.Path), nil
	case "s3":
		return parsed.String(), validateS3URL(parsed)
	}
	return "", fmt.Errorf("repository URL has scheme %q, expected file or s3", parsed.Scheme)
}

// Open returns the driver for location. It does not contact the store.
func Open(ctx context.Context, location string) (Driver, error) {
	location, err := Normalize(location)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(location, "s3://") {
		return openS3(ctx, location)
	}
	return newCancellable(directory{path: location}), nil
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
