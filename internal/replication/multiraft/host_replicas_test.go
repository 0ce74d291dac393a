package multiraft

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

func TestReplicaCreatedFromADamagedStagedStateIsRepaired(t *testing.T) {
	for name, isFoundByOpen := range map[string]bool{"found by the state machine": true, "found earlier": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, voters := &testCluster{t: t, directory: t.TempDir(), nodes: map[base.NodeID]testNode{}}, listTestVoters(1, 2, 3)
			var isStaged atomic.Bool
			var unreadablePath atomic.Value
			c.engineFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isStaged.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, c.getDirectory(3)) {
					if unreadablePath.CompareAndSwap(nil, operation.Path); unreadablePath.Load() == operation.Path {
						return syscall.EIO
					}
				}
				return nil
			}))
			for _, id := range voters {
				loader, err := c.startNode(id.Node()).config.Engine.NewLoader(testGroup)
				must(t, err)
				must(t, errors.Join(loader.Add([]byte("a"), make([]byte, 20_000)), loader.Add([]byte("b"), make([]byte, 20_000)),
					loader.Add([]byte("count"), []byte{41}), loader.Finish(storage.Applied{}), loader.Install()))
			}
			isStaged.Store(true)
			readStagedKey := func(reader storage.Reader) error {
				_, _, err := reader.Get([]byte("b"))
				return err
			}
			stored, err := c.nodes[3].config.Engine.OpenGroup(testGroup)
			must(t, err)
			if isFoundByOpen {
				c.nodes[3].config.OpenStateMachine = func(_ base.GroupID, reader storage.Reader) (StateMachine, error) {
					return counterMachine{}, readStagedKey(reader)
				}
			} else if err := stored.View(readStagedKey); !errors.Is(err, base.ErrCorrupt) {
				t.Fatalf("read error = %v, expected ErrCorrupt", err)
			}
			for _, id := range voters {
				must(t, c.nodes[id.Node()].CreateReplica(testGroup, id, voters))
			}
			c.waitUntil("the repair", func() bool { return stored.GetDamage() == nil })
			must(t, stored.View(readStagedKey))
			c.write(1)
			c.waitForCount(3, 42)
		})
	}
}
