package simulator

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed to simulate")
	seedStep  = flag.Uint64("seed-step", 1, "difference between two seeds; 8 from seed 1 selects the restore workload")
	seedCount = flag.Uint64("seeds", 3600, "number of seeds to simulate; with 1, the trace is printed")
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	if *seedCount == 1 {
		if _, err := Run(*firstSeed, os.Stdout); err != nil {
			t.Fatalf("seed %d: %v", *firstSeed, err)
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	maxFailureCount := uint64(10)
	if flag.Lookup("test.failfast").Value.String() == "true" {
		maxFailureCount = 1
	}
	var (
		startedCount, failureCount atomic.Uint64
		mutex                      sync.Mutex
		total                      Statistics
		workers                    sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < *seedCount && failureCount.Load() < maxFailureCount; offset = startedCount.Add(1) - 1 {
				seed := *firstSeed + offset**seedStep
				statistics, err := Run(seed, nil)
				if err != nil {
					failureCount.Add(1)
					t.Errorf("seed %d: %v\nreplay: go test ./internal/tooling/simulator -run Promises -seeds 1 -first-seed %d", seed, err, seed)
				}
				mutex.Lock()
				total.Add(statistics)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds from %d: %+v", *seedCount, *firstSeed, total)
	if *seedStep == 1 && min(total.AcknowledgedCount, total.ReadCount, total.CompleteCount, total.FailedAttemptCount, total.MoveCount, total.TransferCount,
		total.MergeCount, total.DeletionCount, total.BlameMarkCount, total.ScheduledCount, total.MissedCount, total.HoldCount, total.DamagedCount,
		total.RestoreCount, total.UnfenceCount, total.LoadingCount, total.SafetySnapshotCount, total.SalvageCount, total.ContinuedTermCount, total.LateUploadCount,
		total.CorrectedChecksumCount, total.PartialCutCount) == 0 {
		t.Errorf("statistics = %+v, expected every count to be positive", total)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(40) {
		first, _ := Run(seed, nil)
		if second, _ := Run(seed, nil); first != second {
			t.Errorf("seed %d: second run = %+v, expected %+v", seed, second, first)
		}
	}
}
