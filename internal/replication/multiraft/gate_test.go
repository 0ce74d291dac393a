package multiraft

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

const testHoldTimeout = 40 * time.Millisecond

func mustCloseGate(t *testing.T, g *gate) *Hold {
	t.Helper()
	hold, err := g.close(testHoldTimeout/2, testHoldTimeout/2)
	if err != nil {
		t.Fatal(err)
	}
	return hold
}

func TestGateOpensOnItsOwnTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, start := newGate(), time.Now()
		hold := mustCloseGate(t, g)
		g.enter()
		if delay := time.Since(start); delay != testHoldTimeout || hold.IsUnbroken() {
			t.Fatalf("commit delay = %v and IsUnbroken = %v, expected %v and false", delay, hold.IsUnbroken(), testHoldTimeout)
		}
	})
}

func TestHoldWaitsForRunningCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, start := newGate(), time.Now()
		g.enter()
		time.AfterFunc(time.Millisecond, g.exit)
		hold := mustCloseGate(t, g)
		if delay := time.Since(start); delay != time.Millisecond || !hold.IsUnbroken() {
			t.Fatalf("hold began after %v with IsUnbroken = %v, expected 1ms and true", delay, hold.IsUnbroken())
		}
		hold.Release()
		g.enter()
		if _, err := g.close(testHoldTimeout/2, testHoldTimeout/2); !errors.Is(err, ErrHoldBroken) {
			t.Fatalf("hold behind a stuck commit: error = %v, expected ErrHoldBroken", err)
		}
	})
}

func TestEndedHoldDoesNotAffectTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate()
		first := mustCloseGate(t, g)
		if _, err := g.close(testHoldTimeout/2, testHoldTimeout/2); !errors.Is(err, ErrAlreadyHeld) {
			t.Fatalf("second hold: error = %v, expected ErrAlreadyHeld", err)
		}
		g.breakHold()
		second := mustCloseGate(t, g)
		first.Release()
		if first.IsUnbroken() || !second.IsUnbroken() {
			t.Fatalf("IsUnbroken = %v and %v, expected false and true", first.IsUnbroken(), second.IsUnbroken())
		}
		second.Release()
	})
}
