package repository

import (
	"bytes"
	"context"
	"math"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"
)

const (
	// The pieces of a chain share the buffer of an iterator within these limits.
	minWindowBytes     = 256 << 10
	maxWindowBytes     = 16 << 20
	defaultBufferBytes = 2 << 20
	// openParallelism is the number of pieces of one chain that are opened concurrently.
	openParallelism = 16
)

// Iterator merges the pieces of a chain. For each key it yields the record of the newest piece that
// has the key, which may be a tombstone. It moves only forward, holds no file or connection, and is
// not safe for concurrent use.
type Iterator struct {
	ctx context.Context
	// heap has the unfinished pieces, ordered by key and then newest first.
	heap []*pieceIterator
	// secondKey, if not nil, is the lowest key of all pieces but the first in heap, and is greater than
	// the current key. A run of records from one piece then costs one comparison each.
	secondKey []byte
	isStarted bool
	err       error
}

// PieceReader reads, decrypts and verifies the records of pieces.
type PieceReader struct {
	objects       objectStore
	identities    []age.Identity
	caches        readerCaches
	readPackCache PackCacheFunc
}

// NewPieceReader returns a reader with the identities and the caches of source.
func NewPieceReader(source *Repository) PieceReader {
	return PieceReader{source.objectStore, source.options.Identities, source.caches, source.options.ReadPackCache}
}

// NewIterator returns an iterator that is positioned before the first record of pieces, which are
// ordered oldest first. It reads nothing until the first call of Next or SeekGE. Its reads start at one
// block and grow while it skips none.
func (p PieceReader) NewIterator(ctx context.Context, pieces []Piece) *Iterator {
	iterator := &Iterator{ctx: ctx, heap: make([]*pieceIterator, len(pieces))}
	for index, windowBytes := range divideBuffer(pieces, defaultBufferBytes) {
		iterator.heap[index] = &pieceIterator{
			piece:      pieces[index],
			reader:     packReader{ctx: ctx, source: &p, pack: pieces[index].Pack, readPackCache: p.selectPackCache(pieces[index])},
			chainIndex: index,
			frames:     frameReader{maxWindowBytes: windowBytes},
		}
	}
	return iterator
}

// NewScanIterator is NewIterator for a caller that reads every record from its first position to
// upperBound, which may be nil. It reads ahead in the background, but not beyond upperBound, and its
// buffers take about bufferBytes.
func (p PieceReader) NewScanIterator(ctx context.Context, pieces []Piece, upperBound []byte, bufferBytes int64) *Iterator {
	iterator := p.NewIterator(ctx, pieces)
	for index, windowBytes := range divideBuffer(pieces, bufferBytes/2) {
		iterator.heap[index].frames = frameReader{maxWindowBytes: windowBytes, isScan: true, upperBound: upperBound}
	}
	p.shareSmallReads(iterator.heap)
	return iterator
}

// NewLookupIterator is NewIterator for a caller that reads a few records, and keeps their blocks in the
// caches of p.
func (p PieceReader) NewLookupIterator(ctx context.Context, pieces []Piece) *Iterator {
	iterator := p.NewIterator(ctx, pieces)
	for _, piece := range iterator.heap {
		piece.blockCache = p.caches.blocks
	}
	return iterator
}

// LookUpRecord returns the value of key in a chain.
func (p PieceReader) LookUpRecord(ctx context.Context, pieces []Piece, key []byte) (value []byte, found bool, err error) {
	iterator, err := p.FindRecord(ctx, pieces, key)
	if iterator == nil {
		return nil, false, err
	}
	return iterator.Value(), !iterator.IsTombstone(), nil
}

// FindRecord returns an iterator that is at key, which may be a tombstone, or nil. It reads the newest pieces first, and
// stops at the first that have the key.
func (p PieceReader) FindRecord(ctx context.Context, pieces []Piece, key []byte) (*Iterator, error) {
	for count := 1; len(pieces) > 0; count = min(2*count, 4*openParallelism) {
		start := max(0, len(pieces)-count)
		iterator := p.NewLookupIterator(ctx, pieces[start:])
		if iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key) {
			return iterator, nil
		}
		if err := iterator.Err(); err != nil {
			return nil, err
		}
		pieces = pieces[:start]
	}
	return nil, nil
}

// getWindowWeight returns the weight of piece in a buffer. Shares in proportion to the roots of the lengths take the fewest reads.
func getWindowWeight(piece Piece) float64 {
	if piece.Length <= minWindowBytes {
		return 0
	}
	return math.Sqrt(float64(piece.Length))
}

// divideBuffer returns the size of the largest read of each piece.
func divideBuffer(pieces []Piece, bufferBytes int64) []int64 {
	totalWeight := 1.0
	for _, piece := range pieces {
		totalWeight += getWindowWeight(piece)
	}
	sizes := make([]int64, len(pieces))
	for index, piece := range pieces {
		share := int64(float64(bufferBytes) * getWindowWeight(piece) / totalWeight)
		sizes[index] = min(max(share, minWindowBytes), maxWindowBytes, piece.Length)
	}
	return sizes
}

