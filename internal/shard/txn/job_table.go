package txn

import (
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// jobRingLength exceeds the number of attempts that a node usually has at its peak rate.
const jobRingLength = 1 << 13

// jobTable maps the key of an attempt to its job. The key of a job must not change while the table has
// it. The zero value is empty.
//
// A coordinator's sequences are consecutive, and their messages arrive almost in order. So an array
// that is indexed by sequence avoids the cache miss of a hash table.
type jobTable struct {
	ring [jobRingLength]*Transaction
	// overflow has the jobs whose element of ring was in use. No key is in both.
	overflow map[kv.AttemptKey]*Transaction
}

// findJob returns nil if the table has no job with key.
func (t *jobTable) findJob(key kv.AttemptKey) *Transaction {
	if job := t.ring[key.Sequence%jobRingLength]; job != nil && job.key == key {
		return job
	}
	return t.overflow[key]
}

// prefetchJob prepares a call of findJob.
func (t *jobTable) prefetchJob(key kv.AttemptKey) {
	cpucache.PrefetchObject(t.ring[key.Sequence%jobRingLength])
}

// addJob replaces any job with the same key.
func (t *jobTable) addJob(job *Transaction) {
	t.removeJob(job.key)
	if element := &t.ring[job.key.Sequence%jobRingLength]; *element == nil {
		*element = job
		return
	}
	if t.overflow == nil {
		t.overflow = map[kv.AttemptKey]*Transaction{}
	}
	t.overflow[job.key] = job
}

func (t *jobTable) removeJob(key kv.AttemptKey) {
	if element := &t.ring[key.Sequence%jobRingLength]; *element != nil && (*element).key == key {
		*element = nil
	} else {
		delete(t.overflow, key)
	}
}
