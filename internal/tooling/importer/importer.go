package importer

import (
	"context"
	"errors"
	"io"
	"time"
)

const (
	maxBatchCount = 8192
	maxBatchBytes = 8 << 20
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

// batch holds consecutive records of the input.
type batch struct {
	records          []Record
	unsupportedCount int64
	// readMillis is the Unix time at which reading began.
	readMillis int64
	// err is why reading stopped after this batch: io.EOF, a bad record, or nil.
	err error
}

func readBatch(reader *Reader, reportUnsupported func(error)) batch {
	result := batch{readMillis: time.Now().UnixMilli()}
	for byteCount := 0; len(result.records) < maxBatchCount && byteCount < maxBatchBytes; {
		record, err := reader.ReadRecord()
		if errors.Is(err, ErrUnsupported) {
			result.unsupportedCount++
			reportUnsupported(err)
			continue
		}
		if err != nil {
			result.err = err
			break
		}
		result.records, byteCount = append(result.records, record), byteCount+len(record.Key)+len(record.Value)
	}
	return result
}

func (r *Result) addBatch(written batch) {
	r.RecordCount += int64(len(written.records))
	r.UnsupportedCount += written.unsupportedCount
	for _, record := range written.records {
		r.LogicalBytes += int64(len(record.Key) + len(record.Value))
		if record.ExpiresAtMillis != 0 && record.ExpiresAtMillis <= written.readMillis {
			r.ExpiredCount++
		}
	}
}

// Import writes the records of reader, up to the first bad one. A later record of a key
// replaces an earlier one. With a nil writer it only validates. It skips the keys that it passes
// to reportUnsupported.
func Import(ctx context.Context, writer *Writer, reader *Reader, reportProgress func(Result), reportUnsupported func(error)) (result Result, err error) {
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
		if writer != nil {
			if err := writer.writeBatch(ctx, &current); err != nil {
				return result, err
			}
		}
		result.addBatch(current)
		reportProgress(result)
		if errors.Is(current.err, io.EOF) {
			return result, nil
		} else if current.err != nil {
			return result, current.err
		}
	}
}
