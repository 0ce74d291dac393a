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
// The next start then continues its intact state.
func (h *Host) watchReadErrors() {
	var previous []base.GroupID
	for syncutil.Sleep(h.lifetime, readRetryInterval) == nil {
		waiting := h.listUnrepairedGroups()
		for _, group := range waiting {
			if hosted := h.replicas.get(group); hosted != nil && slices.Contains(previous, group) && hosted.storage.IsReadableAgain() {
				h.fail(fmt.Errorf("the disk can read the files of %s again, and a restart resumes that replica", group))
			}
		}
		previous = waiting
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
