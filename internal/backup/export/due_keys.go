package export

import (
	"bytes"
	"context"

	"github.com/lirawell/stillpoint/internal/base"
)

// addDueKeys inserts the record of GetDueKeys into the changes of group, in key order. Empty changes stay empty.
func (e *exporter) addDueKeys(ctx context.Context, changes base.Source, group base.GroupID, appliedIndex uint64) base.Source {
	if e.GetDueKeys == nil {
		return changes
	}
	due, isKnown := e.GetDueKeys(ctx, group, appliedIndex)
	if !isKnown {
		return changes
	}
	return func(ctx context.Context, visit func(base.Record) error) error {
		hasChange, isInserted := false, false
		err := changes(ctx, func(changed base.Record) error {
			hasChange = true
			if !isInserted && bytes.Compare(changed.Key, due.Key) > 0 {
				isInserted = true
				if err := visit(due); err != nil {
					return err
				}
			}
			return visit(changed)
		})
		if err == nil && hasChange && !isInserted {
			return visit(due)
		}
		return err
	}
}
