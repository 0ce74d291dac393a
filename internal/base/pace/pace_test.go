package pace

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	stepBytes = 128 << 10
	floorRate = 16 << 20
	// exportDuration lets the ceiling reach the limit of a slow disk several times.
	exportDuration = 4 * time.Minute
)

// diskModel is a queue with a bandwidth cap, which lets burstBytes pass at once.
type diskModel struct {
	bytesPerSecond float64
	burstBytes     float64
	// noiseFraction of the syncs take ten times as long, whatever the background does.
	noiseFraction float64
	// stallFraction of the syncs take 30 ms longer, whatever the background does.
	stallFraction float64
}

type simulation struct {
	diskModel
	mutex     sync.Mutex
	busyUntil time.Time
}

// enqueue adds byteCount bytes to the disk's queue and returns their delay.
func (s *simulation) enqueue(byteCount int) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if earliest := time.Now().Add(-time.Duration(s.burstBytes / s.bytesPerSecond * 1e9)); s.busyUntil.Before(earliest) {
		s.busyUntil = earliest
	}
	s.busyUntil = s.busyUntil.Add(time.Duration(float64(byteCount) / s.bytesPerSecond * 1e9))
	return max(0, time.Until(s.busyUntil))
}

// runForeground sends 2,000 writes a second through group commit, and returns their p99 latency.
func (s *simulation) runForeground(pacer *Pacer, duration time.Duration) time.Duration {
	random := rand.New(rand.NewPCG(1, 2))
	var latencies []time.Duration
	for arrival, end := time.Now(), time.Now().Add(duration); arrival.Before(end); {
		time.Sleep(time.Until(arrival))
		start := time.Now()
		syncTime := time.Duration(float64(500*time.Microsecond) * math.Exp(0.3*random.NormFloat64()))
		if random.Float64() < s.noiseFraction {
			syncTime *= 10
		}
		if s.stallFraction > 0 && random.Float64() < s.stallFraction {
			syncTime += 30 * time.Millisecond
		}
		time.Sleep(syncTime + s.enqueue(8<<10))
		pacer.ObserveSync(time.Since(start))
		for ; !arrival.After(start); arrival = arrival.Add(500 * time.Microsecond) {
			latencies = append(latencies, time.Since(arrival))
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// simulateExport returns the ratio of the p99 during duration of background writes to the quiet
// p99, and the background rate. The writer may be 4 MiB ahead of the disk, as with writeback.
func simulateExport(t *testing.T, disk diskModel, pacer *Pacer, duration time.Duration) (latencyRatio, bytesPerSecond float64) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{diskModel: disk}
		quietLatency := s.runForeground(pacer, 10*time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var background sync.WaitGroup
		background.Go(func() {
			for pacer.WaitForBytes(ctx, PriorityBulk, stepBytes) == nil {
				bytesPerSecond += stepBytes / duration.Seconds()
				time.Sleep(max(100*time.Microsecond, s.enqueue(stepBytes)-time.Duration(4<<20/disk.bytesPerSecond*1e9)))
			}
		})
		latencyRatio = float64(s.runForeground(pacer, duration)) / float64(quietLatency)
		cancel()
		background.Wait()
	})
	t.Logf("disk %+v, paced %v: p99 is %.2f times quiet at %.0f MB/s", disk, pacer != nil, latencyRatio, bytesPerSecond/1e6)
	return latencyRatio, bytesPerSecond
}

func TestBackgroundWorkLeavesLatencyNearQuiet(t *testing.T) {
	for _, test := range []struct {
		disk    diskModel
		minRate float64
	}{
		{diskModel{bytesPerSecond: 100e6, burstBytes: 2 << 20}, 50e6},
		{diskModel{bytesPerSecond: 100e6, burstBytes: 256 << 10}, 40e6},
		{diskModel{bytesPerSecond: 100e6, burstBytes: 2 << 20, noiseFraction: 0.003}, 30e6},
		{diskModel{bytesPerSecond: 1000e6}, 300e6},
		{diskModel{bytesPerSecond: 1000e6, stallFraction: 0.0005}, 200e6},
	} {
		if ratio, rate := simulateExport(t, test.disk, New(Options{}), exportDuration); ratio > 1.25 || rate < test.minRate {
			t.Errorf("p99 ratio = %.2f at %.0f B/s, expected at most 1.25 at %.0f or more", ratio, rate, test.minRate)
		}
		if ratio, rate := simulateExport(t, test.disk, New(Options{}), time.Minute); ratio > 1.25 || rate < test.minRate {
			t.Errorf("p99 ratio of a transfer = %.2f at %.0f B/s, expected at most 1.25 at %.0f or more", ratio, rate, test.minRate)
		}
		if ratio, _ := simulateExport(t, test.disk, nil, 10*time.Second); ratio < 2 && test.disk.stallFraction == 0 {
			t.Errorf("unpaced p99 ratio = %.2f, expected the model to show at least 2", ratio)
		}
	}
}

func TestCongestedDiskStillGetsFloor(t *testing.T) {
	if _, rate := simulateExport(t, diskModel{bytesPerSecond: 20e6}, New(Options{}), exportDuration); rate < 0.95*floorRate {
		t.Fatalf("rate = %.0f B/s, expected the floor of %d", rate, floorRate)
	}
}

func TestMaintenanceLeavesTransferItsFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 10 * time.Second
		pacer := New(Options{})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() {
			// The latency keeps rising, which holds the rate at the floor.
			for latency := time.Millisecond; ctx.Err() == nil; latency += latency / 100 {
				time.Sleep(10 * time.Millisecond)
				pacer.ObserveSync(latency)
			}
		})
		for range 4 {
			others.Go(func() {
				for err := error(nil); err == nil; {
					err = pacer.WaitForBytes(ctx, PriorityMaintenance, 2*stepBytes)
				}
			})
		}
		var rate float64
		for pacer.WaitForBytes(ctx, PriorityBulk, stepBytes) == nil {
			rate += stepBytes / duration.Seconds()
		}
		if rate < 0.95*floorRate || rate > 1.2*floorRate {
			t.Fatalf("transfer rate = %.0f B/s, expected the floor of %d", rate, floorRate)
		}
	})
}

func TestIdleForegroundLiftsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, start := New(Options{}), time.Now()
		for range 4 << 30 / stepBytes {
			if err := pacer.WaitForBytes(t.Context(), PriorityBulk, stepBytes); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(start); elapsed > 2*time.Second {
			t.Fatalf("4 GiB took %v, expected at most 2 s", elapsed)
		}
	})
}

func TestWaitEndsWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New(Options{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if err := errors.Join(pacer.WaitForBytes(ctx, PriorityBulk, 1<<30), pacer.WaitForBytes(ctx, PriorityBulk, 1)); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error = %v, expected DeadlineExceeded", err)
		}
	})
}

func TestRedundancyGetsMostOfTheRateAndNoPriorityStarves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = time.Minute
		pacer, disk := New(Options{}), &simulation{diskModel: diskModel{bytesPerSecond: 500e6}}
		ctx, cancel := context.WithCancel(t.Context())
		var rates [priorityCount]float64
		var workers sync.WaitGroup
		for _, priority := range []Priority{PriorityRedundancy, PriorityBulk, PriorityScrub} {
			workers.Go(func() {
				for pacer.WaitForBytes(ctx, priority, stepBytes) == nil {
					rates[priority] += stepBytes / duration.Seconds()
					time.Sleep(disk.enqueue(stepBytes))
				}
			})
		}
		disk.runForeground(pacer, duration)
		cancel()
		workers.Wait()
		if rates[PriorityRedundancy] < 2*rates[PriorityBulk] || rates[PriorityBulk] < floorRate || rates[PriorityScrub] < floorRate/4 {
			t.Fatalf("rates by priority = %.0f, expected redundancy to get twice the bulk rate, and each priority its floor", rates)
		}
	})
}
