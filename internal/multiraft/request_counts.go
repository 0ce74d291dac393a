package multiraft

import "github.com/lirawell/stillpoint/internal/base"

// TakeRequestCounts returns, for each group that this node leads, the number of proposals and
// confirmations since the previous call.
func (h *Host) TakeRequestCounts() map[base.GroupID]uint64 {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	counts := make(map[base.GroupID]uint64)
	for _, r := range h.core.ordered {
		if r.isLeader() {
			counts[r.group] = r.requestCount
		}
		r.requestCount = 0
	}
	return counts
}
