package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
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

// countCommit accompanies the committed record of attempt, whose home is this shard. termSum is its record.SumTerms.
func (r *shardRecords) countCommit(attempt record.Attempt, termSum record.Checksum) {
	r.addToSum(-termSum)
	if attempt.IsCounted() && attempt.Compare(r.header.LastCommit) > 0 {
		r.header.LastCommit, r.isSumChanged = attempt, true
	}
}

// uncountCommit reverses countCommit.
func (r *shardRecords) uncountCommit(homeSlot base.Slot, attempt record.Attempt, participants []record.Participant) {
	r.addToSum(record.SumTerms(homeSlot, attempt, participants))
}

// isDiscardedCommit reports whether earlier, a record in bucket, is a commit that a recovery has discarded, and
// that the attempt later with digest has repeated. The only other way for a committed id to get a later attempt is the
// end of its retention. Then the parts of earlier stay applied, and so must its terms.
func (t *idTable) isDiscardedCommit(earlier *record.Transaction, bucket record.Bucket, later record.Attempt, digest record.Digest) bool {
	isRepeated := earlier.Outcome == record.OutcomeCommitted && earlier.Digest == digest
	isReformedBetween := earlier.Attempt.Generation == later.Generation && later.Term-earlier.Attempt.Term >= ReformedTermGap
	return isRepeated && isReformedBetween && bucket == t.records.header.OpenBucket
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
