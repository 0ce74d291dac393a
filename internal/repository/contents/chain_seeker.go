package contents

import (
	"bytes"
	"context"

	"github.com/lirawell/stillpoint/internal/repository"
)

// chainSeeker looks up ascending record keys in consecutive pieces of a chain. It has an iterator for each group of
// pieces, newest first, and moves one only if no newer group has the key. So it reads each block at most once.
type chainSeeker struct {
	ctx      context.Context
	snapshot *Snapshot
	slots    slotRange
	groups   []*chainIterator
	// unopened has the pieces before groups.
	unopened []repository.Piece
}

func (s *Snapshot) newChainSeeker(ctx context.Context, pieces []repository.Piece, slots slotRange) *chainSeeker {
	return &chainSeeker{ctx: ctx, snapshot: s, slots: slots, unopened: pieces}
}

// findRecord returns the iterator that is at recordKey, which may be a tombstone, or nil if no piece has the key.
func (c *chainSeeker) findRecord(recordKey []byte) (*chainIterator, error) {
	for index := 0; index < len(c.groups) || len(c.unopened) > 0; index++ {
		if index == len(c.groups) {
			start := max(0, len(c.unopened)-1<<index)
			c.groups, c.unopened = append(c.groups, c.snapshot.newChainIterator(c.ctx, c.unopened[start:], c.slots, skipsRecords, nil)), c.unopened[:start]
		}
		if found, err := seekRecord(c.groups[index], recordKey); found != nil || err != nil {
			return found, err
		}
	}
	return nil, nil
}

// seekRecord moves iterator forward to recordKey, and returns it if it has that key.
func seekRecord(iterator *chainIterator, recordKey []byte) (*chainIterator, error) {
	if iterator.SeekGE(recordKey) && bytes.Equal(iterator.Key(), recordKey) {
		return iterator, nil
	}
	return nil, iterator.Err()
}
