package kv

import (
	"bytes"
	"unsafe"

	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// valueSource is the state that a read sees: the machine's, or a view of the engine.
type valueSource interface {
	// getValue returns false if key is missing or has expired.
	getValue(key []byte) (record.Value, bool)
	// hasKey is getValue without the value.
	hasKey(key []byte) bool
	getTimeMillis() int64
	exceedsReadLimit() bool
}

// replyOverheadBytes is the size of a Reply.
const replyOverheadBytes = int(unsafe.Sizeof(Reply{}))

// replyBudget is the number of value bytes that a request may still return.
type replyBudget int

// newValueReply returns replyTooLarge if the budget does not cover data.
func (b *replyBudget) newValueReply(data []byte, found bool) Reply {
	if !found {
		return Reply{Kind: ReplyNull}
	}
	if len(data) > int(*b) {
		return replyTooLarge
	}
	*b -= replyBudget(len(data))
	return Reply{Kind: ReplyBulk, Bytes: data}
}

func executeRead(source valueSource, operation *Operation, budget *replyBudget) Reply {
	if source.exceedsReadLimit() {
		return replyReadTooLarge
	}
	switch operation.Code {
	case CodeMultiGet:
		elements := make([]Reply, len(operation.Keys))
		for index, key := range operation.Keys {
			value, found := source.getValue(key)
			elements[index] = budget.newValueReply(value.Data, found)
			if elements[index].Kind == ReplyError {
				return elements[index]
			}
		}
		return Reply{Kind: ReplyArray, Elements: elements}
	case CodeExists:
		var count int64
		for _, key := range operation.Keys {
			if source.exceedsReadLimit() {
				return replyReadTooLarge
			}
			if source.hasKey(key) {
				count++
			}
		}
		return newIntegerReply(count)
	}
	value, found := source.getValue(operation.Key)
	switch operation.Code {
	case CodeLength:
		return newIntegerReply(int64(len(value.Data)))
	case CodeGetRange:
		return budget.newValueReply(sliceRange(value.Data, operation.Integer, operation.End), true)
	case CodeType:
		if found {
			return replyTypeString
		}
		return replyTypeNone
	case CodeTTL, CodeTTLMillis:
		if !found {
			return newIntegerReply(-2)
		}
		if value.ExpiresAtMillis == 0 {
			return newIntegerReply(-1)
		}
		remainingMillis := max(value.ExpiresAtMillis-source.getTimeMillis(), 0)
		if operation.Code == CodeTTL {
			return newIntegerReply(int64((uint64(remainingMillis) + 500) / 1000))
		}
		return newIntegerReply(remainingMillis)
	default:
		return budget.newValueReply(value.Data, found)
	}
}

// sliceRange returns the bytes from start to end inclusive. Negative offsets count from the end.
func sliceRange(data []byte, start, end int64) []byte {
	length := int64(len(data))
	if length == 0 || (start < 0 && end < 0 && start > end) {
		return nil
	}
	if start < 0 {
		start = max(start+length, 0)
	}
	if end < 0 {
		end = max(end+length, 0)
	}
	end = min(end, length-1)
	if start > end {
		return nil
	}
	return bytes.Clone(data[start : end+1]) // A short reply must not keep a large value in memory.
}

// MeasureValues returns about the size that the values in the reply to request would have now. It
// stops counting at MaxReplyBytes, and leaves an error for the request to report.
func (s *Service) MeasureValues(request *Request) (byteCount int) {
	local := s.getShard(request.Group)
	if local == nil {
		return 0
	}
	_ = local.view(func(reader storage.Reader) error {
		var recordKey []byte
		measureValue := func(key []byte) {
			if byteCount < MaxReplyBytes {
				recordKey = record.AppendValueKey(recordKey[:0], key)
				data, _, _ := reader.Get(recordKey)
				byteCount += replyOverheadBytes + len(data)
			}
		}
		for index := range request.Operations {
			if operation := &request.Operations[index]; operation.ReturnsValues() {
				operation.VisitKeys(measureValue)
			}
		}
		return nil
	})
	return byteCount
}
