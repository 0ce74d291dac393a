package storage

import (
	"runtime"
	"time"
)

const (
	// maxReplayDuration is how long a replay after a crash may take: that of one group, and that of all groups
	// divided among up to replayCoreCount cores.
	maxReplayDuration = 3 * time.Second
	replayCoreCount   = 4
	// replayReadDuration is the cost of one read from disk. A replay reads many keys at once, so this follows from the
	// disk's rate, not from its latency. It allows 160,000 reads between two flushes, which take 8 s at 20,000 a second.
	replayReadDuration = 75 * time.Microsecond
	// minReplayFlushInterval keeps a saturated node from flushing back to back.
	minReplayFlushInterval = 10 * time.Second
)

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

// RecordReplayCost is called once, before Commit, with the time that the batch has taken. The cost is the time to
// repeat the batch with empty caches, which is neither more on a busy disk nor less after a Prefetch.
func (b *Batch) RecordReplayCost(elapsed time.Duration) {
	b.group.replayDuration.Add(int64(elapsed - b.reads.waitDuration + time.Duration(b.reads.count)*replayReadDuration))
}

// replayLimiter requests a flush once a replay would take too long. Overwrites of a few keys and
// writes that mostly read fill no memtable, so nothing else would flush them before the log is truncated.
type replayLimiter struct {
	engine      *Engine
	requestTime time.Time
}

func (l *replayLimiter) limitReplay() {
	var longest, total time.Duration
	for _, listed := range l.engine.listByKeyspace() {
		duration := time.Duration(listed.group.replayDuration.Load())
		longest, total = max(longest, duration), total+duration
	}
	coreCount := time.Duration(min(runtime.GOMAXPROCS(0), replayCoreCount))
	if max(longest, total/coreCount) >= maxReplayDuration && time.Since(l.requestTime) >= minReplayFlushInterval {
		l.requestTime = time.Now()
		l.engine.RequestFlush()
	}
}
