package membership

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// unreadablePath returns EIO to a process that reads it, because address 0 of its memory is unmapped.
const unreadablePath = "/proc/self/mem"

func TestUnreadableStateFileIsRebuiltOnlyIfRedundant(t *testing.T) {
	t.Parallel()
	if _, err := os.ReadFile(unreadablePath); !errors.Is(err, syscall.EIO) {
		t.Skipf("error = %v, so this system cannot simulate EIO", err)
	}
	for _, name := range []string{"identity", "topology"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startWithOldKeys(t)
			damaged, id := r.rolledBack, r.rolledBack.ID()
			r.lagging.Kill()
			damaged.Kill()
			path := filepath.Join(damaged.DataDirectory, "current", name)
			r.Must(errors.Join(os.Remove(path), os.Symlink(unreadablePath, path)))
			_, err := r.Run(clustertest.NewContext(t), damaged.Command[1:]...)
			requireFailure(t, err, 1, "the node keeps its state")
			if target, err := os.Readlink(path); target != unreadablePath {
				t.Fatalf("link target of %s = %q with error %v, expected an unchanged file", path, target, err)
			}
			r.Must(r.lagging.Start())
			r.writeKeys("new")
			r.Must(damaged.Start())
			waitUntilReplaced(t, r.Cluster, id, 3)
			r.expectKeys("new")
		})
	}
}
