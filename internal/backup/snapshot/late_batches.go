package snapshot

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxRepeatedBatchCount batches of other nodes are read by the coordinator at a time. A slow repository makes all nodes
// late, and one node that reads all their batches at once finishes none.
const maxRepeatedBatchCount = 2

// batchReader returns the damage of each piece of one batch.
type batchReader func(context.Context) ([]string, error)

// batchRepeater has the coordinator read the batches of nodes that fail or are late.
type batchRepeater struct{ permits *semaphore.Weighted }

func newBatchRepeater() batchRepeater {
	return batchRepeater{semaphore.NewWeighted(maxRepeatedBatchCount)}
}

// readBatch returns the result of readOnNode, or that of readLocally if that comes first. readLocally waits for its turn once
// readOnNode has failed or lateDuration has passed. A late node continues meanwhile, because it may have read most of the batch.
func (r batchRepeater) readBatch(ctx context.Context, lateDuration time.Duration, readOnNode, readLocally batchReader) (damages []string, hasNodeAnswered bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, nodeDone := make(chan []string, 1), make(chan struct{})
	go func() {
		defer close(nodeDone)
		if damages, err := readOnNode(ctx); err == nil {
			answers <- damages
			cancel()
		}
	}()
	lateTimer := time.NewTimer(lateDuration)
	defer lateTimer.Stop()
	select {
	case <-nodeDone:
	case <-lateTimer.C:
	}
	if err = r.permits.Acquire(ctx, 1); err == nil {
		damages, err = readLocally(ctx)
		r.permits.Release(1)
	}
	select {
	case damages = <-answers:
		return damages, true, nil
	default:
		return damages, false, err
	}
}
