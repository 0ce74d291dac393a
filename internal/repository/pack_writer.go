package repository

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"

	"filippo.io/age"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	// targetBlockBytes is the highest decompressed size of a block with more than one record. Up to
	// this size the zstd encoder emits one zstd block and keeps no history, which is faster.
	targetBlockBytes = 64 << 10
	// firstBlockBytes is the same for the block in the root, which every lookup in the piece reads.
	firstBlockBytes = 8 << 10
	// recordOverheadBytes bounds the three lengths of a record.
	recordOverheadBytes = 10
	maxKeyBytes         = 64 << 10
	maxValueBytes       = base.MaxRecordValueBytes
	maxBlockBytes       = maxValueBytes + maxKeyBytes + targetBlockBytes
	maxRootBytes        = 128 << 20
	writeBufferBytes    = 256 << 10
	// After largeIndexBytes of index, a block has blockBytesPerSeparatorByte for each byte of its separator.
	largeIndexBytes            = 4 << 20
	blockBytesPerSeparatorByte = 1 << 10
	// saltBytes is the length of the random field in the root of an encrypted piece. Without it,
	// the root hash in the plaintext shard table would confirm a guess of a small piece.
	saltBytes = 16
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errWriterClosed = errors.New("pack writer is closed")
)

// PackWriter writes a sequence of pieces as one object. It is not safe for concurrent use. After an
// error, every method returns that error.
type PackWriter struct {
	object    *packObject
	buffered  *bufio.Writer
	encrypter io.WriteCloser
	// output receives the plaintext, of which size bytes have been written.
	output     io.Writer
	size       int64
	compressor blockCompressor
	pieces     []Piece
	err        error

	// The remaining fields describe the unfinished piece. Its first block goes into the root.
	piece             Piece
	lastKey           []byte
	block, firstBlock []byte
	separator         []byte
	index             []byte
	blockCount        int
	frame             []byte
}

// packObject computes the size and the checksums of the stored bytes.
type packObject struct {
	writer driver.Writer
	pack   Pack
	// chunkChecksums has the CRC-32C of the header of an encrypted pack, and then of each chunk.
	chunkChecksums []uint32
}

func (o *packObject) Write(data []byte) (int, error) {
	for rest, offset := data, o.pack.Size; len(rest) > 0 && o.pack.HeaderBytes > 0; {
		end := o.pack.HeaderBytes + int64(len(o.chunkChecksums)-1)*ageChunkBytes
		if offset == end {
			o.chunkChecksums = append(o.chunkChecksums, 0)
			continue
		}
		length, checksum := min(int64(len(rest)), end-offset), &o.chunkChecksums[len(o.chunkChecksums)-1]
		*checksum = crc32.Update(*checksum, castagnoliTable, rest[:length])
		rest, offset = rest[length:], offset+length
	}
	o.pack.Size += int64(len(data))
	o.pack.Checksum = crc32.Update(o.pack.Checksum, castagnoliTable, data)
	return o.writer.Write(data)
}

// NewPackWriter starts the pack name of the attempt snapshotID. The pack is encrypted for recipients,
// which are age public keys. Once a repository has had an encrypted pack, recipients must not be
// empty. The caller must call Commit or Abort.
func (r *Repository) NewPackWriter(ctx context.Context, snapshotID, name string, recipients []string) (*PackWriter, error) {
	parsedRecipients, err := parseRecipients(recipients)
	if err != nil {
		return nil, err
	}
	if err := r.enforcePolicy(ctx, encryptedPrefix, len(recipients) > 0, policyRecheckInterval, errPlaintextRefused); err != nil {
		return nil, err
	}
	w, err := r.newPlaintextWriter(ctx, snapshotID, name)
	if err != nil || len(recipients) == 0 {
		return w, err
	}
	w.encrypter, err = age.Encrypt(w.buffered, parsedRecipients...)
	if err != nil {
		w.Abort()
		return nil, fmt.Errorf("encrypt %s: %w", w.object.pack.GetPath(), err)
	}
	w.object.pack.KeyID, w.object.pack.HeaderBytes = ComputeKeyID(recipients), int64(w.buffered.Buffered())
	w.object.chunkChecksums = []uint32{0}
	w.output = w.encrypter
	return w, nil
}

