package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxSeriesProblemCount bounds the problems that one error of VerifySeries names.
const maxSeriesProblemCount = 10

// SeriesReport summarizes the published snapshots of one cluster.
type SeriesReport struct {
	// ManifestCount includes the snapshots that are marked FAILED.
	ManifestCount int `json:"manifest_count"`
	FailedCount   int `json:"failed_count"`
	DeletedCount  int `json:"deleted_count"`
	// Newest is the end of the series. Removing snapshots from the end leaves no trace in the
	// repository, so an auditor compares Newest with a record that is kept elsewhere.
	Newest Link `json:"newest"`
	// UnlinkedIDs has the deletions whose manifests were unreadable. Their predecessors are unknown.
	UnlinkedIDs []string `json:"unlinked_ids,omitempty"`
}

// seriesEntry is what one envelope states about a snapshot.
type seriesEntry struct {
	kind              string
	link, predecessor Link
	err               error
}

// VerifySeries checks all manifests, deletion records and failure records of the cluster that took
// the snapshot id. Each must be signed by one of Options.PublicKeys, and each predecessor must be
// present with the stated hash, as a manifest or as a deletion record.
func (r *Repository) VerifySeries(ctx context.Context, id string) (SeriesReport, error) {
	clusterID, _, err := ParseID(id)
	if err != nil {
		return SeriesReport{}, err
	}
	if len(r.options.PublicKeys) == 0 {
		return SeriesReport{}, errors.New("verifying a series requires a public key")
	}
	// A deletion stores its record before it removes the manifest, so reading in the opposite order
	// finds at least one of the two.
	entries, err := r.readSeriesEntries(ctx, snapshotPrefix, clusterID)
	if err != nil {
		return SeriesReport{}, err
	}
	deletions, err := r.readSeriesEntries(ctx, deletionPrefix, clusterID)
	if err != nil {
		return SeriesReport{}, err
	}
	entries = append(entries, deletions...)
	slices.SortStableFunc(entries, func(a, b seriesEntry) int { return compareIDs(a.link.ID, b.link.ID) })
	report, problems := checkSeries(entries)
	if len(problems) > 0 {
		return report, fmt.Errorf("the series of cluster %s has %d problems:\n%w", clusterID, len(problems),
			errors.Join(problems[:min(len(problems), maxSeriesProblemCount)]...))
	}
	return report, nil
}

func (r *Repository) readSeriesEntries(ctx context.Context, directory, clusterID string) ([]seriesEntry, error) {
	idsBySuffix, err := r.listIDs(ctx, directory, clusterID+"-")
	if err != nil {
		return nil, err
	}
	var entries []seriesEntry
	for suffix, kind := range map[string]string{manifestSuffix: manifestKind, failureSuffix: failureKind, deletionSuffix: deletionKind} {
		for _, id := range idsBySuffix[suffix] {
			if formatEnvelopeName(kind, id) == directory+id+suffix {
				entries = append(entries, seriesEntry{kind: kind, link: Link{ID: id}})
			}
		}
	}
	err = runParallel(ctx, len(entries), func(ctx context.Context, index int) error {
		r.readSeriesEntry(ctx, &entries[index])
		return nil
	})
	return slices.DeleteFunc(entries, func(entry seriesEntry) bool { return errors.Is(entry.err, ErrNotFound) }), err
}

func (r *Repository) readSeriesEntry(ctx context.Context, entry *seriesEntry) {
	switch entry.kind {
	case manifestKind:
		manifest, err := r.loadManifest(ctx, entry.link.ID)
		entry.link.Hash, entry.predecessor, entry.err = manifest.storedHash, manifest.Predecessor, err
	case deletionKind:
		var deletion Deletion
		_, entry.err = r.readEnvelope(ctx, deletionKind, entry.link.ID, &deletion)
		entry.link.Hash, entry.predecessor = deletion.ManifestHash, deletion.Predecessor
	default:
		_, entry.err = r.readEnvelope(ctx, failureKind, entry.link.ID, new(failureRecord))
	}
}

// checkSeries checks the links between entries, which are ordered by attempt number.
func checkSeries(entries []seriesEntry) (report SeriesReport, problems []error) {
	// A zero hash stands for a snapshot that is accounted for, but whose hash is unknown.
	hashes := make(map[string]Hash)
	for _, entry := range entries {
		id := entry.link.ID
		if entry.err != nil {
			problems = append(problems, entry.err)
			hashes[id] = Hash{}
			continue
		}
		switch entry.kind {
		case failureKind:
			report.FailedCount++
			continue
		case manifestKind:
			report.ManifestCount++
		default:
			report.DeletedCount++
		}
		if entry.link.Hash == (Hash{}) {
			report.UnlinkedIDs = append(report.UnlinkedIDs, id)
		}
		// An interrupted deletion leaves both entries. The manifest comes first and has priority.
		if _, isPresent := hashes[id]; !isPresent {
			hashes[id], report.Newest = entry.link.Hash, entry.link
		}
		if entry.predecessor == (Link{}) {
			continue
		}
		if hash, isPresent := hashes[entry.predecessor.ID]; !isPresent {
			problems = append(problems, fmt.Errorf("snapshot %s, the predecessor of %s, is missing and has no deletion record: %w", entry.predecessor.ID, id, ErrNotFound))
		} else if hash != (Hash{}) && hash != entry.predecessor.Hash {
			problems = append(problems, fmt.Errorf("snapshot %s has hash %s, but its successor %s expects %s: %w", entry.predecessor.ID, hash, id, entry.predecessor.Hash, base.ErrCorrupt))
		}
	}
	return report, problems
}
