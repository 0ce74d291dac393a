package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// ErrNoCandidate means that no cut matches Latest or a time.
var ErrNoCandidate = fmt.Errorf("%w", ErrNotFound)

// maxTime is later than every cut.
var maxTime = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// ParseTime reads an RFC 3339 time, in either letter case and with a space for the T. "now" is later than
// every cut.
func ParseTime(text string) (time.Time, error) {
	normalized := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1)
	if normalized == "NOW" {
		return maxTime, nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"} {
		if parsed, err := time.Parse(layout, normalized); err == nil {
			return parsed.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf(`time %.100q is neither "now" nor an RFC 3339 time with a time zone, such as 2027-03-01T14:36:55Z`, text)
}

// ValidateSelector returns an error unless selector is an id, Latest, @TIME or scheduled@TIME.
func ValidateSelector(selector string) (err error) {
	if IsTimeSelector(selector) {
		_, text, _ := strings.Cut(selector, "@")
		_, err = ParseTime(text)
	} else if selector != Latest {
		_, _, err = ParseID(selector)
	}
	return err
}

// Selector finds the cut or the cluster that a user means.
type Selector struct{ repository *Repository }

// NewSelector returns the Selector of source.
func NewSelector(source *Repository) Selector { return Selector{source} }

// Resolve returns the manifest that selector stands for:
//
//   - an id: that COMPLETE snapshot or recovery point;
//   - Latest: the newest COMPLETE snapshot;
//   - @TIME: the newest recovery point or COMPLETE snapshot whose cut time is at or before TIME. Outside
//     the recovery points, the result is ErrTimeInGap if the next cut is nearer;
//   - scheduled@TIME: the snapshot that was scheduled for exactly TIME.
//
// The last three skip cuts of data that a restore was replacing. They return ErrAmbiguous if several
// clusters have a candidate, unless sourceCluster selects one, or one has taken over from the others. If the cut that they would stand for is
// unreadable they fail, because silently using an older one would lose data. For the same reason they
// return ErrAmbiguous if sourceCluster has continued under another id, which has a newer candidate.
func (s Selector) Resolve(ctx context.Context, selector, sourceCluster string) (Manifest, error) {
	manifest, err := s.ResolveInSeries(ctx, selector, sourceCluster)
	if err != nil {
		return Manifest{}, err
	}
	// The advice of checkUserSelection would be wrong if a later series has the cut.
	if err := s.checkNoNewerSeries(ctx, selector, sourceCluster, manifest); err != nil {
		return Manifest{}, err
	}
	if sourceCluster == "" {
		if err := s.checkNotTakenOver(ctx, selector, manifest); err != nil {
			return Manifest{}, err
		}
	}
	return s.checkUserSelection(ctx, selector, manifest)
}

// checkNoNewerSeries returns ErrAmbiguous if a successor of sourceCluster has a newer cut for selector than manifest.
func (s Selector) checkNoNewerSeries(ctx context.Context, selector, sourceCluster string, manifest Manifest) error {
	if manifest.ID == selector || getClusterID(manifest.ID) != sourceCluster {
		return nil
	}
	clusterIDs, err := s.repository.ListSuccessors(ctx, sourceCluster)
	if err != nil {
		return err
	}
	for _, clusterID := range clusterIDs {
		newer, err := s.ResolveInSeries(ctx, selector, clusterID)
		if err == nil && newer.CutTime.After(manifest.CutTime) {
			return fmt.Errorf("resolve %s: %w: cluster %s has continued as %s, which has a newer cut at %s; give --source-cluster %[4]s, or the id %[6]s for the cut at %[7]s",
				selector, ErrAmbiguous, sourceCluster, clusterID, newer.CutTime.Format(time.RFC3339), manifest.ID, manifest.CutTime.Format(time.RFC3339))
		}
		if err != nil && !errors.Is(err, ErrNoCandidate) {
			return fmt.Errorf("cluster %s has continued as %s, which may have a newer cut than %s: %w", sourceCluster, clusterID, manifest.ID, err)
		}
	}
	return nil
}

// ResolveInSeries is Resolve for a caller that means one series, whatever its cluster has written since.
func (s Selector) ResolveInSeries(ctx context.Context, selector, sourceCluster string) (Manifest, error) {
	if err := ValidateSelector(selector); err != nil {
		return Manifest{}, err
	}
	if IsScheduledSelector(selector) {
		return s.resolveScheduled(ctx, selector, sourceCluster)
	}
	text, isTime := strings.CutPrefix(selector, "@")
	if !isTime && selector != Latest {
		if sourceCluster != "" && !isOfCluster(getClusterID(selector), sourceCluster) {
			return Manifest{}, fmt.Errorf("snapshot %s is not of the source cluster %.100q", selector, sourceCluster)
		}
		return s.repository.ReadManifest(ctx, selector)
	}
	search := cutSearch{repository: s.repository, limit: maxTime, includesPoints: isTime}
	if isTime {
		search.limit, _ = ParseTime(text)
	}
	var err error
	search.series, search.mayHaveFailed, err = s.repository.listSeries(ctx)
	if err != nil {
		return Manifest{}, err
	}
	manifest, err := selectCluster(ctx, s.repository, search.series, sourceCluster, search.findNewest, func(manifest *Manifest) string {
		return fmt.Sprintf("%s, cut at %s", manifest.ID, manifest.CutTime.Format(time.RFC3339))
	})
	if errors.Is(err, ErrAmbiguous) && sourceCluster == "" {
		if last, lastErr := search.findLastOfHistory(ctx); last != nil || lastErr != nil {
			manifest, err = last, lastErr
		}
	}
	switch {
	case err != nil:
		return Manifest{}, fmt.Errorf("resolve %s: %w", selector, err)
	case manifest != nil:
		return *manifest, nil
	}
	owner := "repository"
	if sourceCluster != "" {
		owner = fmt.Sprintf("cluster %.100q", sourceCluster)
	}
	if isTime {
		return Manifest{}, fmt.Errorf("%s has no recovery point or snapshot at or before %s; see `stillpoint snapshot window`: %w", owner, text, ErrNoCandidate)
	}
	return Manifest{}, fmt.Errorf("%s has no COMPLETE snapshot that can be the latest: %w", owner, ErrNoCandidate)
}

// cutSearch finds the newest selectable cut at or before limit.
type cutSearch struct {
	repository     *Repository
	series         map[string][]string
	mayHaveFailed  map[string]bool
	limit          time.Time
	includesPoints bool
	skipsPartial   bool
	// head and history belong to the cluster that findNewest searches. history is read back to the best cut so far.
	head    Statement
	history *snapshotHistory
}

func (s cutSearch) isCandidate(manifest Manifest) bool {
	isSkipped := s.skipsPartial && manifest.IsPartial()
	return !isSkipped && s.head.canSelect(manifest) && !manifest.CutTime.After(s.limit)
}

func (s cutSearch) findNewest(ctx context.Context, clusterID string) (newest *Manifest, err error) {
	head, err := s.readHead(ctx, clusterID)
	if err == nil && (head.Manifest == nil || head.Manifest.CutTime.Before(s.limit)) {
		err = ignoreError(NewAuditor(s.repository).checkEndNotHidden(ctx, clusterID, head.Number), ErrAccessDenied)
	}
	if s.skipsPartial {
		head = head.withoutPartialRuns()
	}
	if err == nil && s.includesPoints {
		newest, err = s.repository.readPoint(ctx, head.withoutReplacedRuns(), acceptUntil(s.limit))
	}
	// Inside a run, the next cut is a recovery point after the limit.
	isInsideRun := newest != nil && !slices.ContainsFunc(head.Runs, func(run Run) bool { return run.Last.ID == newest.ID })
	if err != nil || isInsideRun {
		return newest, err
	}
	s.head, s.history = head, newSnapshotHistory(s.repository, head)
	newest, startID, err := s.findNewerSnapshot(ctx, s.series[clusterID], newest)
	if err == nil {
		newest, err = s.findUnlistedSnapshot(ctx, startID, newest)
	}
	if err != nil {
		return nil, err
	}
	return s.findRecordedSnapshot(ctx, newest)
}

// readHead returns the head. If that is damaged, an earlier statement serves a search that ends before it.
func (s cutSearch) readHead(ctx context.Context, clusterID string) (Statement, error) {
	head, headErr := s.repository.ReadHead(ctx, clusterID)
	if !isUnverified(headErr) {
		return head, headErr
	}
	number, err := s.repository.findHeadNumber(ctx, clusterID)
	for step := uint64(1); err == nil && step < min(number, maxSkippedStatementCount); step++ {
		earlier, err := s.repository.readPointStatement(ctx, clusterID, number-step)
		if err == nil && !earlier.Manifest.CutTime.Before(s.limit) {
			return earlier, nil
		}
	}
	return Statement{}, fmt.Errorf("the newest statement is unreadable; choose an earlier time, or an id from `stillpoint snapshot list`: %w", headErr)
}

// findNewerSnapshot returns the newest candidate among ids that is newer than found, or else found. No snapshot
// after startID in the chain of predecessors is a candidate.
func (s cutSearch) findNewerSnapshot(ctx context.Context, ids []string, found *Manifest) (_ *Manifest, startID string, err error) {
	if found != nil {
		ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return compareIDs(id, found.ID) <= 0 })
	}
	startID = s.head.NewestSnapshot.ID
	// unreadableErr is that of a snapshot that may be the one to select.
	var unreadableErr error
	for batchSize := 1; len(ids) > 0; batchSize = min(8*batchSize, 4*requestParallelism) {
		start := max(0, len(ids)-batchSize)
		manifests, errs, err := s.repository.readListedManifests(ctx, ids[start:], s.mayHaveFailed)
		if err != nil {
			return nil, "", err
		}
		for index, err := range slices.Backward(errs) {
			isUnlisted := errors.Is(err, ErrNotFound) || errors.Is(err, ErrFailed)
			switch manifest := &manifests[index]; {
			case err == nil && manifest.CutTime.After(s.limit):
				unreadableErr = nil
				if manifest.Kind != KindPoint {
					startID = manifest.Predecessor.ID
				}
			case err == nil && s.isCandidate(*manifest):
				if isSafety, err := NewSelector(s.repository).IsFormat1SafetySnapshot(ctx, *manifest); !isSafety {
					return manifest, startID, cmp.Or(unreadableErr, err)
				}
			case err != nil && !isUnlisted && !s.isRuledOut(ctx, ids[start+index]):
				unreadableErr = fmt.Errorf("the latest snapshot is unreadable; choose an id from `stillpoint snapshot list`: %w", err)
			}
		}
		ids = ids[:start]
	}
	return found, startID, unreadableErr
}

