package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// ErrPositionExpired means that the cuts after the position of a SeriesReader are no longer all in the repository.
var ErrPositionExpired = errors.New("the position has expired")

const (
	// minClusterIDLength tells the id of a fork from that of a cluster which happens to end like one.
	minClusterIDLength   = 8
	manifestTimeout      = 5 * time.Second
	manifestPollInterval = 20 * time.Millisecond
)

// GetSeries returns the id of the series of the cut.
func (m Manifest) GetSeries() string { return getClusterID(m.ID) }

// GetClusterID returns the id of the series of the cut without what NewForkID has appended.
func (m Manifest) GetClusterID() string { return GetClusterID(m.GetSeries()) }

// GetTimeline returns the id of the timeline in which the cut was taken.
func (m Manifest) GetTimeline() string { return cmp.Or(m.Timeline, m.GetClusterID()) }

// GetClusterID returns series without what NewForkID has appended.
func GetClusterID(series string) string {
	if original := forkSuffix.ReplaceAllString(series, ""); len(original) >= minClusterIDLength {
		return original
	}
	return series
}

// IsOfCluster reports whether the cluster clusterID, or a copy of it, took the cut. clusterID may be that of any of its series.
func (m Manifest) IsOfCluster(clusterID string) bool {
	return areOfSameCluster(clusterID, m.GetSeries())
}

// Precedes reports whether m was cut before other. Within a series, that does not depend on a clock.
func (m Manifest) Precedes(other Manifest) bool {
	if m.GetSeries() == other.GetSeries() {
		return compareIDs(m.ID, other.ID) < 0
	}
	return m.CutTime.Before(other.CutTime)
}

// ReadPosition is ReadManifest, but also finds a deleted snapshot that is still a recovery point.
func (s Selector) ReadPosition(ctx context.Context, id string) (Manifest, error) {
	manifest, err := s.repository.ReadManifest(ctx, id)
	if !errors.Is(err, ErrNotFound) {
		return manifest, err
	}
	point, pointErr := s.repository.readPointByID(ctx, id)
	if point != nil {
		return *point, nil
	}
	return Manifest{}, errors.Join(pointErr, fmt.Errorf("%w, or was never in this repository: %w", ErrPositionExpired, err))
}

// SeriesReader returns every snapshot and recovery point of one series in order, also safety snapshots and PARTIAL cuts. It reads statements by name,
// so an incomplete listing cannot make it skip one.
type SeriesReader struct {
	// Series is the id of the series.
	Series string
	// FirstHeadNumber is the number of the head at the first call of ReadCut.
	FirstHeadNumber uint64
	// MinGeneration is the first generation that the caller needs. ReadCut can omit cuts of earlier ones, which may have expired.
	MinGeneration base.Generation

	repository *Repository
	position   Manifest
	// number is that of the last statement that was read. hash is its hash, or zero if that is unknown.
	number uint64
	hash   Hash
}

// NewSeriesReader returns a reader of the cuts of series after position. If position is of another series, those are all cuts.
func NewSeriesReader(source *Repository, series string, position Manifest) *SeriesReader {
	reader := &SeriesReader{Series: series, repository: source, position: position}
	if position.GetSeries() == series {
		reader.number = position.SequenceNumber
	}
	return reader
}

// PollCut returns the next cut, or nil if the next statement is absent. That costs one request. Only ReadCut can tell
// whether that statement is unpublished or has expired.
func (s *SeriesReader) PollCut(ctx context.Context) (*Manifest, error) {
	for {
		statement, err := s.repository.readStatement(ctx, s.Series, s.number+1)
		if err != nil {
			return nil, ignoreError(err, ErrNotFound)
		}
		if s.hash != (Hash{}) && statement.PreviousHash != s.hash {
			return nil, fmt.Errorf("statement %d of %s does not continue the one that was read before it: %w", statement.Number, s.Series, base.ErrCorrupt)
		}
		s.number, s.hash = statement.Number, statement.GetHash()
		if statement.decidesNamedCut() {
			s.position = *statement.Manifest
			return statement.Manifest, s.waitForManifest(ctx, statement)
		}
	}
}

