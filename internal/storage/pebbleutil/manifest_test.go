package pebbleutil

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestManifestSyncFailsIfItsLengthIsNotStored(t *testing.T) {
	fileSystem := ManifestFileSystem{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			return syscall.EIO
		}
		return nil
	}))}
	file, err := fileSystem.Create("MANIFEST-000001", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error = %v, expected EIO", err)
	}
}
