package repository

import "context"

// VisitAddedPieces calls visit for each shard of a format 2 manifest, with the pieces that its cut added.
func (r *Repository) VisitAddedPieces(ctx context.Context, manifest Manifest, visit func(Shard) error) error {
	return r.visitOwnEntries(ctx, manifest, visit)
}

// ListAddedPieces returns the pieces that the cut of a format 2 manifest added, even those that
// another of its pieces contains. It reads only the cut's own table.
func (r *Repository) ListAddedPieces(ctx context.Context, manifest Manifest) (pieces []Piece, err error) {
	if manifest.isFormat1() {
		return nil, nil
	}
	err = r.visitOwnEntries(ctx, manifest, func(shard Shard) error {
		pieces = append(pieces, shard.Pieces...)
		return nil
	})
	return pieces, err
}
