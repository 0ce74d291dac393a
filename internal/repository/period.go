package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// publicationGrace is how long after the start of an interval its snapshot may still be on its way.
	publicationGrace = time.Minute
	// maxIntervalCount bounds the work of VerifyPeriod for an interval that is far too short.
	maxIntervalCount = 1_000_000
)

// Period is the subject of VerifyPeriod.
type Period struct {
	ClusterID string
	// A snapshot is due at each multiple of Interval that is at or after From, and before To and Now.
	From, To, Now time.Time
	Interval      time.Duration
	// Progress, if not nil, is called before each snapshot is read.
	Progress func(finishedCount, totalCount int)
}

// PeriodReport is the result of VerifyPeriod.
type PeriodReport struct {
	ClusterID     string           `json:"cluster_id"`
	From          time.Time        `json:"from"`
	To            time.Time        `json:"to"`
	IntervalCount int              `json:"interval_count"`
	Snapshots     []PeriodSnapshot `json:"snapshots"`
	// Gaps has the intervals without an intact snapshot. Adjacent ones with the same reason are joined.
	Gaps   []PeriodGap  `json:"gaps"`
	Series SeriesReport `json:"series"`
	// Problems has what is wrong with the chain of manifests, the history or the signatures.
	Problems []string `json:"problems"`
	// ReadBytes is the length of the distinct pieces that were checked.
	ReadBytes int64 `json:"read_bytes"`
}

// PeriodSnapshot is a snapshot of a period. Error is empty if it is intact and COMPLETE.
type PeriodSnapshot struct {
	ID           string    `json:"id"`
	CutTime      time.Time `json:"cut_time"`
	ManifestHash Hash      `json:"manifest_hash"`
	Error        string    `json:"error,omitempty"`
	// MayHavePartialTransactions is set if it is PARTIAL.
	MayHavePartialTransactions bool `json:"may_have_partial_transactions,omitempty"`
}

// PeriodGap is the time [From, To), in which an intact snapshot is missing.
type PeriodGap struct {
	Gap
	Reason string `json:"reason"`
}

// VerifyPeriod checks that each interval of a period has a snapshot, that every snapshot of the period is
// intact, and that the series and the history of the cluster are. It reads a piece once, however many
// snapshots share it. What it finds is in the report; an error means that it could not finish.
func (a Auditor) VerifyPeriod(ctx context.Context, period Period) (PeriodReport, error) {
	if period.To.After(period.Now) {
		period.To = period.Now.UTC()
	}
	if period.Interval <= 0 || period.To.Sub(period.From)/period.Interval > maxIntervalCount || period.From.After(period.To) {
		return PeriodReport{}, fmt.Errorf("the period must start in the past, and have at most %d intervals of %s", maxIntervalCount, period.Interval)
	}
	report := PeriodReport{ClusterID: period.ClusterID, From: period.From, To: period.To, Snapshots: []PeriodSnapshot{}, Gaps: []PeriodGap{}, Problems: []string{}}
	series, history, problems, err := a.inspectSeries(ctx, period.ClusterID)
	if err != nil {
		return PeriodReport{}, err
	}
	report.Series = series
	for _, problem := range problems {
		report.Problems = append(report.Problems, problem.Error())
	}
	listing, err := a.repository.ListSnapshots(ctx)
	if err != nil {
		return PeriodReport{}, err
	}
	end := roundUp(period.To, period.Interval)
	manifests := slices.DeleteFunc(slices.Clone(listing.Manifests), func(manifest Manifest) bool {
		return getClusterID(manifest.ID) != period.ClusterID || manifest.CutTime.Before(period.From) || !manifest.CutTime.Before(end)
	})
	verifier := pieceVerifier{repository: a.repository.WithReaderCaches(verifierCacheBytes)}
	for index, manifest := range manifests {
		if period.Progress != nil {
			period.Progress(index, len(manifests))
		}
		result := PeriodSnapshot{ID: manifest.ID, CutTime: manifest.CutTime, ManifestHash: manifest.GetLink().Hash, MayHavePartialTransactions: manifest.IsPartial()}
		if err := verifier.verifySnapshot(ctx, manifest); IsDamage(err) {
			result.Error = err.Error()
		} else if err != nil {
			return PeriodReport{}, fmt.Errorf("snapshot %s: %w", manifest.ID, err)
		}
		if manifest.IsPartial() && result.Error == "" {
			result.Error = "it is not COMPLETE: " + ErrPartial.Error()
		}
		report.Snapshots = append(report.Snapshots, result)
	}
	report.ReadBytes = verifier.readBytes
	report.findGaps(period, history.Events, listing.Manifests)
	return report, nil
}

