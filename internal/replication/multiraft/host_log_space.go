package multiraft

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/storage"
)

// updateDiskStateLocked passes the state of the disk to the Core. The space that the log has released still counts as
// used, because new writes would otherwise take it before deletions need it.
func (h *Host) updateDiskStateLocked() {
	engine := h.config.Engine
	engine.SetExtraReserveBytes(h.core.updateReleasedLogBytes())
	h.core.SetDiskFull(engine.IsNearlyFull())
	if space := engine.GetDiskSpace(); space.TotalBytes > 0 {
		h.core.SetAvailableBytes(space.GetUsableBytes(storage.UseEssential))
	}
}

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
