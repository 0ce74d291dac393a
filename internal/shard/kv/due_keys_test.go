package kv

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestExportWaitsForDueKeysOnlyUntilTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listing := &DueKeyListing{done: make(chan struct{}), deadline: time.Now().Add(dueKeyListingTimeout)}
		if _, isKnown := listing.WaitForRecord(t.Context(), 1, 1); isKnown || !time.Now().Equal(listing.deadline) {
			t.Errorf("isKnown = %t at %v, expected false at %v", isKnown, time.Now(), listing.deadline)
		}
		close(listing.done)
		if !listing.waitUntilDone(t.Context()) {
			t.Error("a finished listing is not used after its deadline")
		}
	})
}
