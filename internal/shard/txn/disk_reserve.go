package txn

import (
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// maxReserveBytes bounds the commands of deleting transactions that a shard logs while a disk is nearly
// full. Unlike a plain deletion, each of them stores an id.
const maxReserveBytes = 256 << 10

// diskReserves describes the shards that have not accepted an ordinary batch since their last deleting
// or refused one.
type diskReserves map[base.GroupID]diskReserve

type diskReserve struct {
	usedBytes int
	// isDiskFull keeps deleting transactions out of the batches of others.
	isDiskFull bool
}

// tryUse reports whether proposed may pass a nearly full disk, and if so charges it.
func (r diskReserves) tryUse(proposed *batch) bool {
	reserve := r[proposed.group]
	reserve.usedBytes += len(proposed.command) - proposed.finishingBytes
	if proposed.needsDiskSpace || reserve.usedBytes > maxReserveBytes {
		return false
	}
	r[proposed.group] = reserve
	return true
}

// noteResult records the result of a batch that a nearly full disk refuses.
func (r diskReserves) noteResult(group base.GroupID, err error) {
	if err == nil {
		delete(r, group)
	} else if errors.Is(err, multiraft.ErrDiskFull) {
		r[group] = diskReserve{usedBytes: r[group].usedBytes, isDiskFull: true}
	}
}
