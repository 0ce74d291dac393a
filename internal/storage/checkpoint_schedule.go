package storage

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// A restore reads the changes since a checkpoint from the repository, so the schedule follows their size
// (journal/checkpoints.md).
const (
	// Any change gets a checkpoint within maxCheckpointInterval, and within 1/minCheckpointsPerWindow of the window.
	maxCheckpointInterval   = 10 * time.Minute
	minCheckpointsPerWindow = 12
	// Changes of 1/checkpointChangeDivisor of the data, or of maxUncheckpointedBytes, get one sooner.
	checkpointChangeDivisor = 100
	maxUncheckpointedBytes  = 1 << 30
	// While writes continue, that waits for minCheckpointInterval and for minBusyFlushBytes in each flushed file.
	// Once they pause, minIdleFlushBytes suffice.
	minCheckpointInterval                = 15 * time.Second
	minBusyFlushBytes, minIdleFlushBytes = 256 << 10, 1 << 10
)

// CheckpointPolicy says which checkpoints the engine creates and keeps.
type CheckpointPolicy struct {
	// Window is the period up to now for each moment of which an earlier checkpoint is kept. With 0, none is.
	Window time.Duration
	// Generation is that of new checkpoints. Epoch is stored in them, and is opaque to the engine.
	Generation base.Generation
	Epoch      uint64
	// MaxDelay bounds the random delay of a checkpoint, which keeps nodes under equal load from flushing together.
	MaxDelay time.Duration
	// A replica whose term exceeds that of its last checkpoint by more than MaxTermGap needs a new one.
	MaxTermGap uint64
	// A checkpoint from before MinTime serves no later cut, so a new one is due.
	MinTime time.Time
}

// SetCheckpointPolicy applies policy from the next second on. Until its first call, no checkpoint is created or expires.
func (e *Engine) SetCheckpointPolicy(policy CheckpointPolicy) { e.checkpoints.policy.Store(&policy) }

// FindEarliestCheckpoint returns the oldest checkpoint from which on each moment has a usable one under policy, or nil.
func (e *Engine) FindEarliestCheckpoint(policy CheckpointPolicy) (earliest *Checkpoint) {
	later := &Checkpoint{Generation: policy.Generation, Shards: map[base.ShardID]CheckpointShard{}}
	for _, listed := range e.listShardGroups(policy.Generation) {
		later.Shards[listed.group.id.Shard()] = CheckpointShard{Term: listed.group.GetApplied().Term}
	}
	for _, checkpoint := range slices.Backward(e.ListCheckpoints()) {
		if checkpoint.Time.Before(policy.MinTime) || checkpoint.computeTermGap(later) > policy.MaxTermGap {
			break
		}
		earliest, later = checkpoint, checkpoint
	}
	return earliest
}

// computeTermGap returns the most terms by which a replica of c has advanced in later.
func (c *Checkpoint) computeTermGap(later *Checkpoint) (termGap uint64) {
	for shard, position := range c.Shards {
		if laterTerm := later.Shards[shard].Term; later.Generation == c.Generation && laterTerm > position.Term {
			termGap = max(termGap, laterTerm-position.Term)
		}
	}
	return termGap
}

// checkpointBacklog describes the groups of a generation, relative to its last checkpoint.
type checkpointBacklog struct {
	// age counts from checkpointScheduler.lastTime. isFirst is set if no earlier checkpoint can serve the current terms.
	age                                  time.Duration
	isFirst, isIdle                      bool
	groupCount, totalBytes, changedBytes int64
}

func (b checkpointBacklog) isDue(window time.Duration) bool {
	largeBytes := min(b.totalBytes/checkpointChangeDivisor, maxUncheckpointedBytes)
	switch {
	case b.groupCount == 0:
		return false
	case b.changedBytes == 0 && !b.isFirst:
		return b.age >= window // The last one may retain deleted values that a compaction has since removed.
	case b.age >= min(maxCheckpointInterval, window/minCheckpointsPerWindow):
		return true
	case b.isFirst && b.age >= minCheckpointInterval:
		return true
	case b.isIdle || b.isFirst:
		return b.changedBytes >= max(largeBytes, b.groupCount*minIdleFlushBytes)
	default:
		return b.age >= minCheckpointInterval && b.changedBytes >= max(largeBytes, b.groupCount*minBusyFlushBytes)
	}
}

