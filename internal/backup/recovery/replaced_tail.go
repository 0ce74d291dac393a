package recovery

import (
	"context"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// SaveReplacedTails dumps each replica whose last log entries a rolled-back majority has replaced, with those entries
// applied. It must be called before the host starts, which discards them.
func (s *Service) SaveReplacedTails(ctx context.Context) error {
	s.dumps.mutex.Lock()
	defer s.dumps.mutex.Unlock()
	for _, group := range s.Member.ListReplacedTails() {
		s.Logger.Error("a majority with rolled-back disks has replaced the last writes of a replica, which may have been acknowledged", "group", group.String())
		task, err := s.Host.LoadLoggedEntries(group)
		if err == nil {
			// The replica continues, and may be dumped again, so the log sequence replaces its id in the file name.
			err = s.dumpHaltedReplica(ctx, &multiraft.HaltedLog{ApplyTask: *task}, base.ReplicaID(s.Host.GetLogSequence()))
		}
		if err != nil {
			return fmt.Errorf("save the replaced writes of %v: %w", group, err)
		}
	}
	return nil
}
