package pebbleutil

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSchedulerSkipsAManualCompactionThatWasCancelledAfterItsPick(t *testing.T) {
	scheduler := new(CompactionScheduler)
	options := &pebble.Options{FS: vfs.NewMem(), DisableAutomaticCompactions: true}
	options.Experimental.CompactionScheduler = scheduler
	database, err := pebble.Open("", options)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = database.Close() }()
	if err := errors.Join(database.Set([]byte("key"), nil, nil), database.Flush()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for isWaiting := false; !isWaiting; isWaiting, _ = database.GetWaitingCompaction() {
			time.Sleep(time.Millisecond)
		}
	}()
	if err := database.Compact(ctx, []byte("a"), []byte("z"), false); !errors.Is(err, context.Canceled) {
		t.Fatalf("error before the scheduler's start = %v, expected a cancellation", err)
	}
	scheduler.database, scheduler.isUnregistered = database, true // No granter may take the pick first.
	if scheduler.runWaitingCompaction() {
		t.Error("the cancelled compaction has started")
	}
	if err := errors.Join(database.Set([]byte("key"), nil, nil), database.Flush()); err != nil {
		t.Errorf("flush after the skipped compaction: %v", err)
	}
}
