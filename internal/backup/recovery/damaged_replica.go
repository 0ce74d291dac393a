package recovery

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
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

// dumpReplica is a cluster.ReplicaDumper.
func (s *Service) dumpReplica(ctx context.Context, group base.GroupID, replica base.ReplicaID) error {
	s.dumps.mutex.Lock()
	defer s.dumps.mutex.Unlock()
	if err := s.dumps.obtainSpace(dumpID{group, replica}, s.Engine); err != nil {
		return err
	}
	return s.Host.HaltReplica(group, func(task *multiraft.HaltedLog) error { return s.dumpHaltedReplica(ctx, task, replica) })
}

// dumpHaltedReplica saves the keys of the replica of task. If it meets damage, it also links the replica's tables, because a
// read that has failed may succeed later.
func (s *Service) dumpHaltedReplica(ctx context.Context, task *multiraft.HaltedLog, replica base.ReplicaID) error {
	group := task.Group
	stored, err := s.Engine.OpenGroup(group)
	if err != nil {
		return err
	}
	return stored.Salvage(func(reader *storage.SalvageReader) error {
		state := &damagedState{
			Batch: stored.NewBatch(), reader: reader, hasLogGap: task.HasGap, isUncertain: task.HasGap || stored.IsDescriptorLost(),
			writtenKeys: map[string]bool{}, uncertainKeys: map[string]bool{},
		}
		if err := s.replayLog(&task.ApplyTask, state); err != nil {
			return err
		}
		start, _ := base.GetSlotRange(group.Shard(), s.getShardCount())
		path, err := s.writeDumpFile(dumpID{group, replica}, func(output io.Writer) error { return state.writeValues(ctx, start, output) })
		if err != nil {
			return err
		}
		if reader.Damage != nil {
			name, _, _ := strings.Cut(filepath.Base(path), ".")
			directory := filepath.Join(filepath.Dir(path), "tables-of-"+name)
			if err := reader.LinkTables(directory); err != nil {
				return err
			}
			s.Logger.Error("the dump of a replica has met damage, so its tables stay", "group", group.String(), "path", directory, "error", reader.Damage.Error())
		}
		s.Logger.Warn("saved the readable keys of a replica before discarding it, because it may have writes that the cluster lacks", "group", group.String(), "path", path)
		return nil
	})
}
