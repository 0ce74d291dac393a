package memory

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSmallReservationsDoNotStarveALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := NewAccount(100)
		account.ChargeBytes(60)
		result := make(chan error, 1)
		go func() { result <- account.ReserveBytes(t.Context(), 500) }()
		synctest.Wait()
		if len(result) > 0 || account.TryReserveBytes(1) {
			t.Fatal("a reservation was granted, expected the large one to wait and the small one to follow it")
		}
		account.ReleaseBytes(10)
		if err := <-result; err != nil || account.GetUsedBytes() != 550 || !account.IsFull() {
			t.Fatalf("error = %v with %d used bytes, expected nil and 550", err, account.GetUsedBytes())
		}
	})
}

func TestFailedReservationOfAChildHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent := NewAccount(100)
		first, second := parent.NewChild(90), parent.NewChild(90)
		first.ChargeBytes(90)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := second.ReserveBytes(ctx, 20); !errors.Is(err, context.DeadlineExceeded) || second.TryReserveBytes(20) {
			t.Fatalf("error = %v, expected the parent's limit to refuse both reservations", err)
		}
		if first.TryReserveBytes(10) || !second.TryReserveBytes(10) || second.GetUsedBytes() != 10 || parent.GetUsedBytes() != 100 {
			t.Fatalf("used bytes = %d in the child and %d in the parent, expected 10 and 100", second.GetUsedBytes(), parent.GetUsedBytes())
		}
	})
}

func TestConcurrentReservationsStayWithinTheLimit(t *testing.T) {
	const limitBytes = 1000
	parent := NewAccount(limitBytes)
	var heldBytes atomic.Int64
	var workers sync.WaitGroup
	for range 16 {
		workers.Go(func() {
			child := parent.NewChild(limitBytes)
			for range 2000 {
				byteCount := rand.Int64N(limitBytes / 2)
				if err := child.ReserveBytes(t.Context(), byteCount); err != nil || heldBytes.Add(byteCount) > limitBytes {
					t.Errorf("error = %v, or more than %d bytes are held", err, limitBytes)
				}
				heldBytes.Add(-byteCount)
				child.ReleaseBytes(byteCount)
			}
		})
	}
	workers.Wait()
	if usedBytes := parent.GetUsedBytes(); usedBytes != 0 {
		t.Fatalf("used bytes = %d, expected 0", usedBytes)
	}
}

func TestOnlyLargeCopiesAboveTheLimitWaitForACollection(t *testing.T) {
	countCollections := func(limitBytes, byteCount int64) uint32 {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		WaitForCollection(byteCount)
		runtime.ReadMemStats(&after)
		return after.NumForcedGC - before.NumForcedGC
	}
	counts := [3]uint32{countCollections(1<<40, 4<<20), countCollections(1, 200), countCollections(1, 4<<20)}
	if counts != [3]uint32{0, 0, 1} {
		t.Fatalf("collection counts = %v, expected [0 0 1]", counts)
	}
}
