package repository

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// CheckBufferBytes is the default size of one read of a check. It is a whole number of age chunks.
const CheckBufferBytes = 16 * ageChunkBytes

// PackChecker checks the stored bytes of packs and pieces. It needs no decryption key.
type PackChecker struct {
	objects objectStore
	// CheckPieces makes bufferCount concurrent reads of up to readBytes each.
	bufferCount int
	readBytes   int64
}

// NewPackChecker returns the PackChecker of source.
func NewPackChecker(source *Repository) PackChecker {
	return PackChecker{objects: source.objectStore, bufferCount: 1, readBytes: CheckBufferBytes}
}

// FindMissingPacks returns those of packs that are absent or have the wrong size. It makes one
// listing per attempt that wrote them. An unmounted directory makes all packs appear missing, so the
// result is a reason not to build on them, but not proof of loss.
func (c PackChecker) FindMissingPacks(ctx context.Context, packs []Pack) ([]Pack, error) {
	packsByAttempt := make(map[string][]Pack)
	for _, pack := range packs {
		packsByAttempt[pack.SnapshotID] = append(packsByAttempt[pack.SnapshotID], pack)
	}
	ids := slices.Sorted(maps.Keys(packsByAttempt))
	missing := make([][]Pack, len(ids))
	err := runParallel(ctx, len(ids), func(ctx context.Context, index int) error {
		sizes := make(map[string]int64)
		err := c.objects.ListObjects(ctx, ids[index]+"/", func(object Object) error {
			sizes[object.Name] = object.Size
			return nil
		})
		if err != nil {
			return err
		}
		missing[index], err = c.confirmMissingPacks(ctx, slices.DeleteFunc(packsByAttempt[ids[index]], func(pack Pack) bool {
			size, isPresent := sizes[pack.Name]
			return isPresent && size == pack.Size
		}))
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(missing...), nil
}

// confirmMissingPacks removes those of packs that a read of their last byte finds, although a listing has omitted them.
func (c PackChecker) confirmMissingPacks(ctx context.Context, packs []Pack) ([]Pack, error) {
	err := runParallel(ctx, len(packs), func(ctx context.Context, index int) error {
		count, err := c.objects.driver.ReadAt(ctx, packs[index].GetPath(), make([]byte, 2), max(packs[index].Size-1, 0))
		if count == 1 {
			packs[index] = Pack{}
		}
		return ignoreError(ignoreError(err, ErrNotFound), driver.ErrNoDirectory)
	})
	return slices.DeleteFunc(packs, func(pack Pack) bool { return pack == Pack{} }), err
}

// needsExactSize is false for a shard table, which is one piece whose size no reader checks.
func (p Pack) needsExactSize() bool { return !strings.HasPrefix(p.Name, ShardTableName) }

func (p Pack) newSizeError() error {
	return fmt.Errorf("%s does not have the expected size of %d bytes: %w", p.GetPath(), p.Size, base.ErrCorrupt)
}

// CheckPackSize returns an error unless pack has its recorded size, without which readers refuse all of its pieces.
func (c PackChecker) CheckPackSize(ctx context.Context, pack Pack) error {
	if !pack.needsExactSize() {
		return nil
	}
	count, err := c.objects.readExpectedObject(ctx, pack.GetPath(), make([]byte, 2), pack.Size-1)
	if err == nil && count != 1 {
		return pack.newSizeError()
	}
	return err
}

// CheckPack reads all of pack and checks its size and checksum. It needs no decryption key. wait, if
// not nil, is called before each read with its size. IsDamage tells loss from an outage.
func (c PackChecker) CheckPack(ctx context.Context, pack Pack, wait Pacer) error {
	path, err := formatDataName(pack.SnapshotID, pack.Name)
	if err != nil {
		return err
	}
	// The last read asks for more than remains, which detects appended data.
	buffer := make([]byte, min(pack.Size+1, CheckBufferBytes))
	var checksum uint32
	var size int64
	for count := len(buffer); count == len(buffer) && size <= pack.Size; size += int64(count) {
		if err := wait.waitForBytes(ctx, len(buffer)); err != nil {
			return err
		}
		count, err = c.objects.readExpectedObject(ctx, path, buffer, size)
		if err != nil {
			return err
		}
		checksum = crc32.Update(checksum, castagnoliTable, buffer[:count])
	}
	if size != pack.Size {
		return pack.newSizeError()
	}
	if checksum != pack.Checksum {
		return fmt.Errorf("checksum mismatch in %s: %w", path, base.ErrCorrupt)
	}
	return nil
}

// Pacer blocks until byteCount bytes of background work may be done. A nil Pacer never blocks.
type Pacer func(ctx context.Context, byteCount int) error

func (p Pacer) waitForBytes(ctx context.Context, byteCount int) error {
	if p == nil {
		return ctx.Err()
	}
	return p(ctx, byteCount)
}

// chunkRange is the chunks [start, end) of an encrypted pack, counting its header as chunk 0.
type chunkRange struct{ start, end int64 }

// listChunkRanges returns what decrypting piece reads: the header, the chunks of the piece, and the
// last chunk, with which age authenticates the length of the pack.
func listChunkRanges(piece Piece) []chunkRange {
	own := chunkRange{1 + piece.Offset/agePlaintextBytes, 2 + (piece.Offset+piece.Length-1)/agePlaintextBytes}
	ranges := []chunkRange{{0, 1}, own}
	if last := 1 + (piece.Pack.Size-piece.Pack.HeaderBytes-1)/ageChunkBytes; last >= own.end {
		ranges = append(ranges, chunkRange{last, last + 1})
	}
	return ranges
}

// getChunkOffset returns the position of a chunk in the stored bytes of an encrypted pack.
func (p Pack) getChunkOffset(chunk int64) int64 {
	if chunk == 0 {
		return 0
	}
	return min(p.HeaderBytes+(chunk-1)*ageChunkBytes, p.Size)
}

func addChunkChecksum(pieceChecksum, chunkChecksum uint32) uint32 {
	return crc32.Update(pieceChecksum, castagnoliTable, binary.BigEndian.AppendUint32(nil, chunkChecksum))
}

// WithCheckBuffers returns a checker that makes bufferCount concurrent reads of a pack.
func (c PackChecker) WithCheckBuffers(bufferCount int) PackChecker {
	c.bufferCount = bufferCount
	return c
}

// WithReadBytes returns a checker whose reads have up to readBytes.
func (c PackChecker) WithReadBytes(readBytes int64) PackChecker {
	c.readBytes = readBytes
	return c
}

// WithoutRereads returns a checker that takes one failed read for damage. Another checker must confirm its findings.
func (c PackChecker) WithoutRereads() PackChecker {
	c.objects.skipsRereads = true
	return c
}

// checkBlockHashes reads every block of a plaintext piece.
func (c PackChecker) checkBlockHashes(ctx context.Context, piece Piece, wait Pacer) error {
	reader := PieceReader{objects: c.objects}.NewIterator(ctx, []Piece{piece}).heap[0]
	if err := reader.open(); err != nil {
		return err
	}
	for index, block := range reader.root.blocks {
		if err := wait.waitForBytes(ctx, int(block.end-block.start)); err != nil {
			return err
		}
		if !reader.loadBlock(index) {
			break
		}
	}
	return reader.err
}
