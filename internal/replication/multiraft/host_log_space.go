package multiraft

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// releaseLogSpace gives a nearly full disk the space of truncated segments, which flushes and compactions need.
func (h *Host) releaseLogSpace() {
	for syncutil.Sleep(h.lifetime, time.Second) == nil {
		if !h.config.Engine.IsNearlyFull() {
			continue
		}
		if err := h.log.RemoveSpares(); err != nil {
			h.config.Logger.Warn("a spare file of the Raft log was not deleted", "error", err)
		}
	}
}
