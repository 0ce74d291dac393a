package recovery

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/storage"
)

// keptState reads a kept replica. A damaged block hides the intact blocks of other tables in its key range from a scan.
type keptState struct {
	replica reversibleScanner
	// readErr is the damage that writeValues has met. EIO takes precedence, because it may be transient.
	readErr error
}

func (k *keptState) recordReadError(err error) error {
	if isDamage(err) && !errors.Is(k.readErr, syscall.EIO) {
		k.readErr = err
	}
	return err
}

// Get implements record.Scanner.
func (k *keptState) Get(key []byte) ([]byte, bool, error) {
	value, isFound, err := k.replica.Get(key)
	return value, isFound, ignoreDamage(k.recordReadError(err))
}

// Scan implements record.Scanner.
func (k *keptState) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return k.recordReadError(k.replica.Scan(lower, upper, visit))
}

// ScanReverse implements reversibleScanner.
func (k *keptState) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return k.recordReadError(k.replica.ScanReverse(lower, upper, visit))
}

// writeValues writes the keys that scanReadableValues finds in the slots [start, end), and sets k.readErr.
func (k *keptState) writeValues(ctx context.Context, start, end base.Slot, output io.Writer) error {
	k.readErr = nil
	lines := bufio.NewWriter(output)
	if err := scanReadableValues(ctx, k, start, end, func(key, data []byte) { writeValueLine(lines, key, data) }); err != nil {
		return err
	}
	return errors.Join(ignoreDamage(k.recordReadError(contents.DumpPendingWrites(k, k.Get, start, lines))), lines.Flush())
}

// dumpKeptReplica is a restore.KeptReplicaDumper. The name of its file has the replica id 0. After any damage it keeps that
// file and fails. After an EIO, a later call replaces the file once it has read the replica without one.
func (s *Service) dumpKeptReplica(ctx context.Context, group base.GroupID, replica storage.CheckpointReplica) error {
	s.dumps.mutex.Lock()
	defer s.dumps.mutex.Unlock()
	previousErr, hasFile := s.dumps.keptDumpErrors[group]
	if hasFile && !errors.Is(previousErr, syscall.EIO) {
		return previousErr
	}
	id, state := dumpID{group: group}, &keptState{replica: replica}
	if err := s.dumps.obtainSpace(id, s.Engine); err != nil {
		return err
	}
	start, end := base.GetSlotRange(group.Shard(), s.getShardCount())
	writeLines := func(output io.Writer) error { return state.writeValues(ctx, start, end, output) }
	if hasFile {
		if err := writeLines(io.Discard); err != nil || errors.Is(state.readErr, syscall.EIO) {
			return cmp.Or(err, state.readErr)
		}
	}
	delete(s.dumps.keptDumpErrors, group)
	path, err := s.writeDumpFile(id, writeLines)
	if err != nil {
		return err
	}
	if state.readErr == nil {
		s.Logger.Warn("saved the keys of a kept replica, because it may have writes that the salvage copy lacks", "group", group.String(), "path", path)
	} else {
		err = fmt.Errorf("the dump %s met damage and can lack intact keys, so the kept files stay: %w", path, state.readErr)
		s.Logger.Error("saved only a part of a kept replica", "group", group.String(), "error", err.Error())
	}
	if s.dumps.keptDumpErrors == nil {
		s.dumps.keptDumpErrors = map[base.GroupID]error{}
	}
	s.dumps.keptDumpErrors[group] = err
	return err
}
