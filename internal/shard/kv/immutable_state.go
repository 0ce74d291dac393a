package kv

import (
	"bytes"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// ImmutableState executes the reads of a Service on values that never change or expire.
type ImmutableState struct {
	// TimeMillis is the Unix time from which TTL counts.
	TimeMillis int64
	// GetValue returns nil if key is missing.
	GetValue func(key []byte) (*record.Value, error)
	// ScanValues visits the keys with prefix in order, from start until endSlot or until visit returns false. It
	// may also stop at the end of any slot, and returns the first position that it has not consumed.
	ScanValues func(start ScanPosition, endSlot base.Slot, prefix []byte, visit func(key, value []byte) bool) (ScanPosition, error)
}

// immutableSource is the valueSource of one request. It keeps the first error.
type immutableSource struct {
	state *ImmutableState
	err   error
}

func (s *immutableSource) getValue(key []byte) (record.Value, bool) {
	var value *record.Value
	if s.err == nil {
		value, s.err = s.state.GetValue(key)
	}
	if value == nil {
		return record.Value{}, false
	}
	return *value, true
}

func (s *immutableSource) hasKey(key []byte) bool {
	_, found := s.getValue(key)
	return found
}

func (s *immutableSource) getTimeMillis() int64 { return s.state.TimeMillis }
func (*immutableSource) exceedsReadLimit() bool { return false }

// ExecuteReads returns one reply for each of operations. Those whose values would exceed maxBytes get an error reply.
func (s *ImmutableState) ExecuteReads(operations []Operation, maxBytes int) (replies []Reply, readBytes int, err error) {
	source, budget := immutableSource{state: s}, replyBudget(maxBytes)
	for index := range operations {
		replies = append(replies, executeRead(&source, &operations[index], &budget))
	}
	return replies, maxBytes - int(budget), source.err
}

// SubmitWithin is like that of Service, for requests without writes.
func (s *ImmutableState) SubmitWithin(maxReadBytes int, requests ...*Request) (count, readBytes int) {
	for ; count < len(requests) && readBytes < maxReadBytes; count++ {
		request, maxBytes := requests[count], min(MaxReplyBytes, maxReadBytes-readBytes)
		replies, byteCount, err := s.ExecuteReads(request.Operations, maxBytes)
		if maxBytes < MaxReplyBytes && slices.ContainsFunc(replies, func(reply Reply) bool { return reply.Kind == ReplyError }) {
			break
		}
		request.Replies, readBytes = replies, readBytes+byteCount
		request.finish(err)
	}
	return count, readBytes
}

// ScanKeys is like that of Service, but ignores scan.Groups.
func (s *ImmutableState) ScanKeys(scan KeyScan) (KeyPage, error) {
	collector := newKeyCollector(scan)
	next, err := s.ScanValues(scan.Start, scan.EndSlot, FindLiteralPrefix(scan.Pattern), func(key, value []byte) bool {
		return collector.visit(key, record.Value{Data: value}, false)
	})
	return KeyPage{Keys: collector.keys, Next: next, VisitedCount: collector.visitedCount}, err
}

// SubmitPrefixScan is like that of Service. ScanValues only ascends, so a reverse scan reads its whole range.
func (s *ImmutableState) SubmitPrefixScan(maxReadBytes int, request *Request, scan PrefixScan) (count, readBytes int) {
	maxReadBytes = min(maxReadBytes, MaxReplyBytes)
	lowerKey, upperKey := scan.After, scan.Before
	if scan.IsReverse {
		lowerKey, upperKey = upperKey, lowerKey
	}
	reply, start := Reply{Kind: ReplyArray}, ScanPosition{base.ComputeSlot(scan.Prefix), append(bytes.Clone(lowerKey), 0)}
	measurePair := func(index int) int {
		return 2*replyOverheadBytes + len(reply.Elements[index].Bytes) + len(reply.Elements[index+1].Bytes)
	}
	countPairs := func() int64 { return int64(len(reply.Elements) / 2) }
	_, err := s.ScanValues(start, start.Slot+1, scan.Prefix, func(key, value []byte) bool {
		if upperKey != nil && bytes.Compare(key, upperKey) >= 0 {
			return false
		}
		reply.Elements = append(reply.Elements, Reply{Kind: ReplyBulk, Bytes: bytes.Clone(key)}, Reply{Kind: ReplyBulk, Bytes: bytes.Clone(value)})
		readBytes += measurePair(len(reply.Elements) - 2)
		// A reverse scan keeps the last pairs, and at most one of them beyond maxReadBytes.
		for scan.IsReverse && (countPairs() > scan.Count || readBytes-measurePair(0) > maxReadBytes) {
			readBytes -= measurePair(0)
			clear(reply.Elements[:2])
			reply.Elements = reply.Elements[2:]
		}
		return scan.IsReverse || countPairs() < scan.Count && readBytes <= maxReadBytes
	})
	switch {
	case readBytes > maxReadBytes && maxReadBytes < MaxReplyBytes:
		return 0, 0
	case readBytes > maxReadBytes:
		reply, readBytes = replyTooLarge, 0
	case scan.IsReverse:
		slices.Reverse(reply.Elements)
		for pair := range slices.Chunk(reply.Elements, 2) {
			slices.Reverse(pair)
		}
	}
	request.Replies = append(request.Replies[:0], reply)
	request.finish(err)
	return 1, readBytes
}
