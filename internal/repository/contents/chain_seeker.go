package contents

import (
	"bytes"
	"context"

	"github.com/lirawell/stillpoint/internal/repository"
)

// chainSeeker looks up ascending record keys in consecutive pieces of a chain. It has an iterator for each group of
// pieces, newest first, and moves one only if no newer group has the key. So it reads each block at most once.
type chainSeeker []*repository.Iterator

func (s *Snapshot) newChainSeeker(ctx context.Context, pieces []repository.Piece) (seeker chainSeeker) {
	for count := 1; len(pieces) > 0; count *= 2 {
		start := max(0, len(pieces)-count)
		seeker, pieces = append(seeker, repository.NewPieceReader(s.repository).NewIterator(ctx, pieces[start:])), pieces[:start]
	}
	return seeker
}

// findRecord returns the iterator that is at recordKey, which may be a tombstone, or nil if no piece has the key.
func (c chainSeeker) findRecord(recordKey []byte) (*repository.Iterator, error) {
	for _, group := range c {
		if group.SeekGE(recordKey) && bytes.Equal(group.Key(), recordKey) {
			return group, nil
		}
		if err := group.Err(); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
