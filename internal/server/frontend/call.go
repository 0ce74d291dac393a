package frontend

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// callKind says where the reply of a call comes from.
type callKind uint8

const (
	callLocal       callKind = iota // reply is already encoded
	callOperation                   // request, with one operation
	callExec                        // request, interleaved with execReplies, unless reply is set
	callTransaction                 // transaction
)

const (
	callOverheadBytes  = int(unsafe.Sizeof(call{}))
	replyOverheadBytes = int(unsafe.Sizeof(kv.Reply{}))
	// maxRecycledBytes keeps calls that hold large buffers out of callPool.
	maxRecycledBytes = 8 << 10
	maxRecycledCount = 64
)

// call is one request, from parsing until its reply is encoded. It belongs to the reader until it
// is submitted, to a service until Complete, and then to the writer.
//
// The fields of a plain SET or GET come first, so that it touches few cache lines.
type call struct {
	kind    callKind
	version resp.Version
	isWrite bool
	// isReplyShared is set if reply is a cached encoding, which must not be reused as a buffer.
	isReplyShared bool
	slot          base.Slot
	arrivalTime   time.Time
	// readNumber is the number of the socket read that completed the request. See countRead.
	readNumber uint64
	// valueCount is the number of stored values that the reply can contain.
	valueCount int
	// pendingValueBytes bounds the values that this call and the unfinished ones before it write.
	pendingValueBytes int
	// byteCount is the memory charged for the call: its arguments, and later also its reply.
	byteCount int
	// weight is its share of the depth of its pipeline.
	weight int
	// largeTransactionBytes is its reservation in Server.largeTransactions.
	largeTransactionBytes int64

	// These fields are guarded by pipeline.mutex.
	pipeline   *pipeline
	sequence   uint64
	isFinished bool
	deferral
	// reservedBytes are held until this call and all earlier ones have finished.
	reservedBytes int

	reply []byte
	// prefixScan, if not nil, replaces the operation of request.
	prefixScan *kv.PrefixScan
	// statusID, if not nil, is the id of a TXNSTATUS, which replaces the operation of request.
	statusID []byte
	summary  requestSummary
	// firstReply and firstOperation back the lists of request.
	firstReply     [1]kv.Reply
	request        kv.Request
	firstOperation [1]kv.Operation
	// keyUses is empty until collectKeyUses. It stays valid after the reader has reused its buffer.
	keyUses []keyUse
	// failure is set if the call was refused or is undecided, and later ones may depend on it.
	failure *failure
	permit  pace.Permit

	// user is set if the call is deferred.
	user *auth.User
	// execReplies has one element per queued command: its encoded reply, or nil for an operation.
	execReplies [][]byte
	// watchedKeys are those of request.Watches.
	watchedKeys [][]byte
	// watchStore, unless nil, must end the watches of an EXEC. See endWatches.
	watchStore Store
	// waitForWatches is the result of Store.BeginExec.
	waitForWatches func(context.Context)
	// isWatched marks an EXEC that follows a WATCH.
	isWatched    bool
	transaction  txn.Request
	predecessors []predecessor
	// started is the transaction, while the call is in pipeline.ring. pipeline.mutex guards it.
	started *txn.Transaction
}

// callList is a stack of unused calls.
type callList struct {
	count   int
	isReset bool
	calls   [maxRecycledCount]*call
}

// callPool holds lists of calls. The reader resets a whole list at once, so that
// the cache misses overlap, and the writer does not modify its calls.
var (
	callPool      sync.Pool
	emptyListPool = sync.Pool{New: func() any { return new(callList) }}
)

func (c *connection) newCall() *call {
	c.enqueueRefusalRun()
	if c.spareCalls == nil {
		c.spareCalls = takeCalls()
	}
	list := c.spareCalls
	list.count--
	call := list.calls[list.count]
	list.calls[list.count] = nil
	if list.count == 0 {
		emptyListPool.Put(list)
		c.spareCalls = nil
	}
	call.version, call.arrivalTime, call.readNumber, call.byteCount = c.version, c.arrivalTime, c.readCount.Load(), callOverheadBytes
	call.weight = 1
	return call
}

// takeCalls returns a list of at least one unused call.
func takeCalls() *callList {
	list, _ := callPool.Get().(*callList)
	if list == nil {
		added := &call{}
		added.request.Done, added.request.Order, added.request.Successors, added.transaction.Done = added, added, added, added
		added.request.Operations, added.request.Replies = added.firstOperation[:0], added.firstReply[:0]
		list = emptyListPool.Get().(*callList)
		list.calls[0], list.count = added, 1
	}
	if !list.isReset {
		for _, call := range list.calls[:list.count] {
			call.reset()
		}
	}
	list.isReset = true
	return list
}

// releaseSpareCalls keeps a connection that waits for a request from holding unused calls.
func (c *connection) releaseSpareCalls() {
	if c.spareCalls != nil {
		callPool.Put(c.spareCalls)
		c.spareCalls = nil
	}
}

