package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// announcedEntries are being logged, and prefetcher waits for their commands.
type announcedEntries struct {
	prefetcher Prefetcher
	entries    []raftpb.Entry
}

func (h *Host) announceEntriesLocked(group base.GroupID, entries []raftpb.Entry) {
	if hosted := h.replicas.get(group); hosted != nil && h.config.Engine.IsPrefetchUseful() {
		if prefetcher := hosted.tryStartPrefetch(); prefetcher != nil {
			h.announced = append(h.announced, announcedEntries{prefetcher, entries})
		}
	}
}

// prefetchEntries runs without coreMutex, because a Prefetcher may wake a thread for each group.
func prefetchEntries(announced []announcedEntries) {
	for _, next := range announced {
		task := newApplyTask(len(next.entries))
		for index := range next.entries {
			task.addEntry(&next.entries[index], nil)
		}
		next.prefetcher.Prefetch(task.yieldCommands)
	}
}
