package rollback

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// While a cluster starts from copies of all its disks, a node that has passed its check may restart. It must
// not then answer as an intact witness, for which the nodes that are still waiting would need an operator.
const (
	restoreMarkerName = "restored"
	// restoreMarkerLifetime is how long all nodes must be up for the marker to expire.
	restoreMarkerLifetime = 2 * jointStartTimeout
)

func (c *Checker) isRestored() bool {
	return c.Cluster.UsesRecords() && (c.IsCopy || c.getRecordState() == recordAhead || c.hasRestoreMarker.Load()) && !c.isVouchedFor.Load()
}

func (c *Checker) loadRestoreMarker() {
	data, _ := c.Directory.ReadFile(restoreMarkerName) // The loss of the marker can only make other nodes wait.
	c.hasRestoreMarker.Store(len(data) > 0)
}

func (c *Checker) saveRestoreMarker(isRestored bool) error {
	if c.hasRestoreMarker.Swap(isRestored) == isRestored {
		return nil
	}
	var data []byte
	if isRestored {
		data = []byte("1")
	}
	return c.Directory.WriteFile(restoreMarkerName, data)
}

// ExpireRestoreMarker must follow CheckDisk. It returns when there is no marker, or ctx ends.
func (c *Checker) ExpireRestoreMarker(ctx context.Context) {
	for absenceTime := time.Now(); c.hasRestoreMarker.Load() && syncutil.Sleep(ctx, time.Second) == nil; {
		if !c.Cluster.AreAllNodesUp() {
			absenceTime = time.Now()
		}
		if err := c.saveRestoreMarker(time.Since(absenceTime) < restoreMarkerLifetime); err != nil {
			c.Logger.Warn("cannot clear the restore marker", "error", err)
		}
	}
}
