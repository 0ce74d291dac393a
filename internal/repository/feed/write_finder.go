package feed

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// idleCutInterval is about the time between two recovery points of a cluster without writes.
const idleCutInterval = time.Minute

// errWritten ends a scan at the first write.
var errWritten = errors.New("the cuts differ by a write")

// writeFinder tells the cuts that have writes from those of an idle cluster. A missing or unreadable cut counts as written.
type writeFinder struct {
	// lastWriteTime is the result of findLastWriteTime for checkedCut.
	checkedCut    repository.Manifest
	lastWriteTime time.Time
	// idleCutIDs has, for each series, the newest cut for which isIdleSince was true.
	idleCutIDs map[string]string
}

// findLastWriteTime returns the time of the oldest cut of position's series that no write separates from position.
func (w *writeFinder) findLastWriteTime(ctx context.Context, source *repository.Repository, position repository.Manifest) time.Time {
	oldest := position
	// The distance doubles while the cuts are equal. The search ends once the directly preceding cut differs.
	for distance := time.Nanosecond; ; {
		if oldest.GetSeries() == w.checkedCut.GetSeries() && !w.checkedCut.Precedes(oldest) {
			break
		}
		if earlier := findEqualCut(ctx, source, oldest, oldest.CutTime.Add(-distance)); earlier != nil {
			oldest, distance = *earlier, max(2*distance, idleCutInterval)
		} else if distance > time.Nanosecond {
			distance = time.Nanosecond
		} else {
			w.lastWriteTime = oldest.CutTime
			break
		}
	}
	w.checkedCut = position
	return w.lastWriteTime
}

// isIdleSince reports whether the newest cut of s is known to have no write after startTime, which must not decrease between calls.
func (w *writeFinder) isIdleSince(ctx context.Context, s *series, startTime time.Time) bool {
	newest := *s.Head.Manifest
	if w.idleCutIDs[s.Series] != newest.ID && findEqualCut(ctx, s.store.source, newest, startTime) == nil {
		return false
	}
	w.idleCutIDs[s.Series] = newest.ID
	return true
}

// findEqualCut returns the newest cut of later's series at or before limit, if both have the same keys and committed ids,
// apart from those that have expired. Otherwise it returns nil.
func findEqualCut(ctx context.Context, source *repository.Repository, later repository.Manifest, limit time.Time) *repository.Manifest {
	earlier, err := repository.NewSelector(source).ResolveInSeries(ctx, "@"+limit.UTC().Format(time.RFC3339Nano), later.GetSeries())
	if err != nil || earlier.GetSeries() != later.GetSeries() || !earlier.Precedes(later) {
		return nil
	}
	before, err := openCompleteCut(ctx, source, earlier, nil)
	if err != nil {
		return nil
	}
	after, err := openCompleteCut(ctx, source, later, before)
	if err != nil || contents.ScanChanges(ctx, before, after, contents.ChangeOptions{IncludesIDs: true}, checkNoWrites) != nil {
		return nil
	}
	return &earlier
}

func checkNoWrites(changes iter.Seq[*contents.Change]) error {
	for change := range changes {
		if change.IsNewCommit || change.Kind == record.KindValue && !change.IsExpired {
			return errWritten
		}
	}
	return nil
}
