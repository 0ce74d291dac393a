package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxSkippedBytes is the longest range of unneeded bytes that a check reads to save a request.
const maxSkippedBytes = 1 << 20

// byteRange is the stored bytes [start, end) of a pack.
type byteRange struct{ start, end int64 }

// listStoredRanges returns the ranges whose checksums make up that of piece: its own bytes, or each chunk that
// decrypting it reads.
func listStoredRanges(piece Piece) (ranges []byteRange) {
	if piece.Pack.KeyID == "" {
		return []byteRange{{piece.Offset, piece.Offset + piece.Length}}
	}
	for _, chunks := range listChunkRanges(piece) {
		for chunk := chunks.start; chunk < chunks.end; chunk++ {
			ranges = append(ranges, byteRange{piece.Pack.getChunkOffset(chunk), piece.Pack.getChunkOffset(chunk + 1)})
		}
	}
	return ranges
}

// CheckPiece is CheckPieces for one piece. IsDamage tells loss from an outage.
func (c PackChecker) CheckPiece(ctx context.Context, piece Piece, wait Pacer) error {
	damages, err := c.CheckPieces(ctx, []Piece{piece}, wait)
	return errors.Join(append(damages, err)...)
}

// CheckPieces checks pieces of one pack, and the size of that pack. Adjacent pieces share their requests. It returns
// the damage of each piece, or nil for one whose own bytes are intact. An error proves nothing about the pack.
// wait, if not nil, paces the reads.
func (c PackChecker) CheckPieces(ctx context.Context, pieces []Piece, wait Pacer) (damages []error, err error) {
	if pieces[0].Checksum == 0 {
		damages, err = c.checkFormat1Pieces(ctx, pieces, wait)
	} else {
		damages, err = c.compareChecksums(ctx, pieces, wait)
	}
	if IsDamage(err) {
		return slices.Repeat([]error{err}, len(pieces)), nil
	}
	return damages, err
}

// checkFormat1Pieces checks pieces without checksums. Their hashes need the plaintext, so encrypted
// ones are judged by their whole pack.
func (c PackChecker) checkFormat1Pieces(ctx context.Context, pieces []Piece, wait Pacer) ([]error, error) {
	pack, damages := pieces[0].Pack, make([]error, len(pieces))
	if pack.KeyID != "" {
		return damages, c.CheckPack(ctx, pack, wait)
	}
	for index, piece := range pieces {
		damages[index] = c.checkBlockHashes(ctx, piece, wait)
		if err := ignoreError(damages[index], base.ErrCorrupt); err != nil {
			return nil, err
		}
	}
	return damages, c.CheckPackSize(ctx, pack)
}

func (c PackChecker) compareChecksums(ctx context.Context, pieces []Piece, wait Pacer) ([]error, error) {
	pack, checksums := pieces[0].Pack, make(map[byteRange]uint32)
	if pack.needsExactSize() {
		checksums[byteRange{pack.Size - 1, pack.Size}] = 0
	}
	for _, piece := range pieces {
		for _, stored := range listStoredRanges(piece) {
			checksums[stored] = 0
		}
	}
	if err := c.computeChecksums(ctx, pack, checksums, wait); err != nil {
		return nil, err
	}
	damages := make([]error, len(pieces))
	for index, piece := range pieces {
		var checksum uint32
		for _, stored := range listStoredRanges(piece) {
			if pack.KeyID == "" {
				checksum = checksums[stored]
			} else {
				checksum = addChunkChecksum(checksum, checksums[stored])
			}
		}
		if checksum != piece.Checksum {
			damages[index] = fmt.Errorf("checksum mismatch in the piece at offset %d of %s: %w", piece.Offset, pack.GetPath(), base.ErrCorrupt)
		}
	}
	return damages, nil
}

// computeChecksums sets the value of each range in checksums, in one forward pass over pack.
func (c PackChecker) computeChecksums(ctx context.Context, pack Pack, checksums map[byteRange]uint32, wait Pacer) error {
	pending := slices.SortedFunc(maps.Keys(checksums), func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	var buffer []byte
	for position := int64(0); len(pending) > 0; {
		start := max(position, pending[0].start)
		end, limit, count := start, start+int64(c.bufferCount)*c.readBytes, 0
		for ; count < len(pending) && pending[count].start < min(limit, end+maxSkippedBytes); count++ {
			end = max(end, min(pending[count].end, limit))
		}
		buffer = slices.Grow(buffer[:0], int(end-start)+1)
		if err := c.readRange(ctx, pack, buffer[:end-start], start, wait); err != nil {
			return err
		}
		for _, stored := range pending[:count] {
			if first, last := max(stored.start, start), min(stored.end, end); first < last {
				checksums[stored] = crc32.Update(checksums[stored], castagnoliTable, buffer[first-start:last-start])
			}
		}
		for position = end; len(pending) > 0 && pending[0].end <= position; {
			pending = pending[1:]
		}
	}
	return nil
}

// readRange fills buffer from offset. At the end of pack it asks for one more byte, which detects appended data,
// so buffer must have spare capacity.
func (c PackChecker) readRange(ctx context.Context, pack Pack, buffer []byte, offset int64, wait Pacer) error {
	readBytes := int(c.readBytes)
	return runParallel(ctx, (len(buffer)+readBytes-1)/readBytes, func(ctx context.Context, index int) error {
		start, end := index*readBytes, min((index+1)*readBytes, len(buffer))
		for step := range slices.Chunk(buffer[start:end], CheckBufferBytes) {
			if err := wait.waitForBytes(ctx, len(step)); err != nil {
				return err
			}
		}
		part := buffer[start:end]
		if offset+int64(end) == pack.Size && pack.needsExactSize() {
			part = buffer[start : end+1]
		}
		count, err := c.objects.readExpectedObject(ctx, pack.GetPath(), part, offset+int64(start))
		if err == nil && count != end-start {
			return pack.newSizeError()
		}
		return err
	})
}