// ComputeScanBufferBytes returns the bufferBytes with which the reads of a scan iterator over pieces have about readBytes.
func ComputeScanBufferBytes(pieces []Piece, readBytes int64) (bufferBytes int64) {
	for _, piece := range pieces {
		bufferBytes += 2 * min(piece.Length, readBytes)
	}
	return bufferBytes
}

// EstimateScanBytes returns the memory of a scan iterator over pieces.
func EstimateScanBytes(pieces []Piece, bufferBytes int64) (total int64) {
	for index, windowBytes := range divideBuffer(pieces, bufferBytes/2) {
		total += 2*windowBytes + 2*pieces[index].MemoryBytes
		if pieces[index].Pack.KeyID != "" {
			total += windowBytes + min(pieces[index].Pack.Size, 2*ageChunkBytes)
		}
	}
	return total
}

// Key returns the current key, which is valid until the iterator moves.
func (i *Iterator) Key() []byte { return i.heap[0].key }

// Value returns the current value, which is read-only and valid until the iterator moves.
func (i *Iterator) Value() []byte { return i.heap[0].value }

// IsTombstone reports whether the current key is deleted.
func (i *Iterator) IsTombstone() bool { return i.heap[0].isTombstone }

// Err returns the error that made Next or SeekGE return false, or nil at the end of the records.
func (i *Iterator) Err() error { return i.err }

// SeekGE moves to the first key that is at least target, unless the current key already is. It
// reports whether the iterator is at a record.
func (i *Iterator) SeekGE(target []byte) bool {
	if !i.isStarted {
		i.start(target)
	}
	for i.isValid() && bytes.Compare(i.heap[0].key, target) < 0 {
		i.secondKey = nil
		i.restoreHeap(0, i.heap[0].seek(target))
	}
	return i.isValid()
}

// Next moves to the next key. It reports whether the iterator is at a record.
func (i *Iterator) Next() bool {
	if !i.isStarted {
		return i.SeekGE(nil)
	}
	if i.secondKey == nil {
		i.skipOlderRecords()
	}
	if !i.isValid() {
		return false
	}
	hasRecord := i.heap[0].next()
	if hasRecord && (len(i.heap) == 1 || bytes.Compare(i.heap[0].key, i.secondKey) < 0) {
		return true
	}
	i.secondKey = nil
	i.restoreHeap(0, hasRecord)
	return i.isValid()
}

// skipOlderRecords advances the older pieces past the current key, and sets secondKey.
func (i *Iterator) skipOlderRecords() {
	// If older pieces have the current key, one of them is a child of the root of the heap.
	for child := 1; child <= 2; child++ {
		for i.err == nil && child < len(i.heap) && bytes.Equal(i.heap[child].key, i.heap[0].key) {
			i.restoreHeap(child, i.heap[child].next())
		}
	}
	if len(i.heap) > 2 && isBefore(i.heap[2], i.heap[1]) {
		i.secondKey = i.heap[2].key
	} else if len(i.heap) > 1 {
		i.secondKey = i.heap[1].key
	}
}

func (i *Iterator) isValid() bool { return i.err == nil && len(i.heap) > 0 }

// start opens all pieces at target and builds the heap.
func (i *Iterator) start(target []byte) {
	i.isStarted = true
	hasRecord := make([]bool, len(i.heap))
	var group errgroup.Group
	group.SetLimit(openParallelism)
	for index, piece := range i.heap {
		group.Go(func() error {
			hasRecord[index] = piece.open() == nil && piece.seek(target) && piece.startScan()
			return piece.err
		})
	}
	i.err = group.Wait()
	if i.err == nil {
		i.err = i.ctx.Err()
	}
	unfinished := i.heap[:0]
	for index, piece := range i.heap {
		if hasRecord[index] {
			unfinished = append(unfinished, piece)
		}
	}
	i.heap = unfinished
	for index := len(i.heap)/2 - 1; index >= 0; index-- {
		i.restoreHeap(index, true)
	}
}

// restoreHeap moves the piece at index down after it has advanced, or removes it if it has no more
// records. A removal requires that index is the root or one of its children.
func (i *Iterator) restoreHeap(index int, hasRecord bool) {
	if !hasRecord {
		last := len(i.heap) - 1
		i.err = i.heap[index].err
		i.heap[index] = i.heap[last]
		i.heap = i.heap[:last]
	}
	for child := 2*index + 1; child < len(i.heap); index, child = child, 2*child+1 {
		if child+1 < len(i.heap) && isBefore(i.heap[child+1], i.heap[child]) {
			child++
		}
		if !isBefore(i.heap[child], i.heap[index]) {
			return
		}
		i.heap[index], i.heap[child] = i.heap[child], i.heap[index]
	}
}

func isBefore(first, second *pieceIterator) bool {
	order := bytes.Compare(first.key, second.key)
	return order < 0 || order == 0 && first.chainIndex > second.chainIndex
}
