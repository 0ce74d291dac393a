package workload

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/lirawell/stillpoint/internal/tooling/history"
)

// failureMicros is recorded for a failed operation, which therefore ranks slowest.
const failureMicros = int64(time.Hour / time.Microsecond)

// Millis is a latency in milliseconds. It is infinite, and null in JSON, at the rank of a failed operation.
type Millis float64

// MarshalJSON writes null for infinity.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON reads null as infinity.
func (m *Millis) UnmarshalJSON(data []byte) error {
	*m = Millis(math.Inf(1))
	return json.Unmarshal(data, (*float64)(m))
}

func (m Millis) String() string {
	if math.IsInf(float64(m), 0) {
		return "failed"
	}
	return fmt.Sprintf("%.2f", float64(m))
}

func toMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// Latency summarizes operations, each timed from its intended send time to its final reply.
type Latency struct {
	Count int64  `json:"count"`
	P50   Millis `json:"p50_ms"`
	P99   Millis `json:"p99_ms"`
	P999  Millis `json:"p999_ms"`
	Max   Millis `json:"max_ms"`
}

// Histogram collects latencies. The zero value is empty.
type Histogram struct {
	hdr *hdrhistogram.Histogram
	// isCoarse selects 2 significant digits instead of 3, which takes an eighth of the memory.
	isCoarse bool
}

func (h *Histogram) recordMicros(micros int64) {
	if h.hdr == nil {
		digitCount := 3
		if h.isCoarse {
			digitCount = 2
		}
		h.hdr = hdrhistogram.New(1, 2*failureMicros, digitCount)
	}
	_ = h.hdr.RecordValue(min(max(micros, 0), failureMicros)) // fails only outside the range
}

// Record adds the latency of an operation that has ended.
func (h *Histogram) Record(operation *history.Operation) {
	if operation.Outcome == history.OutcomeFailed {
		h.recordMicros(failureMicros)
	} else {
		h.recordMicros((operation.EndTime - operation.IntendedTime).Microseconds())
	}
}

// Summarize returns the count and the percentiles.
func (h *Histogram) Summarize() Latency {
	if h.hdr == nil {
		return Latency{}
	}
	getPercentile := func(percentile float64) Millis {
		micros := h.hdr.ValueAtPercentile(percentile)
		if micros >= failureMicros {
			return Millis(math.Inf(1))
		}
		return Millis(micros) / 1000
	}
	return Latency{h.hdr.TotalCount(), getPercentile(50), getPercentile(99), getPercentile(99.9), getPercentile(100)}
}

// encode returns the compressed counts, or nil if there are none.
func (h *Histogram) encode() ([]byte, error) {
	if h.hdr == nil {
		return nil, nil
	}
	return h.hdr.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// mergeEncoded adds the counts of an encoded histogram.
func (h *Histogram) mergeEncoded(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	other, err := hdrhistogram.Decode(encoded)
	if err != nil {
		return fmt.Errorf("decode a histogram: %w", err)
	}
	if h.hdr == nil {
		h.hdr = other
	} else {
		h.hdr.Merge(other)
	}
	return nil
}
