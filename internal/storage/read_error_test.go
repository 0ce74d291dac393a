package storage

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestReadErrorTakesTheReplicaOutOfServiceUnlessItIsAShortage(t *testing.T) {
	for errno, isFatal := range map[syscall.Errno]bool{syscall.EIO: false, syscall.ENXIO: true, syscall.EMFILE: false} {
		var isFailing atomic.Bool
		engine, err := Open(testDirectory, Options{FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
				return errno
			}
			return nil
		}))})
		requireNoError(t, err)
		group := mustOpenGroup(t, engine, 1)
		requireNoError(t, errors.Join(writeRange(group, 0, 10_000, make([]byte, 200)), engine.Flush()))
		isFailing.Store(true)
		err = group.View(func(reader Reader) error {
			_, _, err := reader.Get(formatKey(5000))
			return err
		})
		if !errors.Is(err, ErrUnreadable) || errors.Is(err, base.ErrCorrupt) != (errno == syscall.EIO) {
			t.Errorf("%v: error = %v, expected ErrUnreadable, and ErrCorrupt only for EIO", errno, err)
		}
		if failure := engine.Err(); (failure != nil) != isFatal {
			t.Errorf("%v: engine failure = %v, expected a failure: %t", errno, failure, isFatal)
		}
		if damage := group.GetDamage(); (damage != nil) != (errno == syscall.EIO) {
			t.Errorf("%v: damage = %v, expected it only for EIO", errno, damage)
		}
		isFailing.Store(false)
		_ = engine.Close() // It repeats the failure.
	}
}
