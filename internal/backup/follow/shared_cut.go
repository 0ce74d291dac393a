package follow

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

const (
	// openingTimeout is how much later than its peers a node may receive a round.
	openingTimeout = 200 * time.Millisecond
	queryTimeout   = 2 * time.Second
)

var (
	recordQueryMethod = transport.Method[recordQuery, []contents.StoredRecord]{Name: "follow.query_records"}
	grantQueryMethod  = transport.Method[grantQuery, [][]byte]{Name: "follow.query_grants"}
)

type recordQuery struct {
	contents.Query
	ManifestHash repository.Hash
}

// grantQuery asks for the ids with a grant on SourceShards whose slots belong to the sorted HomeShards of the standby.
type grantQuery struct {
	ManifestHash             repository.Hash
	SourceShards, HomeShards []base.ShardID
}

// sharedCut is a cut that all nodes read together. The transactions in flight on any node's shards refer to nearly every
// pack, so each node asks the one that reads a source shard anyway. It reads the shard itself if that node fails.
type sharedCut struct {
	cache    *cutCache
	location string
	link     repository.Link
	snapshot *contents.Snapshot
	// failedNodes has the base.NodeID of each node that is not asked again.
	failedNodes sync.Map

	grantMutex sync.Mutex
	// idsByHome has the granted ids of some shards of the standby.
	idsByHome map[base.ShardID][][]byte
}

// findReader returns the node that answers for the source shard id.
func (c *sharedCut) findReader(id base.ShardID) base.NodeID {
	current := c.cache.Member.GetTopology()
	start, _ := base.GetSlotRange(id, c.snapshot.Manifest.ShardCount)
	return current.GetLeader(base.FindShard(start, current.GetShardCount()))
}

// askReader returns the answer of node, or else that of answerLocally.
func askReader[Request, Response any](ctx context.Context, c *sharedCut, node base.NodeID, method transport.Method[Request, Response], request Request,
	answerLocally func() (Response, error),
) (Response, error) {
	if _, hasFailed := c.failedNodes.Load(node); hasFailed || node == 0 || node == c.cache.Member.GetID() {
		return answerLocally()
	}
	callContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	response, err := method.Call(callContext, c.cache.Transport, node, request)
	if err == nil || ctx.Err() != nil {
		return response, err
	}
	c.failedNodes.Store(node, true)
	return answerLocally()
}

func (c *sharedCut) queryRecords(ctx context.Context, query contents.Query) ([]contents.StoredRecord, error) {
	node := c.findReader(base.FindShard(query.Slot, c.snapshot.Manifest.ShardCount))
	return askReader(ctx, c, node, recordQueryMethod, recordQuery{query, c.link.Hash}, func() ([]contents.StoredRecord, error) { return c.snapshot.AnswerQuery(ctx, query) })
}

func (c *cutCache) answerRecordQuery(ctx context.Context, query recordQuery) ([]contents.StoredRecord, error) {
	snapshot, err := c.waitForCut(ctx, query.ManifestHash)
	if err != nil {
		return nil, err
	}
	return snapshot.AnswerQuery(ctx, query.Query)
}

// listGrantedIDs returns those of the standby's shard that has slot. One query to each node serves all shards that this one leads.
func (c *sharedCut) listGrantedIDs(ctx context.Context, slot base.Slot) ([][]byte, error) {
	current := c.cache.Member.GetTopology()
	home := base.FindShard(slot, current.GetShardCount())
	c.grantMutex.Lock()
	defer c.grantMutex.Unlock()
	if ids, isKnown := c.idsByHome[home]; isKnown {
		return ids, nil
	}
	homes := []base.ShardID{home}
	for _, replica := range c.cache.Store.ListServingReplicas() {
		homes = append(homes, replica.GetGroup().Shard())
	}
	slices.Sort(homes)
	ids, err := c.queryGrants(ctx, homes)
	if err != nil {
		return nil, err
	}
	c.idsByHome = map[base.ShardID][][]byte{}
	for _, shard := range homes {
		c.idsByHome[shard] = nil
	}
	for _, id := range ids {
		shard := base.FindShard(base.ComputeSlot(id), current.GetShardCount())
		c.idsByHome[shard] = append(c.idsByHome[shard], id)
	}
	return c.idsByHome[home], nil
}

func (c *sharedCut) queryGrants(ctx context.Context, homes []base.ShardID) (ids [][]byte, err error) {
	shardsByReader := map[base.NodeID][]base.ShardID{}
	for id := base.ShardID(1); int(id) <= c.snapshot.Manifest.ShardCount; id++ {
		node := c.findReader(id)
		shardsByReader[node] = append(shardsByReader[node], id)
	}
	var mutex sync.Mutex
	queries, ctx := errgroup.WithContext(ctx)
	for node, shards := range shardsByReader {
		queries.Go(func() error {
			query := grantQuery{ManifestHash: c.link.Hash, SourceShards: shards, HomeShards: homes}
			found, err := askReader(ctx, c, node, grantQueryMethod, query, func() ([][]byte, error) { return c.cache.selectGrantedIDs(ctx, c.snapshot, query) })
			mutex.Lock()
			defer mutex.Unlock()
			ids = append(ids, found...)
			return err
		})
	}
	err = queries.Wait()
	return ids, err
}

func (c *cutCache) answerGrantQuery(ctx context.Context, query grantQuery) ([][]byte, error) {
	snapshot, err := c.waitForCut(ctx, query.ManifestHash)
	if err != nil {
		return nil, err
	}
	return c.selectGrantedIDs(ctx, snapshot, query)
}

func (c *cutCache) selectGrantedIDs(ctx context.Context, snapshot *contents.Snapshot, query grantQuery) ([][]byte, error) {
	shardCount, selected := c.Member.GetTopology().GetShardCount(), make([][][]byte, len(query.SourceShards))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(64)
	for index, shard := range query.SourceShards {
		reads.Go(func() error {
			ids, err := snapshot.ListGrantedIDs(ctx, shard)
			selected[index] = slices.DeleteFunc(ids, func(id []byte) bool {
				_, isSelected := slices.BinarySearch(query.HomeShards, base.FindShard(base.ComputeSlot(id), shardCount))
				return !isSelected
			})
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(selected...), err
}
