package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// announcedEntries are being logged.
type announcedEntries struct {
	group   base.GroupID
	entries []raftpb.Entry
}

// takeAnnouncedLocked returns the entries of the last Flush, or nil if reads rarely miss memory.
func (h *Host) takeAnnouncedLocked() (announced []announcedEntries) {
	if len(h.announced) > 0 && h.config.Engine.IsPrefetchUseful() {
		announced = slices.Clone(h.announced)
	}
	clear(h.announced)
	h.announced = h.announced[:0]
	return announced
}

// prefetchEntries runs without coreMutex, because a Prefetcher may wake a thread for each group.
func (h *Host) prefetchEntries(announced []announcedEntries) {
	for _, next := range announced {
		if hosted := h.replicas.get(next.group); hosted != nil {
			var task ApplyTask
			for index := range next.entries {
				task.addEntry(&next.entries[index], nil)
			}
			hosted.prefetchCommands(&task)
		}
	}
}
