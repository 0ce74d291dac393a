package multiraft

import (
	"context"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// WaitUntilApplied returns once the local replica of group has applied each entry that it knew to be committed at the
// call. After a restart, that includes the replay of its log. A halted replica gets one more try. It returns nil for a
// replica that is absent or stays halted.
func (h *Host) WaitUntilApplied(ctx context.Context, group base.GroupID) error {
	if err := h.waitUntilAppliedOrHalted(ctx, group); err != nil {
		return err
	}
	if err := h.resumeReplica(group); err != nil {
		return err
	}
	return h.waitUntilAppliedOrHalted(ctx, group)
}

func (h *Host) waitUntilAppliedOrHalted(ctx context.Context, group base.GroupID) error {
	hosted := h.replicas.get(group)
	for commitIndex := h.getApplicableIndex(group); hosted != nil; {
		appliedIndex := max(hosted.storage.GetApplied().Index, bootstrapIndex)
		if appliedIndex >= min(commitIndex, h.getApplicableIndex(group)) {
			break
		}
		if h.lifetime.Err() != nil {
			return ErrStopped
		}
		if err := syncutil.Sleep(ctx, tickInterval); err != nil {
			return fmt.Errorf("the replica of %v has applied index %d, expected %d: %w", group, appliedIndex, commitIndex, err)
		}
	}
	return nil
}

// getApplicableIndex returns the commit index of the local replica of group, or 0 if that applies no entry.
func (h *Host) getApplicableIndex(group base.GroupID) uint64 {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	if r := h.core.replicas[group]; r != nil && !r.isHalted {
		return r.hardState.Commit
	}
	return 0
}
