package restore

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestRecordStreamKeepsOrderAndReportsALateError(t *testing.T) {
	sizes := []int{0, 1, chunkBytes, 3 * chunkBytes, 7, chunkBytes - 10, 100, chunkBytes, chunkBytes, chunkBytes, 5}
	for _, scanErr := range []error{nil, base.ErrCorrupt} {
		stream := startRecordStream(t.Context(), func(visit func(recordKey, value []byte) error) error {
			for index, size := range sizes {
				if err := visit([]byte{byte(index)}, bytes.Repeat([]byte{byte(index)}, size)); err != nil {
					return err
				}
			}
			return scanErr
		})
		index := 0
		err := stream.visitChunks(t.Context(), func(chunk []byte) error {
			for decoder := base.NewDecoder(chunk); decoder.Len() > 0; index++ {
				if key, value := decoder.ReadBytes(), decoder.ReadBytes(); int(key[0]) != index || !bytes.Equal(value, bytes.Repeat(key, sizes[index])) {
					t.Fatalf("record %d has key %v and %d bytes, expected %d bytes", index, key, len(value), sizes[index])
				}
			}
			return nil
		})
		if !errors.Is(err, scanErr) || (err == nil && index != len(sizes)) {
			t.Fatalf("visitChunks = %v after %d records, expected %v", err, index, scanErr)
		}
	}
}

func TestCancelledConsumerLeavesAHungScan(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	stream := startRecordStream(ctx, func(func(recordKey, value []byte) error) error {
		cancel()
		<-t.Context().Done()
		return nil
	})
	if err := stream.visitChunks(ctx, func([]byte) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Fatalf("visitChunks = %v, expected context.Canceled", err)
	}
}
