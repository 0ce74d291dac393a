package repository

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// extend applies the entry of a newer shard table to s. Call reduceChain after the last one.
func (s *Shard) extend(newer Shard) error {
	if s.ID == 0 || newer.AfterIndex == 0 {
		*s = newer
		return nil
	}
	if err := checkContinuity(s.AppliedIndex, newer); err != nil {
		return fmt.Errorf("%w: %w", err, base.ErrCorrupt)
	}
	newer.AfterIndex, newer.Pieces = s.AfterIndex, append(s.Pieces, newer.Pieces...)
	*s = newer
	return nil
}

// checkContinuity returns an error if entry leaves a gap after a chain that ends at appliedIndex, or
// ends before it.
func checkContinuity(appliedIndex uint64, entry Shard) error {
	if entry.AfterIndex > appliedIndex || entry.AppliedIndex < appliedIndex {
		return fmt.Errorf("shard %d has the changes (%d, %d], which do not continue its chain at index %d", entry.ID, entry.AfterIndex, entry.AppliedIndex, appliedIndex)
	}
	return nil
}

// checkEntry returns an error unless all pieces of entry belong to clusterID and end at or before its cut.
func checkEntry(entry Shard, clusterID string) error {
	for _, piece := range entry.Pieces {
		if getClusterID(piece.Pack.SnapshotID) != clusterID {
			return fmt.Errorf("shard %d refers to pack %s, which is not of cluster %s", entry.ID, piece.Pack.GetPath(), clusterID)
		}
		if piece.AfterIndex > piece.AppliedIndex || piece.AppliedIndex > entry.AppliedIndex {
			return fmt.Errorf("shard %d has the piece (%d, %d], expected a range that ends at or before index %d", entry.ID, piece.AfterIndex, piece.AppliedIndex, entry.AppliedIndex)
		}
	}
	if entry.AfterIndex == 0 && len(entry.Pieces) > 0 && !slices.ContainsFunc(entry.Pieces, func(piece Piece) bool { return piece.AfterIndex == 0 }) {
		return fmt.Errorf("shard %d starts a chain without a base", entry.ID)
	}
	return nil
}

// reduceChain drops each piece whose range lies within that of another, and orders the others by
// AppliedIndex. Of two pieces with the same range, the later one stays. It reuses the memory of pieces.
//
// The result does not depend on how often or on which parts of a chain this has run. Collection relies
// on that: a piece that has left a chain never returns when tables are merged.
func reduceChain(pieces []Piece) []Piece {
	slices.SortStableFunc(pieces, func(a, b Piece) int {
		return cmp.Or(cmp.Compare(a.AppliedIndex, b.AppliedIndex), cmp.Compare(b.AfterIndex, a.AfterIndex))
	})
	chain := pieces[:0]
	for _, piece := range pieces {
		for len(chain) > 0 && piece.AfterIndex <= chain[len(chain)-1].AfterIndex {
			chain = chain[:len(chain)-1]
		}
		chain = append(chain, piece)
	}
	return chain
}
