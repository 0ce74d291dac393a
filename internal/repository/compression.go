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
	// Entropy coding of literals halves hexadecimal values, which have no matches.
	encoderPool          = sync.Pool{New: func() any { return newEncoder(zstd.WithAllLitEntropyCompression(true)) }}
	matchOnlyEncoderPool = sync.Pool{New: func() any { return newEncoder(zstd.WithNoEntropyCompression(true)) }}
	decoderPool          = sync.Pool{New: func() any {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxMemory(max(maxRootBytes, maxShardTableBytes)))
		if err != nil {
			panic(err)
		}
		return decoder
	}}
)

// newEncoder returns an encoder of single-segment frames, which state their content size.
func newEncoder(entropyOption zstd.EOption) *zstd.Encoder {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true), zstd.WithWindowSize(256<<10), entropyOption)
	if err != nil {
		panic(err)
	}
	return encoder
}

// appendCompressed appends data to buffer as one zstd frame.
func appendCompressed(buffer, data []byte) []byte { return appendFrame(&encoderPool, buffer, data) }

func appendFrame(pool *sync.Pool, buffer, data []byte) []byte {
	encoder := pool.Get().(*zstd.Encoder)
	defer pool.Put(encoder)
	// The encoder would grow buffer in many steps, which allocates five times the size of a large frame.
	return encoder.EncodeAll(data, slices.Grow(buffer, encoder.MaxEncodedSize(len(data))))
}

// matchOnlyBlockCount blocks omit entropy coding after a large one that shrank by less than a tenth.
// On such data it takes a third of an export's CPU time and saves almost nothing.
const matchOnlyBlockCount = 15

// blockCompressor compresses a sequence of similar blocks.
type blockCompressor struct{ remainingMatchOnlyCount int }

func (c *blockCompressor) appendCompressed(buffer, data []byte) []byte {
	if c.remainingMatchOnlyCount > 0 {
		c.remainingMatchOnlyCount--
		return appendFrame(&matchOnlyEncoderPool, buffer, data)
	}
	result := appendCompressed(buffer, data)
	if len(data) >= targetBlockBytes/2 && 10*(len(result)-len(buffer)) > 9*len(data) {
		c.remainingMatchOnlyCount = matchOnlyBlockCount
	}
	return result
}

// readContentSize returns the size that a zstd frame states, which must be at most limit.
func readContentSize(frame []byte, limit int64) (int, error) {
	var header zstd.Header
	if err := header.Decode(frame); err != nil || !header.HasFCS {
		return 0, fmt.Errorf("zstd frame has no header with a content size: %w", base.ErrCorrupt)
	}
	if limit < 0 || header.FrameContentSize > uint64(limit) {
		return 0, fmt.Errorf("zstd frame has %d bytes, the limit is %d: %w", header.FrameContentSize, limit, base.ErrCorrupt)
	}
	return int(header.FrameContentSize), nil
}

// decompress returns the contents of a zstd frame, reusing the capacity of buffer. It refuses a
// frame that does not state a content size of at most limit bytes.
func decompress(buffer, frame []byte, limit int64) ([]byte, error) {
	size, err := readContentSize(frame, limit)
	if err != nil {
		return nil, err
	}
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
