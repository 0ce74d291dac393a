package recovery

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// DumpDirectoryName is the subdirectory of a data directory that has the keys of erased damaged replicas.
const DumpDirectoryName = "damaged"

// replacedDirectoryName is the one that has the keys of replicas that a restore replaced, and that the repository may lack.
const replacedDirectoryName = "replaced"

func isDamage(err error) bool { return errors.Is(err, base.ErrCorrupt) || errors.Is(err, syscall.EIO) }

func ignoreDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

// damagedState is a storage.Writer for which unreadable records are absent. Its batch is never committed.
type damagedState struct {
	*storage.Batch
	// recentKeys were written last. A scan cannot pass a damaged block, but Get finds a later version of its keys.
	recentKeys map[string]bool
	// unreadableKeys were taken as absent, so the values derived from them are wrong.
	unreadableKeys map[string]bool
}

// Get implements storage.Reader.
func (d *damagedState) Get(key []byte) ([]byte, bool, error) {
	value, isFound, err := d.Batch.Get(key)
	if isDamage(err) {
		d.unreadableKeys[string(key)] = true
	}
	return value, isFound, ignoreDamage(err)
}

// Scan implements storage.Reader.
func (d *damagedState) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return ignoreDamage(d.Batch.Scan(lower, upper, visit))
}

// Set implements storage.Writer.
func (d *damagedState) Set(key, value []byte) {
	d.recentKeys[string(key)] = true
	d.Batch.Set(key, value)
}

// addRetainedChanges adds the keys of the change log to recentKeys. It reads those after durableIndex, which
// are in memory, separately, because the log's files may be the damaged ones.
func (d *damagedState) addRetainedChanges(ctx context.Context, engine *storage.Engine, group base.GroupID, durableIndex uint64) error {
	pin, err := engine.PinChanges([]base.GroupID{group})
	if err != nil {
		return err
	}
	defer pin.Close()
	startIndex, _ := pin.GetChangeLogStart(group) // The pin has the group.
	for _, afterIndex := range [...]uint64{max(durableIndex, startIndex), startIndex} {
		changes, err := pin.OpenChanges(group, afterIndex)
		if err == nil {
			err = changes(ctx, func(change base.Record) error {
				d.recentKeys[string(change.Key)] = true
				return nil
			})
		}
		if ignoreDamage(err) != nil && !errors.Is(err, storage.ErrChangeLogGap) {
			return err
		}
	}
	return nil
}

// writeValues writes each readable key of the slots [start, end) once, in no particular order.
func (d *damagedState) writeValues(ctx context.Context, start, end base.Slot, lines *bufio.Writer) error {
	for _, key := range slices.Sorted(maps.Keys(d.recentKeys)) {
		data, isFound, err := d.Get([]byte(key))
		if err != nil {
			return err
		}
		if isFound && !d.unreadableKeys[key] {
			writeValueLine(lines, []byte(key), data)
		}
	}
	err := scanReadableValues(ctx, d.Batch, start, end, func(key, data []byte) {
		if !d.recentKeys[string(key)] {
			writeValueLine(lines, key, data)
		}
	})
	if err != nil {
		return err
	}
	return errors.Join(ignoreDamage(contents.DumpPendingWrites(d, d.Get, start, lines)), lines.Flush())
}

func writeValueLine(lines *bufio.Writer, recordKey, data []byte) {
	_, kind, key, err := record.ParseKey(recordKey)
	if err != nil || kind != record.KindValue {
		return
	}
	if value, err := record.DecodeValue(data); err == nil {
		entry := contents.Entry{Key: key, Value: value.Data, ExpiresAtMillis: value.ExpiresAtMillis}
		_, _ = lines.Write(append(entry.AppendJSON(lines.AvailableBuffer()), '\n')) // Flush returns the error.
	}
}

type reversibleScanner interface {
	record.Scanner
	ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error
}

