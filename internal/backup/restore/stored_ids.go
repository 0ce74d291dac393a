package restore

import (
	"context"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// findUnsavedIDs sets plan.HasIDs if only transaction ids call for a safety snapshot of generation. An epoch other than 0
// asks for the state behind that fence. A shard that does not answer counts as having ids.
func (c *Coordinator) findUnsavedIDs(ctx context.Context, plan *Plan, generation base.Generation, epoch uint64) {
	current := c.term.GetTopology()
	if plan.HasKeys || plan.HasIDs || plan.UnavailableShardCount > 0 || current.RepositoryURL == "" || !current.ClusterVersion.Supports(base.FeatureRestoreChecks) {
		return
	}
	isDone := func(found *shardQueryResult) bool { return found.hasKeys || found.isEveryShardSeen() }
	found := c.queryShards(ctx, ShardQueryRequest{Action: actionFindIDs, Generation: generation, Epoch: epoch}, fenceTimeout, isDone)
	plan.HasIDs = found.hasKeys || !found.isEveryShardSeen()
}

// hasStoredIDs reports whether the local replica of group has ever stored a transaction id. With an epoch other than 0, it
// fails until the replica has applied that fence.
func (c *Core) hasStoredIDs(group base.GroupID, epoch uint64) (hasIDs bool, err error) {
	start, _ := base.GetSlotRange(group.Shard(), c.Member.GetTopology().GetShardCount())
	err = c.Storage.ViewGroup(group, func(reader storage.Reader) error {
		header, err := record.ReadHeader(reader, start)
		if err == nil && epoch != 0 && (!header.IsFenced || header.FenceEpoch != epoch) {
			return fmt.Errorf("group %s has not applied the fence of epoch %d", group, epoch)
		}
		hasIDs = header.HasStoredIDs()
		return err
	})
	return hasIDs, err
}
