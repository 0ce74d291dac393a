package txn

import (
	"bytes"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// maxCopiedWriteBytes bounds the writes of an attempt times the number of shards that store them.
	maxCopiedWriteBytes = 1 << 20
	// maxClockDeviation is the difference from the time of a home at which this node's clock counts as wrong.
	maxClockDeviation = 100 * time.Millisecond
)

// writeSetEncoder holds the buffers and the clock offset of coordinator.encodeWriteSet.
type writeSetEncoder struct {
	parts           []record.WriteSetPart
	writes, encoded []byte
	// clockOffset is added to the wall clock until offsetExpiryTime.
	clockOffset, offsetExpiryTime time.Duration
}

// encodeWriteSet returns the record.WriteSet of a new attempt of job, or nil before base.ClusterVersion3.
func (c *coordinator) encodeWriteSet(job *Transaction) []byte {
	if c.getClusterVersion() < base.ClusterVersion3 {
		return nil
	}
	copyCount := len(job.parts)
	if job.findPart(job.group) == nil {
		copyCount++
	}
	e := &c.writeSetEncoder
	set, writes := record.WriteSet{Digest: job.digest, TimeMicros: c.estimateTime(job.group).UnixMicro(), Parts: e.parts[:0]}, e.writes[:0]
	for index := range job.parts {
		source, start := &job.parts[index], len(writes)
		added := record.WriteSetPart{Shard: source.group.Shard()}
		writes, added.OmitsWrites = kv.AppendWrites(writes, source.operations, maxCopiedWriteBytes/copyCount)
		added.Writes = writes[start:]
		if c.getRecoveryTerm != nil {
			added.RecoveryTerm = c.getRecoveryTerm(source.group)
		}
		set.Parts = append(set.Parts, added)
	}
	e.parts, e.writes, e.encoded = set.Parts, writes, record.AppendWriteSet(e.encoded[:0], &set)
	return bytes.Clone(e.encoded)
}

// estimateTime returns the wall time, unless a majority of the replicas of home disagrees with it.
func (c *coordinator) estimateTime(home base.GroupID) time.Time {
	e, wallTime := &c.writeSetEncoder, c.GetWallTime()
	if c.now >= e.offsetExpiryTime {
		homeMillis := c.GetTimeMillis(home)
		wallTime = c.GetWallTime()
		e.clockOffset, e.offsetExpiryTime = time.UnixMilli(homeMillis).Sub(wallTime), c.now+TickInterval
		if homeMillis == 0 || e.clockOffset.Abs() < maxClockDeviation {
			e.clockOffset = 0
		}
	}
	return wallTime.Add(e.clockOffset)
}
