package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

type shardQueryAction uint8

const (
	// actionInspect confirms leadership with a quorum, and looks for keys.
	actionInspect shardQueryAction = iota
	actionFence
	actionUnfence
	// actionPing touches no shard.
	actionPing
	// actionListWatches needs base.FeatureExecDigests, and a shard that is fenced.
	actionListWatches shardQueryAction = 16
	// actionRepeatFence logs the fence again. It needs base.FeatureRestoreChecks.
	actionRepeatFence shardQueryAction = 17
	// actionFindIDs sets ShardQueryResponse.HasKeys for a shard that has stored a transaction id. It needs base.FeatureRestoreChecks.
	actionFindIDs shardQueryAction = 18
)

// ShardQueryRequest asks a node to act on the shards that it leads. A shard query repeats it on every node
// until the leaders' answers cover the shards, so it needs no knowledge of who leads what.
type ShardQueryRequest struct {
	Action     shardQueryAction
	Generation base.Generation
	Epoch      uint64
	// CheckpointTarget, unless nil, asks for ShardQueryResponse.CheckpointShards.
	CheckpointTarget *CheckpointTarget `json:",omitempty"`
}

// ShardQueryResponse answers a ShardQueryRequest.
type ShardQueryResponse struct {
	// Generation is that of the node's topology.
	Generation base.Generation
	// Shards lists the shards on which the action succeeded.
	Shards  []base.ShardID
	HasKeys bool
	// CheckpointShards is the result of Storage.ListCheckpointShards.
	CheckpointShards []base.ShardID `json:",omitempty"`
	// IsCheckpointLater is its other result. It needs base.FeatureLaterCheckpoints.
	IsCheckpointLater bool `json:",omitempty"`
	// UsableBytes is that of Storage.
	UsableBytes int64 `json:",omitempty"`
	// Watches answers actionListWatches.
	Watches kv.ReplacedWatches `json:",omitzero"`
}

// shardQueryResult accumulates the responses.
type shardQueryResult struct {
	hasKeys bool
	// isSeen is indexed by shard id minus 1.
	isSeen      []bool
	unseenCount int
	// isResponsive holds the outcome of the last call to each node. A node is absent until a call has
	// failed or found it in the generation.
	isResponsive map[base.NodeID]bool
	usableBytes  map[base.NodeID]int64
	nodes        []*topology.Node
	// checkpointShards has the nodes that have reported any.
	checkpointShards  map[base.NodeID][]base.ShardID
	isCheckpointLater map[base.NodeID]bool
	watches           kv.ReplacedWatches
}

func (s *shardQueryResult) isEveryShardSeen() bool { return s.unseenCount == 0 }

func (s *shardQueryResult) isEveryNodeTried() bool {
	return !slices.ContainsFunc(s.nodes, func(node *topology.Node) bool {
		_, isTried := s.isResponsive[node.ID]
		return !isTried && !node.IsDown
	})
}

func (s *shardQueryResult) listUnseenShards() (shards []base.ShardID) {
	for index, isSeen := range s.isSeen {
		if !isSeen {
			shards = append(shards, base.ShardID(index+1))
		}
	}
	return shards
}

// findUnseenShard returns an unseen shard that is not in the sorted list ignored, or 0.
func (s *shardQueryResult) findUnseenShard(ignored []base.ShardID) base.ShardID {
	for index, isSeen := range s.isSeen {
		if shard := base.ShardID(index + 1); !isSeen {
			if _, isIgnored := slices.BinarySearch(ignored, shard); !isIgnored {
				return shard
			}
		}
	}
	return 0
}

func (s *shardQueryResult) addResponse(node base.NodeID, response ShardQueryResponse) {
	if len(response.CheckpointShards) > 0 {
		s.checkpointShards[node], s.isCheckpointLater[node] = response.CheckpointShards, response.IsCheckpointLater
	}
	s.hasKeys = s.hasKeys || response.HasKeys
	unseenCount := s.unseenCount
	for _, shard := range response.Shards {
		if index := int(shard) - 1; index >= 0 && index < len(s.isSeen) && !s.isSeen[index] {
			s.isSeen[index] = true
			s.unseenCount--
		}
	}
	if s.unseenCount < unseenCount {
		s.watches.Merge(response.Watches)
	}
}

