package frontend

import (
	"sync"
	"time"
	"unsafe"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/kv"
	"github.com/lirawell/stillpoint/internal/resp"
	"github.com/lirawell/stillpoint/internal/txn"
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
	callOverheadBytes = int(unsafe.Sizeof(call{}))
	// maxRecycledBytes keeps calls that hold large buffers out of callPool.
	maxRecycledBytes = 8 << 10
)

// call is one request, from parsing until its reply is encoded. It belongs to the reader until it
// is submitted, to a service until Complete, and then to the writer.
type call struct {
	kind        callKind
	version     resp.Version
	isWrite     bool
	slot        base.Slot
	arrivalTime time.Time
	// valueCount is the number of stored values that the reply can contain, if the call goes through the log.
	valueCount int
	// byteCount is the memory charged for the call: its arguments, and later also its reply.
	byteCount int

	// These fields are guarded by pipeline.mutex.
	pipeline   *pipeline
	next       *call
	sequence   uint64
	isFinished bool

	reply []byte
	// isReplyShared is set if reply is a cached encoding, which must not be reused as a buffer.
	isReplyShared bool
	// execReplies has one element per queued command: its encoded reply, or nil for an operation.
	execReplies [][]byte
	request     kv.Request
	transaction txn.Request
}

var callPool = sync.Pool{New: func() any {
	created := &call{}
	created.request.Done, created.transaction.Done = created, created
	return created
}}

func (c *connection) newCall() *call {
	call := callPool.Get().(*call)
	call.version, call.arrivalTime, call.byteCount = c.version, c.arrivalTime, callOverheadBytes
	return call
}

// recycle returns the call to callPool with its small buffers.
func (c *call) recycle() {
	if c.byteCount > maxRecycledBytes || c.isReplyShared || c.kind == callExec {
		return
	}
	clear(c.request.Operations)
	clear(c.request.Replies)
	clear(c.transaction.Steps)
	c.request.Operations, c.request.Replies, c.request.IsOrdered, c.request.Err = c.request.Operations[:0], c.request.Replies[:0], false, nil
	c.transaction.Steps, c.transaction.ID, c.transaction.Pipeline, c.transaction.Err = c.transaction.Steps[:0], nil, nil, nil
	c.kind, c.isWrite, c.valueCount, c.reply = callLocal, false, 0, c.reply[:0]
	c.pipeline, c.next, c.isFinished = nil, nil, false
	callPool.Put(c)
}

// Complete implements multiraft.Completer.
func (c *call) Complete() { c.pipeline.finish(c, measureReplies(c.request.Replies)) }

// setError makes the call a local one that replies with err.
func (c *call) setError(err error) {
	c.kind, c.valueCount, c.reply = callLocal, 0, appendErrorReply(c.reply[:0], err)
}

func (c *call) setOK() { c.reply = resp.AppendSimpleString(c.reply, "OK") }

func measureReplies(replies []kv.Reply) (byteCount int) {
	for index := range replies {
		byteCount += int(unsafe.Sizeof(kv.Reply{})) + len(replies[index].Bytes) + measureReplies(replies[index].Elements)
	}
	return byteCount
}

func measureArguments(arguments [][]byte) (byteCount int) {
	for _, argument := range arguments {
		byteCount += int(unsafe.Sizeof(argument)) + len(argument)
	}
	return byteCount
}
