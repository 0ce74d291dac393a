package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// orderNode is an attempt in the graph of the conflicts whose order the evidence proves.
type orderNode struct {
	predecessors []*redoAttempt
	// rank is the start time of the attempt in microseconds, raised above the ranks of its predecessors.
	rank     int64
	isRanked bool
}

// keyWrite stands for the writes of one attempt to one key.
type keyWrite struct {
	attempt *redoAttempt
	// recoveryTerm, isMissing and sequence give the position in the log of the key's shard, unless sequence is 0.
	recoveryTerm, sequence uint64
	isMissing              bool
	// isExclusive is false if the attempt only increments the key.
	isExclusive bool
}

// findGrantSequence returns the sequence with which the home has committed the grant of shard, or 0.
// A late commit can have that of an earlier redo, which is not comparable with the others.
func (p *redoPlan) findGrantSequence(attempt *redoAttempt, shard base.ShardID) uint64 {
	home := attempt.findState(attempt.home)
	for _, participant := range home.Participants {
		if base.FindShard(participant.Slot, p.shardCount) == shard && attempt.WriteSet != nil && home.CommitMillis-attempt.set.TimeMicros/1000 < txn.AbandonmentTimeout.Milliseconds() {
			return participant.Sequence
		}
	}
	return 0
}

// sortAttempts puts attempts in the order of their grants wherever they conflict and a shard has kept that
// order, and otherwise in the order of their starts. It adds the keys that depend on the latter to p.uncertainKeys.
func (p *redoPlan) sortAttempts(attempts []*redoAttempt) error {
	writesByKey := make(map[string][]keyWrite)
	for _, attempt := range attempts {
		if err := p.addKeyWrites(writesByKey, attempt); err != nil {
			return err
		}
	}
	maps.DeleteFunc(writesByKey, func(_ string, writes []keyWrite) bool { return !hasConflict(writes) })
	for _, key := range slices.Sorted(maps.Keys(writesByKey)) {
		isUnordered := func(write keyWrite) bool { return write.sequence == 0 }
		linkConflicts(slices.DeleteFunc(slices.Clone(writesByKey[key]), isUnordered))
		missing := slices.DeleteFunc(writesByKey[key], func(write keyWrite) bool { return !write.isMissing })
		if hasConflict(missing) && slices.ContainsFunc(missing, isUnordered) {
			p.uncertainKeys = append(p.uncertainKeys, TransactionID(key))
		}
	}
	slices.SortStableFunc(attempts, func(a, b *redoAttempt) int {
		return cmp.Or(cmp.Compare(a.computeRank(), b.computeRank()), cmp.Compare(a.Key.Sequence, b.Key.Sequence))
	})
	return nil
}

func (p *redoPlan) addKeyWrites(writesByKey map[string][]keyWrite, attempt *redoAttempt) error {
	for _, part := range attempt.set.Parts {
		operations, err := kv.DecodeWrites(part.Writes)
		if err != nil {
			return err
		}
		added := keyWrite{attempt: attempt, recoveryTerm: part.RecoveryTerm, sequence: attempt.findState(part.Shard).Sequence}
		if slices.Contains(attempt.missingShards, part.Shard) {
			added.isMissing, added.sequence = true, p.findGrantSequence(attempt, part.Shard)
		}
		for _, operation := range operations {
			writes := writesByKey[string(operation.Key)]
			if len(writes) == 0 || writes[len(writes)-1].attempt != attempt {
				writes = append(writes, added)
				writesByKey[string(operation.Key)] = writes
			}
			last := &writes[len(writes)-1]
			last.isExclusive = last.isExclusive || operation.Code != kv.CodeIncrement
		}
	}
	return nil
}

func hasConflict(writes []keyWrite) bool {
	return len(writes) > 1 && slices.ContainsFunc(writes, func(write keyWrite) bool { return write.isExclusive })
}

func compareLogPositions(a, b keyWrite) int {
	switch {
	case a.recoveryTerm != b.recoveryTerm || a.isMissing == b.isMissing:
		return cmp.Or(cmp.Compare(a.recoveryTerm, b.recoveryTerm), cmp.Compare(a.sequence, b.sequence))
	case a.isMissing:
		return 1
	default:
		return -1
	}
}

// linkConflicts orders the writes of one key, except for increments among each other.
func linkConflicts(writes []keyWrite) {
	slices.SortFunc(writes, compareLogPositions)
	start := 0 // The index of the last exclusive write, if there is one.
	for index, write := range writes {
		end := index
		if !write.isExclusive {
			if !writes[start].isExclusive {
				continue
			}
			end = start + 1
		}
		for _, earlier := range writes[start:end] {
			write.attempt.predecessors = append(write.attempt.predecessors, earlier.attempt)
		}
		if write.isExclusive {
			start = index
		}
	}
}

func (a *redoAttempt) computeRank() int64 {
	if !a.isRanked {
		a.rank, a.isRanked = a.set.TimeMicros, true
		for _, earlier := range a.predecessors {
			a.rank = max(a.rank, earlier.computeRank()+1)
		}
	}
	return a.rank
}
