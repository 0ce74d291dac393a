package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

const keptKeyCount = 100

// keptReplicaFixture has the kept replica of a cluster's only shard, with keptKeyCount keys.
type keptReplicaFixture struct {
	t       *testing.T
	service *Service
	group   base.GroupID
	// injector, if set, is called before each operation of the engine on an sstable.
	injector atomic.Pointer[errorfs.InjectorFunc]
}

func newKeptReplicaFixture(t *testing.T) *keptReplicaFixture {
	f, directory := &keptReplicaFixture{t: t, group: base.NewGroupID(1, 1)}, t.TempDir()
	engine, err := storage.Open(filepath.Join(directory, "engine"), storage.Options{FileSystem: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if inject := f.injector.Load(); inject != nil && strings.HasSuffix(operation.Path, ".sst") {
			return (*inject)(operation)
		}
		return nil
	}))})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = engine.Close() })
	stored, err := engine.OpenGroup(f.group)
	if err != nil {
		t.Fatal(err)
	}
	batch := stored.NewBatch()
	for index := range keptKeyCount {
		batch.Set(record.AppendValueKey(nil, fmt.Append(nil, "key", index)), record.AppendValue(nil, record.Value{Data: []byte("value")}))
	}
	if err := errors.Join(batch.Commit(storage.Applied{Index: 1, Term: 1}), engine.KeepGeneration(1)); err != nil {
		t.Fatal(err)
	}
	editor, node := topology.New("test", 1, ""), &system.Node{}
	editor.SetLayout(topology.Layout{Generation: 2, Shards: [][]base.NodeID{{editor.AddNode(topology.Endpoint{})}}})
	node.ResetTopology(editor.Topology)
	f.service = &Service{Config: Config{Member: &cluster.Member{Node: node}, Engine: engine, FileSystem: vfs.Default, DataDirectory: directory, Logger: slog.New(slog.DiscardHandler)}}
	return f
}

// dumpReplica calls dumpKeptReplica while each operation of kind on an sstable returns injectedErr.
func (f *keptReplicaFixture) dumpReplica(kind errorfs.OpKind, injectedErr error) error {
	return f.service.Engine.ReadKeptGeneration(1, func(reader *storage.CheckpointReader) error {
		inject := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind {
				return injectedErr
			}
			return nil
		})
		f.injector.Store(&inject)
		defer f.injector.Store(nil)
		return f.service.dumpKeptReplica(f.t.Context(), f.group, reader.GetReplica(f.group.Shard()))
	})
}

// countDumps fails at a dump that is neither empty nor exact.
func (f *keptReplicaFixture) countDumps() (emptyCount, completeCount int) {
	f.t.Helper()
	paths, _ := filepath.Glob(filepath.Join(f.service.DataDirectory, replacedDirectoryName, "shard-*"))
	for _, path := range paths {
		switch dump, err := os.ReadFile(path); {
		case err == nil && len(dump) == 0:
			emptyCount++
		case err == nil && bytes.Count(dump, []byte("\n")) == keptKeyCount && !bytes.Contains(dump, []byte("is_uncertain")):
			completeCount++
		default:
			f.t.Fatalf("%s = %q, %v, expected 0 or %d lines without is_uncertain", path, dump, err, keptKeyCount)
		}
	}
	return emptyCount, completeCount
}

// The kept files are released once dumpKeptReplica returns nil.
func TestDumpOfAKeptReplicaRecordsAnyDamage(t *testing.T) {
	for _, test := range []struct {
		name        string
		kind        errorfs.OpKind
		injectedErr error
		// Damage yields a dump of the readable keys. A transient error permits a complete dump later.
		isDamage, isTransient bool
	}{
		{"EIO of a read", errorfs.OpFileReadAt, syscall.EIO, true, true},
		{"EIO of an open", errorfs.OpOpen, syscall.EIO, true, true},
		{"corruption", errorfs.OpFileReadAt, base.ErrCorrupt, true, false},
		{"EMFILE", errorfs.OpOpen, syscall.EMFILE, false, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, expectedEmptyCount := newKeptReplicaFixture(t), 0
			if test.isDamage {
				expectedEmptyCount = 1
			}
			expectDumps := func(expectedCompleteCount int) {
				t.Helper()
				if emptyCount, completeCount := f.countDumps(); emptyCount != expectedEmptyCount || completeCount != expectedCompleteCount {
					t.Fatalf("%d empty and %d complete dumps, expected %d and %d", emptyCount, completeCount, expectedEmptyCount, expectedCompleteCount)
				}
			}
			for range 2 {
				if err := f.dumpReplica(test.kind, test.injectedErr); !errors.Is(err, test.injectedErr) || isDamage(err) != test.isDamage {
					t.Fatalf("error = %v, expected %v with isDamage %t", err, test.injectedErr, test.isDamage)
				}
				expectDumps(0)
			}
			expectedErr, expectedCompleteCount := test.injectedErr, 0
			if test.isTransient {
				expectedErr, expectedCompleteCount = nil, 1
			}
			if err := f.dumpReplica(test.kind, nil); !errors.Is(err, expectedErr) {
				t.Fatalf("error without the fault = %v, expected %v", err, expectedErr)
			}
			expectDumps(expectedCompleteCount)
		})
	}
}
