package kv

import (
	"bytes"
	"cmp"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// maxSkippedCount is about the number of iterator steps that cost as much as one seek.
const maxSkippedCount = 32

// RecordRange selects the records of one kind in the slots [StartSlot, EndSlot).
type RecordRange struct {
	Kind               record.Kind
	StartSlot, EndSlot base.Slot
	// NamePrefix, if not empty, selects the names that start with it in StartSlot alone.
	NamePrefix []byte
	// IsReverse selects descending order. It requires NamePrefix.
	IsReverse bool
	// ResumeKey, if not nil, is the lowest record key to visit. With IsReverse, only lower keys are visited.
	ResumeKey []byte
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
	return lower, upper
}

// ScanRecords visits the records of selection in order, and seeks past long runs of other kinds.
// The arguments of visit are valid during the call only. If visit returns false, resumeKey is the
// key of that record; it is nil once the range is exhausted.
func ScanRecords(reader storage.Reader, selection RecordRange, visit func(name, data []byte) (bool, error)) (resumeKey []byte, err error) {
	lower, upper := selection.getBounds()
	for lower != nil && bytes.Compare(lower, upper) < 0 {
		var seekKey []byte
		var visitErr error
		skippedCount := 0
		err = reader.Scan(lower, upper, func(key, data []byte) bool {
			slot, kind, name, err := record.ParseKey(key)
			if visitErr = err; err != nil {
				return false
			}
			if kind != selection.Kind {
				if skippedCount++; skippedCount < maxSkippedCount {
					return true
				}
				if kind > selection.Kind {
					slot++
				}
				seekKey = record.AppendKey(nil, slot, selection.Kind, nil)
				return false
			}
			skippedCount = 0
			var continues bool
			if continues, visitErr = visit(name, data); !continues {
				resumeKey = bytes.Clone(key)
			}
			return continues && visitErr == nil
		})
		if err = cmp.Or(err, visitErr); err != nil {
			return nil, err
		}
		lower = seekKey
	}
	return resumeKey, nil
}
