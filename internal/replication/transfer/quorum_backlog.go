package transfer

import (
	"maps"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// quorumBacklog has the estimated sizes of the states that this node has requested for a quorum, and not accepted yet.
// A request counts for shortageTimeout. The zero value is empty, and is safe for concurrent use.
type quorumBacklog struct {
	mutex  sync.Mutex
	states map[base.GroupID]requestedState
}

type requestedState struct {
	byteCount   int64
	requestTime time.Time
}

func (b *quorumBacklog) addState(group base.GroupID, byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.states == nil {
		b.states = map[base.GroupID]requestedState{}
	}
	b.states[group] = requestedState{byteCount, time.Now()}
}

func (b *quorumBacklog) removeState(group base.GroupID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.states, group)
}

// sumOtherBytes returns the size of the states of all groups except excluded.
func (b *quorumBacklog) sumOtherBytes(excluded base.GroupID) (byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.states, func(_ base.GroupID, state requestedState) bool {
		return time.Since(state.requestTime) > shortageTimeout
	})
	for group, state := range b.states {
		if group != excluded {
			byteCount += state.byteCount
		}
	}
	return byteCount
}
