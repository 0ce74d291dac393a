package kv

import (
	"bytes"
	"cmp"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// maxSkippedCount is about the number of iterator steps that cost as much as one seek.
	maxSkippedCount = 32
	// A scan with a TombstoneLimit stops after at most this many deleted records, or this many seeks.
	maxTombstoneCount = 4096
	maxSeekCount      = 64
)

// RecordRange selects the records of one kind in the slots [StartSlot, EndSlot).
type RecordRange struct {
	Kind               record.Kind
	StartSlot, EndSlot base.Slot
	// NamePrefix, if not empty, selects the names that start with it in StartSlot alone.
	NamePrefix []byte
	// IsReverse selects descending order. It requires NamePrefix.
	IsReverse bool
	// TombstoneLimit, unless it is 0, lets an ascending scan stop after about that many deleted records.
	TombstoneLimit int
	// ResumeKey, if not nil, is the lowest record key to visit. With IsReverse, only lower keys are visited.
	ResumeKey []byte
	// EndKey, if not nil, is the record key before which the range ends, in the direction of the scan.
	EndKey []byte
}

// getBounds returns the record keys [lower, upper) that contain the range.
func (r RecordRange) getBounds() (lower, upper []byte) {
	lower, upper = record.AppendKey(nil, r.StartSlot, r.Kind, r.NamePrefix), record.AppendKey(nil, r.EndSlot, 0, nil)
	if len(r.NamePrefix) > 0 {
		upper = bytes.Clone(lower)
		for upper[len(upper)-1] == 0xff { // The byte of the kind ends this loop at the latest.
			upper = upper[:len(upper)-1]
		}
		upper[len(upper)-1]++
	}
	switch {
	case r.ResumeKey == nil:
	case r.IsReverse && bytes.Compare(r.ResumeKey, upper) < 0:
		upper = r.ResumeKey
	case !r.IsReverse && bytes.Compare(r.ResumeKey, lower) > 0:
		lower = r.ResumeKey
	}
	switch {
	case r.EndKey == nil:
	case r.IsReverse && bytes.Compare(r.EndKey, lower) >= 0:
		lower = append(bytes.Clone(r.EndKey), 0)
	case !r.IsReverse && bytes.Compare(r.EndKey, upper) < 0:
		upper = r.EndKey
	}
	return lower, upper
}

// ScanRecords visits the records of selection in order, and seeks past long runs of other kinds.
// The arguments of visit are valid during the call only. If visit returns false, resumeKey is the
// key of that record, and if a bounded scan stops, any key at which to resume. It is nil once the
// range is exhausted.
func ScanRecords(reader storage.Reader, selection RecordRange, visit func(name, data []byte) (bool, error)) (resumeKey []byte, err error) {
	lower, upper := selection.getBounds()
	for seekCount := 0; lower != nil && bytes.Compare(lower, upper) < 0; seekCount++ {
		scanner := recordScanner{kind: selection.Kind, visit: visit}
		switch {
		case selection.IsReverse:
			err = reader.ScanReverse(lower, upper, scanner.visitRecord)
		case selection.TombstoneLimit == 0:
			err = reader.Scan(lower, upper, scanner.visitRecord)
		case seekCount == maxSeekCount:
			return lower, nil
		default:
			resumeKey, err = reader.ScanBounded(lower, upper, selection.TombstoneLimit, scanner.visitRecord)
		}
		if err := cmp.Or(err, scanner.err); err != nil {
			return nil, err
		}
		if scanner.stopKey != nil {
			return scanner.stopKey, nil
		}
		lower = scanner.seekKey
	}
	return resumeKey, nil
}

// recordScanner is the state of ScanRecords between two seeks.
type recordScanner struct {
	kind         record.Kind
	visit        func(name, data []byte) (bool, error)
	skippedCount int
	// One of these fields is set when visitRecord returns false.
	seekKey, stopKey []byte
	err              error
}

func (s *recordScanner) visitRecord(key, data []byte) (continues bool) {
	slot, kind, name, err := record.ParseKey(key)
	switch {
	case err != nil:
		s.err = err
	case kind == s.kind:
		s.skippedCount = 0
		continues, s.err = s.visit(name, data)
		if !continues {
			s.stopKey = bytes.Clone(key)
		}
	case s.skippedCount < maxSkippedCount:
		s.skippedCount++
		return true
	case kind < s.kind:
		s.seekKey = record.AppendKey(nil, slot, s.kind, nil)
	default:
		s.seekKey = record.AppendKey(nil, slot+1, s.kind, nil)
	}
	return continues && s.err == nil
}
