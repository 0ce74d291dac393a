package storage

import (
	"log/slog"
	"time"
)

const (
	// Checkpoints are thinned out beyond maxCheckpointCount, and while they retain more than maxRetainedRatio times
	// the size of the largest one, and more than minRetainedBytes.
	maxCheckpointCount = 48
	maxRetainedRatio   = 2
	minRetainedBytes   = 256 << 20
	// Checkpoints are deleted below keptInodeFactor times the reserve of inodes, and created from createdInodeFactor times on.
	keptInodeFactor, createdInodeFactor = 2, 3
)

// computeSpareBytes returns the free space that checkpoints may take, which can be negative. They give way before
// client writes, the staging of a restore and the change logs do.
func (s *checkpointStore) computeSpareBytes(space DiskSpace) int64 {
	if space.TotalBytes == 0 {
		return 0
	}
	return space.GetUsableBytes(UseHistory) - s.changeLogBytes.Load()
}

func (s *checkpointStore) hasSpaceForNewCheckpoint() bool {
	space := s.engine.GetDiskSpace()
	return s.computeSpareBytes(space) >= space.ReserveBytes/2 && s.engine.disk.hasFreeInodes(createdInodeFactor)
}

// freeSpace deletes checkpoints, oldest first, whenever one of spaceWakeups finds space short. It never waits for
// ingestMutex, whose holder may be waiting for space.
func (s *checkpointStore) freeSpace() {
	e := s.engine
	for {
		select {
		case <-e.lifetime.Done():
			return
		case <-s.spaceWakeups:
			if len(s.getList()) > 0 {
				e.FreeCheckpointSpace(0)
			}
		}
	}
}

// FreeCheckpointSpace deletes checkpoints, oldest first, while they take space that any other use needs, and while
// fewer than requiredBytes are free, if that amount can be reached. It returns MeasureDiskSpace.
func (e *Engine) FreeCheckpointSpace(requiredBytes int64) DiskSpace {
	space := e.MeasureDiskSpace()
	if requiredBytes > space.FreeBytes+space.CheckpointBytes {
		requiredBytes = 0
	}
	if !e.checkpoints.isSpaceNeeded(space, requiredBytes) {
		return space
	}
	if e.checkpoints.deleteWhileSpaceIsShort(requiredBytes) && e.lifetime.Err() == nil {
		e.checkpoints.measureRetainedBytes()
	}
	return e.MeasureDiskSpace()
}

func (s *checkpointStore) isSpaceNeeded(space DiskSpace, requiredBytes int64) bool {
	return s.computeSpareBytes(space) < 0 || space.FreeBytes < requiredBytes || !s.engine.disk.hasFreeInodes(keptInodeFactor)
}

func (s *checkpointStore) deleteWhileSpaceIsShort(requiredBytes int64) (hasDeleted bool) {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	for _, oldest := range s.getList() {
		if !s.isSpaceNeeded(s.engine.MeasureDiskSpace(), requiredBytes) {
			break
		}
		hasDeleted = true
		slog.Warn("deleting a checkpoint to free disk space; a restore to its time will be slower", "checkpoint_time", oldest.Time)
		s.deleteCheckpoint(oldest.Number, "disk space is short")
	}
	return hasDeleted
}

// applyRetention deletes the checkpoints that window does not need, and thins out the others.
func (s *checkpointStore) applyRetention(window time.Duration) {
	list := s.listClosedCheckpoints()
	for index, checkpoint := range list {
		// A checkpoint serves the moments until the next one.
		if window == 0 || index+1 < len(list) && time.Since(list[index+1].Time) >= window || s.isAbandoned(checkpoint, window) {
			s.deleteCheckpoint(checkpoint.Number, "it has expired")
		}
	}
	for s.exceedsLimits() {
		redundant := findRedundantCheckpoint(s.listClosedCheckpoints())
		if redundant == nil {
			break
		}
		s.deleteCheckpoint(redundant.Number, "the checkpoints exceed their limits")
	}
	checkpointsGauge.Set(float64(len(s.getList())))
	checkpointBytesGauge.Set(float64(s.retainedBytes.Load()))
}

// isAbandoned reports whether checkpoint would otherwise stay for ever, because the node has no replica left.
func (s *checkpointStore) isAbandoned(checkpoint *Checkpoint, window time.Duration) bool {
	return time.Since(checkpoint.Time) >= window && len(s.engine.listShardGroups(s.policy.Load().Generation)) == 0
}

func (s *checkpointStore) listClosedCheckpoints() (list []*Checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, checkpoint := range s.list {
		if checkpoint.Number != s.openNumber {
			list = append(list, checkpoint)
		}
	}
	return list
}

// exceedsLimits also updates retainedBytes, if the checkpoints or the sstables have changed.
func (s *checkpointStore) exceedsLimits() bool {
	list := s.getList()
	inputs := retentionInputs{len(list), s.lastNumber, s.engine.sizes.Load()}
	if inputs == s.measuredInputs {
		return false
	}
	s.measuredInputs = inputs
	retainedBytes, largestBytes := s.measureRetainedBytes(), int64(0)
	for _, checkpoint := range list {
		var byteCount int64
		for _, file := range checkpoint.Files {
			byteCount += file.ByteCount
		}
		largestBytes = max(largestBytes, byteCount)
	}
	return len(list) > maxCheckpointCount || retainedBytes > max(maxRetainedRatio*largestBytes, minRetainedBytes)
}

// measureRetainedBytes updates and returns retainedBytes.
func (s *checkpointStore) measureRetainedBytes() (retainedBytes int64) {
	s.measurementMutex.Lock()
	defer s.measurementMutex.Unlock()
	for file := range s.listRetainedFiles() {
		retainedBytes += file.ByteCount
	}
	for _, checkpoint := range s.getList() {
		retainedBytes += checkpoint.manifestBytes
	}
	s.retainedBytes.Store(retainedBytes)
	return retainedBytes
}

// retentionInputs changes whenever the result of listRetainedFiles can.
type retentionInputs struct {
	checkpointCount int
	lastNumber      uint64
	sizes           *storedSizes
}

// listRetainedFiles returns the sstables that no database has any more, each with the last checkpoint that has it.
func (s *checkpointStore) listRetainedFiles() map[checkpointFile]*Checkpoint {
	retained := map[checkpointFile]*Checkpoint{}
	for _, checkpoint := range s.getList() {
		for _, file := range checkpoint.Files {
			retained[file] = checkpoint
		}
	}
	for d := range s.engine.yieldDatabases {
		levels, _ := d.SSTables() // Only an option can make it fail.
		for _, files := range levels {
			for index := range files {
				delete(retained, checkpointFile{uint64(files[index].BackingSSTNum), int64(files[index].Size)})
			}
		}
	}
	return retained
}

// findRedundantCheckpoint returns the checkpoint whose deletion leaves the shortest gap relative to its age, or nil.
// That is never the first or the last one of a generation.
func findRedundantCheckpoint(list []*Checkpoint) (redundant *Checkpoint) {
	var lowestCost float64
	for index := 1; index+1 < len(list); index++ {
		previous, next := list[index-1], list[index+1]
		cost := float64(next.Time.Sub(previous.Time)) / float64(time.Since(previous.Time).Abs()+maxCheckpointInterval)
		if previous.Generation == next.Generation && (redundant == nil || cost < lowestCost) {
			redundant, lowestCost = list[index], cost
		}
	}
	return redundant
}
