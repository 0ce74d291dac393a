package multiraft

import (
	"cmp"
	"time"
)

const (
	// targetQueueDelay is how much catch-up may add to a round trip, and so to a live write that
	// shares a link, a processor or the follower's disk with it.
	targetQueueDelay = 10 * time.Millisecond
	// maxCreditQueueDelay is the queueing delay above which catch-up loses its guaranteed rate.
	maxCreditQueueDelay = 50 * time.Millisecond
	// After maxYieldDuration, catch-up gets half as much again, up to maxCompetingQueueDelay. At that delay,
	// admission lowers the rate of live writes if the network is congested.
	maxYieldDuration, maxCompetingQueueDelay = 10 * time.Second, 200 * time.Millisecond
	// windowIdleTimeout is the time without a round trip after which a window's measurements are discarded.
	windowIdleTimeout = time.Second

	minChunkBytes  = 16 << 10
	maxChunkBytes  = 2 * maxEntryBytes
	maxWindowBytes = parallelChunkCount * maxChunkBytes
	// parallelChunkCount chunks share a window, so that reading one overlaps with sending another.
	parallelChunkCount = 4
)

// catchUpWindow limits the old entries in flight to one peer, so that they take only the capacity
// that live traffic leaves. It is delay-based congestion control (journal/paced-catch-up.md). The
// zero value is the initial state.
type catchUpWindow struct {
	// The limit of inFlightBytes is minChunkBytes plus extraBytes.
	extraBytes, inFlightBytes int64
	// creditBytes may be sent beyond the limit. Live traffic causes queueing delay too, and the follower
	// of a busy node would otherwise never catch up.
	creditBytes int64
	// queueDelay is the last round trip, which ended at sampleTime, less minRoundTrip.
	minRoundTrip, queueDelay time.Duration
	sampleTime, decreaseTime time.Duration
	// startTime is the end of the first round trip.
	startTime time.Duration
}

// getChunkBytes returns the size of the next chunk, or 0 if it has to wait.
func (w *catchUpWindow) getChunkBytes(queuedCount int) int64 {
	limitBytes := minChunkBytes + w.extraBytes
	byteCount := max(min(limitBytes-w.inFlightBytes, max(limitBytes/int64(min(queuedCount, parallelChunkCount)), minChunkBytes)), w.creditBytes)
	if byteCount < minChunkBytes/2 {
		return 0
	}
	return byteCount
}

func (w *catchUpWindow) addChunk(byteCount int64) {
	w.inFlightBytes += byteCount
	w.creditBytes = max(w.creditBytes-byteCount, -maxEntryBytes)
}

func (w *catchUpWindow) isCompeting() bool { return w.sampleTime-w.startTime >= maxYieldDuration }

// isStarved reports whether only fewer live writes would let the catch-up end.
func (w *catchUpWindow) isStarved() bool {
	return w.isCompeting() && w.queueDelay >= maxCompetingQueueDelay
}

// addCredit guarantees a quarter more than the committedBytes, which a current follower would receive too.
func (w *catchUpWindow) addCredit(committedBytes int64) {
	maxQueueDelay := maxCreditQueueDelay
	if w.isCompeting() {
		maxQueueDelay, committedBytes = maxCompetingQueueDelay, committedBytes*3/2
	}
	if w.queueDelay < maxQueueDelay {
		w.creditBytes = min(w.creditBytes+committedBytes*5/4, maxWindowBytes)
	}
}

// observeRoundTrip adjusts the limit after a chunk of byteCount bytes was acknowledged or timed out.
// Within one round trip, the limit grows by up to a half, or shrinks by up to a half.
func (w *catchUpWindow) observeRoundTrip(byteCount int64, sendTime, now time.Duration) {
	roundTrip := max(now-sendTime, 1)
	w.startTime = cmp.Or(w.startTime, now)
	w.minRoundTrip = min(cmp.Or(w.minRoundTrip, chunkTimeout-maxCreditQueueDelay), roundTrip)
	w.queueDelay, w.sampleTime = roundTrip-w.minRoundTrip, now
	switch limitBytes := minChunkBytes + w.extraBytes; {
	case w.queueDelay <= targetQueueDelay && 2*w.inFlightBytes >= limitBytes:
		w.extraBytes = min(w.extraBytes+byteCount*int64(targetQueueDelay-w.queueDelay)/int64(2*targetQueueDelay), maxWindowBytes)
	case w.queueDelay > targetQueueDelay && sendTime >= w.decreaseTime:
		limitBytes = max(limitBytes*int64(targetQueueDelay)/int64(w.queueDelay), limitBytes/2)
		w.extraBytes, w.decreaseTime = max(limitBytes-minChunkBytes, 0), now
	}
}

// resetIfIdle runs at each tick. The path may have another capacity at the next catch-up.
func (w *catchUpWindow) resetIfIdle(now time.Duration) {
	if w.inFlightBytes == 0 && now-w.sampleTime >= windowIdleTimeout {
		*w = catchUpWindow{}
	}
}
