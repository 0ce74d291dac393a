package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// dumpKeptReplica is a restore.KeptReplicaDumper. The name of its file has the replica id 0. After any damage it keeps that
// file and fails. After an EIO, a later call adds a file once it has read the replica without one.
func (s *Service) dumpKeptReplica(ctx context.Context, group base.GroupID, replica storage.CheckpointReplica) error {
	s.dumps.mutex.Lock()
	defer s.dumps.mutex.Unlock()
	previousErr, hasFile := s.dumps.keptDumpErrors[group]
	if hasFile && !errors.Is(previousErr, syscall.EIO) {
		return previousErr
	}
	id := dumpID{group: group}
	if err := s.dumps.obtainSpace(id, s.Engine); err != nil {
		return err
	}
	start, _ := base.GetSlotRange(group.Shard(), s.getShardCount())
	var readErr error
	writeLines := func(output io.Writer) error {
		return replica.Salvage(func(reader *storage.SalvageReader) error {
			err := (&damagedState{reader: reader}).writeValues(ctx, start, output)
			readErr = reader.Damage
			return err
		})
	}
	if hasFile {
		if err := writeLines(io.Discard); err != nil || errors.Is(readErr, syscall.EIO) {
			return cmp.Or(err, readErr)
		}
	}
	delete(s.dumps.keptDumpErrors, group)
	path, err := s.writeDumpFile(id, writeLines)
	if err != nil {
		return err
	}
	if readErr == nil {
		s.Logger.Warn("saved the keys of a kept replica, because it may have writes that the salvage copy lacks", "group", group.String(), "path", path)
	} else {
		err = fmt.Errorf("the dump %s lacks the keys of damaged blocks, so the kept files stay: %w", path, readErr)
		s.Logger.Error("saved only a part of a kept replica", "group", group.String(), "error", err.Error())
	}
	if s.dumps.keptDumpErrors == nil {
		s.dumps.keptDumpErrors = map[base.GroupID]error{}
	}
	s.dumps.keptDumpErrors[group] = err
	return err
}
