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
	// ResumeKey, if not nil, is the lowest record key to visit.
	ResumeKey []byte
}

// ScanRecords visits the records of selection in order, and seeks past long runs of other kinds.
// The arguments of visit are valid during the call only. If visit returns false, resumeKey is the
// key of that record; it is nil once the range is exhausted.
func ScanRecords(reader storage.Reader, selection RecordRange, visit func(name, data []byte) (bool, error)) (resumeKey []byte, err error) {
	lower, upper := selection.ResumeKey, record.AppendKey(nil, selection.EndSlot, 0, nil)
	if lower == nil {
		lower = record.AppendKey(nil, selection.StartSlot, selection.Kind, nil)
	}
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
