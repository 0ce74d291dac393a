package repository

const (
	maxSmallPieceBytes      = 64 << 10
	minSmallPieceCount      = 8
	maxSmallPieceCacheBytes = 128 << 20
)

// shareSmallReads makes a scan read the small pieces of a long chain through a block cache. Each recovery
// point adds such a piece, and its pack has those of the adjacent shards, which a pass reads next.
// Otherwise a pass takes one request for every shard and point.
func (p PieceReader) shareSmallReads(chain []*pieceIterator) {
	var small []*pieceIterator
	for _, opened := range chain {
		if opened.piece.Length <= maxSmallPieceBytes && len(small) < p.caches.maxSmallPieceCount {
			small = append(small, opened)
		}
	}
	if len(small) < minSmallPieceCount {
		return
	}
	sharing := p.WithSharedReads(small[0].piece)
	for _, opened := range small {
		opened.reader.source = &sharing
	}
}

// WithSharedReads returns a reader that uses that block cache if piece is small.
func (p PieceReader) WithSharedReads(piece Piece) PieceReader {
	if piece.Length <= maxSmallPieceBytes && p.caches.smallPieces != nil {
		p.objects.driver = p.caches.smallPieces
	}
	return p
}
