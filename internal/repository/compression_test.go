package repository

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// newBlock returns byteCount bytes, of which the first randomPercent are random and the rest are zero.
func newBlock(byteCount, randomPercent int) []byte {
	block := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block[:byteCount*randomPercent/100])
	return block
}

func TestUncompressedFrameDecodes(t *testing.T) {
	for _, byteCount := range []int{1, 255, 256, 65535, 65536 + 255, 65536 + 256, maxZstdBlockBytes, maxZstdBlockBytes + 1, 5 << 20} {
		block := newBlock(byteCount, 100)
		frame := appendUncompressed(nil, block)
		decoded, err := decompress(nil, frame, int64(byteCount))
		if err != nil || !bytes.Equal(decoded, block) || int64(len(frame)) > computeFrameLimit(int64(byteCount)) {
			t.Errorf("frame of %d bytes decodes to %d with error %v, expected the block of %d", len(frame), len(decoded), err, byteCount)
		}
	}
}

func TestCompressorSkipsIncompressibleBlocksAndResumes(t *testing.T) {
	var compressor blockCompressor
	countSkippedBlocks := func(blockCount, randomPercent int) (skippedCount int) {
		block := newBlock(targetBlockBytes, randomPercent)
		for range blockCount {
			if len(compressor.appendCompressed(nil, block)) > len(block) {
				skippedCount++
			}
		}
		return skippedCount
	}
	if count := countSkippedBlocks(1, 95) + countSkippedBlocks(10, 50); count != 0 {
		t.Errorf("%d blocks were skipped after a single incompressible one, expected 0", count)
	}
	if count := countSkippedBlocks(200, 95); count < 180 {
		t.Errorf("%d of 200 incompressible blocks were skipped, expected at least 180", count)
	}
	if count, limit := countSkippedBlocks(200, 50), maxSkipBytes/targetBlockBytes; count > limit {
		t.Errorf("%d compressible blocks were skipped, expected at most %d", count, limit)
	}
}