func (r *Repository) newPlaintextWriter(ctx context.Context, snapshotID, name string) (*PackWriter, error) {
	path, err := formatDataName(snapshotID, name)
	if err != nil {
		return nil, err
	}
	writer, err := r.driver.Create(ctx, path)
	if err != nil {
		return nil, err
	}
	w := &PackWriter{object: &packObject{writer: writer, pack: Pack{SnapshotID: snapshotID, Name: name}}}
	w.buffered = bufio.NewWriterSize(w.object, writeBufferBytes)
	w.output = w.buffered
	return w, nil
}

// WritePiece writes the records of source as the piece (afterIndex, appliedIndex]. If source has no
// record and the piece is not a base, it writes nothing and Commit returns no piece for it.
func (w *PackWriter) WritePiece(ctx context.Context, source base.Source, afterIndex, appliedIndex uint64) (recordCount int64, err error) {
	err = source(ctx, func(record base.Record) error {
		if record.IsTombstone {
			return w.AddTombstone(record.Key)
		}
		return w.Add(record.Key, record.Value)
	})
	recordCount = w.piece.RecordCount
	if err != nil && recordCount > 0 {
		w.err = err // The records of a partial piece cannot be taken back.
	}
	if err != nil || recordCount == 0 && afterIndex > 0 {
		return 0, err
	}
	w.piece.AfterIndex = afterIndex
	return recordCount, w.FinishPiece(appliedIndex)
}

// Size returns the number of compressed bytes written so far.
func (w *PackWriter) Size() int64 { return w.size }

// Add appends a record to the current piece. Keys must be strictly ascending and not empty.
func (w *PackWriter) Add(key, value []byte) error { return w.addRecord(key, value, len(value)+1) }

// AddTombstone records that key, which an earlier piece of the chain may have, is deleted.
func (w *PackWriter) AddTombstone(key []byte) error { return w.addRecord(key, nil, 0) }

func (w *PackWriter) addRecord(key, value []byte, valueTag int) error {
	sharedLength := countSharedBytes(key, w.lastKey)
	switch {
	case w.err != nil:
	case len(key) > maxKeyBytes || len(value) > maxValueBytes:
		w.err = fmt.Errorf("record has a key of %d bytes and a value of %d, the limits are %d and %d", len(key), len(value), maxKeyBytes, maxValueBytes)
	case sharedLength == len(key) || sharedLength < len(w.lastKey) && key[sharedLength] < w.lastKey[sharedLength]:
		w.err = fmt.Errorf("key of record %d of the piece is not greater than the previous key", w.piece.RecordCount)
	}
	if w.err != nil {
		return w.err
	}
	w.lastKey = append(w.lastKey[:sharedLength], key[sharedLength:]...)
	if len(w.block)+recordOverheadBytes+len(key)+len(value) > w.getBlockLimit() {
		w.finishBlock()
	}
	if len(w.block) == 0 {
		w.separator = append(w.separator[:0], key[:sharedLength+1]...)
		sharedLength = 0
	}
	block := base.AppendBytes(binary.AppendUvarint(w.block, uint64(sharedLength)), key[sharedLength:])
	w.block = append(binary.AppendUvarint(block, uint64(valueTag)), value...)
	w.piece.RecordCount++
	w.piece.LogicalBytes += int64(len(key) + len(value))
	return w.err
}

// getBlockLimit returns the size at which the current block ends. To keep the root within its limit, blocks
// grow with a large index, and with the long separators of long keys with a common prefix.
func (w *PackWriter) getBlockLimit() int {
	if len(w.firstBlock) == 0 {
		return firstBlockBytes
	}
	if len(w.index) < largeIndexBytes {
		return targetBlockBytes
	}
	return min(max(len(w.index)/(largeIndexBytes/targetBlockBytes), blockBytesPerSeparatorByte*len(w.separator)), maxValueBytes)
}

