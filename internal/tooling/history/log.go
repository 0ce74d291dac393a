// Package history records what clients sent and received, and checks snapshots, ledgers and
// reads against that record. All times are offsets on the monotonic clock of the one process that
// made the record, so the checks rely on no clock synchronization.
package history

import (
	"iter"
	"sync/atomic"
	"time"
)

// MaxOperationCount is the capacity of a Log. Each operation takes 32 bytes.
const MaxOperationCount = 1 << 28

const chunkLength = 1 << 16

// Outcome is the result of an operation as the client saw it.
type Outcome uint8

// The outcomes of an operation.
const (
	// OutcomePending has no final reply yet.
	OutcomePending Outcome = iota
	// OutcomeSucceeded was acknowledged.
	OutcomeSucceeded
	// OutcomeRejected is a transaction whose guard failed. No send of it is ever applied.
	OutcomeRejected
	// OutcomeFailed was not applied, unless Operation.IsAmbiguous is set.
	OutcomeFailed
)

// Operation is one request with all of its resends.
type Operation struct {
	IntendedTime time.Duration // the scheduled send time
	SendTime     time.Duration // at or before the first send
	EndTime      time.Duration // at or after the final reply
	Key          uint32        // the workload's number for the key; small numbers save memory
	IsWrite      bool
	// IsAmbiguous means that a send had an unknown outcome, and may be applied at any later time.
	IsAmbiguous bool
	Outcome     Outcome
	Class       uint8 // defined by the workload
}

// isRefused reports whether the replies say that no send of the operation is ever applied.
func (o *Operation) isRefused() bool {
	return o.Outcome == OutcomeRejected || o.Outcome == OutcomeFailed && !o.IsAmbiguous
}

// hasEndedBefore reports whether no send of the operation can take effect at or after instant.
func (o *Operation) hasEndedBefore(instant time.Duration) bool {
	return !o.IsAmbiguous && o.Outcome != OutcomePending && o.EndTime < instant
}

// Sequence is the index of an operation in its Log.
type Sequence uint32

// Log is an append-only list of operations without pointers, which the garbage collector need
// not scan. Append is safe for concurrent use. Read the log once all operations have ended.
type Log struct {
	length atomic.Uint64
	chunks [MaxOperationCount / chunkLength]atomic.Pointer[[chunkLength]Operation]
}

// Append adds a zero operation for the caller to fill in. It returns nil if the log is full.
func (l *Log) Append() (Sequence, *Operation) {
	index := l.length.Add(1) - 1
	if index >= MaxOperationCount {
		return 0, nil
	}
	if chunk := &l.chunks[index/chunkLength]; chunk.Load() == nil {
		chunk.CompareAndSwap(nil, new([chunkLength]Operation))
	}
	return Sequence(index), l.Get(Sequence(index))
}

// Len returns the number of operations.
func (l *Log) Len() int { return int(min(l.length.Load(), MaxOperationCount)) }

// Get returns the operation with the given sequence, which must be less than Len.
func (l *Log) Get(sequence Sequence) *Operation {
	return &l.chunks[sequence/chunkLength].Load()[sequence%chunkLength]
}

// All yields the operations in sequence order.
func (l *Log) All() iter.Seq2[Sequence, *Operation] {
	return func(yield func(Sequence, *Operation) bool) {
		for sequence := range Sequence(l.Len()) {
			if !yield(sequence, l.Get(sequence)) {
				return
			}
		}
	}
}
