package repository

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// decodeSlackBytes is spare capacity that lets the zstd decoder use its fast, overlapping copies.
	decodeSlackBytes  = 64
	maxZstdBlockBytes = 128 << 10
	// A block of at least minSampleBytes predicts whether the next maxSkipBytes are compressible.
	minSampleBytes = targetBlockBytes / 2
	maxSkipBytes   = 32 * targetBlockBytes
)

// The pools let an idle node release the buffers of its encoders and decoders.
var (
	encoderPool = sync.Pool{New: func() any { return newEncoder() }}
	decoderPool = sync.Pool{New: func() any {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxMemory(max(maxRootBytes, maxShardTableBytes)))
		if err != nil {
			panic(err)
		}
		return decoder
	}}
)

// newEncoder returns an encoder of single-segment frames, which state their content size.
// Entropy coding of literals halves hexadecimal values, which have no matches.
func newEncoder() *zstd.Encoder {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true), zstd.WithWindowSize(256<<10), zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		panic(err)
	}
	return encoder
}

// appendCompressed appends data to buffer as one zstd frame.
func appendCompressed(buffer, data []byte) []byte {
	encoder := encoderPool.Get().(*zstd.Encoder)
	defer encoderPool.Put(encoder)
	// The encoder would grow buffer in many steps, which allocates five times the size of a large frame.
	return encoder.EncodeAll(data, slices.Grow(buffer, encoder.MaxEncodedSize(len(data))))
}

// appendUncompressed appends data, which is not empty, as one zstd frame of raw blocks (RFC 8878, section 3.1.1.2).
func appendUncompressed(buffer, data []byte) []byte {
	header := zstd.Header{SingleSegment: true, FrameContentSize: uint64(len(data))}
	buffer, _ = header.AppendTo(slices.Grow(buffer, int(computeFrameLimit(int64(len(data)))))) // It never returns an error.
	for len(data) > 0 {
		length := min(len(data), maxZstdBlockBytes)
		blockHeader := length << 3
		if length == len(data) {
			blockHeader |= 1 // Last_Block
		}
		buffer = append(append(buffer, byte(blockHeader), byte(blockHeader>>8), byte(blockHeader>>16)), data[:length]...)
		data = data[length:]
	}
	return buffer
}

// blockCompressor compresses a sequence of similar blocks. After a large one that shrank by less than a tenth,
// it stores some blocks uncompressed, and twice as many each time that this recurs. On such data, compression
// takes over half of an export's CPU time (journal/first-copy.md).
type blockCompressor struct{ skipBytes, remainingSkipBytes int }

func (c *blockCompressor) appendCompressed(buffer, data []byte) []byte {
	if len(data) >= minSampleBytes && len(data) <= c.remainingSkipBytes {
		c.remainingSkipBytes -= len(data)
		return appendUncompressed(buffer, data)
	}
	result := appendCompressed(buffer, data)
	switch {
	case len(data) < minSampleBytes:
	case 10*(len(result)-len(buffer)) > 9*len(data):
		c.remainingSkipBytes, c.skipBytes = c.skipBytes, min(max(2*c.skipBytes, targetBlockBytes), maxSkipBytes)
	default:
		*c = blockCompressor{}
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
