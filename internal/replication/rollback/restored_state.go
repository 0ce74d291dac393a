package rollback

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// restoredStateLifetime is how long all nodes must be up before a restored node is an intact witness for all of them.
const restoredStateLifetime = 2 * jointStartTimeout

// isRestoredFor reports whether this node and caller may belong to one start of the cluster from copies of all
// its disks. A caller that has sent log writes since this node's check has completed that start, so this node
// is an intact witness of its later ones.
func (c *Checker) isRestoredFor(caller base.NodeID) bool {
	if sequences := c.seenSequencesAtCheck.Load(); sequences != nil && (*c.log.Load()).GetSeenSequence(caller) > (*sequences)[caller] {
		return false
	}
	return c.Cluster.UsesRecords() && (c.IsCopy || c.getRecordState() == recordAhead) && !c.isVouchedFor.Load()
}

// ExpireRestoredState must follow CheckDisk. It returns when the node is an intact witness, or ctx ends.
func (c *Checker) ExpireRestoredState(ctx context.Context) {
	for absenceTime := time.Now(); !c.isVouchedFor.Load() && syncutil.Sleep(ctx, time.Second) == nil; {
		if !c.Cluster.AreAllNodesUp() {
			absenceTime = time.Now()
		}
		c.isVouchedFor.Store(time.Since(absenceTime) >= restoredStateLifetime)
	}
}
