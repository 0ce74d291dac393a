package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// maxHistoryBatchSize bounds the memory that a forged record number can demand.
const maxHistoryBatchSize = 8 * requestParallelism

// historyReader reads the records of a history from its end, and checks their chain of hashes.
type historyReader struct {
	repository *Repository
	clusterID  string
	head       Statement
	// next is the newest record that has not been read. Its hash is zero if its successor is unusable.
	next HistoryLink
	// isHeadUnpublished is set if the record of the head's events is not stored yet.
	isHeadUnpublished bool
	problems          []error
}

func (r *Repository) newHistoryReader(head Statement) historyReader {
	return historyReader{repository: r, clusterID: head.ClusterID, head: head, next: head.History}
}

// openHistory starts at the record that the head names. If the head is unusable, or later records show
// that statements were removed, it reports that and starts at the last stored record.
func (r *Repository) openHistory(ctx context.Context, clusterID string) (historyReader, error) {
	// A record follows its statement, so the head that is read afterwards covers all that are listed.
	var lastNumber uint64
	prefix := historyPrefix + clusterID + "/"
	listErr := r.driver.List(ctx, prefix, func(name string, _ int64) error {
		if number, err := strconv.ParseUint(name[len(prefix):], 10, 64); err == nil && formatHistoryName(clusterID, number) == name {
			lastNumber = max(lastNumber, number)
		}
		return nil
	})
	if listErr == nil {
		lastNumber, listErr = driver.FindLastNumber(lastNumber, func(number uint64) (bool, error) { return r.hasObject(ctx, formatHistoryName(clusterID, number)) })
	}
	head, err := r.ReadHead(ctx, clusterID)
	reader := r.newHistoryReader(head)
	switch listErr = ignoreError(listErr, driver.ErrNoDirectory); {
	case listErr != nil || err != nil && !IsDamage(err):
		return reader, cmp.Or(err, listErr)
	case err != nil:
		err = fmt.Errorf("the newest statement of cluster %s is unreadable: %w", clusterID, err)
	case lastNumber > head.History.Number:
		err = fmt.Errorf("cluster %s has history record %d, but its statements end at record %d: %w", clusterID, lastNumber, head.History.Number, ErrNotFound)
	default:
		return reader, nil
	}
	reader.clusterID, reader.next, reader.problems = clusterID, HistoryLink{Number: lastNumber}, []error{err}
	return reader, nil
}

func (h *historyReader) hasRecords() bool {
	return h.next.Number > 0 && len(h.problems) <= maxSeriesProblemCount
}

// readRecords returns the usable ones of the next count records, newest first.
func (h *historyReader) readRecords(ctx context.Context, count uint64) (usable []historyRecord, err error) {
	r, end := h.repository, h.next.Number
	count = min(count, end)
	records, hashes, errs := make([]historyRecord, count), make([]Hash, count), make([]error, count)
	err = runParallel(ctx, int(count), func(ctx context.Context, index int) error {
		records[index], hashes[index], errs[index] = r.withoutSignatureChecks().readHistoryRecord(ctx, h.clusterID, end-uint64(index))
		if IsDamage(errs[index]) || isUnverified(errs[index]) {
			return nil
		}
		return errs[index]
	})
	if err != nil {
		return nil, err
	}
	if end == h.head.History.Number && len(h.head.Events) > 0 && errors.Is(errs[0], ErrNotFound) {
		records[0], hashes[0], errs[0], h.isHeadUnpublished = h.head.getHistoryRecord(), h.head.History.Hash, nil, true
	}
	for index, err := range errs {
		expected := h.next
		h.next = HistoryLink{Number: expected.Number - 1}
		if err == nil && expected.Hash == (Hash{}) {
			_, expected.Hash, err = r.readHistoryRecord(ctx, h.clusterID, expected.Number)
		}
		if err == nil && hashes[index] != expected.Hash {
			err = fmt.Errorf("it has the hash %s, but its successor expects %s: %w", hashes[index], expected.Hash, base.ErrCorrupt)
		}
		if err != nil {
			h.problems = append(h.problems, fmt.Errorf("history record %d of cluster %s: %w", expected.Number, h.clusterID, err))
			continue
		}
		usable, h.next.Hash = append(usable, records[index]), records[index].PreviousHash
	}
	return usable, nil
}
