package contents

import (
	"context"
	"io"
	"iter"
	"sync"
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
	err := ScanChanges(ctx, before, after, ChangeOptions{ScanOptions: options.ScanOptions}, func(changes iter.Seq[*Change]) error {
		var counts DiffCounts
		err := writer.writeChanges(changes, func(lines []byte, change *Change) []byte {
			if change.IsExpired && options.IgnoresExpired {
				counts.ExpiredCount++
				return lines
			}
			return appendDiffLine(lines, change, &counts)
		})
		mutex.Lock()
		defer mutex.Unlock()
		total.AddedCount += counts.AddedCount
		total.RemovedCount += counts.RemovedCount
		total.ChangedCount += counts.ChangedCount
		total.ExpiredCount += counts.ExpiredCount
		return err
	})
	return total, err
}

func appendDiffLine(lines []byte, change *Change, counts *DiffCounts) []byte {
	switch {
	case !change.Before.Exists():
		counts.AddedCount++
		lines = append(lines, `{"change":"added",`...)
	case !change.After.Exists():
		counts.RemovedCount++
		lines = append(lines, `{"change":"removed",`...)
	default:
		counts.ChangedCount++
		lines = append(lines, `{"change":"changed",`...)
	}
	lines = AppendKeyField(lines, change.Name)
	if change.Before.Exists() {
		lines = AppendValueObject(append(lines, `,"before":`...), &change.Before.Value)
	}
	if change.After.Exists() {
		lines = AppendValueObject(append(lines, `,"after":`...), &change.After.Value)
	}
	return append(lines, '}')
}