// findUnlistedSnapshot follows the series back from startID to found. It returns a candidate that was
// published after the listing, or else found. It fails if a manifest was removed without a record.
func (s cutSearch) findUnlistedSnapshot(ctx context.Context, startID string, found *Manifest) (*Manifest, error) {
	for id := startID; id != "" && (found == nil || compareIDs(id, found.ID) > 0); {
		manifest, err := s.repository.readSnapshotManifest(ctx, id)
		if err == nil && s.isCandidate(manifest) && !manifest.isFormat1() { // findNewerSnapshot has judged those.
			return &manifest, nil
		}
		predecessor, err := s.findPredecessor(ctx, s.head, id)
		if err != nil && s.isRuledOut(ctx, id) {
			break
		}
		if err != nil || compareIDs(predecessor.ID, id) >= 0 {
			return found, err
		}
		id = predecessor.ID
	}
	return found, nil
}

func (s cutSearch) findPredecessor(ctx context.Context, head Statement, id string) (Link, error) {
	if head.Manifest != nil && head.Manifest.ID == id && head.Manifest.SequenceNumber == head.Number {
		// The history record follows the manifest, so without it the snapshot is not COMPLETE yet.
		isPublished, err := s.repository.hasObject(ctx, formatHistoryName(head.ClusterID, head.History.Number))
		if !isPublished {
			return head.Manifest.Predecessor, err
		}
	}
	manifest, manifestErr := s.repository.loadManifest(ctx, id)
	if !IsDamage(manifestErr) {
		return manifest.Predecessor, manifestErr
	}
	deletion, isDeleted, err := newMarkerStore(s.repository).readDeletion(ctx, id, false)
	if isDeleted || err != nil {
		return deletion.Predecessor, err
	}
	if err := newMarkerStore(s.repository).checkNotFailed(ctx, id, false); err != nil {
		return Link{}, ignoreError(err, ErrFailed)
	}
	return Link{}, fmt.Errorf("the newer snapshot %s is missing and has no deletion record; choose an id from `stillpoint snapshot list`: %w", id, manifestErr)
}

