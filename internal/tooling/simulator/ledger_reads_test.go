package simulator

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// lateReadWorkload delays the messages to one leader from its report in PREPARE on, while it is read often.
type lateReadWorkload struct{ *ledgerWorkload }

func (w lateReadWorkload) start() {
	const snapshotCount, maxDelay = 10, 60 * time.Millisecond
	w.ledgerWorkload.start()
	for range snapshotCount {
		w.runFor(300 * time.Millisecond)
		late := w.findLeader(w.listShardGroups()[w.random.IntN(w.shardCount)])
		w.faults.onPoint = func(reached point, p *process) {
			if reached != point(barrier.KindPrepare) || p != late {
				return
			}
			w.faults.onPoint = nil
			w.degradeLinks(p.node, 1, maxDelay, linkState{extraDelay: maxDelay})
		}
		// The first transfers are in flight at the cut, and the acknowledgements of the others bound its instant.
		for index := range 24 {
			w.schedule(time.Duration(index)*time.Millisecond, func() { w.sendTransferWithReads(maxDelay) })
		}
		w.runFor(w.drawDuration(0, 10*time.Millisecond))
		w.requestSnapshot()
		w.runUntil(recoveryTimeout, "the snapshot request to end", w.requests.isIdle)
	}
	w.faults.onPoint = nil
}

func (w lateReadWorkload) sendTransferWithReads(maxDelay time.Duration) {
	transfer := w.addTransfer()
	// Without accounts, a transfer has few shards, so more of them avoid the late leader.
	transfer.amount, transfer.steps = 0, []kv.Operation{{Code: kv.CodeSet, Key: transfer.journalKey}}
	w.openCount++
	w.sendTransfer(transfer)
	for range 4 {
		w.schedule(w.drawDuration(0, maxDelay), func() { w.checkVisible(transfer) })
	}
}

func TestReadsAgreeWithTheCutsOfALateLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		if _, err := runWorkload(seed, nil, func(s *simulation) workload { return lateReadWorkload{newLedgerWorkload(s)} }); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
