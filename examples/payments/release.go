package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// pageTimeout bounds the time for which an unavailable shard delays the holds behind its own.
const pageTimeout = 5 * time.Second

// ReleaseExpiredHolds returns the money of expired holds to their payers.
func (l *Ledger) ReleaseExpiredHolds(ctx context.Context) error {
	var queues errgroup.Group
	for queue := range uint32(expiryQueueCount) {
		queues.Go(func() error { return l.releaseQueue(ctx, queue) })
	}
	return queues.Wait()
}

// releaseQueue continues behind a hold that fails, and returns the first error.
func (l *Ledger) releaseQueue(ctx context.Context, queue uint32) (firstErr error) {
	for lastKey, endKey := "", formatExpiryBound(queue, time.Now()); lastKey < endKey; {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := readStrings(pageContext, l.client, "PREFIXSCAN", formatExpiryKeyPrefix(queue), "AFTER", lastKey, "COUNT", pageSize)
		var holds errgroup.Group
		lastKey = endKey
		for pair := range slices.Chunk(page, 2) {
			lastKey = pair[0]
			if lastKey < endKey {
				holds.Go(func() error { return l.checkHold(pageContext, pair[0], pair[1]) })
			}
		}
		firstErr = cmp.Or(firstErr, err, holds.Wait())
		cancel()
	}
	return firstErr
}

// checkHold releases an expired hold, and moves a valid one to its expiry in the queue. Each try has a
// new id, because a false guard is final for its id. The guard on the state prevents a second release.
func (l *Ledger) checkHold(ctx context.Context, queueKey, encodedHold string) error {
	var hold Authorization
	if err := json.Unmarshal([]byte(encodedHold), &hold); err != nil {
		return fmt.Errorf("decode %s: %w", queueKey, err)
	}
	remainingMillis, err := sendCommand(ctx, l.client, "PTTL", formatValidityKey(hold.PaymentID)).Int64()
	if err != nil {
		return err
	}
	states, err := readStrings(ctx, l.client, "MGET", formatStateKey(hold.PaymentID))
	if err != nil {
		return err
	}
	step := newTransaction(formatTransactionID(hold.PaymentID, "release:"+rand.Text())).addOperation("IFEXISTS", queueKey).addOperation("DEL", queueKey)
	switch {
	case states[0] != "authorized": // A read can show the queue's key before the state that was written with it.
		step = step.addOperation("IFNE", formatStateKey(hold.PaymentID), "authorized")
	case remainingMillis >= 0:
		step = step.addOperation("SET", formatExpiryKey(hold.PaymentID, time.Now().Add(time.Duration(remainingMillis)*time.Millisecond)), encodedHold)
	default:
		step = step.addOperation("IFABSENT", formatValidityKey(hold.PaymentID)).
			addEndOfHold(hold, "released").
			addPosting(hold.Payer, "release", Movement{PaymentID: hold.PaymentID, Time: time.Now().UTC()}, hold.Amount)
	}
	if err := sendCommand(ctx, l.client, step...).Err(); !errors.Is(err, errDeclined) {
		return err
	}
	return nil
}
