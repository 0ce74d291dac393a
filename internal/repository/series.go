package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// maxSeriesProblemCount bounds the problems that one error of VerifySeries names.
const maxSeriesProblemCount = 10

// Auditor verifies that the manifests, the markers and the history of a cluster are complete and agree.
type Auditor struct{ repository *Repository }

// NewAuditor returns the Auditor of source.
func NewAuditor(source *Repository) Auditor { return Auditor{source} }

// SeriesReport summarizes the published snapshots of one cluster.
type SeriesReport struct {
	// ManifestCount includes the snapshots that are marked FAILED.
	ManifestCount int `json:"manifest_count"`
	FailedCount   int `json:"failed_count"`
	DeletedCount  int `json:"deleted_count"`
	// Newest is the end of the series. A repository that was rolled back as a whole shows no trace of
	// it, so an auditor compares Newest with a record that is kept elsewhere.
	Newest Link `json:"newest"`
	// UnlinkedIDs has the deletions whose manifests were unreadable. Their predecessors are unknown.
	UnlinkedIDs []string `json:"unlinked_ids,omitempty"`
	// History is the end of the cluster's history. It is zero if the cluster wrote only format 1.
	History HistoryLink `json:"history,omitzero"`
}

// seriesEntry is what one envelope states about a snapshot.
type seriesEntry struct {
	kind                            string
	link, predecessor               Link
	isSigned, isRepaired, isFormat1 bool
	// sequenceNumber is that of a failure record.
	sequenceNumber uint64
	// event is what the envelope would have added to a history.
	event Event
	err   error
}

// VerifySeries checks all manifests, deletion records and failure records of the cluster that took
// the snapshot id. Each must be signed by one of Options.PublicKeys, and each predecessor must be
// present with the stated hash, as a manifest or as a deletion record. So must each snapshot that the
// history of the cluster names.
func (a Auditor) VerifySeries(ctx context.Context, id string) (SeriesReport, error) {
	clusterID, _, err := ParseID(id)
	if err != nil {
		return SeriesReport{}, err
	}
	if len(a.repository.options.PublicKeys) == 0 {
		return SeriesReport{}, errors.New("verifying a series requires a public key")
	}
	report, _, problems, err := a.inspectSeries(ctx, clusterID)
	if len(problems) > 0 {
		return report, fmt.Errorf("the series of cluster %s has %d problems:\n%w", clusterID, len(problems),
			errors.Join(problems[:min(len(problems), maxSeriesProblemCount)]...))
	}
	return report, err
}

// ListSeriesProblems returns the problems that VerifySeries would report, and one if the head's history record is missing.
func (a Auditor) ListSeriesProblems(ctx context.Context, clusterID string) ([]error, error) {
	_, history, problems, err := a.inspectSeries(ctx, clusterID)
	if history.unpublishedCount > 0 {
		problems = append(problems, fmt.Errorf("history record %d: %w", history.Head.History.Number, ErrNotFound))
	}
	return problems, err
}

// inspectSeries does the checks of VerifySeries. Without public keys it checks only the hashes.
func (a Auditor) inspectSeries(ctx context.Context, clusterID string) (SeriesReport, History, []error, error) {
	history, entries, err := a.readHistoryAndEntries(ctx, clusterID)
	if err != nil {
		return SeriesReport{}, History{}, nil, err
	}
	report, problems := checkSeries(entries, history)
	return report, history, append(problems, history.Problems...), nil
}

