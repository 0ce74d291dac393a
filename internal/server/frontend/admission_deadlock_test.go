package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

// lowerLimit lets writes to shard 1, which has the key b, time out, so that its limit falls to the floor.
func (f *fixture) lowerLimit() {
	client, write := f.pacer.GetAdmission().NewClient(), pace.Write{Cost: 1}
	write.AddShard(1, 0)
	client.SetUser("anonymous")
	for range 3 {
		var permit pace.Permit
		client.TryAdmit(&permit, &write)
		time.Sleep(900 * time.Millisecond)
		for range 100 { // These keep the limit of the node.
			var fast pace.Permit
			client.TryAdmit(&fast, &pace.Write{Cost: 1})
			fast.Finish(true)
		}
		permit.Finish(false)
	}
}

func TestLargeWriteHoldsNoPermitWhileItWaitsForDeferredTransactions(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.lowerLimit()
		// These occupy the window up to half of the cost of the MSET below its lowest limit.
		other, permits, write := f.pacer.GetAdmission().NewClient(), make([]pace.Permit, 3), pace.Write{Cost: 512}
		write.AddShard(1, 0)
		for index := range permits {
			other.TryAdmit(&permits[index], &write)
		}
		f.store.hold()
		var largeWrite strings.Builder
		largeWrite.WriteString("MSET")
		for index := range maxOrderedKeyCount/2 + 1 {
			fmt.Fprintf(&largeWrite, " {b}%d v", index)
		}
		client := f.connect().send("TXN {b}1 SET b 1", "TXN {b}2 SET b 2", "TXN {b}3 SET b 3", largeWrite.String())
		f.expectHeld(1)
		startTime := time.Now()
		f.store.release()
		if client.expect(slices.Repeat([]string{"+OK"}, 4)...); time.Since(startTime) > 0 {
			t.Errorf("the replies took %v, expected no wait", time.Since(startTime))
		}
	})
}
