package repository

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
)

// rootCacheBytes bounds the decompressed bytes in a rootCache.
const rootCacheBytes = 64 << 20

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
	cache := reader.repository.roots
	if cached := cache.get(piece); cached != nil {
		return cached, nil
	}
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
	decoded, err := decodeRoot(data, piece)
	if err == nil {
		cache.add(piece, decoded)
	}
	return decoded, err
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

// WithRootCache returns a client that shares the connections of r and caches the roots of pieces. It
// suits one pass over a snapshot, which opens a piece once per slot range or lookup.
func (r *Repository) WithRootCache() *Repository {
	cached := *r
	cached.roots = &rootCache{entries: make(map[Piece]*root)}
	return &cached
}

// rootCache is a bounded cache with random eviction. A nil cache stores nothing.
type rootCache struct {
	mutex   sync.Mutex
	entries map[Piece]*root
	size    int64
}

// rootEntryBytes approximates the memory of a cache entry apart from the root's data.
const rootEntryBytes = 512

func (c *rootCache) get(piece Piece) *root {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[piece]
}

func (c *rootCache) add(piece Piece, added *root) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[piece] != nil {
		return
	}
	c.size += added.size + rootEntryBytes
	for key, evicted := range c.entries {
		if c.size <= rootCacheBytes {
			break
		}
		c.size -= evicted.size + rootEntryBytes
		delete(c.entries, key)
	}
	c.entries[piece] = added
}
