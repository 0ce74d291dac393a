package restore

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// A transaction record that is staged in a checkpoint can be committed by grants on other shards, and only a scan of all
// ids would find it. So the first replica of each shard lists the ids of its grants, and the coordinator passes each id
// to the replicas of its home.

// grantExchange is one job's part of that exchange.
type grantExchange struct {
	// listedIDs is valid once listed is closed, and receivedIDs once received is.
	listed, received       chan struct{}
	listedIDs, receivedIDs [][]byte
	receiveOnce            sync.Once
}

// ExchangeGrants implements Job.
func (j *stagingJob) ExchangeGrants(request StageRequest) <-chan struct{} {
	if request.GrantedIDs == nil {
		return j.grants.listed
	}
	j.grants.receiveOnce.Do(func() {
		j.grants.receivedIDs = request.GrantedIDs.IDs
		close(j.grants.received)
	})
	return j.done
}

// getListedIDs returns nil until the job has listed them.
func (x *grantExchange) getListedIDs() *IDList {
	select {
	case <-x.listed:
		return &IDList{x.listedIDs}
	default:
		return nil
	}
}

// exchangeGrantedIDs returns the granted ids of the job's shards, once every node has listed its own.
func (j *stagingJob) exchangeGrantedIDs(ctx context.Context, snapshot *contents.Snapshot) (map[base.ShardID][][]byte, error) {
	listed := make([][][]byte, len(j.request.Shards))
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(deltaParallelism)
	for index, shard := range j.request.Shards {
		if shard.Source != 0 {
			continue
		}
		reads.Go(func() error {
			return j.retryRead(readContext, shard.ID, func() (err error) {
				if listed[index], err = snapshot.ListGrantedIDs(readContext, shard.ID); err != nil {
					return sourceError{err}
				}
				return nil
			})
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	j.addToCount(&j.waitingCount, 1)
	defer j.addToCount(&j.waitingCount, -1)
	j.grants.listedIDs = slices.Concat(listed...)
	close(j.grants.listed)
	select {
	case <-j.grants.received:
		return addIDsByHome(map[base.ShardID][][]byte{}, j.grants.receivedIDs, j.request.ShardCount), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func addIDsByHome(idsByHome map[base.ShardID][][]byte, ids [][]byte, shardCount int) map[base.ShardID][][]byte {
	for _, id := range ids {
		home := base.FindShard(base.ComputeSlot(id), shardCount)
		idsByHome[home] = append(idsByHome[home], id)
	}
	return idsByHome
}

// IDList has transaction ids, which may repeat.
type IDList struct{ IDs [][]byte }

// grantCollector is the coordinator's part of the exchange, for one placement.
type grantCollector struct {
	mutex sync.Mutex
	// idsByHome is complete once pendingNodes is empty, which closes collected.
	pendingNodes []base.NodeID
	idsByHome    map[base.ShardID][][]byte
	collected    chan struct{}
}

func newGrantCollector(nodes []base.NodeID) *grantCollector {
	return &grantCollector{pendingNodes: nodes, idsByHome: map[base.ShardID][][]byte{}, collected: make(chan struct{})}
}

// addListing ignores a node that has listed its ids before.
func (g *grantCollector) addListing(node base.NodeID, listed *IDList, shardCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.Index(g.pendingNodes, node)
	if index < 0 {
		return
	}
	addIDsByHome(g.idsByHome, listed.IDs, shardCount)
	if g.pendingNodes = slices.Delete(g.pendingNodes, index, index+1); len(g.pendingNodes) == 0 {
		close(g.collected)
	}
}

// selectIDs returns the ids whose homes are shards, or nil until every node has listed its ids.
func (g *grantCollector) selectIDs(shards []AssignedShard) *IDList {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.pendingNodes) > 0 {
		return nil
	}
	selected := &IDList{}
	for _, shard := range shards {
		selected.IDs = append(selected.IDs, g.idsByHome[shard.ID]...)
	}
	return selected
}
