package driver

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestDirectoryConformance(t *testing.T) {
	runConformanceSuite(t, func(t *testing.T) Driver { return mustOpen(t, "file://"+t.TempDir()) })
}

func TestAbsentDirectoryIsNotLoss(t *testing.T) {
	store := mustOpen(t, filepath.Join(t.TempDir(), "unmounted"))
	_, readErr := store.ReadAt(t.Context(), "a/object", make([]byte, 1), 0)
	listErr := store.List(t.Context(), "", func(string, int64) error { return nil })
	for _, err := range []error{readErr, listErr, store.Delete(t.Context(), "a/object")} {
		if !errors.Is(err, ErrNoDirectory) || errors.Is(err, ErrNotFound) {
			t.Errorf("error = %v, expected ErrNoDirectory and not ErrNotFound", err)
		}
	}
}

func TestDirectoryFilesArePrivateAndEmptyDirectoriesAreRemoved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "repository")
	store := mustOpen(t, path)
	mustSucceed(t, WriteObject(t.Context(), store, "data/a-1/pack", []byte("x")))
	mustSucceed(t, filepath.Walk(path, func(name string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected access for the owner only", name, info.Mode())
		}
		return err
	}))
	// The temporary file of a killed writer must be listed, so that it can be reclaimed.
	writer, err := store.Create(t.Context(), "data/a-1/unfinished")
	mustSucceed(t, err)
	defer writer.Abort()
	for name := range listSizes(t, store, "data/") {
		mustSucceed(t, store.Delete(t.Context(), name))
	}
	if entries, err := os.ReadDir(filepath.Join(path, "data")); err != nil || len(entries) > 0 {
		t.Fatalf("entries after deleting all objects = %v, %v, expected none", entries, err)
	}
}

func TestDirectoryRefusesLinksOutsideAndSpecialFiles(t *testing.T) {
	outside, path := t.TempDir(), t.TempDir()
	mustSucceed(t, os.WriteFile(filepath.Join(outside, "file"), []byte("outside"), 0o600))
	mustSucceed(t, os.Symlink(outside, filepath.Join(path, "data")))
	mustSucceed(t, os.Symlink(filepath.Join(outside, "file"), filepath.Join(path, "link")))
	mustSucceed(t, syscall.Mkfifo(filepath.Join(path, "fifo"), 0o600))
	store := mustOpen(t, path)
	for _, name := range []string{"data/file", "link", "../" + filepath.Base(outside) + "/file", "fifo"} {
		if count, err := store.ReadAt(t.Context(), name, make([]byte, 7), 0); err == nil {
			t.Errorf("read of %s returned %d bytes, expected an error", name, count)
		}
	}
	if WriteObject(t.Context(), store, "data/new", nil) == nil || store.Delete(t.Context(), "data/file") == nil {
		t.Error("a write or a deletion followed a link out of the repository")
	}
	if entries, _ := os.ReadDir(outside); len(entries) != 1 {
		t.Errorf("outside directory has %d entries, expected 1", len(entries))
	}
}

// hungStore blocks each call until resume is closed, whatever its context does.
type hungStore struct {
	Driver
	resume chan struct{}
}

func (h hungStore) ReadAt(context.Context, string, []byte, int64) (int, error) {
	<-h.resume
	return 0, nil
}
func (h hungStore) Delete(context.Context, string) error           { <-h.resume; return nil }
func (h hungStore) Create(context.Context, string) (Writer, error) { return h, nil }
func (h hungStore) Write([]byte) (int, error)                      { <-h.resume; return 0, nil }
func (h hungStore) Commit() error                                  { <-h.resume; return nil }
func (h hungStore) Abort()                                         { <-h.resume }
func (h hungStore) List(_ context.Context, _ string, visit func(string, int64) error) error {
	<-h.resume
	return visit("late", 0)
}

func TestHungFileSystemDoesNotBlockCallers(t *testing.T) {
	hung := hungStore{resume: make(chan struct{})}
	defer close(hung.resume)
	store := cancellable{hung}
	for name, call := range map[string]func(context.Context) error{
		"write":  func(ctx context.Context) error { return WriteObject(ctx, store, "a", nil) },
		"read":   func(ctx context.Context) error { _, err := store.ReadAt(ctx, "a", nil, 0); return err },
		"delete": func(ctx context.Context) error { return store.Delete(ctx, "a") },
		"list": func(ctx context.Context) error {
			return store.List(ctx, "", func(string, int64) error { t.Error("visit ran after List returned"); return nil })
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		if err := call(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: error = %v, expected the deadline", name, err)
		}
		cancel()
	}
}

func TestNormalizeRefusesBadLocationsWithoutQuotingSecrets(t *testing.T) {
	for _, location := range []string{
		"", "ftp://host/path", "file://host/path", "file://", "s3:///prefix", "s3://user:hunter2@bucket", "s3://bucket?secret_key=hunter2",
		"s3://bucket?endpoint=http://user:hunter2@127.0.0.1", "s3://user:hunter2%zz@bucket",
	} {
		if _, err := Normalize(location); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("Normalize(%q) error = %v, expected one without the secret", location, err)
		}
	}
	for location, expected := range map[string]string{"/a/b/": "/a/b", "file:///a%20b/": "/a b", "s3://bucket/a?region=x": "s3://bucket/a?region=x"} {
		if normalized, err := Normalize(location); err != nil || normalized != expected {
			t.Errorf("Normalize(%q) = %q, %v, expected %q", location, normalized, err, expected)
		}
	}
}
