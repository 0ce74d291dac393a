package kv

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// PrefixScan selects keys and values of one slot.
type PrefixScan struct {
	// Prefix contains a complete hash tag.
	Prefix []byte
	// After, if not nil, excludes itself and the keys that precede it in the direction of the scan.
	After []byte
	// Before, if not nil, excludes itself and the keys that follow it in the direction of the scan.
	Before    []byte
	IsReverse bool
	// Count is the largest number of keys to return.
	Count int64
}

func (p PrefixScan) selectRecords() RecordRange {
	slot := base.ComputeSlot(p.Prefix)
	selection := RecordRange{Kind: record.KindValue, StartSlot: slot, EndSlot: slot + 1, NamePrefix: p.Prefix, IsReverse: p.IsReverse}
	if p.After != nil {
		selection.ResumeKey = record.AppendKey(nil, slot, record.KindValue, p.After)
		if !p.IsReverse {
			selection.ResumeKey = append(selection.ResumeKey, 0)
		}
	}
	if p.Before != nil {
		selection.EndKey = record.AppendKey(nil, slot, record.KindValue, p.Before)
	}
	return selection
}

// prefixResult is the result of a PrefixScan in one state.
type prefixResult struct {
	// elements alternates keys and values. It is incomplete if byteCount exceeds the limit of the scan.
	elements  []Reply
	byteCount int
	// dueKeys may have expired at nowMillis, the leader's time, and have intents whose outcomes must be logged first.
	dueKeys   [][]byte
	nowMillis int64
}

// SubmitPrefixScan is like SubmitWithin for one request, which executes scan instead of its operations.
func (s *Service) SubmitPrefixScan(maxReadBytes int, request *Request, scan PrefixScan) (count, readBytes int) {
	maxReadBytes = min(maxReadBytes, MaxReplyBytes)
	var result prefixResult
	request.read.epoch = s.joinEpoch(1)
	local, term, err := s.getServingShard(request.Group)
	if err == nil {
		local.readCount.Add(1)
		result, err = s.scanPrefix(local, scan, maxReadBytes, true)
	}
	if errors.Is(err, errKeyIsDue) {
		if err = s.expireKeys(local, &viewSource{dueKeys: result.dueKeys, nowMillis: result.nowMillis}, time.Now()); err == nil {
			result, err = s.scanPrefix(local, scan, maxReadBytes, false)
		}
	}
	reply := Reply{Kind: ReplyArray, Elements: result.elements}
	switch {
	case err != nil:
		request.finish(err)
		return 1, 0
	case result.byteCount <= maxReadBytes:
		readBytes = result.byteCount
	case maxReadBytes < MaxReplyBytes:
		request.endRead()
		return 0, 0
	default:
		reply = replyTooLarge
	}
	scan.Prefix, scan.After, scan.Before = bytes.Clone(scan.Prefix), bytes.Clone(scan.After), bytes.Clone(scan.Before)
	request.read.readAgain = func(local *shard, maxBytes int) ([]Reply, error) {
		// The overhead of each reply counts towards the limit of a scan.
		maxBytes = min(maxBytes+repeatedReadGrowthFactor*replyOverheadBytes*len(reply.Elements), MaxReplyBytes)
		repeated, err := s.scanPrefix(local, scan, maxBytes, false)
		if repeated.byteCount > maxBytes {
			return []Reply{replyTooLarge}, err
		}
		return []Reply{{Kind: ReplyArray, Elements: repeated.elements}}, err
	}
	s.confirmReply(request, term, reply)
	return 1, readBytes
}

func (s *Service) scanPrefix(local *shard, scan PrefixScan, maxBytes int, mayExpire bool) (result prefixResult, err error) {
	result.nowMillis = s.EstimateTimeMillis(local.group)
	hasDueKey := false
	visit := func(key []byte, value record.Value, isExpired bool) bool {
		if isExpired {
			return true
		}
		result.byteCount += 2*replyOverheadBytes + len(key) + len(value.Data)
		if result.byteCount > maxBytes {
			return false
		}
		pair := slices.Concat(key, value.Data)
		result.elements = append(result.elements, Reply{Kind: ReplyBulk, Bytes: pair[:len(key)]}, Reply{Kind: ReplyBulk, Bytes: pair[len(key):]})
		hasDueKey = hasDueKey || value.IsExpired(result.nowMillis)
		return int64(len(result.elements)/2) < scan.Count
	}
	err = s.viewRange(local, Selection{KeyPrefix: scan.Prefix}, func(reader *View) error {
		_, err := local.visitValues(reader, scan.selectRecords(), visit)
		if err == nil && mayExpire && (hasDueKey || reader.overdueCount > 0) {
			// Without its due keys, the page extends to keys that this scan has not read.
			result.dueKeys = reader.listKeysWithIntents()
			return errKeyIsDue
		}
		return err
	})
	return result, err
}
