package repository

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"github.com/lirawell/stillpoint/internal/base"
)

// pieceIterator reads the records of one piece in ascending order. It checks the hash of each block
// and the order of all keys against the separators, so a lookup and a scan cannot disagree.
type pieceIterator struct {
	piece  Piece
	reader packReader
	root   *root
	// chainIndex is the position of the piece in its chain.
	chainIndex int

	// blockIndex indexes root.blocks; -1 is the block in the root.
	blockIndex  int
	block       []byte
	unread      []byte
	isAtStart   bool
	key, value  []byte
	isTombstone bool
	err         error

	frames frameReader
	// blockCache is set for lookups. block then belongs to it.
	blockCache *Cache[Hash, []byte]
}

func (p *pieceIterator) open() (err error) {
	p.root, err = p.reader.source.caches.roots.LoadValue(p.piece, func() (*root, error) { return loadRoot(&p.reader, p.piece) })
	if err != nil {
		p.fail(err)
		return p.err
	}
	p.blockIndex, p.unread, p.isAtStart = -1, p.root.firstBlock, true
	p.frames.start(&p.reader, p.piece.Offset, p.root.blocks)
	return nil
}

// startScan reads the first window of a scan that starts in the root. The pieces of a chain are opened
// concurrently, but would leave their roots one after the other. It returns false after an error.
func (p *pieceIterator) startScan() bool {
	if !p.frames.isScan || p.blockIndex >= 0 || p.frames.readaheadEnd == 0 {
		return true
	}
	_, err := p.frames.readFrame(0)
	return err == nil || p.fail(err)
}

func (p *pieceIterator) fail(err error) bool {
	p.err = fmt.Errorf("piece at offset %d of %s: %w", p.piece.Offset, p.piece.Pack.GetPath(), err)
	return false
}

// next moves to the next record. It returns false at the end and after an error.
func (p *pieceIterator) next() bool {
	for len(p.unread) == 0 {
		nextIndex := p.blockIndex + 1
		if nextIndex == len(p.root.blocks) || !p.loadBlock(nextIndex) {
			return false
		}
	}
	sharedLength, rest := readLength(p.unread)
	suffixLength, rest := readLength(rest)
	if suffixLength == 0 || suffixLength > len(rest) || sharedLength > len(p.key) || sharedLength+suffixLength > maxKeyBytes {
		return p.fail(fmt.Errorf("key exceeds the bounds of block %d: %w", p.blockIndex+1, base.ErrCorrupt))
	}
	suffix := rest[:suffixLength]
	valueTag, rest := readLength(rest[suffixLength:])
	valueLength := max(valueTag, 1) - 1
	if valueLength > len(rest) {
		return p.fail(fmt.Errorf("value exceeds the bounds of block %d: %w", p.blockIndex+1, base.ErrCorrupt))
	}
	isOrdered := sharedLength == len(p.key) || suffix[0] > p.key[sharedLength] || bytes.Compare(suffix, p.key[sharedLength:]) > 0
	p.key = append(p.key[:sharedLength], suffix...)
	p.value, p.isTombstone, p.unread = rest[:valueLength:valueLength], valueTag == 0, rest[valueLength:]

	if p.isAtStart {
		p.isAtStart = false
		isOrdered = isOrdered && sharedLength == 0 && (p.blockIndex < 0 || bytes.Compare(p.key, p.root.blocks[p.blockIndex].separator) >= 0)
	}
	if len(p.unread) == 0 && p.blockIndex+1 < len(p.root.blocks) {
		isOrdered = isOrdered && bytes.Compare(p.key, p.root.blocks[p.blockIndex+1].separator) < 0
	}
	if !isOrdered {
		return p.fail(fmt.Errorf("keys of block %d are out of order: %w", p.blockIndex+1, base.ErrCorrupt))
	}
	return true
}

// readLength reads a uvarint. It replaces base.Decoder in the inner loop of every reader, and returns
// a length that exceeds any block if data is malformed.
func readLength(data []byte) (length int, rest []byte) {
	if len(data) > 0 && data[0] < 0x80 {
		return int(data[0]), data[1:]
	}
	value, size := binary.Uvarint(data)
	if size <= 0 {
		return math.MaxInt32, nil
	}
	return int(min(value, math.MaxInt32)), data[size:]
}

// seek moves forward to the first record whose key is at least target.
func (p *pieceIterator) seek(target []byte) bool {
	if len(p.key) > 0 && bytes.Compare(p.key, target) >= 0 {
		return true
	}
	later := p.root.blocks[p.blockIndex+1:]
	skipCount := sort.Search(len(later), func(index int) bool { return bytes.Compare(later[index].separator, target) > 0 })
	if skipCount > 0 && !p.loadBlock(p.blockIndex+skipCount) {
		return false
	}
	for p.next() {
		if bytes.Compare(p.key, target) >= 0 {
			return true
		}
	}
	return false
}

func (p *pieceIterator) loadBlock(index int) bool {
	hash, buffer := *p.root.blocks[index].hash, p.block
	if p.blockCache != nil {
		buffer = nil
	}
	block, err := p.blockCache.LoadValue(hash, func() ([]byte, error) {
		frame, err := p.frames.readFrame(index)
		if err != nil {
			return nil, err
		}
		if sha256.Sum256(frame) != hash {
			return nil, fmt.Errorf("checksum mismatch in block %d: %w", index+1, base.ErrCorrupt)
		}
		return decompress(buffer, frame, p.root.getBlockLimit(p.piece))
	})
	if err != nil {
		return p.fail(err)
	}
	p.blockIndex, p.block, p.unread, p.isAtStart = index, block, block, true
	return true
}
