package restore

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/lirawell/stillpoint/internal/network/admin"
)

// Start begins a restore. It is safe across a change of coordinator.
func Start(ctx context.Context, client *admin.Client, request Request) (Operation, error) {
	if request.RequestID == "" {
		request.RequestID = rand.Text()
	}
	return StartRoute.Call(ctx, client, request)
}

// Wait returns the operation once it has ended. StateFailed is not an error. onProgress may be nil.
func Wait(ctx context.Context, client *admin.Client, operation Operation, onProgress func(Operation)) (Operation, error) {
	for !operation.State.IsFinal() {
		if onProgress != nil {
			onProgress(operation)
		}
		next, err := WaitRoute.Call(ctx, client, Selector{ID: operation.ID})
		if err != nil {
			return operation, fmt.Errorf("wait for restore %d, which continues in the cluster (see `stillpoint restore history`): %w", operation.ID, err)
		}
		operation = next
	}
	return operation, nil
}

// GetError returns nil if the operation is COMPLETE and every shard serves.
func (o Operation) GetError() error {
	switch {
	case o.MayHaveFencedSource && o.State != StateComplete:
		return fmt.Errorf("restore of snapshot %s failed, and the cluster keeps its previous contents: %s; cluster %s may already be fenced, "+
			"so repeat the command, or stop this cluster and run `stillpoint node accept-disk` on that one", o.SnapshotID, o.Reason, o.TakeOver.Superseded.ClusterID)
	case o.Request.IsInitial && o.State != StateComplete:
		return fmt.Errorf("restore of snapshot %s failed: %s", o.SnapshotID, o.Reason)
	case o.IsResumable:
		return fmt.Errorf("restore of snapshot %s failed, and the cluster keeps its previous contents: %s; the staged shards are kept for %v, "+
			"so repeat the command to continue, or free their space with `stillpoint restore cancel`", o.SnapshotID, o.Reason, stagingRetention)
	case o.State != StateComplete:
		return fmt.Errorf("restore of snapshot %s failed, and the cluster keeps its previous contents: %s", o.SnapshotID, o.Reason)
	case o.UnservedShardCount > 0:
		return fmt.Errorf("snapshot %s is restored, but %d shards have no leader yet; see `stillpoint status`", o.SnapshotID, o.UnservedShardCount)
	}
	return nil
}
