package raftlog

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestBlockThatStaysUnreadableIsCorrupt(t *testing.T) {
	failureCount := 0
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || failureCount == 0 {
			return nil
		}
		failureCount--
		return syscall.EIO
	}))
	log, _ := mustOpenLog(t, fileSystem)
	position, err := log.Append([]byte{1})
	failureCount = 1
	if err := errors.Join(err, log.ReadAt(make([]byte, 1), position)); err != nil {
		t.Errorf("error after a single EIO = %v, expected none", err)
	}
	failureCount = 100
	if err := errors.Join(log.ReadAt(make([]byte, 1), position), log.Close()); !errors.Is(err, base.ErrCorrupt) {
		t.Errorf("error of ReadAt = %v, expected ErrCorrupt", err)
	}
	if _, err := Open(testDirectory, Options{FileSystem: fileSystem}, nil); !errors.Is(err, base.ErrCorrupt) {
		t.Errorf("error of Open = %v, expected ErrCorrupt", err)
	}
}
