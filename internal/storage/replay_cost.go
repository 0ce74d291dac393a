package storage

import "time"

// replayReadDuration is what one read from disk adds to a replay, on each of the four cores among which the replay's
// time is divided. A replay reads many keys at once, so this follows from the disk's rate, not from its
// latency. It allows 240,000 reads between two flushes, which take 6 s at 40,000 a second.
const replayReadDuration = 50 * time.Microsecond

// batchReads describes the reads of a Batch that a replay after a reboot would send to the disk.
type batchReads struct {
	count        int
	waitDuration time.Duration
}

// noteStoredRead counts a read of a flushed row, even if the row cache had it. b may be nil.
func (b *Batch) noteStoredRead() {
	if b != nil {
		b.reads.count++
	}
}

// beginDiskRead precedes a read that may wait for the disk, and endDiskRead follows it. b may be nil.
func (b *Batch) beginDiskRead() {
	if b != nil && b.ReadObserver != nil {
		b.ReadObserver.BeginRead()
	}
}

func (b *Batch) endDiskRead(startTime time.Time) {
	if b == nil {
		return
	}
	b.reads.waitDuration += time.Since(startTime)
	if b.ReadObserver != nil {
		b.ReadObserver.EndRead()
	}
}

// EstimateReplayDuration returns how long it would take to repeat the batch with empty caches, given that it
// has taken elapsed. That is neither more on a busy disk nor less after a Prefetch.
func (b *Batch) EstimateReplayDuration(elapsed time.Duration) time.Duration {
	return elapsed - b.reads.waitDuration + time.Duration(b.reads.count)*replayReadDuration
}
