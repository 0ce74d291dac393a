package window

import (
	"testing"
	"time"
)

func TestWritesAreClassifiedByArrivalTime(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	recorder := newRecorder(func() time.Time { return now })
	// writeFor records one write of 1 ms in every interval of duration.
	writeFor := func(duration time.Duration) {
		for range duration / intervalDuration {
			arrivalTime := now
			now = now.Add(time.Millisecond)
			recorder.ObserveWrites(arrivalTime, 1)
			now = arrivalTime.Add(intervalDuration)
		}
	}
	writeFor(3 * time.Second)
	recorder.markBarrier()
	endExport := recorder.beginExport()
	writeFor(time.Second)
	endExport()
	writeFor(time.Second)
	now = now.Add(time.Minute)

	samples := recorder.ListSamples()
	const oneMillisecondBucket = 6
	for index, expected := range [kindCount]uint64{quiet: 774, export: 175, barrier: 51} {
		if actual := recorder.totals[index].counts[oneMillisecondBucket]; actual != expected {
			t.Errorf("%s window: write count = %d, expected %d", kindNames[index], actual, expected)
		}
	}
	if len(samples) != 5 || samples[0].Counts[oneMillisecondBucket] != 200 {
		t.Errorf("samples = %v, expected 5 seconds of 200 writes", samples)
	}
	now = now.Add(HistorySeconds * time.Second)
	if samples := recorder.ListSamples(); len(samples) != 0 {
		t.Errorf("sample count after the history period = %d, expected 0", len(samples))
	}
}

func TestEstimateQuantile(t *testing.T) {
	histogram := Histogram{0: 50, 6: 49, boundCount: 1}
	for quantile, expected := range map[float64]time.Duration{0.1: 25 * time.Microsecond, 0.99: time.Millisecond, 1: Bounds[boundCount-1]} {
		if actual := histogram.EstimateQuantile(quantile); actual != expected {
			t.Errorf("quantile %v = %v, expected %v", quantile, actual, expected)
		}
	}
}
