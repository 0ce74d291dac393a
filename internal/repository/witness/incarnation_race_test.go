package witness

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// interleavingDriver calls beforeCreate before each Create.
type interleavingDriver struct {
	driver.Driver
	beforeCreate func()
}

func (d interleavingDriver) Create(ctx context.Context, name string) (driver.Writer, error) {
	d.beforeCreate()
	return d.Driver.Create(ctx, name)
}

func TestTakeoverLosesToAConcurrentRenewal(t *testing.T) {
	current := newTopology(t, base.MaxClusterVersion)
	original := openStore(current).WithTimeout(time.Minute)
	_, err := original.ClaimIncarnation(t.Context(), Incarnation{Claim: Claim{1, "first"}, HolderID: "original"})
	mustSucceed(t, err)
	renewal, takeover := Incarnation{Claim: Claim{2, "renewal"}, HolderID: "original"}, Incarnation{Claim: Claim{2, "takeover"}, HolderID: "copy"}
	var renewalResult Incarnation
	client := Client{OpenDriver: func(ctx context.Context, location string, _ *memory.Account) (driver.Driver, error) {
		opened, err := driver.Open(ctx, location)
		return interleavingDriver{opened, func() {
			var renewalErr error
			renewalResult, renewalErr = original.ClaimIncarnation(t.Context(), renewal)
			mustSucceed(t, renewalErr)
		}}, err
	}}
	// The second call repeats one whose answer was lost.
	for range 2 {
		takeoverResult, err := client.GetStore(current).WithTimeout(time.Minute).ClaimIncarnation(t.Context(), takeover)
		if err != nil || renewalResult != renewal || takeoverResult != renewal {
			t.Fatalf("results = %+v and %+v with error %v, expected the renewal twice", renewalResult, takeoverResult, err)
		}
	}
	next := Incarnation{Claim: Claim{3, "next"}, HolderID: "original"}
	if newest, err := original.ClaimIncarnation(t.Context(), next); err != nil || newest != next {
		t.Errorf("newest = %+v with error %v, expected the original to continue", newest, err)
	}
}

func TestDamagedIncarnationOfARunningHolderIsNotQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := newTopology(t, base.MaxClusterVersion)
		holder := openStore(current)
		claimNumber := func(number uint64) {
			_, err := holder.ClaimIncarnation(t.Context(), Incarnation{Claim: Claim{number, "token"}, HolderID: "holder"})
			mustSucceed(t, err)
		}
		claimNumber(1)
		mustSucceed(t, os.WriteFile(current.RepositoryURL+"/witness/c1/registers/incarnation-0/000000000001", []byte("damaged"), 0o600))
		defer time.AfterFunc(ClaimInterval-time.Millisecond, func() { claimNumber(2) }).Stop()
		if isQuiet, err := openStore(current).ObserveIncarnation(t.Context()); isQuiet || err != nil {
			t.Errorf("isQuiet = %t with error %v, expected false", isQuiet, err)
		}
	})
}

// delayingDriver fails the first Replace, and stores the function that applies it.
type delayingDriver struct {
	driver.Driver
	applyReplace *func() error
}

func (d delayingDriver) Replace(ctx context.Context, name string, data []byte) error {
	if *d.applyReplace != nil {
		return d.Driver.Replace(ctx, name, data)
	}
	*d.applyReplace = func() error { return d.Driver.Replace(context.WithoutCancel(ctx), name, data) }
	return context.DeadlineExceeded
}

func TestAbandonedWriteDoesNotReplaceALaterRecord(t *testing.T) {
	var applyReplace func() error
	client := Client{OpenDriver: func(ctx context.Context, location string, _ *memory.Account) (driver.Driver, error) {
		opened, err := driver.Open(ctx, location)
		return delayingDriver{opened, &applyReplace}, err
	}}
	store, start := client.GetStore(newTopology(t, base.MaxClusterVersion)), Claim{1, "token"}
	for sequence := uint64(1); sequence <= 4; sequence++ {
		if err := store.WriteRecord(t.Context(), "1", Record{Start: start, Sequence: sequence}); errors.Is(err, context.DeadlineExceeded) != (sequence == 2) {
			t.Fatalf("write %d returned %v, expected only write 2 to fail", sequence, err)
		}
	}
	mustSucceed(t, applyReplace())
	expectRecord(t, store, start, 4)
}
