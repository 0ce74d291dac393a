package multiraft

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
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
	// isLogPaused is written with the mutex held.
	isLogPaused atomic.Bool
}

// Hold keeps the apply gate closed: no shard's applied state changes while it is unbroken.
type Hold struct {
	gate  *gate
	timer *time.Timer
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
	if g.commitCount--; g.commitCount == 0 && g.hold != nil {
		g.changed.Broadcast()
	}
}

// waitWhileLogPaused blocks the log writer from Hold.PauseLog to the end of that hold, except while
// space is full: that stops the reading of peers' batches, and with them the quorum checks of reads.
func (g *gate) waitWhileLogPaused(space *frameSpace) {
	if !g.isLogPaused.Load() {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.isLogPaused.Load() && space.full.Load() == nil {
		g.changed.Wait()
	}
}

// wakePausedLog must be called after the next log frame has become full.
func (g *gate) wakePausedLog() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isLogPaused.Load() {
		g.changed.Broadcast()
	}
}

func (g *gate) close(timeout time.Duration) (*Hold, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hold != nil {
		return nil, ErrAlreadyHeld
	}
	hold := &Hold{gate: g}
	g.releaseTime.Store(&time.Time{})
	g.hold, hold.timer = hold, time.AfterFunc(timeout, hold.Release)
	for g.commitCount > 0 && g.hold == hold {
		g.changed.Wait()
	}
	if g.hold != hold {
		return nil, ErrHoldBroken
	}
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
		g.isLogPaused.Store(false)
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

// IsUnbroken reports whether the gate has stayed closed since the hold began.
func (h *Hold) IsUnbroken() bool {
	h.gate.mutex.Lock()
	defer h.gate.mutex.Unlock()
	return h.gate.hold == h
}

// PauseLog keeps the node from starting another log write until the hold ends. Reads and
// heartbeats continue.
func (h *Hold) PauseLog() {
	h.gate.mutex.Lock()
	defer h.gate.mutex.Unlock()
	if h.gate.hold == h {
		h.gate.isLogPaused.Store(true)
	}
}

// Release opens the gate, unless the hold has already ended.
func (h *Hold) Release() {
	h.gate.mutex.Lock()
	defer h.gate.mutex.Unlock()
	if h.gate.hold == h {
		h.gate.openLocked()
	}
}
