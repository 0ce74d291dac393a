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
// The id of a whole batch is used before that of any part, so a batch that no run has written costs one read.
// An id is final after a failed guard, so each further try has the next number.

// keyRange is a batch, or a part of it that repeated halving gives.
type keyRange []*changedKey

// visitRanges calls visit for r, and for the halves of each range for which it returns true.
func (r keyRange) visitRanges(visit func(keyRange) bool) {
	if visit(r) && len(r) > 1 {
		r[:len(r)/2].visitRanges(visit)
		r[len(r)/2:].visitRanges(visit)
	}
}

// divideRange returns the largest parts of r for which needsHalving is false.
func (r keyRange) divideRange(needsHalving func(keyRange) bool) (parts []keyRange) {
	r.visitRanges(func(keys keyRange) bool {
		isHalved := needsHalving(keys)
		if !isHalved {
			parts = append(parts, keys)
		}
		return isHalved
	})
	return parts
}

func (r keyRange) countLiveBytes() (byteCount int) {
	for _, key := range r {
		if key.live != nil {
			byteCount += len(key.live.Data)
		}
	}
	return byteCount
}

// batch is the keys that one goroutine reverts.
type batch struct {
	keyRange
	// isIDUsed is set once the id of the whole keyRange has an outcome.
	isIDUsed bool
}

// rangeStatus is what the ids of a keyRange show.
type rangeStatus struct {
	// tryCount is the number of used ids, and so the number of the next.
	tryCount    int
	isCommitted bool
}

// newRangeRequest returns a command with the id of a try of keys. That id is random in a cluster that cannot look it up.
func (p *pass) newRangeRequest(commandName string, keys keyRange, tryNumber int, description string) *batchclient.Request {
	if !p.ClusterVersion.Supports(base.FeatureTransactionStatus) {
		return p.client.NewTransaction(keys[0].name, description)
	}
	hashed := []byte(p.From.Manifest.ID + " " + p.To.Manifest.ID)
	for _, key := range keys {
		hashed = base.AppendBytes(hashed, key.name)
	}
	return p.client.NewRequestWithID(commandName, keys[0].name, fmt.Sprintf("%.16x:%d", sha256.Sum256(hashed), tryNumber), description)
}

// readStatuses reads the ids of each of ranges, up to the first that is unused.
func (p *pass) readStatuses(ctx context.Context, ranges []keyRange) ([]rangeStatus, error) {
	statuses := make([]rangeStatus, len(ranges))
	for tryNumber := 0; p.ClusterVersion.Supports(base.FeatureTransactionStatus); tryNumber++ {
		var requests []*batchclient.Request
		var indexes []int
		for index, keys := range ranges {
			if statuses[index].tryCount == tryNumber {
				requests, indexes = append(requests, p.newRangeRequest("txnstatus", keys, tryNumber, "read the status of an earlier run")), append(indexes, index)
			}
		}
		if err := p.client.SendRequests(ctx, requests); err != nil || len(requests) == 0 {
			return statuses, err
		}
		for position, request := range requests {
			if status := &statuses[indexes[position]]; request.Reply != nil {
				status.tryCount, status.isCommitted = status.tryCount+1, status.isCommitted || request.Reply == "COMMITTED"
			}
		}
	}
	return statuses, nil
}

// findEarlierReverts sets changedKey.wasReverted and keys.isIDUsed.
func (p *pass) findEarlierReverts(ctx context.Context, keys *batch) error {
	ranges := []keyRange{keys.keyRange}
	statuses, err := p.readStatuses(ctx, ranges)
	keys.isIDUsed = statuses[0].tryCount > 0
	// The id of the whole batch can expire before those of a later run, and Overwrites would then discard a write unrecorded.
	if err == nil && !statuses[0].isCommitted && (keys.isIDUsed || p.Overwrites) {
		ranges = nil
		keys.visitRanges(func(part keyRange) bool {
			ranges = append(ranges, part)
			return true
		})
		statuses, err = p.readStatuses(ctx, ranges)
	}
	for index, part := range ranges {
		for _, key := range part {
			key.wasReverted = key.wasReverted || statuses[index].isCommitted
		}
	}
	return err
}

// writeKeys reverts the unfinished keys of part, and finishes those whose guards hold. isRetry gives each key its own TXN.
func (p *pass) writeKeys(ctx context.Context, whole *batch, part keyRange, isRetry bool) (written []*changedKey, err error) {
	ranges := part.divideRange(func(keys keyRange) bool {
		isWritten := whole.isIDUsed && len(keys) == len(whole.keyRange)
		isTooLarge := keys.countLiveBytes() > 2*batchclient.MaxTransactionBytes
		return len(keys) > 1 && (isRetry || isWritten || isTooLarge) || slices.ContainsFunc(keys, func(key *changedKey) bool { return key.isFinished })
	})
	if len(ranges) == 0 {
		return nil, nil
	}
	if !whole.isIDUsed && len(ranges[0]) < len(whole.keyRange) {
		failure := p.newRangeRequest("txn", whole.keyRange, 0, "write the keys")
		failure.Arguments = append(failure.Arguments, "ifexists", part[0].name, "ifabsent", part[0].name)
		if err := p.client.SendRequests(ctx, []*batchclient.Request{failure}); err != nil {
			return nil, err
		}
	}
	whole.isIDUsed = true
	statuses, err := p.readStatuses(ctx, ranges)
	if err != nil {
		return nil, err
	}
	transactions := make([]*batchclient.Request, len(ranges))
	for index, keys := range ranges {
		transaction := p.newRangeRequest("txn", keys, statuses[index].tryCount, "write the keys")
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