// reset keeps only the call's small buffers.
func (c *call) reset() {
	clear(c.request.Operations)
	clear(c.request.Replies)
	c.request.Operations, c.request.Replies, c.request.IsOrdered, c.request.Err = c.request.Operations[:0], c.request.Replies[:0], false, nil
	if command := c.summary.command; command != nil && command.name == "txn" {
		transaction := &c.transaction
		clear(transaction.Steps)
		clear(transaction.Predecessors)
		*transaction = txn.Request{Steps: transaction.Steps[:0], Predecessors: transaction.Predecessors[:0], Done: c}
		c.predecessors = c.predecessors[:0]
	}
	c.kind, c.isWrite, c.valueCount, c.pendingValueBytes, c.reply = callLocal, false, 0, 0, c.reply[:0]
	c.summary.command, c.prefixScan, c.statusID, c.keyUses, c.failure = nil, nil, nil, c.keyUses[:0], nil
	c.pipeline, c.isFinished, c.deferral, c.reservedBytes = nil, false, deferral{}, 0
}

func (c *call) isRecyclable() bool {
	return c.byteCount <= maxRecycledBytes && !c.isReplyShared && (c.summary.command == nil || c.summary.command.name != "exec")
}

// recycleCalls moves the elements of calls that are not nil, at most maxRecycledCount, to callPool.
func recycleCalls(calls []*call) {
	calls = slices.DeleteFunc(calls, func(call *call) bool { return call == nil })
	if len(calls) > 0 {
		list := emptyListPool.Get().(*callList)
		list.count, list.isReset = copy(list.calls[:], calls), false
		clear(calls)
		callPool.Put(list)
	}
}

// isPlainRead reports whether the call takes its values when it is submitted.
func (c *call) isPlainRead() bool { return c.kind != callTransaction && !c.request.IsOrdered }

// countRequestKeys returns an upper bound of the number of keys in request.
func (c *call) countRequestKeys() int {
	count := len(c.watchedKeys)
	for index := range c.request.Operations {
		count += max(len(c.request.Operations[index].Keys), 1)
	}
	return count
}

// runsAlone reports whether the call has too many keys to track them.
func (c *call) runsAlone() bool {
	return c.byteCount > maxOrderedKeyCount && c.countRequestKeys() > maxOrderedKeyCount
}

// Complete implements multiraft.Completer.
func (c *call) Complete() {
	c.endWatches()
	c.permit.Finish(c.getServiceError() == nil)
	c.pipeline.connection.server.releaseLargeTransaction(c)
	replies := c.request.Replies
	if c.kind == callTransaction {
		replies = c.transaction.Reply.Elements
	}
	c.pipeline.finish(c, measureReplies(replies))
}

// setFailure gives the call's request the result err, in place of any reply.
func (c *call) setFailure(err error) {
	if c.kind == callTransaction {
		c.transaction.Reply, c.transaction.Err = kv.Reply{}, err
		return
	}
	clear(c.request.Replies)
	c.request.Replies, c.request.Err = c.request.Replies[:0], err
}

// discardReply replaces a reply for which there is no memory with an error.
func (c *call) discardReply() {
	if c.isWrite {
		c.setFailure(replyError("UNKNOWN The write was executed, but its reply exceeded the free memory of this node"))
	} else {
		c.setFailure(errNoMemory)
	}
}

// setError makes the call a local one that replies with err.
func (c *call) setError(err error) {
	c.endWatches()
	c.kind, c.valueCount, c.request.Err = callLocal, 0, err
	if c.isWatchFailure(err) {
		c.reply = resp.AppendNullArray(c.reply[:0], c.version)
	} else {
		c.reply = appendErrorReply(c.reply[:0], err)
	}
}

// isWatchFailure reports whether the reply for err is null. A watched EXEC also gets null in place of
// a refusal, after which clients would resend it without its WATCH.
func (c *call) isWatchFailure(err error) bool {
	return c.isWatched && (errors.Is(err, kv.ErrWatchFailed) || isRefusal(err, c.isWrite))
}

// getServiceError returns the error of a finished call. That of a local one comes from setError.
func (c *call) getServiceError() error {
	if c.kind == callTransaction {
		return c.transaction.Err
	}
	return c.request.Err
}

func (c *call) setOK() { c.reply = resp.AppendSimpleString(c.reply, "OK") }

func measureReplies(replies []kv.Reply) (byteCount int) {
	for index := range replies {
		byteCount += replyOverheadBytes + len(replies[index].Bytes) + measureReplies(replies[index].Elements)
	}
	return byteCount
}

func measureArguments(arguments [][]byte) (byteCount int) {
	for _, argument := range arguments {
		byteCount += int(unsafe.Sizeof(argument)) + len(argument)
	}
	return byteCount
}
