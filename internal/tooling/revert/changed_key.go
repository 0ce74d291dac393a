package revert

import (
	"bytes"
	"math/big"

	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// liveState says which cut a key of the live cluster agrees with.
type liveState int

const (
	stateConflict liveState = iota
	// stateGood is the value and the expiry time of Options.From.
	stateGood
	// stateBad is the value and the expiry time of Options.To.
	stateBad
	// stateRevertedEarlier is a write that followed the revert of the key by an earlier run, without Options.Overwrites.
	stateRevertedEarlier
)

// changedKey is a key that differs between the two cuts. A nil value means that the key is absent.
type changedKey struct {
	name     []byte
	from, to *record.Value
	// classifyKeys sets live, whose expiry time is an estimate, state, and isFromExpired.
	live          *record.Value
	state         liveState
	isFromExpired bool
	isFinished    bool
	// wasReverted is set if an earlier run with the same cuts has reverted the key.
	wasReverted bool
	// tryNumber and markerNumber are those of the key's first unused ids of each kind.
	tryNumber, markerNumber int
	// ownMarkers has a bit for the number of each marker that this run has written.
	ownMarkers uint
	// hasTimeMarker is set if readTimeMarkers has found one, and hasOwnTimeMarkers once this run has written its own.
	hasTimeMarker, hasOwnTimeMarkers bool
	// refusalCount counts the transactions with this key in which a guard has failed, or whose id another run has used.
	refusalCount int
}

func newChangedKey(change *contents.Change) *changedKey {
	return &changedKey{name: bytes.Clone(change.Name), from: cloneValue(change.Before), to: cloneValue(change.After)}
}

func cloneValue(state contents.RecordState) *record.Value {
	if !state.Exists() {
		return nil
	}
	return &record.Value{Data: bytes.Clone(state.Value.Data), ExpiresAtMillis: state.Value.ExpiresAtMillis}
}

func (k *changedKey) addNetChange(total *big.Int) {
	var term big.Int
	if k.from != nil && !k.isFromExpired && contents.ParseInteger(&term, k.from.Data) {
		total.Add(total, &term)
	}
	if k.live != nil && contents.ParseInteger(&term, k.live.Data) {
		total.Sub(total, &term)
	}
}

// appendOperations appends the TXN operations that revert the key, unless it has changed since classifyKeys.
func (k *changedKey) appendOperations(arguments []any, hasExpiryGuards bool) []any {
	if k.live == nil {
		arguments = append(arguments, "ifabsent", k.name)
	} else {
		arguments = append(arguments, "ifeq", k.name, k.live.Data)
	}
	// Only a cut gives an exact expiry time.
	switch {
	case k.live == nil || !hasExpiryGuards:
	case k.state == stateBad:
		arguments = append(arguments, "ifexpiresat", k.name, k.to.ExpiresAtMillis)
	case k.live.ExpiresAtMillis == 0:
		arguments = append(arguments, "ifexpiresat", k.name, 0)
	}
	if k.from == nil {
		return append(arguments, "del", k.name)
	}
	arguments = append(arguments, "set", k.name, k.from.Data)
	if k.from.ExpiresAtMillis != 0 {
		arguments = append(arguments, "pexpireat", k.name, k.from.ExpiresAtMillis)
	}
	return arguments
}
