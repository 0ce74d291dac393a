package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// EncodeShareCommand returns the command that adds share to the shard's part of the transaction checksum,
// unless the shard has applied one with number or a higher one. Result.Number is the highest number that
// the shard has applied afterwards. It needs base.FeatureTransactionChecksum.
func EncodeShareCommand(number uint64, share record.Checksum) []byte {
	return binary.LittleEndian.AppendUint64(encodeNumberCommand(commandShare, number), uint64(share))
}

func (r *shardRecords) addShare(number uint64, share record.Checksum) Result {
	if number > r.header.ShareNumber {
		r.header.ShareNumber = number
		r.header.TransactionSum += share
		r.storeHeader()
	}
	return Result{Number: r.header.ShareNumber}
}

// countPart accompanies the application of this shard's part of the attempt key, and uncountPart its reversal.
func (r *shardRecords) countPart(key AttemptKey)   { r.addToSum(r.computeOwnTerm(key)) }
func (r *shardRecords) uncountPart(key AttemptKey) { r.addToSum(-r.computeOwnTerm(key)) }

func (r *shardRecords) computeOwnTerm(key AttemptKey) record.Checksum {
	return record.ComputeTerm(key.Slot, key.GetAttempt(r.group), r.startSlot)
}

// countCommit accompanies the committed record of the attempt key, whose home is this shard.
func (r *shardRecords) countCommit(key AttemptKey, participants []record.Participant) {
	r.addToSum(-record.SumTerms(key.Slot, key.GetAttempt(r.group), participants))
}

// uncountReplacedCommit reverses countCommit for the record that the redo of key replaces, if that commits an
// earlier attempt of the same transaction. Any other commit is an earlier use of the id, whose parts stay.
func (r *shardRecords) uncountReplacedCommit(replaced *record.Transaction, key AttemptKey, digest record.Digest, participants []record.Participant) {
	isSameTransaction := replaced.Digest == digest && replaced.Attempt.Generation == r.group.Generation()
	if isSameTransaction && replaced.Outcome == record.OutcomeCommitted {
		r.addToSum(record.SumTerms(key.Slot, replaced.Attempt, participants))
	}
}

func (r *shardRecords) addToSum(addend record.Checksum) {
	r.header.TransactionSum += addend
	r.isSumChanged = r.isSumChanged || addend != 0
}

// storeSum ends each command, so that one with many transactions writes the header once.
func (r *shardRecords) storeSum() {
	if r.isSumChanged {
		r.isSumChanged = false
		r.storeHeader()
	}
}
