package kv

import (
	"encoding/binary"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// The bounds of one call of ScanKeys, whatever its Count.
const (
	maxPageRecordCount = 10000
	maxPageKeyBytes    = 512 << 10
	// maxPageCost counts the bytes read and the steps of pattern matching.
	maxPageCost = 16 << 20
)

// ScanPosition is a position in the order of keys, which is by slot and then by bytes.
type ScanPosition struct {
	Slot base.Slot
	Key  []byte
}

// KeyScan selects one page of keys.
type KeyScan struct {
	// Groups lists the shards to visit, in slot order.
	Groups []base.GroupID
	// The scan covers the positions from Start up to, but excluding, EndSlot.
	Start   ScanPosition
	EndSlot base.Slot
	// Pattern is a glob pattern. A nil pattern matches every key.
	Pattern []byte
	// Count is the number of keys to examine.
	Count int
	// IsPermitted, unless nil, selects the keys that the scan may examine. It applies only on this node.
	IsPermitted func(key []byte) bool `json:"-"`
}

// KeyPage is the result of a KeyScan.
type KeyPage struct {
	Keys [][]byte
	// Next is the first position that the scan did not examine.
	Next ScanPosition
	// VisitedCount includes the keys that do not match.
	VisitedCount int `json:"-"`
}

// keyCollector holds the state of one call of ScanKeys.
type keyCollector struct {
	pattern     []byte
	isPermitted func(key []byte) bool
	// The keys that are not permitted have bounds of their own, so that a page depends neither on their names nor on a few of them.
	deniedCount, deniedBytes int
	remainingCount           int
	visitedCount             int
	cost                     int
	keys                     [][]byte
	// keyBytes backs keys, to save an allocation for each.
	keyBytes []byte
}

func newKeyCollector(scan KeyScan) keyCollector {
	return keyCollector{pattern: scan.Pattern, isPermitted: scan.IsPermitted, remainingCount: min(max(scan.Count, 1), maxPageRecordCount)}
}

func (c *keyCollector) visit(key []byte, value record.Value, isExpired bool) bool {
	if c.isPermitted != nil && !c.isPermitted(key) {
		c.visitedCount, c.deniedCount, c.deniedBytes = c.visitedCount+1, c.deniedCount+1, c.deniedBytes+len(key)+len(value.Data)
		return c.deniedCount < maxPageRecordCount && c.deniedBytes < maxPageCost
	}
	if c.remainingCount <= 0 || c.cost >= maxPageCost || len(c.keyBytes) >= maxPageKeyBytes {
		return false
	}
	c.remainingCount--
	c.visitedCount++
	c.cost += len(key) + len(value.Data)
	if !isExpired && (c.pattern == nil || matchPattern(c.pattern, key, &c.cost)) {
		start := len(c.keyBytes)
		c.keyBytes = append(c.keyBytes, key...)
		c.keys = append(c.keys, c.keyBytes[start:len(c.keyBytes):len(c.keyBytes)])
	}
	return true
}

// ScanKeys returns one page of keys. It fails with multiraft.ErrNotLeader unless a quorum confirms
// that this node leads each shard that it visited, since a deposed leader can lack keys.
func (s *Service) ScanKeys(scan KeyScan) (KeyPage, error) {
	// A view that follows the quorum check of its shard is never stale.
	for confirmedCount := 0; ; {
		holdCount := s.host.GetHoldCount()
		page, confirmations, err := s.collectKeys(scan)
		if err != nil || len(confirmations) <= confirmedCount {
			return page, err
		}
		if err := s.confirmTerms(confirmations[confirmedCount:]); err != nil {
			return KeyPage{}, err
		}
		if holdCount == s.host.GetHoldCount() {
			return page, nil
		}
		confirmedCount = len(confirmations)
	}
}

// collectKeys returns the page of scan, and a confirmation for each of scan.Groups that it has visited.
func (s *Service) collectKeys(scan KeyScan) (page KeyPage, confirmations []*multiraft.Confirmation, err error) {
	collector := newKeyCollector(scan)
	next := scan.Start
	for index, group := range scan.Groups {
		local, term, err := s.getServingShard(group)
		if err != nil {
			return KeyPage{}, nil, err
		}
		selection := local.selectValues(record.AppendKey(nil, scan.Start.Slot, record.KindValue, scan.Start.Key))
		selection.StartSlot, selection.EndSlot = max(selection.StartSlot, scan.Start.Slot), min(selection.EndSlot, scan.EndSlot)
		selection.TombstoneLimit = computeTombstoneLimit(index, len(scan.Groups))
		if selection.StartSlot+1 == selection.EndSlot {
			selection.NamePrefix = FindLiteralPrefix(scan.Pattern)
		}
		resumeKey, err := s.scanValues(local, selection, collector.visit)
		if err != nil {
			return KeyPage{}, nil, err
		}
		confirmations = append(confirmations, &multiraft.Confirmation{Group: group, Term: term})
		if resumeKey != nil {
			next = findScanPosition(resumeKey)
			break
		}
		next = ScanPosition{Slot: selection.EndSlot}
	}
	return KeyPage{Keys: collector.keys, Next: next, VisitedCount: collector.visitedCount}, confirmations, nil
}

// computeTombstoneLimit lets the shards of a page after the first skip as many deleted records together as the first.
func computeTombstoneLimit(shardIndex, shardCount int) int {
	if shardIndex == 0 {
		return maxTombstoneCount
	}
	return max(maxTombstoneCount/(shardCount-1), 1)
}

// findScanPosition returns the position of the first value that can be at or after recordKey.
func findScanPosition(recordKey []byte) ScanPosition {
	slot := base.Slot(binary.BigEndian.Uint16(recordKey))
	switch kind := record.Kind(recordKey[record.PrefixLength-1]); {
	case kind < record.KindValue:
		return ScanPosition{Slot: slot}
	case kind > record.KindValue:
		return ScanPosition{Slot: slot + 1}
	default:
		return ScanPosition{Slot: slot, Key: recordKey[record.PrefixLength:]}
	}
}

// valueVisitor receives a key and its value, which are valid during the call only, and returns
// false to end the scan before that key. isExpired is by the shard's replicated clock.
type valueVisitor func(key []byte, value record.Value, isExpired bool) bool

// scanValues visits the values of selection in one state of local, for a listing. resumeKey is as in ScanRecords.
func (s *Service) scanValues(local *shard, selection RecordRange, visit valueVisitor) (resumeKey []byte, err error) {
	err = s.viewRange(local, Selection{KeyPrefix: selection.NamePrefix, IsListing: true}, func(reader *View) (err error) {
		resumeKey, err = local.visitValues(reader, selection, visit)
		return err
	})
	return resumeKey, err
}

func (s *shard) visitValues(reader storage.Reader, selection RecordRange, visit valueVisitor) (resumeKey []byte, err error) {
	header, err := record.ReadHeader(reader, s.startSlot)
	if err != nil {
		return nil, err
	}
	var keyCount int64
	defer func() { s.scannedKeyCount.Add(keyCount) }()
	return ScanRecords(reader, selection, func(key, data []byte) (bool, error) {
		keyCount++
		value, err := record.DecodeValue(data)
		return err == nil && visit(key, value, value.IsExpired(header.ClockMillis)), err
	})
}

// confirmTerms blocks until all confirmations have finished, and returns the first error.
func (s *Service) confirmTerms(confirmations []*multiraft.Confirmation) error {
	var pending sync.WaitGroup
	pending.Add(len(confirmations))
	for _, confirmation := range confirmations {
		confirmation.Done = multiraft.CompleterFunc(pending.Done)
	}
	s.host.Confirm(confirmations...)
	pending.Wait()
	for _, confirmation := range confirmations {
		if confirmation.Err != nil {
			return confirmation.Err
		}
	}
	return nil
}

// IsEmpty reports whether this node has a replica of group that stores nothing but its header.
func (s *Service) IsEmpty(group base.GroupID) bool {
	local := s.getShard(group)
	if local == nil {
		return false
	}
	hasRecord := false
	err := local.view(func(reader storage.Reader) error {
		resumeKey, err := reader.ScanBounded(record.AppendKey(nil, local.startSlot, record.KindHeader+1, nil), nil, maxTombstoneCount, func(_, _ []byte) bool {
			hasRecord = true
			return false
		})
		hasRecord = hasRecord || resumeKey != nil
		return err
	})
	return err == nil && !hasRecord
}
