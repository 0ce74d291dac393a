package repository

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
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
	decoder     base.Decoder
	isAtStart   bool
	key, value  []byte
	isTombstone bool
	err         error

	// window holds the frames of consecutive blocks from windowStart. It doubles with each
	// sequential read, up to maxWindowBytes, so a lookup reads one block and a scan makes few requests.
	window         []byte
	windowStart    int64
	maxWindowBytes int64
}

func (p *pieceIterator) open() (err error) {
	if p.root, err = loadRoot(&p.reader, p.piece); err != nil {
		p.fail(err)
		return p.err
	}
	p.blockIndex, p.decoder, p.isAtStart = -1, base.NewDecoder(p.root.firstBlock), true
	return nil
}

func (p *pieceIterator) fail(err error) bool {
	p.err = fmt.Errorf("piece at offset %d of %s: %w", p.piece.Offset, p.piece.Pack.GetPath(), err)
	return false
}

// next moves to the next record. It returns false at the end and after an error.
func (p *pieceIterator) next() bool {
	for p.decoder.Len() == 0 {
		nextIndex := p.blockIndex + 1
		if nextIndex == len(p.root.blocks) || !p.loadBlock(nextIndex) {
			return false
		}
	}
	sharedLength := p.decoder.ReadUvarint()
	suffix := p.decoder.ReadBytes()
	valueTag := p.decoder.ReadUvarint()
	if err := p.decoder.Err(); err != nil {
		return p.fail(err)
	}
	rest := p.decoder.ReadRest()
	valueLength := max(valueTag, 1) - 1
	if valueLength > uint64(len(rest)) || sharedLength > uint64(len(p.key)) || int(sharedLength)+len(suffix) > maxKeyBytes {
		return p.fail(fmt.Errorf("record exceeds the bounds of block %d: %w", p.blockIndex+1, base.ErrCorrupt))
	}
	isOrdered := bytes.Compare(suffix, p.key[sharedLength:]) > 0
	p.key = append(p.key[:sharedLength], suffix...)
	p.value, p.isTombstone = rest[:valueLength:valueLength], valueTag == 0
	p.decoder = base.NewDecoder(rest[valueLength:])

	if p.isAtStart {
		p.isAtStart = false
		isOrdered = isOrdered && sharedLength == 0 && (p.blockIndex < 0 || bytes.Compare(p.key, p.root.blocks[p.blockIndex].separator) >= 0)
	}
	if p.decoder.Len() == 0 && p.blockIndex+1 < len(p.root.blocks) {
		isOrdered = isOrdered && bytes.Compare(p.key, p.root.blocks[p.blockIndex+1].separator) < 0
	}
	if !isOrdered {
		return p.fail(fmt.Errorf("keys of block %d are out of order: %w", p.blockIndex+1, base.ErrCorrupt))
	}
	return true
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
	entry := p.root.blocks[index]
	if entry.end > p.windowStart+int64(len(p.window)) {
		if err := p.fillWindow(index); err != nil {
			return p.fail(err)
		}
	}
	frame := p.window[entry.start-p.windowStart : entry.end-p.windowStart]
	if sha256.Sum256(frame) != *entry.hash {
		return p.fail(fmt.Errorf("checksum mismatch in block %d: %w", index+1, base.ErrCorrupt))
	}
	var err error
	if p.block, err = decompress(p.block, frame, p.root.getBlockLimit(p.piece)); err != nil {
		return p.fail(err)
	}
	p.blockIndex, p.decoder, p.isAtStart = index, base.NewDecoder(p.block), true
	return true
}

// fillWindow reads the block at index and, if it follows the previous window, some blocks after it.
func (p *pieceIterator) fillWindow(index int) error {
	start, end := p.root.blocks[index].start, p.root.blocks[index].end
	if windowLength := int64(len(p.window)); start == p.windowStart+windowLength {
		limit := start + min(2*windowLength+windowLength/2, p.maxWindowBytes)
		for index++; index < len(p.root.blocks) && p.root.blocks[index].end <= limit; index++ {
			end = p.root.blocks[index].end
		}
	}
	p.window, p.windowStart = slices.Grow(p.window[:0], int(end-start))[:end-start], start
	return p.reader.readPlaintext(p.window, p.piece.Offset+start)
}
