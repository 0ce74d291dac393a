package raftlog

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// fillDisk fails the writes to files whose name ends with suffix while isFull is set.
func fillDisk(fileSystem vfs.FS, suffix string, isFull *atomic.Bool) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, suffix) && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestAppendWaitsForFreeSpace(t *testing.T) {
	// The log is reopened, so that its current segment no longer has the path of a spare.
	for _, suffix := range []string{segmentSuffix, spareSuffix} {
		synctest.Test(t, func(t *testing.T) {
			memory := vfs.NewCrashableMem()
			log, _ := mustOpenLog(t, memory)
			expected := appendFrames(t, log, 2, 10)
			var isFull atomic.Bool
			log, _ = mustOpenLog(t, fillDisk(memory, suffix, &isFull))
			isFull.Store(true)
			time.AfterFunc(time.Minute, func() { isFull.Store(false) })
			expected = append(expected, appendFrames(t, log, 20, testSegmentBytes/4)...)
			if isFull.Load() {
				t.Fatalf("appended without space for files with suffix %s", suffix)
			}
			_, durable := mustOpenLog(t, memory.CrashClone(vfs.CrashCloneCfg{}))
			requireFrames(t, durable, expected)
		})
	}
}

func TestStoppingEndsTheWaitForFreeSpace(t *testing.T) {
	var isFull atomic.Bool
	stopping := make(chan struct{})
	log, err := Open(testDirectory, Options{FileSystem: fillDisk(vfs.NewMem(), "", &isFull), Stopping: stopping}, nil)
	if err != nil {
		t.Fatal(err)
	}
	isFull.Store(true)
	close(stopping)
	if _, err := log.Append([]byte("unwritten")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error = %v, expected ENOSPC", err)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
}
