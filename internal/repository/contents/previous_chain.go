package contents

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// maxBaseAge is how long before a cut the adoption of a base is searched. It exceeds the time between two checkpoints.
	maxBaseAge = 15 * time.Minute
	// MinSkippedBaseBytes is the size below which a base is cheaper to read than that search.
	MinSkippedBaseBytes = 1 << 20
)

// extendPreviousChain returns pieces with the records of shard that start with the base before its own, or nil. They are
// those of the last recovery point before the adoption of that base, and the increments since.
func (s *Snapshot) extendPreviousChain(ctx context.Context, shard repository.Shard) ([]repository.Piece, error) {
	points, err := s.recentPoints.loadValue(func() ([]repository.Manifest, error) { return s.listRecentPoints(ctx) })
	newBase := shard.Pieces[0]
	readShard := func(index int) (earlier repository.Shard) {
		point, readErr := OpenManifest(ctx, s.repository, points[index])
		if readErr == nil {
			earlier, readErr = point.ReadShard(ctx, shard.ID)
		}
		err = cmp.Or(err, readErr)
		return earlier
	}
	adoptionIndex := sort.Search(len(points), func(index int) bool { return slices.Index(readShard(index).Pieces, newBase) == 0 })
	if adoptionIndex == 0 || adoptionIndex == len(points) {
		return nil, err
	}
	previous, adopting := readShard(adoptionIndex-1), readShard(adoptionIndex)
	// Each case also shows that the chains have one history. After a rollback, a base is uploaded after the last
	// cut of the previous chain, and the increments start at that base.
	isBaseAtPreviousEnd := newBase.AppliedIndex == previous.AppliedIndex && adopting.Term == previous.Term
	switch {
	case err != nil:
		return nil, err
	case isBaseAtPreviousEnd || newBase.AppliedIndex <= previous.AppliedIndex && isEarlierUpload(newBase.Pack.SnapshotID, points[adoptionIndex-1].ID):
		return slices.Concat(previous.Pieces, selectPiecesAfter(shard.Pieces, previous.AppliedIndex)), nil
	case len(adopting.Pieces) > 1 && adopting.Pieces[1].AfterIndex == previous.AppliedIndex && previous.AppliedIndex < newBase.AppliedIndex:
		return slices.Concat(previous.Pieces, adopting.Pieces[1:2], selectPiecesAfter(shard.Pieces, adopting.Pieces[1].AppliedIndex)), nil
	default:
		return nil, nil
	}
}

func isEarlierUpload(id, otherID string) bool {
	_, number, err := repository.ParseID(id)
	_, otherNumber, otherErr := repository.ParseID(otherID)
	return err == nil && otherErr == nil && number < otherNumber
}

// SetStatementHash lets FindDelta use the recovery points before the cut, which only hash authenticates. It is the result
// of repository.Repository.ReadStatementHash. Call it before FindDelta.
func (s *Snapshot) SetStatementHash(hash repository.Hash) { s.statementHash = hash }

// listRecentPoints returns the authentic recovery points of the cut's generation from maxBaseAge before it, and then the cut.
func (s *Snapshot) listRecentPoints(ctx context.Context) (points []repository.Manifest, err error) {
	if s.statementHash != (repository.Hash{}) {
		points, err = s.repository.ListPrecedingPoints(ctx, s.Manifest, s.statementHash, s.Manifest.CutTime.Add(-maxBaseAge))
	}
	return append(points, s.Manifest), err
}
