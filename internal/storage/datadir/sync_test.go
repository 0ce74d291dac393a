package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSyncSkipsLostAndFound(t *testing.T) {
	directory := t.TempDir()
	// Unlike a directory without permissions, a dangling link is unreadable for root too.
	if err := os.Symlink("absent", filepath.Join(directory, "lost+found")); err != nil {
		t.Fatal(err)
	}
	if err := syncTree(vfs.Default, directory); err != nil {
		t.Fatal(err)
	}
}
