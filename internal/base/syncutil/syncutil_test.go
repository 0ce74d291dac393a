package syncutil

import (
	"context"
	"errors"
	"testing"
	"time"
)

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func TestNotifyWakesOnlyEarlierWaiters(t *testing.T) {
	var notifier Notifier
	notifier.Notify()
	first, second := notifier.Changes(), notifier.Changes()
	if isClosed(first) {
		t.Fatal("a notification woke a later waiter")
	}
	if notifier.Notify(); !isClosed(first) || !isClosed(second) {
		t.Fatal("a notification missed an earlier waiter")
	}
}

func TestSleepEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Sleep(ctx, time.Hour); !errors.Is(err, context.Canceled) {
		t.Fatalf("error = %v, expected context.Canceled", err)
	}
}
