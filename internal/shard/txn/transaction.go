package txn

import (
	"cmp"
	"crypto/sha256"
	"hash/maphash"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// smallTransactionBytes covers the id and the operations of a typical transfer.
const smallTransactionBytes = 288

var idSeed = maphash.MakeSeed()

type phase uint8

const (
	// phaseQueued has no attempt. It waits for predecessors, or for another request with its id.
	phaseQueued phase = iota
	// phaseExecuting has proposed the single action of a transaction within its home shard.
	phaseExecuting
	phaseVoting
	// phaseAnnouncing has committed, and waits for the acknowledgements.
	phaseAnnouncing
	// phaseFinalizing waits for the outcome to replace the staged record.
	phaseFinalizing
	phaseFinished
)

// Transaction is one TXN request, and the state of its coordinator.
type Transaction struct {
	// Predecessors lists the transactions that this one must follow. The Core takes ownership of it.
	Predecessors []Predecessor
	// Done is called once, by the Core. A Service sets request instead, which takes no allocation.
	Done    func(kv.Reply, error)
	request *Request
	// Permit is as in Request.
	Permit *pace.Permit

	group  base.GroupID
	id     []byte
	idHash uint64
	digest record.Digest
	// parts is in ascending order of shards, and slots has the distinct slots of the keys.
	parts []part
	slots []base.Slot
	// orderFailure is the result of kv.CheckGuardOrder.
	orderFailure *kv.Result

	phase                  phase
	isRunnable, isAnswered bool
	// isRecovered marks an attempt that another request has staged. It has no client and no operations.
	isRecovered bool
	// isIDChecked means that the log has shown that the id has no final record.
	isIDChecked              bool
	hasSeveralContendedParts bool
	// needsDiskSpace is false if the transaction only guards and deletes.
	needsDiskSpace bool
	// needsAllVotes rules out the schedules that stop at the first refusal.
	needsAllVotes bool
	// startTime is valid if hasStarted is set. The timeouts count from it.
	hasStarted                     bool
	startTime                      time.Duration
	attemptCount, waitTimeoutCount int32
	// resends wait for the attempt of this transaction, which is their idOwner.
	resends []*Transaction
	// deferredAnswers are sent when all shards have acknowledged the commit.
	deferredAnswers []message
	idOwner         *Transaction
	arrivalTime     time.Duration
	attempt
	order
	incrementOrder
	guardCheck
	// These arrays back parts and slots in a small transaction.
	firstParts [3]part
	firstSlots [4]base.Slot
}

// attempt is the state of one try of a transaction.
type attempt struct {
	key kv.AttemptKey
	// term is the term in which this node served the home when it took the attempt on.
	term        uint64
	attemptTime time.Duration
	// recollectionTime is when expireGrants last asked for the grants again, or 0.
	recollectionTime time.Duration
	// writeSet is the result of encodeWriteSet.
	writeSet []byte
	schedule schedule
	stage    stageState
	// isStageUncertain means that an ActionStage ended with an unknown outcome.
	isStageUncertain bool
	// isFinalizationUncertain means the same for an ActionFinalize.
	isFinalizationUncertain bool
	// isWithdrawn means that the missing votes are requested as refusals.
	isWithdrawn, isConfirming bool
	// hasReclaimedVote means that a shard has answered with kv.StatusReclaimed.
	hasReclaimedVote bool
	// isForwardAwaited means that the middle shard reports no grant until it gets messageForward.
	isForwardAwaited bool
	// isStalled means that the attempt will not be decided in time for a client.
	isStalled bool
	// needsProposal makes the next tick repeat the ActionStage or the ActionFinalize.
	needsProposal bool
	outcome       record.Outcome
	// cause is the reply if the attempt is aborted. If it is nil, another attempt follows.
	cause error
	// failure is the final refusal with the lowest rank, or nil. conflictCount counts the other refusals.
	failure       *kv.Result
	conflictCount int32
	// blockedTickCount counts the ticks at which the attempt held intents and waited for another one.
	// votingTickCount counts those at which it lacked a vote.
	blockedTickCount, votingTickCount int32
	// chainLength is the longest chain of undecided predecessors at its start.
	chainLength int32
}

type stageState uint8

const (
	stageUnsent stageState = iota
	stageProposed
	stageApplied
	// stageRejected means that the record of the attempt does not exist, and never will.
	stageRejected
)

// part is the share of one shard in a transaction.
type part struct {
	group                  base.GroupID
	operations             []byte
	hasGuard, hasIncrement bool
	// mayOvertake means that one of operations has kv.Operation.MayOvertake.
	mayOvertake bool
	// wasRefused is set by requireAllVotes.
	wasRefused bool
	partAttempt
}

// partAttempt is the state of a part in the current attempt.
type partAttempt struct {
	state partState
	// The part is requested once all parts of a lower rank are granted.
	rank int16
	// isDirect means that its grant commits the attempt, and so needs no intent.
	isDirect bool
	// isMiddle means that its shard requests the direct write of a linear attempt.
	isMiddle bool
	// isSpeculative means that it was requested behind an undecided predecessor on the same shard.
	isSpeculative  bool
	isAcknowledged bool
	// sequence is that of the grant.
	sequence uint64
	// writeSet is that of the attempt, or nil.
	writeSet []byte
	delivery
}

type partState uint8

const (
	partUnsent partState = iota
	// partForwarded was given to the middle shard, which may have requested it.
	partForwarded
	partRequested
	partWaiting
	partGranted
	partRefused
)

// NewTransaction copies id and operations, of which there is at least one. group owns the slot of id.
func NewTransaction(group base.GroupID, shardCount int, id []byte, operations []kv.Operation) *Transaction {
	type location struct {
		slot  base.Slot
		index int
	}
	var locationBuffer [8]location
	var encodingBuffer [512]byte
	locations, encoded := locationBuffer[:0], encodingBuffer[:0]
	for index := range operations {
		locations = append(locations, location{base.ComputeSlot(operations[index].Key), index})
		encoded = kv.AppendTransactionOperation(encoded, &operations[index], index)
	}
	slices.SortStableFunc(locations, func(left, right location) int { return cmp.Compare(left.slot, right.slot) })
	t, data := allocateTransaction(len(id) + len(encoded))
	hash, data := sha256.Sum256(encoded), append(data, id...)
	t.group, t.id, t.idHash, t.digest = group, data[:len(id):len(id)], maphash.Bytes(idSeed, id), record.Digest(hash[:len(record.Digest{})])
	t.parts, t.slots, t.key.Slot = t.firstParts[:0], t.firstSlots[:0], base.ComputeSlot(id)
	t.orderFailure = kv.CheckGuardOrder(operations)
	partStart := 0
	for index, next := range locations {
		if index == 0 || next.slot != locations[index-1].slot {
			t.slots = append(t.slots, next.slot)
		}
		if owner := findGroup(group, next.slot, shardCount); index == 0 || owner != t.parts[len(t.parts)-1].group {
			t.parts, partStart = append(t.parts, part{group: owner}), len(data)
		}
		operation, last := &operations[next.index], &t.parts[len(t.parts)-1]
		data = kv.AppendFlaggedOperation(data, operation, next.index)
		last.operations, last.mayOvertake = data[partStart:], last.mayOvertake || operation.MayOvertake
		last.hasGuard, last.hasIncrement = last.hasGuard || operation.Code.IsGuard(), last.hasIncrement || operation.Code == kv.CodeIncrement
	}
	t.needsDiskSpace = slices.ContainsFunc(t.parts, func(next part) bool { return next.hasIncrement || kv.NeedsDiskSpace(next.operations) })
	return t
}

// allocateTransaction also returns an empty buffer for byteCount bytes, within one allocation if that is small.
func allocateTransaction(byteCount int) (*Transaction, []byte) {
	type smallTransaction struct {
		Transaction
		data [smallTransactionBytes]byte
	}
	if byteCount > smallTransactionBytes {
		return new(Transaction), make([]byte, 0, byteCount)
	}
	small := new(smallTransaction)
	return &small.Transaction, small.data[:0:byteCount]
}

// findGroup returns the group that owns slot, in the generation of sibling.
func findGroup(sibling base.GroupID, slot base.Slot, shardCount int) base.GroupID {
	return base.NewGroupID(sibling.Generation(), base.FindShard(slot, shardCount))
}

// isSingleShard reports whether one action can execute the transaction.
func (t *Transaction) isSingleShard() bool { return len(t.parts) == 1 && t.parts[0].group == t.group }

// findPart returns nil if the transaction has no key in group.
func (t *Transaction) findPart(group base.GroupID) *part {
	low, high := 0, len(t.parts)
	for low < high {
		switch middle := (low + high) / 2; {
		case t.parts[middle].group == group:
			return &t.parts[middle]
		case t.parts[middle].group < group:
			low = middle + 1
		default:
			high = middle
		}
	}
	return nil
}

// countParts returns the number of parts whose state is from lowest to highest.
func (t *Transaction) countParts(lowest, highest partState) (count int) {
	for index := range t.parts {
		if state := t.parts[index].state; state >= lowest && state <= highest {
			count++
		}
	}
	return count
}

func (t *Transaction) hasAllGrants() bool {
	return t.countParts(partGranted, partGranted) == len(t.parts)
}

// mayCommit reports whether the attempt can be committed without a further request of its coordinator.
func (t *Transaction) mayCommit() bool {
	return (t.stage == stageProposed || t.stage == stageApplied) && t.countParts(partForwarded, partGranted) == len(t.parts)
}
