package node

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// Dump writes the keys of the stopped node in dataDirectory to output, in the format of
// contents.Snapshot.Dump. It opens no socket, and leaves the directory usable. A process of root
// continues as the directory's owner.
func Dump(ctx context.Context, dataDirectory string, output io.Writer) (err error) {
	if err := datadir.SwitchToOwner(dataDirectory); err != nil {
		return err
	}
	if reader, err := storage.OpenLinkedTables(vfs.Default, dataDirectory); err == nil {
		return dumpLinkedTables(ctx, reader, output)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	directory, identity, err := datadir.LockForReading(dataDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = directory.Close() }()
	// Opening the log would erase the evidence of a copy.
	if _, err := rollback.CheckOrigin(directory); err != nil {
		return err
	}
	cached, self, err := system.ReadCachedTopology(directory, identity)
	if cached == nil {
		return cmp.Or(err, system.ErrNotInitialized)
	}
	n := &Node{Config: Config{MemoryBytes: DefaultMemoryBytes}, Environment: NewSystemEnvironment(), Budget: newBudget(DefaultMemoryBytes), Logger: slog.Default(), Directory: directory}
	defer n.stop()
	if err := n.openEngine(); err != nil {
		return err
	}
	store := kv.NewService(kv.Config{Engine: n.Engine, GetShardCount: cached.GetShardCount})
	host, err := multiraft.Open(multiraft.Config{
		Node: self, LogDirectory: directory.GetLogPath(), Engine: n.Engine, MemoryBytes: DefaultMemoryBytes, Logger: n.Logger,
		OpenStateMachine: func(group base.GroupID, reader storage.Reader) (multiraft.StateMachine, error) {
			if group == base.SystemGroup {
				return nil, nil //nolint:nilnil // The group is never applied.
			}
			return store.OpenStateMachine(group, reader)
		},
	})
	if err != nil {
		return err
	}
	n.closeOnStop("replication", host.Close)
	lines := bufio.NewWriter(output)
	replicas := slices.DeleteFunc(host.ListReplicas(), func(replica multiraft.ReplicaStatus) bool { return replica.Group == base.SystemGroup })
	for _, replica := range replicas {
		// The cached topology can name a generation that the node has never stored.
		if err == nil && replica.Group.Generation() == replicas[len(replicas)-1].Group.Generation() {
			err = host.ViewLoggedState(replica.Group, func(reader storage.Reader) error {
				startSlot, _ := base.GetSlotRange(replica.Group.Shard(), cached.GetShardCount())
				return errors.Join(writeValues(ctx, reader, lines), contents.DumpPendingWrites(reader, reader.Get, startSlot, lines))
			})
		}
	}
	return errors.Join(err, lines.Flush())
}

// dumpLinkedTables marks each line as uncertain, because the tables lack the writes since their last flush.
func dumpLinkedTables(ctx context.Context, reader *storage.SalvageReader, output io.Writer) error {
	lines := bufio.NewWriter(output)
	err := reader.Scan(nil, nil, nil, func(key, data []byte, _ bool) bool {
		contents.WriteSalvagedValue(lines, key, data, true)
		return ctx.Err() == nil
	})
	return errors.Join(err, ctx.Err(), lines.Flush())
}

func writeValues(ctx context.Context, reader storage.Reader, lines *bufio.Writer) (err error) {
	scanErr := reader.Scan(nil, nil, func(recordKey, data []byte) bool {
		_, kind, key, keyErr := record.ParseKey(recordKey)
		if err = cmp.Or(keyErr, ctx.Err()); err != nil || kind != record.KindValue {
			return err == nil
		}
		var value record.Value
		if value, err = record.DecodeValue(data); err == nil {
			entry := contents.Entry{Key: key, Value: value.Data, ExpiresAtMillis: value.ExpiresAtMillis}
			_, err = lines.Write(append(entry.AppendJSON(lines.AvailableBuffer()), '\n'))
		}
		return err == nil
	})
	return errors.Join(scanErr, err)
}
