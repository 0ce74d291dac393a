package rollback

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// restoredStateName is the file of a restoredState. It is empty or absent if the node has none.
	restoredStateName = "restored-state"
	// restoredStateLifetime is how long all nodes must be up before a restored node is an intact witness for all of them.
	restoredStateLifetime = 2 * jointStartTimeout
)

// originMethod follows a checkResponse with IsRestored.
var originMethod = transport.Method[originRequest, diskOrigin]{Name: "rollback.get_origin"}

type originRequest struct {
	// StartNumber is that of the caller's record, or nil if the caller has not read it.
	StartNumber *uint64
}

// restoredState records that a disk was found to be behind the records. It lets the node attest, also after a
// restart, that another node belongs to the same start from copies. A node that has run since then does not,
// and its record has a higher start number.
type restoredState struct {
	// StartNumber is that of the node's own record, and Sequence the end of its log, when it was found to be behind.
	StartNumber uint64 `json:"start_number"`
	Sequence    uint64 `json:"sequence"`
	IsConfirmed bool   `json:"is_confirmed"`
	// CallerStartNumbers holds the first start number that each node has sent.
	CallerStartNumbers map[base.NodeID]uint64 `json:"caller_start_numbers"`
}

// loadRestoredState ignores a damaged file, which the records replace, and one that outlasted a replacement of the log.
func (c *Checker) loadRestoredState(history History) {
	data, err := c.Directory.ReadFile(restoredStateName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("cannot read whether the disk was restored", "error", err)
	}
	if state := new(restoredState); json.Unmarshal(data, state) == nil && (state.IsConfirmed || state.Sequence == history.Durable) {
		c.restored.Store(state)
	}
}

// updateRestoredState durably replaces the state by the result of update, which must not change its argument.
// Either is nil for a node without such a state.
func (c *Checker) updateRestoredState(update func(*restoredState) *restoredState) error {
	c.restoredMutex.Lock()
	defer c.restoredMutex.Unlock()
	next := update(c.restored.Load())
	if next == c.restored.Load() {
		return nil
	}
	var data []byte
	if next != nil {
		data, _ = json.Marshal(next) // It holds only numbers and a flag.
	}
	if err := c.Directory.WriteFile(restoredStateName, data); err != nil {
		return err
	}
	c.restored.Store(next)
	return nil
}

func (c *Checker) markAsBehind(startNumber uint64, history History) error {
	return c.updateRestoredState(func(previous *restoredState) *restoredState {
		next := &restoredState{StartNumber: startNumber, Sequence: history.Durable}
		if previous != nil && previous.StartNumber == startNumber {
			next.CallerStartNumbers = previous.CallerStartNumbers
		}
		return next
	})
}

// isBehind reports whether the disk was found to be behind the records, and has not been confirmed since.
func (c *Checker) isBehind() bool {
	state := c.restored.Load()
	return state != nil && !state.IsConfirmed
}

// confirmRestoredState keeps the state only if the whole cluster may be starting from copies.
func (c *Checker) confirmRestoredState(isWholeCluster bool) error {
	return c.updateRestoredState(func(previous *restoredState) *restoredState {
		if previous == nil || !isWholeCluster {
			return nil
		}
		next := *previous
		next.IsConfirmed = true
		return &next
	})
}

func (c *Checker) handleOrigin(_ context.Context, from base.NodeID, request originRequest) (diskOrigin, error) {
	isSameStart, isBehind := false, false
	err := c.updateRestoredState(func(previous *restoredState) *restoredState {
		if isBehind = c.isBehind(); previous == nil || request.StartNumber == nil {
			return previous
		}
		if first, isKnown := previous.CallerStartNumbers[from]; isKnown {
			isSameStart = *request.StartNumber <= first
			return previous
		}
		next := *previous
		isSameStart, next.CallerStartNumbers = true, map[base.NodeID]uint64{from: *request.StartNumber}
		maps.Copy(next.CallerStartNumbers, previous.CallerStartNumbers)
		return &next
	})
	switch {
	case isBehind && isSameStart:
		return originBehind, err
	case isBehind:
		return originRolledBack, err
	case isSameStart:
		return originRestored, err
	}
	return originIntact, err
}

// askOrigin returns the origin of the witness that has sent response.
func (c *Checker) askOrigin(ctx context.Context, witness base.NodeID, response checkResponse) (diskOrigin, error) {
	switch {
	case response.IsReadingRecord:
		return originUnknown, nil
	case !response.IsRestored:
		return originIntact, nil
	}
	var request originRequest
	if recordState(c.recordState.Load()) != recordUnread {
		request.StartNumber = &c.lastRecord.startNumber
	}
	return originMethod.Call(ctx, c.transport, witness, request)
}

// ExpireRestoredState must follow CheckDisk. It returns when the node is an intact witness, or ctx ends.
func (c *Checker) ExpireRestoredState(ctx context.Context) {
	for absenceTime := time.Now(); c.restored.Load() != nil && syncutil.Sleep(ctx, time.Second) == nil; {
		if !c.Cluster.AreAllNodesUp() {
			absenceTime = time.Now()
		}
		if time.Since(absenceTime) >= restoredStateLifetime {
			_ = c.confirmRestoredState(false) // The next round repeats it.
		}
	}
}
