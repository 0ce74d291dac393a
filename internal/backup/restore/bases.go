package restore

import (
	"context"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// minUploadedBytes is the staged size of a node from which it uploads bases during staging. The first cut exports less in time.
const minUploadedBytes = 64 << 20

// announceStaging lets the cuts after operation build on its source, or on the uploads of uploadBases.
func (c *Coordinator) announceStaging(ctx context.Context, operation Operation) error {
	if operation.Request.DryRun {
		return nil
	}
	return c.Snapshots.SetStagedRestore(ctx, snapshot.StagedRestore{
		Source: repository.Link{ID: operation.SnapshotID, Hash: operation.ManifestHash}, Repository: operation.Repository,
		Generation: operation.Generation, IsEncrypted: len(operation.Recipients) > 0, IsUnpaced: !operation.HasKeys,
	})
}

// uploadBases has node upload the shards that it has read so far, unless later cuts inherit them. It reports whether
// nothing is left to wait for. A failure of the uploads only delays the first cut.
func (c *Coordinator) uploadBases(ctx context.Context, operation Operation, node base.NodeID, staged StageResponse) (isDone bool) {
	if operation.Request.DryRun || staged.ByteCount < minUploadedBytes {
		return true
	}
	err := c.adoptRecipientsEarly(ctx, operation.Plan)
	if err == nil {
		isDone, err = c.Snapshots.UploadStagedShards(ctx, operation.Generation, node, staged.FinishedShards)
	}
	return isDone || err != nil
}

func (c *Coordinator) waitForBases(ctx context.Context, operation Operation, node base.NodeID, staged StageResponse) error {
	for ctx.Err() == nil && !c.uploadBases(ctx, operation, node, staged) {
		sleep(ctx, c, retryDelay/4)
	}
	return ctx.Err()
}

func (j *stagingJob) addFinishedShard(id base.ShardID) {
	if !j.service.Member.GetTopology().ClusterVersion.Supports(base.FeatureRestoredBases) {
		return
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.finishedShards = append(j.finishedShards, id)
}
