package export

import (
	"bytes"
	"context"
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
)

// addHeader returns changes with the first record of state, which is the shard's header. The header that a restore has
// staged is in neither the change log nor the parent cut.
func addHeader(changes, state base.Source) base.Source {
	return func(ctx context.Context, visit func(base.Record) error) error {
		var header base.Record
		err := state(ctx, func(first base.Record) error {
			header = base.Record{Key: bytes.Clone(first.Key), Value: bytes.Clone(first.Value)}
			return errHasRecord
		})
		if errors.Is(err, errHasRecord) {
			err = visit(header)
		}
		if err != nil {
			return err
		}
		return changes(ctx, func(changed base.Record) error {
			if bytes.Equal(changed.Key, header.Key) {
				return nil
			}
			return visit(changed)
		})
	}
}
