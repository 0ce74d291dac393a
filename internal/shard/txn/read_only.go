package txn

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A read-only transaction reads all of its keys in rounds, until one round finds every key unchanged
// and every intent on them undecided. Its result then has exactly the transactions that were decided
// when that round began. It logs nothing, so no barrier delays it.
//
// Safety needs no more than that. For progress on busy keys, it takes read holds: each leader delays
// the proposals that write those keys, until the transactions in flight have been decided.
const (
	minReadHold = 60 * time.Millisecond
	maxReadHold = 240 * time.Millisecond
)

const (
	// unreservedBytesPerKey is the size of the values that a read gets without a reservation.
	unreservedBytesPerKey = 1 << 10
	// maxReservedBytes bounds the larger values of all reads of a node.
	maxReservedBytes = kv.MaxTransactionReplyBytes
	// A read bypasses the queue for those if it needs at most 1/bypassDivisor of what is left of maxBypassBytes. So
	// reads of one size leave room for smaller ones.
	maxBypassBytes, bypassDivisor = 2 << 20, 8
	// Reads that have waited for overloadQueueDelay share only half of maxReservedBytes. The node is saturated
	// then, and small reads wait behind the values in progress.
	overloadQueueDelay = 100 * time.Millisecond
	// reservationTimeout leaves a queued read the time for its rounds before prepareTimeout.
	reservationTimeout = 900 * time.Millisecond
)

var errReadMemoryFull = fmt.Errorf("other read-only transactions fill the memory for large values: %w", multiraft.ErrNotProposed)

var replyReadTooLarge = kv.NewErrorReply("ERR reply of a read-only TXN exceeds the limit of 16 MiB")

// Read is one read-only TXN request.
type Read struct {
	// Done is called once, by the Core.
	Done func(kv.Reply, error)
	// LastValueBytes, unless nil, has the size of the large values of the client's last read, and receives that of this one.
	LastValueBytes *atomic.Int64

	parts      []readPart
	valueCount int
	// reservedBytes and bypassBytes are its shares of those of the reader. neededBytes is the sum of largeBytes.
	reservedBytes, bypassBytes, neededBytes int
	// queuedBytes is the reservation for which it waits, or 0.
	queuedBytes int
	number      uint64
	round       uint64
	startTime   time.Duration
	// missingCount and hasChanged describe the current round. isContended stays set.
	missingCount            int
	hasChanged, isContended bool
}

type readPart struct {
	group base.GroupID
	// keys is the encoded list of the keys that have positions in the reply.
	keys      []byte
	positions []int
	// version identifies payload, the latest values.
	version       uint64
	payload       []byte
	answeredRound uint64
	// largeBytes is the size of the values when they last exceeded their limit, or 0.
	largeBytes int
	delivery
}

// NewRead copies the keys of operations, of which there is at least one. group is any group of the
// current generation.
func NewRead(group base.GroupID, shardCount int, operations []kv.Operation) *Read {
	read := &Read{valueCount: len(operations)}
	for position := range operations {
		owner := findGroup(group, base.ComputeSlot(operations[position].Key), shardCount)
		index, found := read.findPart(owner)
		if !found {
			read.parts = slices.Insert(read.parts, index, readPart{group: owner})
		}
		extended := &read.parts[index]
		extended.keys, extended.positions = base.AppendBytes(extended.keys, operations[position].Key), append(extended.positions, position)
	}
	return read
}

func (r *Read) findPart(group base.GroupID) (index int, found bool) {
	return slices.BinarySearchFunc(r.parts, group, func(candidate readPart, group base.GroupID) int { return cmp.Compare(candidate.group, group) })
}

// reader runs the read-only transactions that clients have sent to this node.
type reader struct {
	*network
	reads map[uint64]*Read
	// queued lists the reads whose next round waits for a reservation.
	queued                     []*Read
	reservedBytes, bypassBytes int
}

