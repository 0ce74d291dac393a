package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	// nodeTimeout is how long a staging node may be unreachable. It allows for a restart.
	nodeTimeout = 15 * time.Second
	// stallTimeout is how long a staging node may make no progress, as with a hung repository.
	stallTimeout = 2 * time.Minute
)

// permanentError is a failure of staging that a repetition would meet again.
type permanentError struct{ error }

// stagingDelays is how much of its timeouts a staging node has used. It is stored, so that they do not
// start again with each coordinator.
type stagingDelays struct {
	Counts  StagingCounts `json:"counts"`
	Silence time.Duration `json:"silence"`
	Stall   time.Duration `json:"stall"`
}

func formatDelaysKey(node base.NodeID) string { return fmt.Sprint("restore/delays/", node) }

func listDelaysKeys(layout topology.Layout) (keys []string) {
	for _, node := range slices.Sorted(maps.Keys(listShardsByNode(layout))) {
		keys = append(keys, formatDelaysKey(node))
	}
	return keys
}

// listShardsByNode inverts layout. The first node of a shard is the source of the others.
func listShardsByNode(layout topology.Layout) map[base.NodeID][]AssignedShard {
	shardsByNode := map[base.NodeID][]AssignedShard{}
	for index, nodes := range layout.Shards {
		shard := AssignedShard{ID: base.ShardID(index + 1)}
		for _, node := range nodes {
			shardsByNode[node] = append(shardsByNode[node], shard)
			shard.Source = nodes[0]
		}
	}
	return shardsByNode
}

// stageShards returns once every node of planned has durably staged all of its shards. A node that
// missed one could not be told apart from a node that is still writing it after the switch.
func (c *Coordinator) stageShards(ctx context.Context, operation Operation, planned storedPlacement) (Progress, error) {
	layout := planned.Layout
	verifiesCheckpoint := operation.UsesCheckpoints && operation.ReplicaCount < minRepairableReplicaCount &&
		c.term.GetTopology().ClusterVersion.Supports(base.FeatureRestoreChecks)
	var mutex sync.Mutex
	var slotCount int64
	var progress Progress
	shardsByNode, responses := listShardsByNode(layout), map[base.NodeID]StageResponse{}
	grants := newGrantCollector(slices.Collect(maps.Keys(shardsByNode)))
	nodes := slices.Sorted(maps.Keys(shardsByNode))
	err := runForEach(ctx, c, nodes, func(ctx context.Context, node base.NodeID) error {
		request := StageRequest{
			OperationID: operation.ID, Generation: operation.Generation, Repository: operation.Repository, IsPaced: operation.HasKeys,
			SnapshotID: operation.SnapshotID, ManifestHash: operation.ManifestHash, ShardCount: operation.ShardCount, Shards: shardsByNode[node], Revision: planned.Revision,
			TransactionChecksum: operation.TransactionChecksum, UsesCheckpoints: operation.UsesCheckpoints, StatementHash: planned.StatementHash,
			VerifiesCheckpoint: verifiesCheckpoint, CacheNodes: c.selectCacheNodes(operation, nodes),
		}
		var staged StageResponse
		err := c.followStaging(ctx, node, request, grants, func(response StageResponse) {
			if paths := response.DamagedPaths; !slices.Equal(paths, staged.DamagedPaths) {
				c.Snapshots.ReportReadFailure(ctx, fmt.Errorf("node %d has found damage in %v", node, paths))
			}
			staged = response
			c.uploadBases(ctx, operation, node, staged)
			mutex.Lock()
			defer mutex.Unlock()
			last := responses[node]
			slotCount += response.SlotCount - last.SlotCount
			progress.StagedBytes += response.ByteCount - last.ByteCount
			progress.KeyCount += response.KeyCount - last.KeyCount
			progress.UncountedShardCount += response.UncountedShardCount - last.UncountedShardCount
			progress.RepositoryReadBytes += response.ReadBytes - last.ReadBytes
			progress.CheckpointReplicaCount += response.ClonedCount - last.ClonedCount
			progress.StagedPercent = int(100 * slotCount / int64(base.SlotCount*operation.ReplicaCount))
			responses[node] = response
			c.setProgress(operation.ID, progress)
		})
		if err != nil {
			return err
		}
		return c.waitForBases(ctx, operation, node, staged)
	})
	if err == nil && operation.Request.DryRun {
		err = checkSpace(layout, responses)
	}
	return progress, err
}

