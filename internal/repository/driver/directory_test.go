package driver_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestDirectoryConformance(t *testing.T) {
	runConformanceSuite(t, func(t *testing.T) driver.Driver { return mustOpen(t, "file://"+t.TempDir()) })
}

func TestAbsentDirectoryIsNotLoss(t *testing.T) {
	store := mustOpen(t, filepath.Join(t.TempDir(), "unmounted"))
	_, readErr := store.ReadAt(t.Context(), "a/object", make([]byte, 1), 0)
	listErr := store.List(t.Context(), "", func(string, int64) error { return nil })
	for _, err := range []error{readErr, listErr, deleteObject(t, store, "a/object")} {
		if !errors.Is(err, driver.ErrNoDirectory) || errors.Is(err, driver.ErrNotFound) {
			t.Errorf("error = %v, expected ErrNoDirectory and not ErrNotFound", err)
		}
	}
}

func TestDirectoryFilesArePrivateAndEmptyDirectoriesAreRemoved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "repository")
	store := mustOpen(t, path)
	mustSucceed(t, driver.WriteObject(t.Context(), store, "data/a-1/pack", []byte("x")))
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
		mustSucceed(t, deleteObject(t, store, name))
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
	if driver.WriteObject(t.Context(), store, "data/new", nil) == nil || deleteObject(t, store, "data/file") == nil {
		t.Error("a write or a deletion followed a link out of the repository")
	}
	if entries, _ := os.ReadDir(outside); len(entries) != 1 {
		t.Errorf("outside directory has %d entries, expected 1", len(entries))
	}
}

func TestNormalizeRefusesBadLocationsWithoutQuotingSecrets(t *testing.T) {
	for _, location := range []string{
		"", "ftp://host/path", "file://host/path", "file://", "s3:///prefix", "s3://user:hunter2@bucket", "s3://bucket?secret_key=hunter2",
		"s3://bucket?endpoint=http://user:hunter2@127.0.0.1", "s3://user:hunter2%zz@bucket",
	} {
		if _, err := driver.Normalize(location); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("Normalize(%q) error = %v, expected one without the secret", location, err)
		}
	}
	for location, expected := range map[string]string{"/a/b/": "/a/b", "file:///a%20b/": "/a b", "s3://bucket/a?region=x": "s3://bucket/a?region=x"} {
		if normalized, err := driver.Normalize(location); err != nil || normalized != expected {
			t.Errorf("Normalize(%q) = %q, %v, expected %q", location, normalized, err, expected)
		}
	}
}

func TestEquivalentSpellingsAreOneLocation(t *testing.T) {
	directory := t.TempDir()
	link := filepath.Join(t.TempDir(), "link")
	mustSucceed(t, os.Symlink(directory, link))
	groups := [][]string{
		{directory, directory + "/", "file://" + directory + "/x/..", link},
		{directory + "/other"},
		{"s3://b/p", "s3://b/p/?region=eu-west-1", "S3://b?prefix=p/&profile=audit", "s3://b/p?endpoint=https://s3.eu-west-1.amazonaws.com"},
		{"s3://b/p?endpoint=https://store.example", "s3://b/p/?use_path_style=true&endpoint=https%3A%2F%2FStore.example%3A443%2F"},
		{"s3://b/p?endpoint=https://store.example:9000"}, {"s3://b/P"}, {"s3://c/p"},
	}
	for _, group := range groups {
		for _, first := range group {
			for _, second := range slices.Concat(groups...) {
				if actual, expected := driver.IsSameLocation(first, second), slices.Contains(group, second); actual != expected {
					t.Errorf("IsSameLocation(%q, %q) = %t, expected %t", first, second, actual, expected)
				}
			}
		}
	}
}
