package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// ReadStatementHash returns the hash of the statement that decided cut, with the signature checks of r. That hash
// covers all earlier statements, which the hash of the manifest does not.
func (r *Repository) ReadStatementHash(ctx context.Context, cut Manifest) (Hash, error) {
	statement, err := r.readPointStatement(ctx, cut.GetSeries(), cut.SequenceNumber)
	if err == nil {
		err = cut.GetLink().checkManifest(*statement.Manifest)
	}
	if err != nil {
		return Hash{}, err
	}
	return statement.GetHash(), nil
}

// ListPrecedingPoints returns the recovery points of the generation of cut from startTime until before cut, oldest first.
// It follows the chain of hashes back from statementHash, the result of ReadStatementHash, and omits the points up to the
// last statement that is missing or does not match.
func (r *Repository) ListPrecedingPoints(ctx context.Context, cut Manifest, statementHash Hash, startTime time.Time) (points []Manifest, err error) {
	expectedHash := statementHash
	for number := cut.SequenceNumber; number > 0; {
		statements := make([]Statement, min(number, 2*requestParallelism))
		errs := make([]error, len(statements))
		if err := runParallel(ctx, len(statements), func(ctx context.Context, index int) error {
			statements[index], errs[index] = r.withoutSignatureChecks().readStatement(ctx, cut.GetSeries(), number-uint64(index))
			if IsDamage(errs[index]) {
				return nil
			}
			return errs[index]
		}); err != nil {
			return nil, err
		}
		for index, statement := range statements {
			if err := cmp.Or(errs[index], statement.checkHash(expectedHash)); err != nil {
				if !errors.Is(err, ErrNotFound) { // The statement may have expired.
					r.reportDamage(err)
				}
				return points, nil
			}
			manifest := statement.Manifest
			if manifest == nil || manifest.Generation != cut.Generation || manifest.CutTime.Before(startTime) {
				return points, nil
			}
			isPoint := len(statement.Runs) > 0 && statement.Runs[len(statement.Runs)-1].Last.ID == manifest.ID
			if isPoint && manifest.SequenceNumber == statement.Number && manifest.ID != cut.ID {
				points = slices.Insert(points, 0, *manifest)
			}
			expectedHash, number = statement.PreviousHash, number-1
		}
	}
	return points, nil
}

func (s Statement) checkHash(expected Hash) error {
	if actual := s.GetHash(); actual != expected {
		return fmt.Errorf("%s has the hash %s, expected %s: %w", s.getObjectName(), actual, expected, base.ErrCorrupt)
	}
	return nil
}
