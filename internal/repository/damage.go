package repository

import (
	"context"
	"regexp"
	"slices"
)

var objectPathPattern = regexp.MustCompile(`(?:data|sequence)/[0-9a-z-]+/[0-9A-Za-z_-]+|snapshots/[0-9a-z-]+\.manifest`)

// ListNamedObjects returns the paths of the packs, tables, manifests and statement directories of a cluster that
// message names. An error from another node is only text, so the result says what to check, and proves nothing.
func ListNamedObjects(message, clusterID string) (paths []string) {
	// Matches can overlap, because the repository's own path can have the same form.
	for match := objectPathPattern.FindStringIndex(message); match != nil; match = objectPathPattern.FindStringIndex(message) {
		if path := message[match[0]:match[1]]; findObjectCluster(path) == clusterID && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
		message = message[match[0]+1:]
	}
	return paths
}

// CheckSequence returns ErrSequenceMissing unless the repository has the statements of a cluster up to headNumber.
// Without them it is unmounted or an outdated copy, and an absent object is not lost.
func (r *Repository) CheckSequence(ctx context.Context, clusterID string, headNumber uint64) error {
	if err := r.CheckCluster(ctx, clusterID); err != nil {
		return err
	}
	return r.checkHeadNumber(ctx, clusterID, headNumber, maxSequenceNumber)
}

// CutChecker finds the cuts that need a missing or damaged object. It reads no pack.
type CutChecker struct{ repository *Repository }

// NewCutChecker returns the CutChecker of source.
func NewCutChecker(source *Repository) CutChecker { return CutChecker{source} }

// CheckAddedObjects returns an error for which IsDamage is true if statement is not in the repository
// yet, and decides a cut whose tables or new packs are not there either.
func (c CutChecker) CheckAddedObjects(ctx context.Context, statement Statement) error {
	manifest := statement.Manifest
	if manifest == nil || manifest.SequenceNumber != statement.Number {
		return nil
	}
	if number, err := c.repository.findHeadNumber(ctx, statement.ClusterID); err != nil || number != statement.Number-1 {
		return err
	}
	return c.checkAddedPacksExist(ctx, *manifest)
}

// CheckPointsAfter returns an error if a recovery point of head in a statement after number lacks that
// statement, a table or a pack that it added.
func (c CutChecker) CheckPointsAfter(ctx context.Context, head Statement, number uint64) error {
	var numbers []uint64
	for _, run := range head.Runs {
		for next := max(run.First.Number, number+1); next <= run.Last.Number; next++ {
			numbers = append(numbers, next)
		}
	}
	return runParallel(ctx, len(numbers), func(ctx context.Context, index int) error {
		statement, err := c.repository.readPointStatement(ctx, head.ClusterID, numbers[index])
		if err != nil || statement.Manifest.SequenceNumber != statement.Number {
			return err
		}
		return c.checkAddedPacksExist(ctx, *statement.Manifest)
	})
}

func (c CutChecker) checkAddedPacksExist(ctx context.Context, manifest Manifest) error {
	pieces, err := c.repository.ListAddedPieces(ctx, manifest)
	if err != nil {
		return err
	}
	for _, table := range manifest.Tables {
		pieces = append(pieces, table.getPiece())
	}
	return c.checkPacksExist(ctx, ListPacks([]Shard{{Pieces: pieces}}))
}

// CheckObjectsExist returns an error unless all tables and packs of manifest exist. It reads no pack.
func (c CutChecker) CheckObjectsExist(ctx context.Context, manifest Manifest) error {
	objects, err := c.repository.ListReferences(ctx, manifest)
	if err != nil {
		return err
	}
	var packs []Pack
	for _, object := range objects {
		packs = append(packs, Pack{SnapshotID: object.SnapshotID, Name: object.Name, Size: object.Size})
	}
	return c.checkPacksExist(ctx, packs)
}

func (c CutChecker) checkPacksExist(ctx context.Context, packs []Pack) error {
	missing, err := NewPackChecker(c.repository).FindMissingPacks(ctx, packs)
	if len(missing) > 0 {
		return &MissingPacksError{missing}
	}
	return err
}

func (r *Repository) reportDamage(err error) {
	if r.options.OnDamage != nil && IsDamage(err) {
		r.options.OnDamage(err)
	}
}
