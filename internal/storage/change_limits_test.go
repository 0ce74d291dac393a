package storage

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
)

// changeFileCounter counts the open files of the change logs, on a disk of diskBytes.
type changeFileCounter struct {
	vfs.FS
	diskBytes uint64
	openCount atomic.Int32
}

type countedChangeFile struct {
	vfs.File
	counter *changeFileCounter
}

func (c *changeFileCounter) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: c.diskBytes, AvailBytes: c.diskBytes}, nil
}

func (c *changeFileCounter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if err != nil || !strings.Contains(path, "changes/") {
		return file, err
	}
	c.openCount.Add(1)
	return countedChangeFile{file, c}, nil
}

func (f countedChangeFile) Close() error {
	f.counter.openCount.Add(-1)
	return f.File.Close()
}

func TestReadingChangesStaysWithinTheDescriptorLimit(t *testing.T) {
	const runCount, maxOpenCount = 20, 8
	fileSystem := &changeFileCounter{FS: vfs.NewMem(), diskBytes: 1 << 30}
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	engine.pebbleOptions.MaxOpenFiles = maxOpenCount
	flushRuns(t, engine, runCount, 10)
	changes, err := mustPin(t, engine, 1).OpenChanges(1, 0)
	requireNoError(t, err)
	var recordCount, openCount int32
	requireNoError(t, changes(context.Background(), func(base.Record) error {
		recordCount, openCount = recordCount+1, max(openCount, fileSystem.openCount.Load())
		return nil
	}))
	if recordCount != runCount || openCount > maxOpenCount {
		t.Fatalf("%d records from %d open files, expected %d from at most %d", recordCount, openCount, runCount, maxOpenCount)
	}
}

func TestSmallRunsCountWithTheSpaceOfTheirFiles(t *testing.T) {
	const diskBytes, blockBytes = 400 << 10, 4 << 10
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{FileSystem: &changeFileCounter{FS: vfs.Default, diskBytes: diskBytes}})
	flushRuns(t, engine, 20, 10)
	engine.trimChangeLogs()
	closeErr := engine.Close()
	files, err := os.ReadDir(directory + "/changes")
	requireNoError(t, errors.Join(closeErr, err))
	if expected := diskBytes / changeLogDiskDivisor / blockBytes; len(files) != expected {
		t.Fatalf("the change log has %d files of one block, expected %d", len(files), expected)
	}
}
