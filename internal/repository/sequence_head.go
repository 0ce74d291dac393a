package repository

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// anchorPrefix starts the names of anchors. An anchor holds the number of a statement from which on none is deleted,
// so that a reader finds the head by name if a listing omits it.
const anchorPrefix = "anchors/"

// writeAnchor must precede the deletion of statements below head. A directory needs none, since its listings are complete.
func (r *Repository) writeAnchor(ctx context.Context, head Statement) error {
	if r.hasReserve {
		return nil
	}
	// A store that refuses to overwrite may still permit the deletion.
	return ignoreError(r.driver.Replace(ctx, anchorPrefix+head.ClusterID, strconv.AppendUint(nil, head.Number, 10)), ErrAccessDenied)
}

// readAnchor returns 0 if the anchor is absent or damaged.
func (o objectStore) readAnchor(ctx context.Context, clusterID string) (uint64, error) {
	buffer := make([]byte, 12)
	count, err := o.driver.ReadAt(ctx, anchorPrefix+clusterID, buffer, 0)
	if err != nil {
		return 0, ignoreError(err, ErrNotFound)
	}
	number, _ := strconv.ParseUint(string(buffer[:count]), 10, 64)
	return number, nil
}

// findHeadNumber returns the highest number in the sequence of a cluster, or 0. The listing and the anchor only
// say where the search by name starts.
func (o objectStore) findHeadNumber(ctx context.Context, clusterID string) (uint64, error) {
	return o.findExpectedHeadNumber(ctx, clusterID, 0)
}

// findExpectedHeadNumber is findHeadNumber, and takes one round trip if its result is expectedNumber, which is 0 if unknown.
func (o objectStore) findExpectedHeadNumber(ctx context.Context, clusterID string, expectedNumber uint64) (uint64, error) {
	if !isClusterID(clusterID) {
		return 0, fmt.Errorf("cluster id %.100q is not 1 to 64 digits and lowercase letters", clusterID)
	}
	var start, anchor, absentNumber uint64
	var reads errgroup.Group
	if expectedNumber > 0 {
		reads.Go(func() error {
			// After an error, the search repeats this read if it needs it.
			if isPresent, err := o.hasObject(ctx, formatStatementName(clusterID, expectedNumber+1)); err == nil && !isPresent {
				absentNumber = expectedNumber + 1
			}
			return nil
		})
	}
	reads.Go(func() error {
		name, err := o.driver.FindFirst(ctx, sequencePrefix+clusterID+"/", func(name string) bool { return parseStatementName(clusterID, name) != 0 })
		start = parseStatementName(clusterID, name)
		return err
	})
	reads.Go(func() (err error) {
		anchor, err = o.readAnchor(ctx, clusterID)
		return err
	})
	if err := reads.Wait(); err != nil {
		return 0, ignoreError(err, driver.ErrNoDirectory)
	}
	hasStatement := func(number uint64) (bool, error) {
		if number == absentNumber {
			return false, nil
		}
		return o.hasObject(ctx, formatStatementName(clusterID, number))
	}
	if anchor > start {
		if last, err := driver.FindLastNumber(anchor-1, hasStatement); err != nil || last >= anchor {
			return last, err
		}
	}
	return driver.FindLastNumber(start, hasStatement)
}

// ReadHead returns the newest statement of a cluster, or the zero Statement if it has none.
func (r *Repository) ReadHead(ctx context.Context, clusterID string) (Statement, error) {
	for previousNumber := uint64(0); ; {
		number, err := r.findHeadNumber(ctx, clusterID)
		if err != nil || number == 0 {
			return Statement{}, err
		}
		// A running cluster can replace the head and collect it between the two requests.
		head, err := r.readStatement(ctx, clusterID, number)
		if !errors.Is(err, ErrNotFound) || number == previousNumber {
			return head, err
		}
		previousNumber = number
	}
}

// checkHeadNumber returns an error unless the number of the head is from lowest to highest.
func (r *Repository) checkHeadNumber(ctx context.Context, clusterID string, lowest, highest uint64) error {
	if highest == maxSequenceNumber && isClusterID(clusterID) {
		// This saves a listing. After an error, the search below decides.
		if isPresent, _ := r.hasObject(ctx, formatStatementName(clusterID, lowest)); isPresent {
			return nil
		}
	}
	switch number, err := r.findExpectedHeadNumber(ctx, clusterID, lowest); {
	case err != nil:
		return err
	case number < lowest:
		return fmt.Errorf("%w: the sequence of cluster %s ends at statement %d, expected %d", ErrSequenceMissing, clusterID, number, lowest)
	case number > highest:
		return fmt.Errorf("%w: the sequence of cluster %s ends at statement %d, expected %d", ErrForked, clusterID, number, highest)
	}
	return nil
}

// checkAppend is checkHeadNumber and enforceSigning, in one round trip. It writes nothing unless the head is as expected.
func (r *Repository) checkAppend(ctx context.Context, clusterID string, lowest, highest uint64) error {
	checkHead := func(ctx context.Context) error { return r.checkHeadNumber(ctx, clusterID, lowest, highest) }
	enforceSigning := func(ctx context.Context) error { return r.enforceSigning(ctx, clusterID) }
	if r.options.SigningKey == nil {
		return runChecks(ctx, checkHead, enforceSigning)
	}
	if err := checkHead(ctx); err != nil {
		return err
	}
	return enforceSigning(ctx) // It makes requests only the first time.
}
