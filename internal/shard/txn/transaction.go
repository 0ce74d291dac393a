package txn

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

type phase uint8

const (
	// phaseQueued has no attempt, and waits for the predecessors in the Pipeline.
	phaseQueued phase = iota
	phasePreparing
	// phasePrepared holds all intents, and waits for the predecessors.
	phasePrepared
	phaseDeciding
	phaseResolving
	phaseFinished
)

// Transaction is one TXN request, and the state of its coordinator.
type Transaction struct {
	group  base.GroupID
	id     []byte
	digest record.Digest
	// parts is in ascending order of shards. While resolving, it lists the intents to resolve.
	parts []part
	// Recorded is the record of the id, if the caller has read one as the leader of its shard. It
	// saves a resend from preparing, and is not needed for correctness.
	Recorded record.Transaction
	// Pipeline, if not nil, orders the transaction with those that began earlier.
	Pipeline *Pipeline
	// Done is called once, by the Core.
	Done func(kv.Reply, error)

	phase     phase
	key       kv.AttemptKey
	startTime time.Duration
	// mayWait is set after a conflict. The attempt then prepares one shard at a time, in ascending
	// order, and waits for each: that order rules out deadlock.
	mayWait bool
	pipelinePosition
	speculationCount int
	// failure is the result with StatusFailed and the lowest rank in this attempt.
	failure     kv.Result
	hasConflict bool
	// hasSpeculativeFailure is set by StatusFailed for a request with isSpeculative.
	hasSpeculativeFailure bool
	// committed is the attempt whose intents are being resolved.
	committed kv.AttemptKey
}

// part is the share of one shard in a transaction.
type part struct {
	group base.GroupID
	steps []byte
	request
}

// request is the state of the current prepare or resolve request to one shard.
type request struct {
	isDone    bool
	sendCount int
	// isSpeculative means that a predecessor might prepare a key of the shard after this request.
	isSpeculative bool
	// target is the leader that was known at the last send, or 0.
	target     base.NodeID
	resendTime time.Duration
	// sequence identifies the prepared intent. It is 0 if the shard has none.
	sequence uint64
}

// NewTransaction copies id and steps, of which there is at least one. group owns the slot of id.
func NewTransaction(group base.GroupID, shardCount int, id []byte, steps []kv.Operation) *Transaction {
	type encodedStep struct {
		shard      base.ShardID
		start, end int
	}
	byteCount := 0
	for index := range steps {
		byteCount += len(steps[index].Key) + len(steps[index].Value) + 16
	}
	encoded, locations := make([]byte, 0, byteCount), make([]encodedStep, 0, 8)
	for index := range steps {
		start := len(encoded)
		encoded = kv.AppendTransactionOperation(encoded, &steps[index], index)
		locations = append(locations, encodedStep{base.FindShard(base.ComputeSlot(steps[index].Key), shardCount), start, len(encoded)})
	}
	hash := sha256.Sum256(encoded)
	transaction := &Transaction{group: group, id: bytes.Clone(id), digest: record.Digest(hash[:len(record.Digest{})]), parts: make([]part, 0, 3)}
	transaction.keys = listOrderedKeys(steps)
	slices.SortStableFunc(locations, func(left, right encodedStep) int { return cmp.Compare(left.shard, right.shard) })
	sorted, partStart := make([]byte, 0, len(encoded)), 0
	for index, location := range locations {
		sorted = append(sorted, encoded[location.start:location.end]...)
		if index+1 == len(locations) || locations[index+1].shard != location.shard {
			transaction.parts = append(transaction.parts, part{group: base.NewGroupID(group.Generation(), location.shard), steps: sorted[partStart:]})
			partStart = len(sorted)
		}
	}
	return transaction
}

// newResolution returns a transaction that only makes sure that no intent of recorded remains.
func newResolution(group base.GroupID, id []byte, recorded record.Transaction) *Transaction {
	return &Transaction{group: group, id: id, digest: recorded.Digest, Recorded: recorded}
}

// isSingleShard reports whether one command can execute the transaction.
func (t *Transaction) isSingleShard() bool { return len(t.parts) == 1 && t.parts[0].group == t.group }

func (t *Transaction) findPart(group base.GroupID) *part {
	index, found := slices.BinarySearchFunc(t.parts, group, func(candidate part, group base.GroupID) int { return cmp.Compare(candidate.group, group) })
	if !found {
		return nil
	}
	return &t.parts[index]
}

func (t *Transaction) findUnfinishedPart() *part {
	for index := range t.parts {
		if !t.parts[index].isDone {
			return &t.parts[index]
		}
	}
	return nil
}

func (t *Transaction) hasFailure() bool { return t.failure.Status == kv.StatusFailed }

func (t *Transaction) hasFalseGuard() bool {
	return t.hasFailure() && t.failure.Number < kv.MaxStepCount
}