// ReadManifest returns the manifest of the COMPLETE snapshot or the recovery point id. It returns ErrFailed
// for a snapshot that is marked FAILED.
func (r *Repository) ReadManifest(ctx context.Context, id string) (Manifest, error) {
	return confirmNotFound(ctx, r.objectStore, func() (Manifest, error) { return r.findManifest(ctx, id) })
}

func (r *Repository) findManifest(ctx context.Context, id string) (Manifest, error) {
	manifest, err := r.readSnapshotManifest(ctx, id)
	if !errors.Is(err, ErrNotFound) {
		return manifest, err
	}
	point, pointErr := r.readPointByID(ctx, id)
	switch {
	case point != nil && point.Kind == KindPoint:
		return *point, nil
	case errors.Is(err, errDeleted):
		return Manifest{}, err
	case pointErr != nil:
		return Manifest{}, pointErr
	}
	return Manifest{}, fmt.Errorf("no COMPLETE snapshot has id %s: %w", id, ErrNotFound)
}

// readPointByID returns nil if id is not a recovery point, or has expired.
func (r *Repository) readPointByID(ctx context.Context, id string) (*Manifest, error) {
	head, err := cutSearch{repository: r}.readHead(ctx, getClusterID(id))
	if err != nil {
		return nil, err
	}
	point, err := r.readPoint(ctx, head, func(end RunEnd) bool { return compareIDs(end.ID, id) <= 0 })
	if point == nil || point.ID != id {
		return nil, err
	}
	return point, nil
}

// ReadLinkedManifest returns the manifest that Resolve returned with that link, if the cut can still be
// restored as a snapshot or as a recovery point.
func (r *Repository) ReadLinkedManifest(ctx context.Context, link Link) (Manifest, error) {
	return confirmNotFound(ctx, r.objectStore, func() (Manifest, error) { return r.findLinkedManifest(ctx, link) })
}

func (r *Repository) findLinkedManifest(ctx context.Context, link Link) (Manifest, error) {
	manifest, err := r.readSnapshotManifest(ctx, link.ID)
	if IsDamage(err) || errors.Is(err, ErrFailed) {
		point, pointErr := r.readPointByID(ctx, link.ID)
		switch {
		case pointErr != nil:
			return Manifest{}, pointErr
		case point == nil:
			return Manifest{}, fmt.Errorf("%s is neither a COMPLETE snapshot nor an unexpired recovery point: %w", link.ID, err)
		}
		manifest, err = *point, nil
	}
	if err != nil {
		return Manifest{}, err
	}
	return manifest, link.checkManifest(manifest)
}
