package transfer

import (
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxPacedChainLength transfers of a chain are paced. At a rate below that of the writes, the chain would never end.
const maxPacedChainLength = 2

// chainTracker finds the replicas that need one transfer after another, because the log is truncated during each.
type chainTracker struct {
	mutex  sync.Mutex
	chains map[chainKey]chain
}

// chainKey names a receiving replica. receiver is 0 for a local one.
type chainKey struct {
	group    base.GroupID
	receiver base.NodeID
}

type chain struct {
	lastIndex uint64
	length    int
}

// adjustPacing records that stream carries the changes from afterIndex to lastIndex, and ends its pacing if its chain is long.
func (t *chainTracker) adjustPacing(stream *Stream, key chainKey, afterIndex, lastIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := chain{lastIndex, 1}
	if previous := t.chains[key]; previous.lastIndex == afterIndex {
		next.length += previous.length
	}
	t.chains[key] = next
	if next.length > maxPacedChainLength {
		stream.isPaced = func() bool { return false }
	}
}
