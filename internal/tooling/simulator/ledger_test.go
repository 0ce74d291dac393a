package simulator

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

var (
	firstLedgerSeed = flag.Uint64("first-ledger-seed", 1, "first seed of TestTransfersAreWholeAtEveryInstant")
	ledgerSeedCount = flag.Uint64("ledger-seeds", 160, "number of seeds of TestTransfersAreWholeAtEveryInstant; with 1, the trace is printed")
)

// Beside the checks of every ledger run, this treats many instants as cuts, reads often, delivers
// duplicates seconds late, and retires ids during the run.
func TestTransfersAreWholeAtEveryInstant(t *testing.T) {
	const workerCount = 8
	var probeCount, totalReadCount, retiringCount atomic.Int64
	runSeed := func(seed uint64) error {
		var ledger *ledgerWorkload
		_, err := runWorkload(seed, nil, func(s *simulation) workload {
			if *ledgerSeedCount == 1 {
				s.trace = os.Stdout
			}
			ledger = newLedgerWorkload(s)
			ledger.isIntensive, ledger.retention, ledger.maxReadGap = true, 4*time.Second, 60*time.Millisecond
			return ledger
		})
		probeCount.Add(int64(ledger.probeCount))
		totalReadCount.Add(int64(ledger.totalReadCount))
		if err == nil {
			if header, _ := record.ReadHeader(ledger.latestStates[0].records, 0); header.GetOldestBucket() > 0 {
				retiringCount.Add(1)
			}
		}
		return err
	}
	t.Run("seeds", func(t *testing.T) {
		for worker := range uint64(workerCount) {
			t.Run(fmt.Sprint(worker), func(t *testing.T) {
				t.Parallel()
				for seed := *firstLedgerSeed + worker; seed < *firstLedgerSeed+*ledgerSeedCount; seed += workerCount {
					if err := runSeed(seed); err != nil {
						t.Fatalf("seed %d: %v\nreplay: go test ./internal/tooling/simulator -run EveryInstant -ledger-seeds 1 -first-ledger-seed %d", seed, err, seed)
					}
				}
			})
		}
	})
	t.Logf("%d probing GETs, %d read-only TXNs, %d runs that retired ids", probeCount.Load(), totalReadCount.Load(), retiringCount.Load())
	if *ledgerSeedCount > 1 && min(probeCount.Load(), totalReadCount.Load(), retiringCount.Load()) == 0 {
		t.Error("expected every count to be positive")
	}
}

// splitLedgerWorkload takes snapshots before the scenario injects any fault.
type splitLedgerWorkload struct{ *ledgerWorkload }

func (w splitLedgerWorkload) start() {
	w.isSplit = true
	w.ledgerWorkload.start()
	for range 100 {
		w.requestSnapshot()
		w.runUntil(recoveryTimeout, "the snapshot request to end", w.requests.isIdle)
	}
}

// Only runs that have had no fault count, so the cut between the two writes is the only cause.
func TestLedgerCheckFailsForTwoPlainWrites(t *testing.T) {
	const seedCount = 100
	violationCount := 0
	for seed := range uint64(seedCount) {
		statistics, err := runWorkload(seed, nil, func(s *simulation) workload { return splitLedgerWorkload{newLedgerWorkload(s)} })
		if err != nil && statistics.FaultCount == 0 && strings.Contains(err.Error(), "P7: the total of a snapshot") {
			violationCount++
		}
	}
	if t.Logf("%d of %d seeds have half a transfer in a snapshot before any fault", violationCount, seedCount); violationCount < seedCount/4 {
		t.Errorf("violation count = %d, expected at least %d", violationCount, seedCount/4)
	}
}
