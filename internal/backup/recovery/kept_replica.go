package recovery

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/storage"
)

// keptState reads a kept replica. A block with a wrong checksum is lost, but one whose read fails with EIO may be intact.
type keptState struct {
	replica reversibleScanner
	// readErr is the last EIO of writeValues.
	readErr error
}

func (k *keptState) recordReadError(err error) error {
	if errors.Is(err, syscall.EIO) {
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

// writeValues writes each readable key of the slots [start, end), and sets k.readErr.
func (k *keptState) writeValues(ctx context.Context, start, end base.Slot, output io.Writer) error {
	k.readErr = nil
	lines := bufio.NewWriter(output)
	if err := scanReadableValues(ctx, k, start, end, func(key, data []byte) { writeValueLine(lines, key, data) }); err != nil {
		return err
	}
	return errors.Join(ignoreDamage(contents.DumpPendingWrites(k, k.Get, start, lines)), lines.Flush())
}

// dumpKeptReplica is a restore.KeptReplicaDumper. The name of its file has the replica id 0. After an EIO it keeps that
// file and fails, and a later call replaces the file once it has read the replica without one.
func (s *Service) dumpKeptReplica(ctx context.Context, group base.GroupID, replica storage.CheckpointReplica) error {
	s.dumps.mutex.Lock()
	defer s.dumps.mutex.Unlock()
	isFinal, hasFile := s.dumps.isKeptDumpFinal[group]
	if isFinal {
		return nil
	}
	id, state := dumpID{group: group}, &keptState{replica: replica}
	if err := s.dumps.obtainSpace(id, s.Engine); err != nil {
		return err
	}
	start, end := base.GetSlotRange(group.Shard(), s.getShardCount())
	writeLines := func(output io.Writer) error { return state.writeValues(ctx, start, end, output) }
	if hasFile {
		if err := writeLines(io.Discard); err != nil || state.readErr != nil {
			return cmp.Or(err, state.readErr)
		}
	}
	delete(s.dumps.isKeptDumpFinal, group)
	if err := s.writeDumpFile(id, writeLines); err != nil {
		return err
	}
	if s.dumps.isKeptDumpFinal == nil {
		s.dumps.isKeptDumpFinal = map[base.GroupID]bool{}
	}
	s.dumps.isKeptDumpFinal[group] = state.readErr == nil
	return state.readErr
}