// queryShards calls all nodes repeatedly until isDone returns true or timeout has passed. A fence gets
// that time again whenever it has reached further shards.
func (c *Coordinator) queryShards(ctx context.Context, request ShardQueryRequest, timeout time.Duration, isDone func(*shardQueryResult) bool) *shardQueryResult {
	shardCount := c.term.GetTopology().GetShardCount()
	found := &shardQueryResult{isSeen: make([]bool, shardCount), unseenCount: shardCount, isResponsive: map[base.NodeID]bool{}, usableBytes: map[base.NodeID]int64{}}
	found.checkpointShards, found.isCheckpointLater = map[base.NodeID][]base.ShardID{}, map[base.NodeID]bool{}
	for {
		unseenCount := found.unseenCount
		c.continueQuery(ctx, request, timeout, found, isDone)
		if request.Action != actionFence && request.Action != actionRepeatFence || found.unseenCount == unseenCount || isDone(found) {
			return found
		}
	}
}

// continueQuery adds responses to found until isDone returns true or timeout has passed.
func (c *Coordinator) continueQuery(ctx context.Context, request ShardQueryRequest, timeout time.Duration, found *shardQueryResult, isDone func(*shardQueryResult) bool) {
	ctx, finish := c.WithTimeout(ctx, timeout)
	defer finish()
	var mutex sync.Mutex
	var lastNodeID base.NodeID
	responseTimeout := callTimeout
	if request.Action == actionRepeatFence {
		responseTimeout = timeout // A second call would wait for an entry of its own.
	}
	queryNode := func(ctx context.Context, node *topology.Node) error {
		for delay := 10 * time.Millisecond; ctx.Err() == nil; delay = min(delay*3/2, 2*retryDelay) {
			if c.term.GetTopology().LastNodeID != lastNodeID {
				return errors.New("a node has joined")
			}
			callContext, cancel := c.WithTimeout(ctx, responseTimeout)
			response, err := c.Peers.ShardQuery(callContext, node.ID, request)
			cancel()
			mutex.Lock()
			if ctx.Err() == nil {
				if err != nil || response.Generation >= request.Generation {
					found.isResponsive[node.ID], found.usableBytes[node.ID] = err == nil, response.UsableBytes
				}
				found.addResponse(node.ID, response)
				if isDone(found) {
					finish()
				}
			}
			mutex.Unlock()
			sleep(ctx, c, delay)
		}
		return nil
	}
	// A node that joins can lead shards before the shard query ends, so the calls start again with it.
	for ctx.Err() == nil {
		current := c.term.GetTopology()
		found.nodes, lastNodeID = current.Nodes, current.LastNodeID
		_ = runForEach(ctx, c, current.Nodes, queryNode)
	}
}

