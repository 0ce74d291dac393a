package multiraft

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// readRetryInterval is also the least time that a repair has to begin.
const readRetryInterval = 5 * time.Second

// watchReadErrors stops the host if a replica that no peer repairs was halted by a read error that has passed.
// The next start then continues its intact state. A replica that still runs needs no restart.
func (h *Host) watchReadErrors() {
	var previous []base.GroupID
	for syncutil.Sleep(h.lifetime, readRetryInterval) == nil {
		for _, hosted := range h.replicas.listReplicas() {
			if hosted.status.Load().IsDamaged {
				h.clearTransientDamage(hosted)
			}
		}
		waiting := h.listUnrepairedGroups()
		for _, group := range waiting {
			if hosted := h.replicas.get(group); hosted != nil && slices.Contains(previous, group) && hosted.storage.IsReadableAgain() {
				h.fail(fmt.Errorf("the disk can read the files of %s again, and a restart resumes that replica", group))
			}
		}
		previous = waiting
	}
}

// clearTransientDamage ends the damage of a replica whose read errors have passed, unless it was halted.
func (h *Host) clearTransientDamage(hosted *hostedReplica) {
	defer h.replicas.lockLifecycle(hosted.group)()
	var r *replica
	h.run(func(core *Core) {
		if found := core.replicas[hosted.group]; found != nil && found.id == hosted.id && !found.isHalted {
			r = found
		}
	})
	if r == nil || !hosted.storage.ClearTransientDamage() {
		return
	}
	h.config.Logger.Info("the files of a damaged replica are readable again", "group", hosted.group)
	h.run(func(*Core) { r.receiver.clearDamage() })
	// A report that arrived meanwhile may have been taken for the old damage.
	if cause := hosted.storage.GetDamage(); cause != nil {
		h.ReportDamage(hosted.group, cause)
	}
}

// listUnrepairedGroups returns the halted replicas that are receiving no state.
func (h *Host) listUnrepairedGroups() (groups []base.GroupID) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	for _, r := range h.core.ordered {
		if r.isHalted && !r.receiver.isReceiving {
			groups = append(groups, r.group)
		}
	}
	return groups
}
