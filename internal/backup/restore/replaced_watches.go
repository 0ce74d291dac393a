package restore

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

// ReplacedWatchesKey holds the result of kv.AppendReplacedWatches. It changes together with the generation.
const ReplacedWatchesKey = system.SharedPrefix + "replaced-watches"

// collectReplacedWatches returns the document under ReplacedWatchesKey for the switch of operation, or nil. Clients
// resend an EXEC to the new shards, which must know the watches of the fenced ones.
func (c *Coordinator) collectReplacedWatches(ctx context.Context, operation Operation, planned storedPlacement) ([]byte, error) {
	current := c.term.GetTopology()
	if !current.ClusterVersion.Supports(base.FeatureExecDigests) {
		return nil, nil
	}
	request := ShardQueryRequest{Generation: planned.ReplacedGeneration, Epoch: operation.ID, Action: actionListWatches}
	found := c.queryShards(ctx, request, fenceTimeout, func(found *shardQueryResult) bool { return found.findUnseenShard(planned.UnavailableShards) == 0 })
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	for _, shard := range found.listUnseenShards() {
		found.watches.AddUnreadShard(base.GetSlotRange(shard, current.GetShardCount()))
	}
	earliest, latest := c.getTimeBounds()
	return kv.AppendReplacedWatches(current.Documents[ReplacedWatchesKey], found.watches, earliest, latest)
}

// expireReplacedWatches deletes the document under ReplacedWatchesKey once it has no effect, unless ctx ends first.
func (c *Coordinator) expireReplacedWatches(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep(ctx, c, time.Minute) {
		earliest, latest := c.getTimeBounds()
		remaining, err := kv.AppendReplacedWatches(c.term.GetTopology().Documents[ReplacedWatchesKey], kv.ReplacedWatches{}, earliest, latest)
		if err != nil {
			return err
		}
		if remaining == nil {
			return c.term.Update(system.Update{Deletes: []string{ReplacedWatchesKey}})
		}
	}
	return nil
}

// putReplacedWatches replaces the document under ReplacedWatchesKey, or deletes it if document is nil.
func (s *stateChange) putReplacedWatches(document []byte, exists bool) {
	if document != nil {
		s.update.Puts = append(s.update.Puts, system.Put{Key: ReplacedWatchesKey, Value: document})
	} else if exists {
		s.update.Deletes = append(s.update.Deletes, ReplacedWatchesKey)
	}
}

func (c *Core) readWatches(group base.GroupID, epoch uint64) (watches kv.ReplacedWatches, err error) {
	start, end := base.GetSlotRange(group.Shard(), c.Member.GetTopology().GetShardCount())
	err = c.Storage.ViewGroup(group, func(reader storage.Reader) (err error) {
		watches, err = kv.ReadReplacedWatches(reader, start, end, epoch)
		return err
	})
	return watches, err
}