// checkpointScheduler creates each due checkpoint after a random delay and one paced flush.
type checkpointScheduler struct {
	store      *checkpointStore
	generation base.Generation
	// lastTime is that of the last checkpoint of generation in this process, or else when generation was first seen.
	lastTime time.Time
	// writeIndexSum changes with each write to generation.
	writeIndexSum uint64
	// flushTime is zero unless a checkpoint is due. isFlushing is set once that time has come.
	flushTime  time.Time
	isFlushing bool
}

// runStep is called every maintenanceInterval.
func (c *checkpointScheduler) runStep() error {
	s, policy := c.store, c.store.policy.Load()
	if err := s.removeDamagedShards(); err != nil || policy == nil {
		return err
	}
	defer s.applyRetention(policy.Window)
	isRestored := c.generation != 0 && policy.Generation != c.generation
	if policy.Generation != c.generation {
		*c = checkpointScheduler{store: s, generation: policy.Generation, lastTime: time.Now()}
	}
	switch {
	case policy.Window == 0 || !s.hasSpaceForNewCheckpoint():
		c.flushTime, c.isFlushing = time.Time{}, false
		return nil
	case isRestored && c.measureBacklog(policy.MaxTermGap).groupCount > 0:
		// The staged state precedes every cut of the generation. It needs no flush, and so no delay.
		return s.createCheckpoint(*policy)
	case c.isFlushing && !s.engine.flusher.isSweepRequested.Load():
		c.flushTime, c.isFlushing, c.lastTime = time.Time{}, false, time.Now()
		return s.createCheckpoint(*policy)
	case c.flushTime.IsZero() && c.measureBacklog(policy.MaxTermGap).isDue(policy.Window):
		c.flushTime = time.Now().Add(rand.N(min(policy.MaxDelay, policy.Window/minCheckpointsPerWindow)+1) - maintenanceInterval)
	}
	if !c.isFlushing && !c.flushTime.IsZero() && time.Now().After(c.flushTime) {
		c.isFlushing = true
		s.engine.RequestFlush()
	}
	return nil
}

func (c *checkpointScheduler) measureBacklog(maxTermGap uint64) checkpointBacklog {
	e, last := c.store.engine, &Checkpoint{}
	for _, checkpoint := range slices.Backward(e.ListCheckpoints()) {
		if checkpoint.Generation == c.generation {
			last = checkpoint
			break
		}
	}
	backlog := checkpointBacklog{age: time.Since(c.lastTime), isFirst: last.Number == 0}
	if policy := c.store.policy.Load(); policy != nil && last.Time.Before(policy.MinTime) && policy.MinTime.Before(time.Now()) {
		backlog.isFirst = true
	}
	var writeIndexSum uint64
	for _, listed := range e.listShardGroups(c.generation) {
		g := listed.group
		groupBytes := e.EstimateGroupBytes(g.id)
		changedBytes, err := g.EstimateChangeBytes(last.Shards[g.id.Shard()].Index)
		if err != nil || !last.HasShard(g.id.Shard()) {
			changedBytes = groupBytes
		}
		g.mutex.Lock()
		if g.damage == nil && !g.descriptor.isExpiryIndexIncomplete {
			if linked, isFound := last.Shards[g.id.Shard()]; isFound && g.descriptor.applied.Term > linked.Term+maxTermGap {
				backlog.isFirst, changedBytes = true, groupBytes
			}
			writeIndexSum += g.lastWriteIndex
			backlog.groupCount, backlog.totalBytes, backlog.changedBytes = backlog.groupCount+1, backlog.totalBytes+groupBytes, backlog.changedBytes+changedBytes
		}
		g.mutex.Unlock()
	}
	backlog.isIdle, c.writeIndexSum = writeIndexSum == c.writeIndexSum, writeIndexSum
	return backlog
}
