package restore

import "github.com/lirawell/stillpoint/internal/storage"

// patchProgressBytes is the size of the records that a countedPatch adds to the job's counts at once.
const patchProgressBytes = 16 << 10

// countedPatch counts the records of a patch as staged while it is written, so that the job does not look stalled.
type countedPatch struct {
	*storage.ReplicaPatch
	progress       stagedShard
	uncountedBytes int64
}

func (p *countedPatch) Set(key, value []byte) error {
	p.countBytes(len(key) + len(value))
	return p.ReplicaPatch.Set(key, value)
}

func (p *countedPatch) Delete(key []byte) error {
	p.countBytes(len(key))
	return p.ReplicaPatch.Delete(key)
}

func (p *countedPatch) countBytes(byteCount int) {
	if p.uncountedBytes += int64(byteCount); p.uncountedBytes >= patchProgressBytes {
		p.progress.addCounts(StagingCounts{ByteCount: p.uncountedBytes})
		p.uncountedBytes = 0
	}
}

// resetProgress takes the counts back. The finished shard is counted as a whole.
func (p *countedPatch) resetProgress() {
	p.progress.addCounts(StagingCounts{ByteCount: -p.progress.counts.ByteCount})
}
