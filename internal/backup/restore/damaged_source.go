package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

func isUnreadable(err error) bool {
	return errors.Is(err, base.ErrCorrupt) || errors.Is(err, storage.ErrUnreadable)
}

// findDamage reads the replica of group in request.Pin, and returns only an error for which isUnreadable is true.
func findDamage(ctx context.Context, request export.Request, group base.GroupID) error {
	err := request.Pin.GetReader(group).Scan(nil, nil, func(_, _ []byte) bool {
		request.OnProgress(0)
		return ctx.Err() == nil
	})
	if isUnreadable(err) {
		return err
	}
	return nil
}

// haltDamagedSoleReplicas halts each leader in sources that is damaged and is the only voter of its shard, and returns an error that
// names them. No peer takes over from such a leader, so it would fail every salvage copy. The next restore counts a halted one as lost, and dumps it.
func (s engineStorage) haltDamagedSoleReplicas(ctx context.Context, request export.Request, sources []ReplicaState) (err error) {
	for _, source := range sources {
		group := base.NewGroupID(request.Generation, source.Shard)
		if status, _ := s.Host.GetStatus(group); !source.IsLeader || len(status.Voters) != 1 || !s.hasDamage(ctx, request, group) {
			continue
		}
		err = errors.Join(err, s.Host.HaltReplica(group, func(*multiraft.HaltedLog) error { return nil }),
			fmt.Errorf("the only replica of shard %d is damaged and has stopped; run the restore again", source.Shard))
	}
	return err
}

// hasDamage pins group again, because an export releases each pin that it has read.
func (s engineStorage) hasDamage(ctx context.Context, request export.Request, group base.GroupID) bool {
	var err error
	if request.Pin, err = s.Engine.Pin([]base.GroupID{group}); err != nil {
		return isUnreadable(err)
	}
	defer request.Pin.Close()
	return findDamage(ctx, request, group) != nil
}
