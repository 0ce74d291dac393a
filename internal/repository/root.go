package repository

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// blockEntryBytes is the memory of a blockEntry.
const blockEntryBytes = 48

// root is the decoded, immutable root of a piece.
type root struct {
	firstBlock []byte
	blocks     []blockEntry
	size       int64
}

// blockEntry describes a block. Its keys are at least separator, and less than the next separator.
type blockEntry struct {
	separator []byte
	// start and end are offsets from the start of the piece.
	start, end int64
	hash       *Hash
}

// loadRoot reads and checks the root of piece.
func loadRoot(reader *packReader, piece Piece) (*root, error) {
	limit := min(piece.MemoryBytes, maxRootBytes)
	if piece.RootLength > computeFrameLimit(limit) {
		return nil, fmt.Errorf("root has length %d for at most %d bytes of content: %w", piece.RootLength, limit, base.ErrCorrupt)
	}
	frame := make([]byte, piece.RootLength)
	if err := reader.readPlaintext(frame, piece.Offset+piece.Length-piece.RootLength); err != nil {
		return nil, err
	}
	if sha256.Sum256(frame) != piece.RootHash {
		return nil, fmt.Errorf("checksum mismatch in the root: %w", base.ErrCorrupt)
	}
	data, err := decompress(nil, frame, limit)
	if err != nil {
		return nil, err
	}
	return decodeRoot(data, piece)
}

func decodeRoot(data []byte, piece Piece) (*root, error) {
	decoder := base.NewDecoder(data)
	decoder.ReadBytes() // The salt has no meaning.
	blockCount := readBounded(&decoder, "block count", int64(decoder.Len()/len(Hash{})))
	decoded := &root{size: int64(len(data)), blocks: make([]blockEntry, blockCount)}
	maxLength := computeFrameLimit(decoded.getBlockLimit(piece))
	var previous blockEntry
	for index := range decoded.blocks {
		entry := blockEntry{separator: decoder.ReadBytes(), start: previous.end}
		entry.end = entry.start + readBounded(&decoder, "block length", maxLength)
		entry.hash = readHash(&decoder)
		if bytes.Compare(entry.separator, previous.separator) <= 0 {
			decoder.Fail("block separator")
			break
		}
		decoded.blocks[index], previous = entry, entry
	}
	if previous.end != piece.Length-piece.RootLength {
		decoder.Fail("total length of the blocks")
	}
	decoded.firstBlock = decoder.ReadRest()
	return decoded, decoder.Err()
}

// getBlockLimit returns the highest decompressed size that a block of piece may have.
func (r *root) getBlockLimit(piece Piece) int64 { return min(piece.MemoryBytes-r.size, maxBlockBytes) }
