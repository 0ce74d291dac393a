package contents

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// DiffCounts counts the keys that differ between two snapshots.
type DiffCounts struct {
	AddedCount   int64 `json:"added_count"`
	RemovedCount int64 `json:"removed_count"`
	ChangedCount int64 `json:"changed_count"`
	// ExpiredCount counts the keys that DiffOptions.IgnoresExpired left out.
	ExpiredCount int64 `json:"expired_count"`
}

// DiffOptions selects the keys of Diff.
type DiffOptions struct {
	ScanOptions
	// IgnoresExpired leaves out a removed key if its expiry time had passed at the later cut.
	IgnoresExpired bool
}

// Diff writes one line of JSON to output for each key whose value or expiry time differs, in no
// particular order: {"change": "added", "removed" or "changed", "key", "before": {"value"}, "after":
// {"value"}}. Bytes and expiry times are encoded as in Dump. The snapshots may have any shard counts,
// and may be in different repositories.
func Diff(ctx context.Context, before, after *Snapshot, options DiffOptions, output io.Writer) (DiffCounts, error) {
	writer := &lineWriter{output: output}
	var mutex sync.Mutex
	var total DiffCounts
	prefixes := options.newKeyFilter()
	err := runPass(ctx, options.Progress, []*Snapshot{before, after}, func(ctx context.Context, slots slotRange) error {
		comparison := rangeComparison{writer: writer, prefixes: prefixes, ignoresExpired: options.IgnoresExpired}
		err := comparison.compareRange(ctx, before, after, slots)
		mutex.Lock()
		defer mutex.Unlock()
		total.AddedCount += comparison.counts.AddedCount
		total.RemovedCount += comparison.counts.RemovedCount
		total.ChangedCount += comparison.counts.ChangedCount
		total.ExpiredCount += comparison.counts.ExpiredCount
		if err != nil {
			return err
		}
		return writer.write(comparison.lines)
	})
	return total, err
}

// rangeComparison is the state of Diff for one slot range.
type rangeComparison struct {
	writer           *lineWriter
	prefixes         keyFilter
	ignoresExpired   bool
	afterClockMillis int64
	lines            []byte
	counts           DiffCounts
}

func (r *rangeComparison) compareRange(ctx context.Context, beforeSnapshot, afterSnapshot *Snapshot, slots slotRange) error {
	before, after := beforeSnapshot.newCursor(ctx, slots, skipsRecords), afterSnapshot.newCursor(ctx, slots, skipsRecords)
	if err := cmp.Or(before.err, after.err); err != nil {
		return err
	}
	r.afterClockMillis = after.state.Header.ClockMillis
	candidates := newCandidateKeys(ctx, before, after)
	if candidates != nil && !candidates.skipUnchanged(record.AppendKey(nil, slots.start, record.KindValue, nil)) {
		return candidates.getError()
	}
	hasBefore, hasAfter := before.nextEntry(r.prefixes), after.nextEntry(r.prefixes)
	for (hasBefore || hasAfter) && before.err == nil && after.err == nil {
		var order int
		switch {
		case !hasAfter:
			order = -1
		case !hasBefore:
			order = 1
		default:
			order = bytes.Compare(before.recordKey, after.recordKey)
		}
		var beforeEntry, afterEntry *Entry
		if order <= 0 {
			beforeEntry = &before.entry
		}
		if order >= 0 {
			afterEntry = &after.entry
		}
		if err := r.compareEntries(beforeEntry, afterEntry); err != nil {
			return err
		}
		if order == 0 && candidates != nil && !candidates.skipUnchanged(before.recordKey) {
			return candidates.getError()
		}
		if order <= 0 {
			hasBefore = before.nextEntry(r.prefixes)
		}
		if order >= 0 {
			hasAfter = after.nextEntry(r.prefixes)
		}
	}
	return cmp.Or(before.err, after.err)
}

// compareEntries writes a line if the entries of one key differ. A nil entry is an absent key.
func (r *rangeComparison) compareEntries(before, after *Entry) (err error) {
	switch {
	case before == nil:
		r.counts.AddedCount++
		r.lines = appendBytesField(append(r.lines, `{"change":"added",`...), "key", after.Key)
	case after == nil && r.ignoresExpired && before.ExpiresAtMillis != 0 && before.ExpiresAtMillis <= r.afterClockMillis:
		r.counts.ExpiredCount++
		return nil
	case after == nil:
		r.counts.RemovedCount++
		r.lines = appendBytesField(append(r.lines, `{"change":"removed",`...), "key", before.Key)
	case before.ExpiresAtMillis != after.ExpiresAtMillis || !bytes.Equal(before.Value, after.Value):
		r.counts.ChangedCount++
		r.lines = appendBytesField(append(r.lines, `{"change":"changed",`...), "key", before.Key)
	default:
		return nil
	}
	if before != nil {
		r.lines = append(appendValueFields(append(r.lines, `,"before":{`...), *before), '}')
	}
	if after != nil {
		r.lines = append(appendValueFields(append(r.lines, `,"after":{`...), *after), '}')
	}
	r.lines, err = r.writer.endLine(append(r.lines, '}'))
	return err
}