// HandleShardQuery applies the action of request to each shard that this node leads.
func (c *Core) HandleShardQuery(ctx context.Context, request ShardQueryRequest) (ShardQueryResponse, error) {
	response := ShardQueryResponse{Generation: c.Member.GetTopology().Generation}
	if c.Member.GetTopology().ClusterVersion.Supports(base.FeatureRestoreSpace) {
		response.UsableBytes = c.Storage.GetUsableBytes()
	}
	if request.Action == actionPing {
		return response, nil
	}
	if request.CheckpointTarget != nil {
		shards, isLater := c.Storage.ListCheckpointShards(*request.CheckpointTarget)
		response.CheckpointShards, response.IsCheckpointLater = shards, isLater && c.Member.GetTopology().ClusterVersion.Supports(base.FeatureLaterCheckpoints)
	}
	var mutex sync.Mutex
	err := runForEach(ctx, c, c.listLedShards(request.Generation), func(ctx context.Context, replica multiraft.ReplicaStatus) error {
		hasKeys, err := c.applyAction(ctx, request, replica)
		var watches kv.ReplacedWatches
		if request.Action == actionListWatches {
			watches, err = c.readWatches(replica.Group, request.Epoch)
		}
		if err != nil {
			c.Logger.Debug("restore query skips a shard", "group", replica.Group.String(), "error", err)
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		response.Shards, response.HasKeys = append(response.Shards, replica.Group.Shard()), response.HasKeys || hasKeys
		response.Watches.Merge(watches)
		return nil
	})
	return response, err
}

func (c *Core) listLedShards(generation base.Generation) []multiraft.ReplicaStatus {
	return slices.DeleteFunc(c.Host.ListReplicas(), func(replica multiraft.ReplicaStatus) bool {
		return !replica.IsServing || replica.Group == base.SystemGroup || replica.Group.Generation() != generation
	})
}

func (c *Core) applyAction(ctx context.Context, request ShardQueryRequest, replica multiraft.ReplicaStatus) (hasKeys bool, err error) {
	switch request.Action {
	case actionFence:
		return c.fenceShard(replica.Group, request.Epoch)
	case actionUnfence:
		return false, c.unfenceShard(replica.Group, request.Epoch)
	case actionRepeatFence:
		return false, c.repeatFence(ctx, replica, request.Epoch)
	case actionFindIDs:
		return c.hasStoredIDs(replica.Group, request.Epoch)
	case actionListWatches:
		return false, nil
	case actionInspect, actionPing:
	}
	hasKeys, err = c.findKey(replica.Group)
	if err != nil {
		return false, err
	}
	return hasKeys, c.Host.ConfirmTerm(replica.Group, replica.Term)
}

func (c *Core) fenceShard(group base.GroupID, epoch uint64) (hasKeys bool, err error) {
	if err := fault.Inject("restore.member.fence"); err != nil {
		return false, err
	}
	// The readers of a salvage copy take a fenced shard to have all its votes and records.
	if c.Member.GetTopology().IsRedoPending(group) {
		return false, kv.ErrRedoPending
	}
	// On slow disks each command times out before it is applied, so no repetition would have a result.
	if isFenced, hasKeys, err := c.readFence(group, epoch); isFenced && err == nil {
		return hasKeys, nil
	}
	result, err := c.Store.Execute(group, kv.EncodeFenceCommand(epoch))
	if err == nil && result.Status != kv.StatusDone {
		err = fmt.Errorf("fence %s: epoch %d has been superseded", group, epoch)
	}
	return result.Number != 0, err
}

// repeatFence returns nil once leader has committed an entry that it has appended during the call. On slow disks the
// command times out before that.
func (c *Core) repeatFence(ctx context.Context, leader multiraft.ReplicaStatus, epoch uint64) error {
	group := leader.Group
	isLeading := func() bool {
		return slices.ContainsFunc(c.listLedShards(group.Generation()), func(replica multiraft.ReplicaStatus) bool {
			return replica.Group == group && replica.Term == leader.Term
		})
	}
	lastIndex, deadline := c.Host.GetLastIndex(group), c.GetElapsed()+fenceTimeout
	_, err := c.Store.Execute(group, kv.EncodeFenceCommand(epoch))
	for ; err != nil && ctx.Err() == nil && c.GetElapsed() < deadline && isLeading() && c.Host.GetLastIndex(group) > lastIndex; sleep(ctx, c, retryDelay) {
		if appliedIndex, readErr := c.Storage.GetAppliedIndex(group); readErr == nil && appliedIndex > lastIndex && isLeading() {
			return nil
		}
	}
	return err
}

func (c *Core) readFence(group base.GroupID, epoch uint64) (isFenced, hasKeys bool, err error) {
	start, end := base.GetSlotRange(group.Shard(), c.Member.GetTopology().GetShardCount())
	err = c.Storage.ViewGroup(group, func(reader storage.Reader) (err error) {
		isFenced, hasKeys, err = kv.ReadFence(reader, start, end, epoch)
		return err
	})
	return isFenced, hasKeys, err
}

func (c *Core) unfenceShard(group base.GroupID, epoch uint64) error {
	_, err := c.Store.Execute(group, kv.EncodeUnfenceCommand(epoch))
	return err
}

// findKey reports whether the local replica of group has a key that has not expired. It only
// refuses a restore early; the fence gives the binding answer.
func (c *Core) findKey(group base.GroupID) (isFound bool, err error) {
	start, end := base.GetSlotRange(group.Shard(), c.Member.GetTopology().GetShardCount())
	nowMillis := c.GetWallTime().UnixMilli()
	_, err = c.Store.View(group, func(reader storage.Reader) error {
		_, err := kv.ScanRecords(reader, kv.RecordRange{Kind: record.KindValue, StartSlot: start, EndSlot: end}, func(_, data []byte) (bool, error) {
			value, err := record.DecodeValue(data)
			isFound = !value.IsExpired(nowMillis)
			return !isFound, err
		})
		return err
	})
	return isFound, err
}

// unfenceShards unfences the led shards for which unfencedEpochs does not have epoch yet.
func (c *Core) unfenceShards(ctx context.Context, current *topology.Topology, epoch uint64, unfencedEpochs map[base.GroupID]uint64) error {
	replicas := slices.DeleteFunc(c.listLedShards(current.Generation), func(replica multiraft.ReplicaStatus) bool {
		return unfencedEpochs[replica.Group] == epoch
	})
	var mutex sync.Mutex
	return runForEach(ctx, c, replicas, func(_ context.Context, replica multiraft.ReplicaStatus) error {
		if err := c.unfenceShard(replica.Group, epoch); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		unfencedEpochs[replica.Group] = epoch
		return nil
	})
}