// readAllSeriesEntries returns the manifests and records of a cluster, ordered by attempt number.
func (a Auditor) readAllSeriesEntries(ctx context.Context, clusterID string) ([]seriesEntry, error) {
	// A deletion stores its record before it removes the manifest and the failure records, so reading in
	// the opposite order finds at least one of the two.
	manifests, err := a.readSeriesEntries(ctx, snapshotPrefix, clusterID)
	if err != nil {
		return nil, err
	}
	failures, err := a.readFailureEntries(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	deletions, err := a.readSeriesEntries(ctx, deletionPrefix, clusterID)
	entries := slices.Concat(manifests, deletions, failures)
	slices.SortStableFunc(entries, func(a, b seriesEntry) int { return compareIDs(a.link.ID, b.link.ID) })
	return entries, err
}

func (a Auditor) readSeriesEntries(ctx context.Context, directory, clusterID string) ([]seriesEntry, error) {
	idsBySuffix, err := a.repository.listIDs(ctx, directory, clusterID+"-")
	if err != nil {
		return nil, err
	}
	var entries []seriesEntry
	for suffix, kind := range map[string]string{manifestSuffix: manifestKind, failureSuffix: failureKind, deletionSuffix: deletionKind} {
		for _, id := range idsBySuffix[suffix] {
			if (kind == deletionKind) == (directory == deletionPrefix) {
				entries = append(entries, seriesEntry{kind: kind, link: Link{ID: id}})
			}
		}
	}
	err = runParallel(ctx, len(entries), func(ctx context.Context, index int) error {
		a.readSeriesEntry(ctx, &entries[index])
		return nil
	})
	return slices.DeleteFunc(entries, func(entry seriesEntry) bool { return errors.Is(entry.err, ErrNotFound) }), err
}

func (a Auditor) readSeriesEntry(ctx context.Context, entry *seriesEntry) {
	id := entry.link.ID
	switch entry.kind {
	case manifestKind:
		manifest, err := a.repository.loadManifest(ctx, id)
		entry.predecessor, entry.isSigned, entry.err = manifest.Predecessor, manifest.stored.isSigned, err
		if err == nil {
			entry.link, entry.event = manifest.GetLink(), Event{Kind: EventSnapshot, Time: manifest.CutEndTime}
			entry.event.describeSnapshot(manifest)
			entry.isFormat1, entry.event.IsPartial = manifest.isFormat1(), manifest.IsPartial()
		}
	case deletionKind:
		var deletion Deletion
		stored, err := a.repository.readEnvelope(ctx, deletionKind, getClusterID(id), Deletion{ID: id}.getObjectName(), &deletion)
		entry.link.Hash, entry.predecessor, entry.isSigned, entry.err = deletion.ManifestHash, deletion.Predecessor, stored.isSigned, err
		entry.event = Event{Kind: EventDeletion, Time: deletion.Time, Reason: deletion.Reason, Snapshot: entry.link}
		entry.isFormat1 = stored.version == 1
	default:
		_, entry.err = a.repository.readEnvelope(ctx, failureKind, getClusterID(id), failureRecord{ID: id}.getObjectName(), new(failureRecord))
	}
}

// readFailureEntries returns the numbered failure records of a cluster, oldest first for each snapshot.
func (a Auditor) readFailureEntries(ctx context.Context, clusterID string) ([]seriesEntry, error) {
	var names []string
	err := a.repository.driver.List(driver.WithVersionListing(ctx), failurePrefix+clusterID+"-", func(name string, _ int64) error {
		if !strings.HasSuffix(name, ".tmp") {
			names = append(names, name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	entries := make([]seriesEntry, len(names))
	err = runParallel(ctx, len(names), func(ctx context.Context, index int) error {
		var record failureRecord
		_, err := a.repository.readEnvelope(ctx, failureKind, clusterID, names[index], &record)
		entries[index] = seriesEntry{kind: failureKind, link: Link{ID: record.ID}, isRepaired: record.IsRepaired, sequenceNumber: record.SequenceNumber, event: Event{Kind: EventDamage}, err: err}
		if record.IsRepaired {
			entries[index].event.Kind = EventRepair
		}
		return nil
	})
	return slices.DeleteFunc(entries, func(entry seriesEntry) bool { return errors.Is(entry.err, ErrNotFound) }), err
}

// checkSeries checks the links between entries, which are ordered by attempt number, and from history to them.
func checkSeries(entries []seriesEntry, history History) (report SeriesReport, problems []error) {
	report.History = history.Head.History
	// A zero hash stands for a snapshot that is accounted for, but whose hash is unknown.
	hashes, isFailed, isDeleted := make(map[string]Hash), make(map[string]bool), make(map[string]bool)
	isStored := make(map[failureRecord]bool)
	checkLink := func(link Link, referrer string) {
		if hash, isPresent := hashes[link.ID]; !isPresent {
			problems = append(problems, fmt.Errorf("snapshot %s, %s, is missing and has no deletion record: %w", link.ID, referrer, ErrNotFound))
			hashes[link.ID] = Hash{}
		} else if hash != (Hash{}) && hash != link.Hash {
			problems = append(problems, fmt.Errorf("snapshot %s, %s, has hash %s, expected %s: %w", link.ID, referrer, hash, link.Hash, base.ErrCorrupt))
		}
	}
	for _, entry := range entries {
		id := entry.link.ID
		if entry.err != nil {
			problems = append(problems, entry.err)
			hashes[id] = Hash{}
			continue
		}
		if entry.kind == failureKind {
			isFailed[id], isStored[failureRecord{ID: id, SequenceNumber: entry.sequenceNumber}] = !entry.isRepaired, true
			continue
		}
		isDeleted[id] = entry.kind == deletionKind
		if entry.link.Hash == (Hash{}) {
			report.UnlinkedIDs = append(report.UnlinkedIDs, id)
		}
		// A snapshot has both entries until it is collected. The manifest comes first and has priority.
		if _, isPresent := hashes[id]; !isPresent {
			hashes[id], report.Newest = entry.link.Hash, entry.link
		}
		if entry.predecessor != (Link{}) {
			checkLink(entry.predecessor, "the predecessor of "+id)
		}
	}
	for _, event := range history.Events[:len(history.Events)-history.unpublishedCount] {
		if event.Kind == EventSnapshot {
			checkLink(event.Snapshot, "which the history names")
		}
	}
	for _, record := range history.failureRecords {
		if !isStored[record] && !isDeleted[record.ID] {
			problems = append(problems, fmt.Errorf("the record %s, which the history names, is missing: %w", record.getObjectName(), ErrNotFound))
		}
	}
	for id, isDeleted := range isDeleted {
		if isDeleted {
			report.DeletedCount++
			continue
		}
		report.ManifestCount++
		if isFailed[id] {
			report.FailedCount++
		}
	}
	return report, problems
}
