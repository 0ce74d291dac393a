package kv

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// A transaction whose other shard is unavailable keeps a full batch of due keys from being deleted.
func TestDueKeysUnderAnIntentCostOneEntryPerRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.Close()
		h.Start(slowReplication{testReplication{h}})
		var guards strings.Builder
		for index := range reclaimBatchCount {
			h.expect("OK", newSet(fmt.Sprint(index), "1", FlagExpireAfter, 10_000))
			fmt.Fprintf(&guards, "IFEXISTS %d ", index)
		}
		h.mustExecute(encodeTestAction(1, ActionPrepare, guards.String()))
		time.Sleep(10 * time.Second)
		h.proposalCount.Store(0)
		time.Sleep(10 * reclaimInterval)
		if count := h.proposalCount.Load(); count > 11 {
			t.Errorf("10 rounds proposed %d entries", count)
		}
		h.mustExecute(encodeTestAction(1, ActionAbort, ""))
		time.Sleep(3 * reclaimInterval)
		if keys, _, err := h.stored.ListDueKeys(time.Now().UnixMilli(), 1); len(keys) > 0 || err != nil {
			t.Errorf("due keys after the abort = %q, %v, expected none", keys, err)
		}
	})
}

// slowReplication takes a millisecond for each proposal.
type slowReplication struct{ testReplication }

func (r slowReplication) Propose(proposals ...*multiraft.Proposal) {
	time.Sleep(time.Millisecond)
	r.testReplication.Propose(proposals...)
}
