package repository

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/lirawell/stillpoint/internal/base"
)

// decodeSlackBytes is spare capacity that lets the zstd decoder use its fast, overlapping copies.
const decodeSlackBytes = 64

// The pools let an idle node release the buffers of its encoders and decoders.
var (
	encoderPool = sync.Pool{New: func() any {
		// A single-segment frame states its content size. Entropy coding of literals halves
		// hexadecimal values, which have no matches.
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true), zstd.WithAllLitEntropyCompression(true),
			zstd.WithWindowSize(256<<10))
		if err != nil {
			panic(err)
		}
		return encoder
	}}
	decoderPool = sync.Pool{New: func() any {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxMemory(max(maxRootBytes, maxShardTableBytes)))
		if err != nil {
			panic(err)
		}
		return decoder
	}}
)

// appendCompressed appends data to buffer as one zstd frame.
func appendCompressed(buffer, data []byte) []byte {
	encoder := encoderPool.Get().(*zstd.Encoder)
	defer encoderPool.Put(encoder)
	return encoder.EncodeAll(data, buffer)
}

// decompress returns the contents of a zstd frame, reusing the capacity of buffer. It refuses a
// frame that does not state a content size of at most limit bytes.
func decompress(buffer, frame []byte, limit int64) ([]byte, error) {
	var header zstd.Header
	if err := header.Decode(frame); err != nil || !header.HasFCS {
		return nil, fmt.Errorf("zstd frame has no header with a content size: %w", base.ErrCorrupt)
	}
	if limit < 0 || header.FrameContentSize > uint64(limit) {
		return nil, fmt.Errorf("zstd frame has %d bytes, the limit is %d: %w", header.FrameContentSize, limit, base.ErrCorrupt)
	}
	size := int(header.FrameContentSize)
	decoder := decoderPool.Get().(*zstd.Decoder)
	defer decoderPool.Put(decoder)
	data, err := decoder.DecodeAll(frame, slices.Grow(buffer[:0], size+decodeSlackBytes))
	if err != nil {
		return nil, fmt.Errorf("decompress: %w: %w", err, base.ErrCorrupt)
	}
	if len(data) != size {
		return nil, fmt.Errorf("zstd frame has %d bytes, expected %d: %w", len(data), size, base.ErrCorrupt)
	}
	return data, nil
}

// computeFrameLimit returns an upper bound of the length of a zstd frame with size bytes of content.
func computeFrameLimit(size int64) int64 { return size + size/128 + 128 }
