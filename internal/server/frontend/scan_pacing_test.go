package frontend

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

// queueScans gives the pacer a minute of scans at its lowest rate.
func (f *fixture) queueScans() {
	_ = f.pacer.WaitForBytes(f.t.Context(), pace.PriorityClientScan, 1<<30)
}

func TestScansDelayNoOtherRequestOfTheirConnection(t *testing.T) {
	for name, batches := range map[string][][]string{
		"alternating": {{"PREFIXSCAN {a}"}, {"SET a 1"}},
		"pipelined":   {{"PREFIXSCAN {a}", "GET a"}},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
				f.queueScans()
				client, startTime := f.connect(), time.Now()
				for _, batch := range slices.Repeat(batches, 200) {
					client.send(batch...).expect(make([]string, len(batch))...)
				}
				if elapsed := time.Since(startTime); elapsed > 0 {
					t.Errorf("the requests took %v, expected no wait", elapsed)
				}
			})
		})
	}
}

func TestPacingDelaysAScanByAtMost50Milliseconds(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.queueScans()
		client := f.connect()
		var maxDelay time.Duration
		for range 200 {
			startTime := time.Now()
			client.send("PREFIXSCAN {a}").expect("")
			maxDelay = max(maxDelay, time.Since(startTime))
		}
		if maxDelay != 50*time.Millisecond {
			t.Errorf("slowest scan = %v, expected 50 ms", maxDelay)
		}
	})
}

func TestPrefixScanOvertakesNoReadOfItsSlot(t *testing.T) {
	for name, requests := range map[string][]string{
		"read-only TXN": {"TXN id GET a GET {b}1"},
		"deferred MGET": {"TXN id GET {b}1", "MGET {b}1 {b}2"},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
				f.store.hold()
				client := f.connect().send(append(requests, "PREFIXSCAN {c}", "SET d 1", "PREFIXSCAN {b}", "SET e 1")...)
				f.expectHeld(2)
				f.store.release()
				client.expect(make([]string, len(requests)+4)...)
			})
		})
	}
}

func TestPrefixScanWaitsOnlyForWritesOfItsSlot(t *testing.T) {
	for _, write := range []string{"SET {b}1 1", "TXN id SET a 1 SET {b}1 1"} {
		runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
			f.store.hold()
			client := f.connect().send(write, "PREFIXSCAN {c}", "SET d 1", "PREFIXSCAN {b}", "SET e 1")
			f.expectHeld(2)
			f.store.release()
			client.expect("+OK", "", "+OK", "", "+OK")
		})
	}
}
