package kv

import (
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// ErrRedoPending refuses a request for a shard for which Config.IsRedoPending holds.
var ErrRedoPending = fmt.Errorf("`shard recover`, or a start from copies of the disks, is completing the transactions of a shard: %w", multiraft.ErrNotProposed)

// ErrStartCheckPending refuses a request for a shard whose replicas have all restarted, until a checksum round or its timeout.
var ErrStartCheckPending = fmt.Errorf("all replicas of a shard have restarted, so it awaits the transaction checksum: %w", multiraft.ErrNotProposed)

func (s *Service) isRedoPending(group base.GroupID) bool {
	return s.config.IsRedoPending != nil && s.config.IsRedoPending(group)
}

// ErrPartialTransactions refuses a request for a recovered or copied shard while the transaction checksum is not zero.
var ErrPartialTransactions = fmt.Errorf("`shard recover`, or a start from copies of the disks, has left partial transactions, so a shard awaits a restore or `shard recover --accept-partial`: %w", multiraft.ErrNotProposed)

func (s *Service) checkClientAccess(group base.GroupID) error {
	if s.config.CheckClientAccess == nil {
		return nil
	}
	return s.config.CheckClientAccess(group)
}
