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
		time.Sleep(syncTime + s.enqueue(8<<10))
		pacer.ObserveSync(time.Since(start))
		for ; !arrival.After(start); arrival = arrival.Add(500 * time.Microsecond) {
			latencies = append(latencies, time.Since(arrival))
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// simulateExport returns the ratio of the p99 during exportDuration of background writes to the quiet
// p99, and the background rate. The writer may be 4 MiB ahead of the disk, as with writeback.
func simulateExport(t *testing.T, disk diskModel, pacer *Pacer) (latencyRatio, bytesPerSecond float64) {
	return simulateWork(t, disk, pacer, pacer.NewExportPacer().Wait, exportDuration)
}

func simulateWork(t *testing.T, disk diskModel, pacer *Pacer, wait func(context.Context, int) error, duration time.Duration) (latencyRatio, bytesPerSecond float64) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{diskModel: disk}
		quietLatency := s.runForeground(pacer, 10*time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var background sync.WaitGroup
		background.Go(func() {
			for wait(ctx, stepBytes) == nil {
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
	} {
		if ratio, rate := simulateExport(t, test.disk, New(Options{})); ratio > 1.25 || rate < test.minRate {
			t.Errorf("p99 ratio = %.2f at %.0f B/s, expected at most 1.25 at %.0f or more", ratio, rate, test.minRate)
		}
		pacer := New(Options{})
		if ratio, rate := simulateWork(t, test.disk, pacer, pacer.Wait, time.Minute); ratio > 1.25 || rate < test.minRate {
			t.Errorf("p99 ratio of a transfer = %.2f at %.0f B/s, expected at most 1.25 at %.0f or more", ratio, rate, test.minRate)
		}
		if ratio, _ := simulateExport(t, test.disk, nil); ratio < 2 {
			t.Errorf("unpaced p99 ratio = %.2f, expected the model to show at least 2", ratio)
		}
	}
}

func TestCongestedDiskStillGetsFloor(t *testing.T) {
	if _, rate := simulateExport(t, diskModel{bytesPerSecond: 20e6}, New(Options{})); rate < 0.95*floorRate {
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
					err = pacer.WaitForMaintenance(ctx, 2*stepBytes)
				}
			})
		}
		var rate float64
		for pacer.Wait(ctx, stepBytes) == nil {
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
			if err := pacer.Wait(t.Context(), stepBytes); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(start); elapsed > 2*time.Second {
			t.Fatalf("4 GiB took %v, expected at most 2 s", elapsed)
		}
	})
}

// measureExport returns the duration of an export of byteCount bytes, and of its upload, beside a
// foreground whose latency is constant.
func measureExport(t *testing.T, byteCount int, isForegroundIdle bool) (exportTime, uploadTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New(Options{})
		ctx, cancel := context.WithCancel(t.Context())
		var foreground sync.WaitGroup
		defer foreground.Wait()
		defer cancel()
		foreground.Go(func() {
			for ; ctx.Err() == nil && !isForegroundIdle; time.Sleep(10 * time.Millisecond) {
				pacer.ObserveSync(time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		export := pacer.NewExportPacer()
		measure := func(wait func(context.Context, int) error, byteCount int) time.Duration {
			start := time.Now()
			for range byteCount / stepBytes {
				if err := wait(ctx, stepBytes); err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(start)
		}
		exportTime, uploadTime = measure(export.Wait, byteCount), measure(export.WaitForUpload, 8<<20)
	})
	return exportTime, uploadTime
}

func TestExportRateGrowsWithItsSize(t *testing.T) {
	if exportTime, uploadTime := measureExport(t, 4<<20, false); exportTime < 900*time.Millisecond || uploadTime < time.Second {
		t.Errorf("an export of 4 MiB took %v and an upload of 8 MiB %v, expected a second or more each", exportTime, uploadTime)
	}
	if exportTime, _ := measureExport(t, 75<<30, false); exportTime > 3*time.Minute {
		t.Errorf("an export of 75 GiB took %v, expected at most 3 minutes", exportTime)
	}
	if exportTime, uploadTime := measureExport(t, 1<<30, true); exportTime+uploadTime > time.Second {
		t.Errorf("an idle node took %v for 1 GiB, expected at most a second", exportTime+uploadTime)
	}
}

func TestWaitEndsWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New(Options{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if err := errors.Join(pacer.Wait(ctx, 1<<30), pacer.Wait(ctx, 1)); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error = %v, expected DeadlineExceeded", err)
		}
	})
}
