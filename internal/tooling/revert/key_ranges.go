package revert

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
)

// A key that was reverted and then written looks like one that was never reverted. So a TXN reverts a whole batch, or a
// part that repeated halving gives, and its id follows from the two cuts and those keys. A later run finds the id again.

// keyRange is a batch, or a part of it that repeated halving gives.
type keyRange []*changedKey

// visitRanges calls visit for r, and for the halves of each range for which it returns true.
func (r keyRange) visitRanges(visit func(keyRange) bool) {
	if visit(r) && len(r) > 1 {
		r[:len(r)/2].visitRanges(visit)
		r[len(r)/2:].visitRanges(visit)
	}
}

func (p *pass) computeRangeName(keys keyRange) string {
	hashed := []byte(p.From.Manifest.ID + " " + p.To.Manifest.ID)
	for _, key := range keys {
		hashed = base.AppendBytes(hashed, key.name)
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(hashed))
}

// readStatuses returns the reply of TXNSTATUS for the id of each of ranges.
func (p *pass) readStatuses(ctx context.Context, ranges []keyRange) ([]*batchclient.Request, error) {
	requests := make([]*batchclient.Request, len(ranges))
	for index, keys := range ranges {
		requests[index] = p.client.NewRequestWithID("txnstatus", keys[0].name, p.computeRangeName(keys), "read the status of an earlier run")
	}
	if !p.ClusterVersion.Supports(base.FeatureTransactionStatus) {
		for _, request := range requests {
			request.Reply = "unsupported"
		}
		return requests, nil
	}
	return requests, p.client.SendRequests(ctx, requests)
}

// findEarlierReverts changes the state of the unfinished conflicts of batch that an earlier run has reverted.
func (p *pass) findEarlierReverts(ctx context.Context, batch keyRange) error {
	isConflict := func(key *changedKey) bool { return !key.isFinished && key.state == stateConflict }
	var ranges []keyRange
	batch.visitRanges(func(keys keyRange) bool {
		hasConflict := slices.ContainsFunc(keys, isConflict)
		if hasConflict {
			ranges = append(ranges, keys)
		}
		return hasConflict
	})
	statuses, err := p.readStatuses(ctx, ranges)
	for index, keys := range ranges {
		for _, key := range keys {
			if err == nil && statuses[index].Reply == "COMMITTED" && isConflict(key) {
				key.state = stateRevertedEarlier
			}
		}
	}
	return err
}

// writeKeys reverts the unfinished keys of batch, and finishes those whose guards hold. isRetry gives each key its own TXN.
func (p *pass) writeKeys(ctx context.Context, batch keyRange, isRetry bool) (written []*changedKey, err error) {
	var ranges []keyRange
	batch.visitRanges(func(keys keyRange) bool {
		needsHalving := isRetry && len(keys) > 1 || slices.ContainsFunc(keys, func(key *changedKey) bool { return key.isFinished })
		if !needsHalving {
			ranges = append(ranges, keys)
		}
		return needsHalving
	})
	statuses, err := p.readStatuses(ctx, ranges)
	if err != nil {
		return nil, err
	}
	transactions := make([]*batchclient.Request, len(ranges))
	for index, keys := range ranges {
		transaction := p.client.NewRequestWithID("txn", keys[0].name, p.computeRangeName(keys), "write the keys")
		if statuses[index].Reply != nil { // A used id would apply nothing.
			transaction = p.client.NewTransaction(keys[0].name, "write the keys")
		}
		for _, key := range keys {
			transaction.Arguments = key.appendOperations(transaction.Arguments, p.ClusterVersion.Supports(base.FeatureExpiryGuards))
		}
		transactions[index] = transaction
	}
	err = p.client.SendRequests(ctx, transactions)
	for index, transaction := range transactions {
		for _, key := range ranges[index] {
			if transaction.HasFailedGuard {
				key.refusalCount++
			} else if transaction.Reply != nil {
				key.isFinished, written = true, append(written, key)
			}
		}
	}
	return written, err
}