// scanReadableValues visits the values of each of the slots [start, end) up to its first damaged block and after its last one.
func scanReadableValues(ctx context.Context, records reversibleScanner, start, end base.Slot, visitValue func(key, data []byte)) error {
	for slot := start; slot < end; slot++ {
		lower, upper := record.AppendKey(nil, slot, record.KindValue, nil), record.AppendKey(nil, slot, record.KindValue+1, nil)
		nextKey := slices.Clone(lower)
		visit := func(key, data []byte) bool {
			nextKey = append(append(nextKey[:0], key...), 0)
			visitValue(key, data)
			return true
		}
		err := records.Scan(lower, upper, visit)
		if isDamage(err) {
			err = records.ScanReverse(slices.Clone(nextKey), upper, visit)
		}
		if err := cmp.Or(ignoreDamage(err), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// openDamagedState returns the state of the halted replica of task after the entries of task.
func (s *Service) openDamagedState(ctx context.Context, task *multiraft.ApplyTask) (*damagedState, error) {
	group := task.Group
	stored, err := s.Engine.OpenGroup(group)
	if err != nil {
		return nil, err
	}
	state := &damagedState{Batch: stored.NewBatch(), recentKeys: map[string]bool{}, unreadableKeys: map[string]bool{}}
	machine, err := kv.OpenMachine(group, s.getShardCount(), state)
	if err == nil {
		err = task.Execute(machine, state)
	}
	if isDamage(err) {
		s.Logger.Error("cannot apply the whole log of a damaged replica", "group", group.String(), "error", err)
	}
	return state, cmp.Or(ignoreDamage(err), state.addRetainedChanges(ctx, s.Engine, group, stored.GetDurableIndex()))
}

// dumpReplica is a cluster.ReplicaDumper.
func (s *Service) dumpReplica(ctx context.Context, group base.GroupID, replica base.ReplicaID) error {
	s.dumps.mutex.Lock()
	defer s.dumps.mutex.Unlock()
	if err := s.dumps.obtainSpace(dumpID{group, replica}, s.Engine); err != nil {
		return err
	}
	return s.Host.HaltReplica(group, func(task *multiraft.ApplyTask) error { return s.dumpHaltedReplica(ctx, task, replica) })
}

func (s *Service) dumpHaltedReplica(ctx context.Context, task *multiraft.ApplyTask, replica base.ReplicaID) error {
	group := task.Group
	state, err := s.openDamagedState(ctx, task)
	if err != nil {
		return err
	}
	start, end := base.GetSlotRange(group.Shard(), s.getShardCount())
	path, err := s.writeDumpFile(dumpID{group, replica}, func(output io.Writer) error { return state.writeValues(ctx, start, end, bufio.NewWriter(output)) })
	if err == nil {
		s.Logger.Warn("saved the readable keys of a replica before discarding it, because it may have writes that the cluster lacks", "group", group.String(), "path", path)
	}
	return err
}

// writeDumpFile durably stores the output of writeLines, which it calls several times. The caller holds s.dumps.mutex.
func (s *Service) writeDumpFile(id dumpID, writeLines func(io.Writer) error) (path string, err error) {
	group, replica := id.group, id.replica
	writeDump, extension, err := s.dumps.selectEncoding(id, s.Engine.MeasureDiskSpace(), s.getShardCount(), writeLines)
	if err := cmp.Or(err, s.dumps.obtainSpace(id, s.Engine)); err != nil {
		return "", err
	}
	directory := filepath.Join(s.DataDirectory, DumpDirectoryName)
	if !s.Member.GetTopology().HasGroup(group) {
		directory = filepath.Join(s.DataDirectory, replacedDirectoryName)
	}
	if err := s.FileSystem.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	path = filepath.Join(directory, fmt.Sprintf("shard-%d-%d-%x%s", group.Shard(), group.Generation(), uint64(replica), extension))
	file, err := s.FileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	err = errors.Join(writeDump(file), durable.SyncAndClose(file, nil),
		durable.SyncAndClose(s.FileSystem.OpenDir(directory)), durable.SyncAndClose(s.FileSystem.OpenDir(s.DataDirectory)))
	if err != nil {
		return "", errors.Join(err, s.FileSystem.Remove(path))
	}
	return path, nil
}
