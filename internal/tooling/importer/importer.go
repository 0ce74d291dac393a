package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	maxBatchCount = 8192
	maxBatchBytes = 8 << 20
	// retryTimeout is how long one batch may keep failing.
	retryTimeout = time.Minute
	retryDelay   = 200 * time.Millisecond
)

// Result counts the records that were written. They are a prefix of the input.
type Result struct {
	RecordCount int64 `json:"record_count"`
	// ExpiredCount counts those of them whose expiry had passed. Their keys are absent afterwards.
	ExpiredCount int64 `json:"expired_count"`
	LogicalBytes int64 `json:"logical_bytes"`
	// UnsupportedCount counts the keys of an RDB file that cannot be imported.
	UnsupportedCount int64 `json:"unsupported_count"`
}

// batch holds the last record of each key, so that retries cannot reorder the writes of one key.
type batch struct {
	records map[string]Record
	totals  Result
	// err is why reading stopped after this batch: io.EOF, a bad record, or nil.
	err error
}

func readBatch(reader *Reader, reportUnsupported func(error)) batch {
	result, nowMillis := batch{records: map[string]Record{}}, time.Now().UnixMilli()
	for result.totals.RecordCount < maxBatchCount && result.totals.LogicalBytes < maxBatchBytes {
		record, err := reader.ReadRecord()
		if errors.Is(err, ErrUnsupported) {
			result.totals.UnsupportedCount++
			reportUnsupported(err)
			continue
		}
		if err != nil {
			result.err = err
			break
		}
		result.records[record.Key] = record
		result.totals.RecordCount++
		result.totals.LogicalBytes += int64(len(record.Key) + len(record.Value))
		if record.ExpiresAtMillis != 0 && record.ExpiresAtMillis <= nowMillis {
			result.totals.ExpiredCount++
		}
	}
	return result
}

// Import writes the records of reader with SET, up to the first bad one. A later record of a key
// replaces an earlier one. With a nil client it only validates. It skips the keys that it passes
// to reportUnsupported.
func Import(ctx context.Context, client *redis.ClusterClient, reader *Reader, reportProgress func(Result), reportUnsupported func(error)) (result Result, err error) {
	batches := make(chan batch, 1)
	readNext := func() { batches <- readBatch(reader, reportUnsupported) }
	go readNext()
	for {
		var current batch
		select {
		case current = <-batches:
		case <-ctx.Done():
			return result, ctx.Err()
		}
		if current.err == nil {
			go readNext()
		}
		if client != nil {
			if err := writeRecords(ctx, client, current.records); err != nil {
				return result, err
			}
		}
		result.RecordCount += current.totals.RecordCount
		result.UnsupportedCount += current.totals.UnsupportedCount
		result.ExpiredCount += current.totals.ExpiredCount
		result.LogicalBytes += current.totals.LogicalBytes
		reportProgress(result)
		if errors.Is(current.err, io.EOF) {
			return result, nil
		} else if current.err != nil {
			return result, current.err
		}
	}
}

// writeRecords removes each record from pending once it is acknowledged.
func writeRecords(ctx context.Context, client *redis.ClusterClient, pending map[string]Record) error {
	deadline := time.Now().Add(retryTimeout)
	for {
		pipeline, commands := client.Pipeline(), make(map[string]*redis.StatusCmd, len(pending))
		for key, record := range pending {
			if record.ExpiresAtMillis == 0 {
				commands[key] = pipeline.Set(ctx, key, record.Value, 0)
			} else {
				commands[key] = redis.NewStatusCmd(ctx, "set", key, record.Value, "pxat", record.ExpiresAtMillis)
				_ = pipeline.Process(ctx, commands[key]) // It only queues the command.
			}
		}
		_, pipelineErr := pipeline.Exec(ctx)
		for key, command := range commands {
			if command.Val() == "OK" {
				delete(pending, key)
				continue
			}
			if err := cmp.Or(command.Err(), pipelineErr); !isRetryable(err) || time.Now().After(deadline) {
				return fmt.Errorf("%v: write the key: %w", pending[key].Position, err)
			}
		}
		if len(pending) == 0 {
			return nil
		}
		client.ReloadState(ctx)
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// isRetryable includes connection errors and UNKNOWN, because SET is idempotent.
func isRetryable(err error) bool {
	if _, isReply := errors.AsType[redis.Error](err); !isReply {
		return true
	}
	return slices.ContainsFunc([]string{"MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "UNKNOWN"},
		func(code string) bool { return redis.HasErrorPrefix(err, code) })
}
