package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/storage"
)

// WriteCheckpoint is WriteRanges for the bases of the replicas of reader. After an error in one of request.Ranges,
// it returns one result for each earlier range.
func WriteCheckpoint(ctx context.Context, request Request, reader *storage.CheckpointReader) ([]Result, error) {
	if request.OnProgress != nil {
		ctx = driver.WithTransferProgress(ctx, func() { request.OnProgress(0) })
	}
	e := &exporter{job: &job{Request: request}}
	defer func() {
		if e.writer != nil {
			e.writer.Abort()
		}
	}()
	for index, planned := range request.Ranges {
		position, isFound := reader.Shards[planned.Shard]
		if !isFound {
			return e.results, fmt.Errorf("export shard %d: %w", planned.Shard, storage.ErrNoGroup)
		}
		result := Result{Shard: repository.Shard{ID: planned.Shard, AppliedIndex: position.Index, Term: position.Term, Node: e.Node}}
		if _, err := e.writePiece(ctx, e.wrapSource(openCheckpointReplica(reader.GetReplica(planned.Shard))), &result, true); err != nil {
			return e.results, fmt.Errorf("export shard %d: %w", planned.Shard, err)
		}
		e.results, e.pendingIndexes = append(e.results, result), append(e.pendingIndexes, index)
		if e.writer.Size() >= cmp.Or(e.PackBytes, defaultPackBytes) {
			if err := e.commitPack(); err != nil {
				return e.results, err
			}
		}
	}
	return e.results, e.commitPack()
}

func openCheckpointReplica(replica storage.CheckpointReplica) base.Source {
	return func(ctx context.Context, visit func(base.Record) error) error {
		var visitErr error
		err := replica.Scan(nil, nil, func(key, value []byte) bool {
			visitErr = visit(base.Record{Key: key, Value: value})
			return visitErr == nil && ctx.Err() == nil
		})
		if errors.Is(err, syscall.EIO) { // An EIO of the repository is in visitErr.
			err = fmt.Errorf("%w: %w", storage.ErrUnreadable, err)
		}
		return cmp.Or(visitErr, err, ctx.Err())
	}
}
