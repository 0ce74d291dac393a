package repository

import (
	"context"
	"fmt"
	"strings"
)

// maxCachedPieceBytes is the length up to which a piece costs more in requests than in bytes.
const maxCachedPieceBytes = 256 << 10

// PackRange is Length stored bytes from Offset of the pack or shard table Name of SnapshotID, which has PackBytes.
type PackRange struct {
	SnapshotID, Name          string
	PackBytes, Offset, Length int64
}

// GetPath returns the name of the object relative to the repository, or an error if r is not a range of a valid name.
func (r PackRange) GetPath() (string, error) {
	if r.Offset < 0 || r.Length < 1 || r.PackBytes < 1 || r.PackBytes > maxPackBytes || r.Length > r.PackBytes-r.Offset {
		return "", fmt.Errorf("%d bytes at offset %d are not within a pack of %d bytes", r.Length, r.Offset, r.PackBytes)
	}
	return formatDataName(r.SnapshotID, r.Name)
}

// PackCacheFunc fills buffer with the bytes of stored, and reports whether it has. Readers check those bytes against the
// hashes of the cut. After false they read the repository, which alone decides whether an object is lost.
type PackCacheFunc func(ctx context.Context, stored PackRange, buffer []byte) bool

// selectPackCache returns Options.ReadPackCache for a small piece or a shard table, and otherwise nil.
func (p PieceReader) selectPackCache(piece Piece) PackCacheFunc {
	if piece.Length <= maxCachedPieceBytes || strings.HasPrefix(piece.Pack.Name, ShardTableName) {
		return p.readPackCache
	}
	return nil
}

// readStoredBytes fills buffer from offset in the pack.
func (p *packReader) readStoredBytes(buffer []byte, offset int64) error {
	if p.readPackCache != nil && p.readPackCache(p.ctx, PackRange{p.pack.SnapshotID, p.pack.Name, p.pack.Size, offset, int64(len(buffer))}, buffer) {
		return nil
	}
	return p.source.objects.readExactly(p.ctx, p.pack.GetPath(), buffer, offset)
}