func (r *reader) addRead(read *Read) {
	read.number, read.startTime = r.allocateSequence(), r.now
	r.reads[read.number] = read
	for index := range read.parts {
		if err := r.checkClientAccess(read.parts[index].group); err != nil {
			r.finishRead(read, kv.Reply{}, err)
			return
		}
	}
	// A first round loads the values to measure them. In an overload, that work would leave none for the reads that have memory.
	if byteCount := read.estimateBytes(); len(r.queued) > 0 && !r.canBypass(byteCount) {
		r.queued, read.queuedBytes = append(r.queued, read), byteCount
		return
	}
	r.startRound(read)
}

func (r *Read) estimateBytes() int {
	if r.LastValueBytes == nil {
		return 0
	}
	return int(min(r.LastValueBytes.Load(), maxReservedBytes))
}

func (r *reader) startRound(read *Read) {
	readRoundCounter.Inc()
	read.round++
	read.missingCount, read.hasChanged = len(read.parts), false
	for index := range read.parts {
		read.parts[index].delivery = delivery{}
		r.sendRequest(read, &read.parts[index])
	}
}

func (r *reader) sendRequest(read *Read, target *readPart) {
	sent := message{kind: messageRead, group: target.group, operations: target.keys, exchange: exchange{number: read.number, round: read.round, version: target.version}}
	sent.byteLimit = uint64(len(target.positions)*unreservedBytesPerKey + target.largeBytes*5/4)
	if read.isContended {
		// A hold must outlast the transactions in flight, so each further one is longer.
		sent.holdMillis = uint64(min(minReadHold+r.now-read.startTime, maxReadHold).Milliseconds())
	}
	r.deliver(&target.delivery, &sent)
	target.resendTime += time.Duration(target.largeBytes) * resendTimePerByte
}

func (r *reader) handleResult(from base.NodeID, reply *message) {
	read := r.reads[reply.number]
	if read == nil || reply.round != read.round {
		return
	}
	index, found := read.findPart(reply.group)
	if !found || read.parts[index].answeredRound == read.round {
		return
	}
	switch source := &read.parts[index]; reply.refusal {
	case refusalNone, refusalTooLarge:
		r.noteAnswer(&source.delivery, source.group, from)
		r.recordResult(read, source, reply)
	case refusalLoading:
		r.finishRead(read, kv.Reply{}, kv.ErrLoading)
	case refusalUndecided:
		r.finishRead(read, kv.Reply{}, kv.ErrUndecided)
	default:
		if r.handleRefusal(&source.delivery, reply) {
			r.sendRequest(read, source)
		}
	}
}

func (r *reader) recordResult(read *Read, source *readPart, reply *message) {
	source.answeredRound = read.round
	read.missingCount--
	if reply.refusal == refusalTooLarge {
		byteCount := int(min(reply.byteLimit, 2*kv.MaxTransactionReplyBytes))
		read.neededBytes, source.largeBytes = read.neededBytes+byteCount-source.largeBytes, byteCount
	}
	if reply.flags&flagUnchanged == 0 {
		read.isContended = read.isContended || source.version != 0 || reply.result.Number > 0
		source.version, source.payload, read.hasChanged = reply.version, reply.result.Payload, true
	}
	switch {
	case read.neededBytes > kv.MaxTransactionReplyBytes:
		r.finishRead(read, replyReadTooLarge, nil)
	case read.missingCount > 0:
	case read.neededBytes > read.reservedBytes+read.bypassBytes:
		// It gives up what it has, so that two growing reads cannot wait for each other.
		for index := range read.parts {
			read.parts[index].version, read.parts[index].payload = 0, nil
		}
		r.replaceReservation(read)
	case read.hasChanged:
		r.startRound(read)
	default:
		values, err := read.assembleReply()
		r.finishRead(read, values, err)
	}
}

