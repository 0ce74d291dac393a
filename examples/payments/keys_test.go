package main

import (
	"testing"
	"time"
)

func TestEntriesOfOneMillisecondAreInTimeOrder(t *testing.T) {
	var previous string
	for index, paymentID := range []string{"c", "b", "a"} {
		key := formatEntryKey("alice", Entry{Movement: Movement{PaymentID: paymentID, Time: time.UnixMicro(int64(1000 + 400*index))}})
		if key <= previous {
			t.Errorf("key %s does not follow that of the earlier entry, %s", key, previous)
		}
		previous = key
	}
}