// decidesNamedCut reports whether s decides a snapshot or a recovery point. Without recovery points, a cluster also
// uploads its changes in cuts whose ids no command accepts.
func (s Statement) decidesNamedCut() bool {
	if s.Manifest == nil || s.Manifest.SequenceNumber != s.Number {
		return false
	}
	return s.Manifest.Kind != KindPoint || len(s.Runs) > 0 && s.Runs[len(s.Runs)-1].Last.Number == s.Number
}

// isFirstCutNumber reports whether s.FirstCutNumber is known, and is number.
func (s Statement) isFirstCutNumber(number uint64) bool {
	return s.FirstCutNumber != nil && *s.FirstCutNumber == number
}

// waitForManifest gives the cluster time to list the snapshot that statement decides, so that other commands accept its id.
// The decision is final without that.
func (s *SeriesReader) waitForManifest(ctx context.Context, statement Statement) error {
	for deadline := time.Now().Add(manifestTimeout); statement.Manifest.Kind != KindPoint && time.Now().Before(deadline); {
		// The history record follows the manifest, and outlives it.
		if isListed, err := s.repository.hasObject(ctx, formatHistoryName(s.Series, statement.History.Number)); isListed || err != nil {
			return err
		}
		if err := syncutil.Sleep(ctx, manifestPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// ReadCut returns the next cut, or nil if the series has no later one. It returns ErrPositionExpired if a cut may be missing.
func (s *SeriesReader) ReadCut(ctx context.Context) (*Manifest, error) {
	if s.position.isFormat1() {
		return nil, fmt.Errorf("%s is a snapshot of release 0.1, which recorded no sequence of cuts", s.position.ID)
	}
	next, err := s.findNextCut(ctx)
	if errors.Is(err, ErrPositionExpired) {
		// The cluster may have published or expired a statement meanwhile, or the server have answered NoSuchKey in an outage.
		return s.findNextCut(ctx)
	}
	return next, err
}

func (s *SeriesReader) findNextCut(ctx context.Context) (*Manifest, error) {
	head, err := s.repository.ReadHead(ctx, s.Series)
	if err != nil {
		return nil, err
	}
	s.FirstHeadNumber = cmp.Or(s.FirstHeadNumber, head.Number)
	if head.Number < s.number {
		return nil, fmt.Errorf("%w: the sequence of %s ends at statement %d, expected at least %d", ErrSequenceMissing, s.Series, head.Number, s.number)
	}
	if head.OldestNumber > s.number+1 {
		return s.skipExpiredStatements(ctx, head)
	}
	next, err := s.PollCut(ctx)
	if next == nil && err == nil && s.number < head.Number {
		return nil, fmt.Errorf("%w, or statement %d of %s is lost", ErrPositionExpired, s.number+1, s.Series)
	}
	return next, err
}

// skipExpiredStatements serves a cluster without recovery points, whose statements expire while its snapshots remain.
func (s *SeriesReader) skipExpiredStatements(ctx context.Context, head Statement) (*Manifest, error) {
	oldest, err := s.repository.readStatement(ctx, s.Series, head.OldestNumber)
	if err := ignoreError(err, ErrNotFound); err != nil {
		return nil, err
	}
	for _, statement := range []Statement{head, oldest} {
		// Generations never decrease within a series, so no cut up to a statement has a later one than its Manifest.
		if statement.Manifest != nil && (statement.Manifest.ID == s.position.ID || statement.Manifest.Generation < s.MinGeneration) {
			s.position, s.number, s.hash = *statement.Manifest, statement.Number, statement.GetHash()
			return s.ReadCut(ctx)
		}
	}
	if s.isBeforeMinGeneration() {
		if next, isKnown, err := s.skipEarlierGenerations(ctx, head); isKnown || err != nil {
			return next, err
		}
	}
	snapshotIDs, _, err := s.repository.listSeries(ctx)
	if err != nil {
		return nil, err
	}
	ids := snapshotIDs[s.Series]
	for _, run := range head.Runs {
		ids = append(ids, run.First.ID)
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return s.number > 0 && compareIDs(id, s.position.ID) <= 0 })
	var next Manifest
	switch {
	case len(ids) > 0:
		if next, err = NewSelector(s.repository).ReadPosition(ctx, slices.MinFunc(ids, compareIDs)); err != nil {
			return nil, err
		}
	case head.decidesNamedCut():
		next = *head.Manifest // Its manifest is not listed yet.
	default:
		return nil, s.skipToHead(ctx, head)
	}
	if isDirect, err := s.followsDirectly(ctx, head, next); err != nil {
		return nil, err
	} else if !isDirect {
		return nil, fmt.Errorf("%w: the cuts between %s and %s are gone", ErrPositionExpired, s.position.ID, next.ID)
	}
	s.position, s.number, s.hash = next, next.SequenceNumber, Hash{}
	return &next, nil
}

// skipToHead returns ErrPositionExpired unless head or the history proves that no cut has followed the position.
func (s *SeriesReader) skipToHead(ctx context.Context, head Statement) error {
	if isLast, err := s.hasNoCutUntil(ctx, ""); err != nil {
		return err
	} else if !isLast && !head.isFirstCutNumber(0) {
		return fmt.Errorf("%w: no cut after %s remains", ErrPositionExpired, s.position.ID)
	}
	s.number, s.hash = head.Number, head.GetHash()
	return nil
}

// followsDirectly reports whether the repository proves that no cut lies between the position and next.
func (s *SeriesReader) followsDirectly(ctx context.Context, head Statement, next Manifest) (bool, error) {
	if s.position.GetSeries() != s.Series && head.isFirstCutNumber(next.SequenceNumber) {
		return true, nil
	}
	buildsOnPosition := len(next.Tables) > 1 && next.Tables[len(next.Tables)-2].ID == s.position.ID
	hasNextNumber := getAttemptNumber(next.ID) == getAttemptNumber(s.position.ID)+1
	if hasNextNumber && s.position.GetSeries() != s.Series {
		// The numbers of a series continue those of the last cut that its writer knew of.
		start, err := s.repository.readSeriesStart(ctx, s.Series)
		if err != nil && !isUnusable(err) {
			return false, err
		}
		hasNextNumber = err == nil && slices.ContainsFunc(start.Predecessors, func(left Predecessor) bool { return left.LastCut == s.position.ID })
	}
	if buildsOnPosition || hasNextNumber {
		return true, nil
	}
	return s.hasNoCutUntil(ctx, next.ID)
}

// hasNoCutUntil reports whether the history has no cut between the position and the snapshot id, or its end if id is empty.
func (s *SeriesReader) hasNoCutUntil(ctx context.Context, id string) (bool, error) {
	history, err := s.repository.ReadHistory(ctx, s.Series)
	if err != nil || len(history.Problems) > 0 {
		return false, err
	}
	// The history has every snapshot, and says when recovery points were turned on.
	hasPoints, mayHaveCut := true, s.position.GetSeries() == s.Series
	if mayHaveCut && s.position.Kind == KindPoint {
		return false, nil
	}
	for _, event := range history.Events {
		switch {
		case event.Kind == EventPolicy:
			hasPoints = parsePolicyDuration(event.Policy, "recovery_interval") != 0
			mayHaveCut = mayHaveCut || hasPoints
		case event.Kind == EventSnapshot && event.Snapshot.ID == id:
			return !mayHaveCut, nil
		case event.Kind == EventSnapshot:
			mayHaveCut = hasPoints || event.Snapshot.ID != s.position.ID
		}
	}
	return id == "" && !mayHaveCut, nil
}