func (r *Read) assembleReply() (kv.Reply, error) {
	elements := make([]kv.Reply, r.valueCount)
	for _, source := range r.parts {
		values, err := kv.DecodeReplies(nil, source.payload)
		if err != nil || len(values) != len(source.positions) {
			return kv.Reply{}, cmp.Or(err, base.ErrCorrupt)
		}
		for index, position := range source.positions {
			elements[position] = values[index]
		}
	}
	return kv.Reply{Kind: kv.ReplyArray, Elements: elements}, nil
}

func (r *reader) finishRead(read *Read, reply kv.Reply, err error) {
	delete(r.reads, read.number)
	for _, source := range read.parts {
		end := message{kind: messageEndRead, group: source.group, exchange: exchange{number: read.number}}
		if source.target != 0 && read.isContended {
			r.send(source.target, &end)
		} else if source.target != 0 {
			r.sendDeferred(source.target, &end)
		}
	}
	if err == nil {
		read.recordValueBytes()
	}
	read.Done(reply, err)
	r.releaseReservation(read)
}

func (r *reader) canBypass(byteCount int) bool {
	return byteCount <= (maxBypassBytes-r.bypassBytes)/bypassDivisor
}

// replaceReservation starts the next round of read once it has neededBytes.
func (r *reader) replaceReservation(read *Read) {
	read.recordValueBytes()
	if r.canBypass(read.neededBytes) {
		r.releaseReservation(read)
		r.bypassBytes, read.bypassBytes = r.bypassBytes+read.neededBytes, read.neededBytes
		r.startRound(read)
		return
	}
	index := len(r.queued)
	if read.reservedBytes > 0 { // It has waited already.
		index = 0
	}
	r.queued, read.queuedBytes = slices.Insert(r.queued, index, read), read.neededBytes
	r.releaseReservation(read)
}

func (r *Read) recordValueBytes() {
	if r.LastValueBytes != nil && r.round > 0 {
		r.LastValueBytes.Store(int64(r.neededBytes))
	}
}

func (r *reader) releaseReservation(read *Read) {
	r.reservedBytes, read.reservedBytes = r.reservedBytes-read.reservedBytes, 0
	r.bypassBytes, read.bypassBytes = r.bypassBytes-read.bypassBytes, 0
	r.startQueuedReads()
}

func (r *reader) startQueuedReads() {
	for ; len(r.queued) > 0; r.queued[0], r.queued = nil, r.queued[1:] {
		next := r.queued[0]
		if r.reads[next.number] != next {
			continue
		}
		limitBytes := maxReservedBytes
		if r.now-next.startTime >= overloadQueueDelay {
			limitBytes /= 2
		}
		if r.reservedBytes > 0 && r.reservedBytes+next.queuedBytes > limitBytes {
			return
		}
		r.reservedBytes, next.reservedBytes, next.queuedBytes = r.reservedBytes+next.queuedBytes, next.queuedBytes, 0
		r.startRound(next)
	}
}

func (r *reader) tick() (isActive bool) {
	for _, number := range slices.Sorted(maps.Keys(r.reads)) {
		read, hasUnavailableShard := r.reads[number], false
		for index := range read.parts {
			if awaited := &read.parts[index]; awaited.answeredRound != read.round {
				needsResend, isUnavailable := r.checkDelivery(&awaited.delivery, awaited.group)
				hasUnavailableShard = hasUnavailableShard || isUnavailable
				if needsResend {
					r.sendRequest(read, awaited)
				}
			}
		}
		if read.queuedBytes > 0 && r.now-read.startTime >= reservationTimeout {
			r.finishRead(read, kv.Reply{}, errReadMemoryFull)
		} else if hasUnavailableShard || r.now-read.startTime >= prepareTimeout {
			r.finishRead(read, kv.Reply{}, errUnavailable)
		}
	}
	return len(r.reads) > 0
}

func (r *reader) abandonReads() {
	for _, read := range r.reads {
		read.Done(kv.Reply{}, errUnavailable)
	}
}
