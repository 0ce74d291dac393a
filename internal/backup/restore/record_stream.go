package restore

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base"
)

// recordStream reads a shard's records on a goroutine of its own. That overlaps decompression with
// sstable building, and lets a cancelled consumer leave while a read of the repository hangs.
type recordStream struct {
	// A chunk is a sequence of record keys and values, each written by base.AppendBytes.
	filled, empty chan []byte
	// err is valid once filled is closed.
	err error
}

func startRecordStream(ctx context.Context, scan scanFunc) *recordStream {
	s := &recordStream{filled: make(chan []byte, chunksPerShard), empty: make(chan []byte, chunksPerShard)}
	for range chunksPerShard - 1 {
		s.empty <- nil
	}
	go func() {
		defer close(s.filled)
		var chunk []byte
		s.err = scan(func(recordKey, value []byte) error {
			chunk = base.AppendBytes(base.AppendBytes(chunk, recordKey), value)
			if len(chunk) < chunkBytes {
				return nil
			}
			s.filled <- chunk
			select {
			case chunk = <-s.empty:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if s.err == nil && len(chunk) > 0 {
			s.filled <- chunk
		}
	}()
	return s
}

// visitChunks returns nil only if visit has received every record. A chunk is valid during the call.
func (s *recordStream) visitChunks(ctx context.Context, visit func(chunk []byte) error) error {
	for {
		select {
		case chunk, isOpen := <-s.filled:
			if !isOpen {
				return s.err
			}
			if err := visit(chunk); err != nil {
				return err
			}
			s.empty <- chunk[:0]
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
