package repository

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const seriesStartKind = "start"

// SeriesStart says which series a series follows. The cluster stores it before the first statement. Releases up to
// 0.3.0 neither write nor read it.
type SeriesStart struct {
	Series string    `json:"cluster_id"`
	Time   time.Time `json:"time"`
	// Scope is the number of the witness scope in which the writer claims incarnations, or nil if that is unknown. Of a
	// cluster and its copies, only one writes cuts in each scope.
	Scope *int64 `json:"scope,omitempty"`
	// Timeline is the Manifest.Timeline of the writer at that time, and Register the witness.Timeline.Register of its chain.
	Timeline string `json:"timeline,omitempty"`
	Register string `json:"register,omitempty"`
	// Predecessors has the last series in which the writer knew of a cut, and then those that it has left without one.
	// It is empty for the first series of a cluster, and if they are unknown.
	Predecessors []Predecessor `json:"predecessors,omitempty"`
	// LastSnapshot is the id of the newest snapshot of all earlier series, or empty if that is unknown. Generation is that
	// of the cluster's data when it left the last of them.
	LastSnapshot string          `json:"last_snapshot,omitempty"`
	Generation   base.Generation `json:"generation,omitempty"`
	// ForeignRestores has an EventRestore for each cut of another cluster that the writer knew to have restored, oldest first.
	// The history that has those events can be in another repository.
	ForeignRestores []Event `json:"foreign_restores,omitempty"`
}

// Predecessor is a series that a cluster has left.
type Predecessor struct {
	Series string `json:"cluster_id"`
	// Repository is the nodes' name for its repository.
	Repository string `json:"repository"`
	Scope      *int64 `json:"scope,omitempty"`
	// LastCut is the id of the newest of its cuts that the cluster knew of. An outdated copy of the repository lacks it.
	LastCut string `json:"last_cut,omitempty"`
	// Incarnation and HeadNumber are the newest claim in Scope and the newest statement when the successor started. They
	// are set only if that has another scope in the same repository. A higher claim proves that both writers ran at once.
	Incarnation uint64 `json:"incarnation,omitempty"`
	HeadNumber  uint64 `json:"head_number,omitempty"`
}

// IsSameScope reports whether two scopes are known and equal.
func IsSameScope(first, second *int64) bool {
	return first != nil && second != nil && *first == *second
}

func (s SeriesStart) getObjectName() string { return startPrefix + s.Series }

// WriteSeriesStart stores start, unless its series has one.
func (r *Repository) WriteSeriesStart(ctx context.Context, start SeriesStart) error {
	start.Time = start.Time.UTC()
	return ignoreError(r.writeDocument(ctx, seriesStartKind, start.Series, start), driver.ErrExists)
}

func (r *Repository) readSeriesStart(ctx context.Context, series string) (SeriesStart, error) {
	return confirmNotFound(ctx, r.objectStore, func() (start SeriesStart, err error) {
		_, err = r.readEnvelope(ctx, seriesStartKind, series, SeriesStart{Series: series}.getObjectName(), &start)
		return start, err
	})
}

// FindHeadNumber returns the number of the newest statement of series, or 0.
func (r *Repository) FindHeadNumber(ctx context.Context, series string) (uint64, error) {
	return r.findHeadNumber(ctx, series)
}

// SeriesSummary describes a series. It is not authenticated, because a series may be signed with a key that the reader lacks.
type SeriesSummary struct {
	// SeriesStart has only Series and Time if the repository has no intact one.
	SeriesStart
	// Head is zero if IsHeadDamaged.
	Head          Statement
	IsHeadDamaged bool

	// restores has each EventRestore up to the history record scannedNumber, oldest first.
	restores      []Event
	scannedNumber uint64
}

// SeriesIndex lists the series of a repository repeatedly, and reads each immutable record once.
type SeriesIndex struct {
	repository *Repository
	summaries  map[string]*SeriesSummary
}

// NewSeriesIndex returns an empty index of source.
func NewSeriesIndex(source *Repository) *SeriesIndex {
	return &SeriesIndex{repository: source.withoutSignatureChecks(), summaries: map[string]*SeriesSummary{}}
}

// ListSeries returns each series that has a statement, ordered by id. It updates the results of earlier calls.
func (x *SeriesIndex) ListSeries(ctx context.Context) ([]*SeriesSummary, error) {
	ids, err := x.repository.listClusters(ctx, nil, "")
	if err != nil {
		return nil, err
	}
	var summaries []*SeriesSummary
	for _, id := range ids {
		if x.summaries[id] == nil {
			x.summaries[id] = &SeriesSummary{SeriesStart: SeriesStart{Series: id}}
		}
		summaries = append(summaries, x.summaries[id])
	}
	err = runParallel(ctx, len(summaries), func(ctx context.Context, index int) error { return x.updateSummary(ctx, summaries[index]) })
	return slices.DeleteFunc(summaries, func(summary *SeriesSummary) bool { return summary.Head.Number == 0 && !summary.IsHeadDamaged }), err
}

func (x *SeriesIndex) updateSummary(ctx context.Context, summary *SeriesSummary) (err error) {
	r := x.repository
	summary.Head, err = r.ReadHead(ctx, summary.Series)
	summary.IsHeadDamaged = isUnusable(err)
	if !summary.IsHeadDamaged && (err != nil || summary.Head.Number == 0) || !summary.Time.IsZero() {
		return ignoreUnusable(err)
	}
	start, err := r.readSeriesStart(ctx, summary.Series)
	if err == nil {
		summary.SeriesStart = start
	}
	if !isUnusable(err) {
		return err
	}
	first, _, err := r.readHistoryRecord(ctx, summary.Series, 1)
	if len(first.Events) > 0 {
		summary.Time = first.Events[len(first.Events)-1].Time // Earlier events can be inherited from the previous series.
	}
	return ignoreUnusable(err)
}

// isUnusable reports whether err is lasting and concerns one series, which may be of a cluster that does not matter to the reader.
func isUnusable(err error) bool {
	return IsDamage(err) || errors.Is(err, ErrAccessDenied) || errors.Is(err, base.ErrUnknownVersion)
}

func ignoreUnusable(err error) error {
	if isUnusable(err) {
		return nil
	}
	return err
}

// ListRestores returns each readable EventRestore of a result of ListSeries, oldest first.
func (x *SeriesIndex) ListRestores(ctx context.Context, summary *SeriesSummary) ([]Event, error) {
	var restores []Event
	reader := x.repository.newHistoryReader(summary.Head)
	for reader.hasRecords() && reader.next.Number > summary.scannedNumber {
		records, err := reader.readRecords(ctx, min(maxHistoryBatchSize, reader.next.Number-summary.scannedNumber))
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			for _, event := range slices.Backward(record.Events) {
				if event.Kind == EventRestore {
					restores = append(restores, event)
				}
			}
		}
	}
	slices.Reverse(restores)
	restores = slices.Concat(summary.restores, restores)
	if len(reader.problems) == 0 {
		summary.restores, summary.scannedNumber = restores, max(summary.scannedNumber, summary.Head.History.Number)
	}
	return restores, nil
}
