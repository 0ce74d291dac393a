package txn

import (
	"hash/maphash"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

var keySeed = maphash.MakeSeed()

// Pipeline orders the INCRBY and IFGE steps of one connection's transactions. An earlier transaction
// is a predecessor of a later one if one of them increments a key that the other guards. It stays
// in the pipeline until it holds all of its intents and proposes its decision, or ends.
//
// The caller orders all other steps. The zero value is ready to use, and belongs to one Core.
type Pipeline struct {
	// jobs is in order of arrival. Its first element is in the pipeline; later ones may have left.
	jobs   []*Transaction
	queues map[uint64]*keyQueue
	// scanCount is the number of calls of Core.scanPipeline.
	scanCount uint64
	needsScan bool
}

// keyUse is a set of the steps that a transaction has on one key.
type keyUse uint8

const (
	useIncrement keyUse = 1 << iota
	useBound
	useBoth = useIncrement | useBound
)

// orderedKey is the entry of a transaction in a keyQueue.
type orderedKey struct {
	job *Transaction
	// hash stands for the key. A collision only adds ordering.
	hash  uint64
	slot  base.Slot
	use   keyUse
	queue *keyQueue
	// isGranted means that job has no predecessor on this key.
	isGranted bool
}

// keyQueue grants one key in order of arrival, like a lock with two shared modes.
type keyQueue struct {
	waiting []*orderedKey
	// The counts are those of the granted entries: all, by use, and those with isProposed.
	grantedCount  int
	useCounts     [useBoth + 1]int
	proposedCount int
	// stalledScan exceeds Pipeline.scanCount if a transaction in the queue is stalled.
	stalledScan uint64
}

// pipelinePosition is the state of a Transaction in its Pipeline.
type pipelinePosition struct {
	keys []orderedKey
	// blockedCount is the number of keys that are not granted.
	blockedCount int
	// isProposed is set once the single command of the transaction is proposed.
	isProposed bool
	hasLeft    bool
}

func (p *pipelinePosition) hasPredecessors() bool { return p.blockedCount > 0 }

// listOrderedKeys returns one element for each key that steps increment or bound.
func listOrderedKeys(steps []kv.Operation) []orderedKey {
	keys, indexes := make([]orderedKey, 0, 2), map[uint64]int{}
	for index := range steps {
		step := &steps[index]
		if !step.Code.Commutes() {
			continue
		}
		slot := base.ComputeSlot(step.Key)
		// The hash includes the slot, so keys of different shards never collide.
		hash := maphash.Bytes(keySeed, step.Key)/base.SlotCount*base.SlotCount + uint64(slot)
		position, found := indexes[hash]
		if !found {
			position, indexes[hash] = len(keys), len(keys)
			keys = append(keys, orderedKey{hash: hash, slot: slot})
		}
		if step.Code == kv.CodeIfAtLeast {
			keys[position].use |= useBound
		} else {
			keys[position].use |= useIncrement
		}
	}
	return keys
}

func (p *Pipeline) add(job *Transaction) {
	if p.queues == nil {
		p.queues = map[uint64]*keyQueue{}
	}
	p.jobs = append(p.jobs, job)
	for index := range job.keys {
		key := &job.keys[index]
		if key.job, key.queue = job, p.queues[key.hash]; key.queue == nil {
			key.queue = &keyQueue{}
			p.queues[key.hash] = key.queue
		}
		if len(key.queue.waiting) > 0 || !key.queue.tryGrant(key) {
			key.queue.waiting = append(key.queue.waiting, key)
			job.blockedCount++
		}
	}
}

// remove takes job out, and appends the transactions whose last predecessor it was to unblocked.
func (p *Pipeline) remove(job *Transaction, unblocked []*Transaction) []*Transaction {
	job.hasLeft = true
	for index := range job.keys {
		key := &job.keys[index]
		queue := key.queue
		if key.isGranted {
			queue.grantedCount--
			queue.useCounts[key.use]--
			if job.isProposed {
				queue.proposedCount--
			}
		}
		if unblocked = queue.grantWaiting(unblocked); queue.grantedCount == 0 {
			delete(p.queues, key.hash)
		}
	}
	for len(p.jobs) > 0 && p.jobs[0].hasLeft {
		p.jobs[0], p.jobs = nil, p.jobs[1:]
	}
	if len(p.jobs) == 0 {
		p.jobs, p.queues = nil, nil // An idle connection keeps no memory.
	}
	return unblocked
}

// markProposed lets the single-shard successors of job, a single-shard transaction without
// predecessors, follow it into the log, which keeps their order. It appends them to unblocked.
func (p *Pipeline) markProposed(job *Transaction, unblocked []*Transaction) []*Transaction {
	job.isProposed = true
	for index := range job.keys {
		job.keys[index].queue.proposedCount++
		unblocked = job.keys[index].queue.grantWaiting(unblocked)
	}
	return unblocked
}

// propagateStall reports whether job, or a transaction that it has to follow, waits for an intent.
// Call it for the transactions in order of arrival, starting again after each change of scanCount.
func (p *Pipeline) propagateStall(job *Transaction) (isStalled bool) {
	isStalled = job.mayWait || slices.ContainsFunc(job.keys, func(key orderedKey) bool {
		return !key.isGranted && key.queue.stalledScan > p.scanCount
	})
	if isStalled {
		for index := range job.keys {
			job.keys[index].queue.stalledScan = p.scanCount + 1
		}
	}
	return isStalled
}

func (q *keyQueue) tryGrant(key *orderedKey) bool {
	isShared := key.use != useBoth && q.useCounts[key.use] == q.grantedCount
	isOrderedByLog := key.job.isSingleShard() && q.proposedCount == q.grantedCount
	if key.isGranted = q.grantedCount == 0 || isShared || isOrderedByLog; key.isGranted {
		q.grantedCount++
		q.useCounts[key.use]++
	}
	return key.isGranted
}

func (q *keyQueue) grantWaiting(unblocked []*Transaction) []*Transaction {
	for ; len(q.waiting) > 0; q.waiting[0], q.waiting = nil, q.waiting[1:] {
		key := q.waiting[0]
		if key.job.hasLeft {
			continue
		}
		if !q.tryGrant(key) {
			break
		}
		if key.job.blockedCount--; key.job.blockedCount == 0 {
			unblocked = append(unblocked, key.job)
		}
	}
	return unblocked
}