// countSharedBytes returns the length of the common prefix of first and second.
func countSharedBytes(first, second []byte) int {
	count, limit := 0, min(len(first), len(second))
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(first[count:]) ^ binary.LittleEndian.Uint64(second[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && first[count] == second[count] {
		count++
	}
	return count
}

func (w *PackWriter) finishBlock() {
	if len(w.block) == 0 {
		return
	}
	if len(w.firstBlock) == 0 {
		w.firstBlock, w.block = w.block, w.firstBlock
		return
	}
	length, hash := w.writeFrame(w.block)
	w.index = base.AppendBytes(binary.AppendUvarint(base.AppendBytes(w.index, w.separator), uint64(length)), hash[:])
	w.blockCount++
	w.piece.MemoryBytes = max(w.piece.MemoryBytes, int64(len(w.block)))
	w.block = w.block[:0]
}

func (w *PackWriter) writeFrame(data []byte) (length int64, hash Hash) {
	w.frame = w.compressor.appendCompressed(w.frame[:0], data)
	_, w.err = w.output.Write(w.frame)
	w.size += int64(len(w.frame))
	w.piece.Checksum = crc32.Update(w.piece.Checksum, castagnoliTable, w.frame)
	return int64(len(w.frame)), sha256.Sum256(w.frame)
}

// FinishPiece ends the current piece, which is a base and may be empty, and starts the next one.
func (w *PackWriter) FinishPiece(appliedIndex uint64) error {
	if w.err == nil {
		w.finishBlock()
	}
	if w.err != nil {
		return w.err
	}
	var salt []byte
	if w.encrypter != nil {
		salt = make([]byte, saltBytes)
		_, _ = rand.Read(salt) // It never returns an error.
	}
	root := binary.AppendUvarint(base.AppendBytes(w.block, salt), uint64(w.blockCount))
	root = append(append(root, w.index...), w.firstBlock...)
	if len(root) > maxRootBytes {
		w.err = fmt.Errorf("root of a piece with %d blocks has %d bytes, the limit is %d", w.blockCount, len(root), maxRootBytes)
		return w.err
	}
	w.piece.RootLength, w.piece.RootHash = w.writeFrame(root)
	w.piece.Length = w.size - w.piece.Offset
	w.piece.AppliedIndex = appliedIndex
	w.piece.MemoryBytes += int64(len(root))
	w.pieces = append(w.pieces, w.piece)

	w.piece, w.blockCount = Piece{Offset: w.size}, 0
	w.lastKey, w.block, w.firstBlock, w.index = w.lastKey[:0], root[:0], w.firstBlock[:0], w.index[:0]
	return w.err
}

// Commit makes the pack durable and returns its pieces in the order of the FinishPiece calls. A
// pack without pieces is not stored.
func (w *PackWriter) Commit() ([]Piece, error) {
	defer w.Abort()
	if w.err == nil && w.piece.RecordCount > 0 {
		w.err = fmt.Errorf("%d records were added after the last FinishPiece", w.piece.RecordCount)
	}
	if w.err == nil && len(w.pieces) == 0 {
		return nil, nil
	}
	if w.err == nil && w.encrypter != nil {
		w.err = w.encrypter.Close()
	}
	if w.err == nil {
		w.err = w.buffered.Flush()
	}
	if w.err == nil {
		w.completePieces()
		w.err = w.object.writer.Commit()
	}
	if w.err != nil {
		return nil, fmt.Errorf("write %s: %w", w.object.pack.GetPath(), w.err)
	}
	return w.pieces, nil
}

// completePieces sets the fields that depend on the whole pack.
func (w *PackWriter) completePieces() {
	for index := range w.pieces {
		piece := &w.pieces[index]
		piece.Pack = w.object.pack
		if w.encrypter == nil {
			continue
		}
		piece.Checksum = 0
		for _, chunks := range listChunkRanges(*piece) {
			for _, checksum := range w.object.chunkChecksums[chunks.start:chunks.end] {
				piece.Checksum = addChunkChecksum(piece.Checksum, checksum)
			}
		}
	}
}

// Abort discards the pack. It does nothing after Commit.
func (w *PackWriter) Abort() {
	w.object.writer.Abort()
	if w.err == nil {
		w.err = errWriterClosed
	}
}