// roundUp returns the first multiple of interval since the Unix epoch that is at or after instant.
func roundUp(instant time.Time, interval time.Duration) time.Time {
	return roundDown(instant.Add(interval-1), interval)
}

func roundDown(instant time.Time, interval time.Duration) time.Time {
	return instant.Add(-time.Duration(instant.UnixNano() % int64(interval))).UTC()
}

func (p *PeriodReport) findGaps(period Period, events []Event, listed []Manifest) {
	isCovered, reasons := make(map[time.Time]bool), make(map[time.Time]string)
	// Another series covers no interval, because a copy of the cluster may have written it.
	for _, manifest := range listed {
		if id := getClusterID(manifest.ID); id != period.ClusterID && areOfSameCluster(id, period.ClusterID) {
			reasons[roundDown(manifest.CutTime, period.Interval)] = fmt.Sprintf("the cluster, or a copy of it, has snapshots in another series; verify them with --source-cluster %s", id)
		}
	}
	cutTimes := make(map[string]time.Time)
	for _, event := range events {
		id, reason := event.Snapshot.ID, "is missing"
		switch event.Kind {
		case EventSnapshot:
			cutTimes[id] = event.CutTime
		case EventDeletion:
			reason = fmt.Sprintf("was deleted with the reason %q", event.Reason)
		case EventDamage:
			reason = fmt.Sprintf("is FAILED with the reason %q", event.Reason)
		default:
			continue
		}
		reasons[roundDown(cutTimes[id], period.Interval)] = "snapshot " + id + " " + reason
	}
	for _, snapshot := range p.Snapshots {
		start := roundDown(snapshot.CutTime, period.Interval)
		isCovered[start], reasons[start] = isCovered[start] || snapshot.Error == "", "snapshot "+snapshot.ID+" is damaged"
		if snapshot.MayHavePartialTransactions {
			reasons[start] = "snapshot " + snapshot.ID + " is PARTIAL"
		}
	}
	for start := roundUp(period.From, period.Interval); start.Before(period.To); start = start.Add(period.Interval) {
		gap := PeriodGap{Gap{start, start.Add(period.Interval)}, reasons[start]}
		if gap.Reason == "" && period.Now.Sub(start) < min(publicationGrace, period.Interval) {
			break
		}
		p.IntervalCount++
		gap.Reason = cmp.Or(gap.Reason, "no snapshot is recorded")
		switch last := len(p.Gaps) - 1; {
		case isCovered[start]:
		case last >= 0 && p.Gaps[last].To.Equal(start) && p.Gaps[last].Reason == gap.Reason:
			p.Gaps[last].To = gap.To
		default:
			p.Gaps = append(p.Gaps, gap)
		}
	}
}

// CheckComplete returns an error unless the period has a snapshot, and no gap, damage or problem.
func (p PeriodReport) CheckComplete() error {
	damagedCount := 0
	for _, snapshot := range p.Snapshots {
		if snapshot.Error != "" {
			damagedCount++
		}
	}
	if len(p.Gaps)+damagedCount+len(p.Problems) > 0 {
		return fmt.Errorf("the period has %d gaps, %d damaged snapshots and %d problems in its series", len(p.Gaps), damagedCount, len(p.Problems))
	}
	if len(p.Snapshots) == 0 {
		return errors.New("the period has no snapshot")
	}
	return nil
}
