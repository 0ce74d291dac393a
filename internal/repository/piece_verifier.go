package repository

import (
	"cmp"
	"context"
	"crypto/sha256"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// verifierBufferBytes is the buffer of each piece that a pieceVerifier reads.
	verifierBufferBytes = 8 << 20
	verifierCacheBytes  = 128 << 20
)

// pieceVerifier checks the hashes and the order of all records of consecutive snapshots. It remembers the
// pieces of one snapshot only, since no later snapshot has a piece that an earlier one dropped.
type pieceVerifier struct {
	repository *Repository
	// results has the result for the hash of the encoding of each piece.
	results   map[Hash]*error
	readBytes int64
}

func (v *pieceVerifier) verifySnapshot(ctx context.Context, manifest Manifest) error {
	results := make(map[Hash]*error, len(v.results))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(max(openParallelism, runtime.GOMAXPROCS(0)))
	var encoded []byte
	sizeChecks := map[Pack]func() error{}
	err := v.repository.VisitNeededChains(ctx, manifest, func(shard Shard) error {
		for index, piece := range shard.Pieces {
			encoded = appendEntry(encoded[:0], Shard{Pieces: shard.Pieces[index : index+1]})
			key := Hash(sha256.Sum256(encoded))
			results[key] = v.results[key]
			if results[key] != nil {
				continue
			}
			result := new(error)
			results[key], v.readBytes = result, v.readBytes+piece.Length
			if sizeChecks[piece.Pack] == nil {
				sizeChecks[piece.Pack] = sync.OnceValue(func() error { return NewPackChecker(v.repository).CheckPackSize(ctx, piece.Pack) })
			}
			checkSize := sizeChecks[piece.Pack]
			reads.Go(func() error {
				*result = cmp.Or(v.verifyPiece(ctx, piece), checkSize())
				if IsDamage(*result) {
					return nil
				}
				return *result
			})
		}
		return ctx.Err()
	})
	if err := cmp.Or(reads.Wait(), err); err != nil {
		return err
	}
	v.results = results
	for _, result := range results {
		if *result != nil {
			return *result
		}
	}
	return nil
}

func (v *pieceVerifier) verifyPiece(ctx context.Context, piece Piece) error {
	iterator := NewPieceReader(v.repository).NewScanIterator(ctx, []Piece{piece}, nil, verifierBufferBytes)
	for iterator.Next() {
	}
	return iterator.Err()
}
