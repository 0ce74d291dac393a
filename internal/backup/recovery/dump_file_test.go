package recovery

import (
	"io"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/durable"
)

func TestDumpReplacesOnlyAnEqualOne(t *testing.T) {
	directory := t.TempDir()
	for _, test := range []struct {
		contents, expectedName string
		writeErr               error
	}{{"ab", "shard.jsonl", nil}, {"", "shard-2.jsonl", nil}, {"a", ".", syscall.ENOSPC}, {"ab", "shard.jsonl", nil}, {"", "shard-2.jsonl", nil}} {
		path, err := addDumpFile(vfs.Default, filepath.Join(directory, "shard"), ".jsonl", func(output io.Writer) error {
			_, _ = io.WriteString(output, test.contents)
			return test.writeErr
		})
		if filepath.Base(path) != test.expectedName || (err == nil) != (test.writeErr == nil) {
			t.Fatalf("path = %s with error %v, expected %+v", path, err, test)
		}
	}
	if names, err := durable.ListSorted(vfs.Default, directory); err != nil || !slices.Equal(names, []string{"shard-2.jsonl", "shard.jsonl"}) {
		t.Errorf("files = %v with error %v, expected the two different dumps", names, err)
	}
}