// checkSpace compares the sizes that a dry run has measured with the space of each node.
func checkSpace(layout topology.Layout, responses map[base.NodeID]StageResponse) error {
	requiredBytes := map[base.NodeID]int64{}
	for index, nodes := range layout.Shards {
		for _, node := range nodes {
			requiredBytes[node] += responses[nodes[0]].DiskBytes[base.ShardID(index+1)]
		}
	}
	for _, node := range slices.Sorted(maps.Keys(requiredBytes)) {
		if usableBytes := responses[node].UsableBytes; requiredBytes[node] > usableBytes {
			return fmt.Errorf("node %d lacks disk space: it needs about %s beside its current contents, and can use %s",
				node, humanize.IBytes(uint64(requiredBytes[node])), humanize.IBytes(uint64(usableBytes)))
		}
	}
	return nil
}

func (c *Coordinator) followStaging(ctx context.Context, node base.NodeID, request StageRequest, grants *grantCollector, onProgress func(StageResponse)) error {
	var stored stagingDelays
	document, isFound, err := c.term.Get(formatDelaysKey(node))
	if isFound && err == nil {
		err = json.Unmarshal(document.Value, &stored)
	}
	for delays, checkTime := stored, c.GetElapsed(); err == nil && ctx.Err() == nil; {
		if listed := c.term.GetTopology().GetNode(node); listed == nil || listed.IsDown && listed.Mode.IsLeaving() {
			return lostNodeError{fmt.Errorf("node %d has left the cluster or lost its disk", node), node}
		}
		response, callErr := c.pollStaging(ctx, node, request, grants)
		// A longer gap means that this node was frozen.
		elapsed := min(c.GetElapsed()-checkTime, callTimeout+retryDelay)
		checkTime, delays.Silence, delays.Stall = c.GetElapsed(), delays.Silence+elapsed, delays.Stall+elapsed
		if callErr == nil {
			onProgress(response)
			if response.StagingCounts != delays.Counts || response.IsWaiting {
				delays.Stall = 0
			}
			delays.Counts, delays.Silence = response.StagingCounts, 0
		}
		switch {
		case delays.Silence > nodeTimeout:
			return lostNodeError{fmt.Errorf("node %d did not respond for %v: %w", node, nodeTimeout, callErr), node}
		case callErr != nil:
			sleep(ctx, c, retryDelay)
		case response.IsFailurePermanent:
			return permanentError{fmt.Errorf("node %d: %s", node, response.Failure)}
		case response.Failure != "":
			return fmt.Errorf("node %d: %s", node, response.Failure)
		case response.IsDone:
			return nil
		case delays.Stall > stallTimeout:
			return fmt.Errorf("node %d staged nothing for %v; check its disk and its access to repository %s", node, stallTimeout, request.Repository)
		}
		if ctx.Err() == nil && max((delays.Silence-stored.Silence).Abs(), (delays.Stall-stored.Stall).Abs()/2) >= time.Second {
			stored = delays
			err = c.storeDelays(request.OperationID, node, delays)
		}
	}
	return cmp.Or(err, ctx.Err())
}

// pollStaging calls node once. If node then waits for the granted ids of others, so does this call, for a short time.
func (c *Coordinator) pollStaging(ctx context.Context, node base.NodeID, request StageRequest, grants *grantCollector) (StageResponse, error) {
	ctx, cancel := c.WithTimeout(ctx, callTimeout)
	defer cancel()
	request.GrantedIDs = grants.selectIDs(request.Shards)
	response, err := c.Peers.Stage(ctx, node, request)
	if err == nil && response.GrantedIDs != nil && request.GrantedIDs == nil {
		grants.addListing(node, response.GrantedIDs, request.ShardCount)
		waitAtMost(ctx, c, waitDuration, grants.collected)
	}
	return response, err
}

func (c *Coordinator) storeDelays(operationID uint64, node base.NodeID, delays stagingDelays) error {
	return c.updateState(func(change *stateChange) error {
		if running := change.getRunning(); running == nil || running.ID != operationID {
			return errSuperseded
		}
		change.update.Puts = []system.Put{encodeDocument(formatDelaysKey(node), delays)}
		return nil
	})
}
