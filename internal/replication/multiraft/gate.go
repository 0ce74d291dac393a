package multiraft

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

// Errors of Host.Hold.
var (
	ErrAlreadyHeld = errors.New("the apply gate is already closed")
	ErrHoldBroken  = errors.New("the hold ended before the running apply batches did")
)

// gate separates apply batches from holds. Only the in-memory commit of a batch runs inside it, so
// closing it waits for no I/O.
type gate struct {
	mutex   sync.Mutex
	changed sync.Cond
	hold    *Hold
	// commitCount is the number of batches that are being committed.
	commitCount int
	// releaseTime is nil before the first hold, and points to the zero time during a hold.
	releaseTime atomic.Pointer[time.Time]
	// holdCount is the number of the last hold. It changes only when no batch is being committed.
	holdCount atomic.Uint64
	// pacer is told of each hold, so that it does not take the delay for overload.
	pacer *pace.Pacer
}

// Hold keeps the apply gate closed: no shard's applied state changes while it is unbroken.
type Hold struct {
	gate   *gate
	timer  *time.Timer
	number uint64
}

func newGate() *gate {
	g := &gate{}
	g.changed.L = &g.mutex
	return g
}

func (g *gate) enter() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.hold != nil {
		g.changed.Wait()
	}
	g.commitCount++
}

func (g *gate) exit() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.commitCount--
	if g.commitCount == 0 && g.hold != nil {
		g.changed.Broadcast()
	}
}

func (g *gate) close(timeout, gracePeriod time.Duration) (*Hold, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hold != nil {
		return nil, ErrAlreadyHeld
	}
	hold := &Hold{gate: g}
	g.releaseTime.Store(&time.Time{})
	g.pacer.SetGateClosed(true)
	g.hold, hold.timer = hold, time.AfterFunc(timeout, func() { time.AfterFunc(gracePeriod, hold.Release) })
	for g.commitCount > 0 && g.hold == hold {
		g.changed.Wait()
	}
	if g.hold != hold {
		return nil, ErrHoldBroken
	}
	hold.number = g.holdCount.Add(1)
	return hold, nil
}

// breakHold ends the current hold, if any.
func (g *gate) breakHold() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.openLocked()
}

func (g *gate) openLocked() {
	if g.hold != nil {
		g.hold.timer.Stop()
		g.hold = nil
		g.pacer.SetGateClosed(false)
		g.releaseTime.Store(new(time.Now()))
		g.changed.Broadcast()
	}
}

func (g *gate) getLastHoldTime() time.Time {
	switch releaseTime := g.releaseTime.Load(); {
	case releaseTime == nil:
		return time.Time{}
	case releaseTime.IsZero():
		return time.Now()
	default:
		return *releaseTime
	}
}

// GetNumber returns the result of Host.GetHoldCount during the hold.
func (h *Hold) GetNumber() uint64 { return h.number }

// IsUnbroken reports whether the gate has stayed closed since the hold began.
func (h *Hold) IsUnbroken() bool {
	h.gate.mutex.Lock()
	defer h.gate.mutex.Unlock()
	return h.gate.hold == h
}

// Release opens the gate, unless the hold has already ended.
func (h *Hold) Release() {
	h.gate.mutex.Lock()
	defer h.gate.mutex.Unlock()
	if h.gate.hold == h {
		h.gate.openLocked()
	}
}

// GetHoldCount returns the number of holds that have begun. A view of a shard that is opened after
// this call has all entries that were applied before those holds.
func (h *Host) GetHoldCount() uint64 { return h.gate.holdCount.Load() }
