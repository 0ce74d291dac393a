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
	if !isClusterID(clusterID) {
		return 0, fmt.Errorf("cluster id %.100q is not 1 to 64 digits and lowercase letters", clusterID)
	}
	var start, anchor uint64
	var reads errgroup.Group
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
	hasStatement := func(number uint64) (bool, error) { return o.hasObject(ctx, formatStatementName(clusterID, number)) }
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
	switch number, err := r.findHeadNumber(ctx, clusterID); {
	case err != nil:
		return err
	case number < lowest:
		return fmt.Errorf("%w: the sequence of cluster %s ends at statement %d, expected %d", ErrSequenceMissing, clusterID, number, lowest)
	case number > highest:
		return fmt.Errorf("%w: the sequence of cluster %s ends at statement %d, expected %d", ErrForked, clusterID, number, highest)
	}
	return nil
}

// ReadStatement returns the statement of a cluster with number.
func (r *Repository) ReadStatement(ctx context.Context, clusterID string, number uint64) (Statement, error) {
	return r.readStatement(ctx, clusterID, number)
}
