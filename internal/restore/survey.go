package restore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/fault"
	"github.com/lirawell/stillpoint/internal/kv"
	"github.com/lirawell/stillpoint/internal/multiraft"
	"github.com/lirawell/stillpoint/internal/record"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/syncutil"
	"github.com/lirawell/stillpoint/internal/topology"
	"github.com/lirawell/stillpoint/internal/transport"
)

// A survey asks every node to act on the shards that it leads, and repeats that until the leaders'
// answers cover the shards. It therefore needs no knowledge of who leads what.
var surveyMethod = transport.Method[surveyRequest, surveyResponse]{Name: "restore.survey"}

type surveyAction uint8

const (
	// actionInspect confirms leadership with a quorum, and looks for keys.
	actionInspect surveyAction = iota
	actionFence
	actionUnfence
	// actionPing touches no shard.
	actionPing
)

type surveyRequest struct {
	Action     surveyAction
	Generation base.Generation
	Epoch      uint64
}

type surveyResponse struct {
	// Generation is that of the node's topology.
	Generation base.Generation
	// Shards lists the shards on which the action succeeded.
	Shards  []base.ShardID
	HasKeys bool
}

// survey accumulates the responses.
type survey struct {
	hasKeys bool
	// isSeen is indexed by shard id minus 1.
	isSeen      []bool
	unseenCount int
	// isResponsive holds the outcome of the last call to each node. A node that is marked as down
	// starts as false, and any other is absent until a call has failed or found it in the generation.
	isResponsive map[base.NodeID]bool
	nodeCount    int
}

func (s *survey) isEveryShardSeen() bool { return s.unseenCount == 0 }
func (s *survey) isEveryNodeTried() bool { return len(s.isResponsive) == s.nodeCount }

func (s *survey) listUnseenShards() (shards []base.ShardID) {
	for index, isSeen := range s.isSeen {
		if !isSeen {
			shards = append(shards, base.ShardID(index+1))
		}
	}
	return shards
}

// findUnseenShard returns an unseen shard that is not in the sorted list ignored, or 0.
func (s *survey) findUnseenShard(ignored []base.ShardID) base.ShardID {
	for index, isSeen := range s.isSeen {
		if shard := base.ShardID(index + 1); !isSeen {
			if _, isIgnored := slices.BinarySearch(ignored, shard); !isIgnored {
				return shard
			}
		}
	}
	return 0
}

func (s *survey) addResponse(response surveyResponse) {
	s.hasKeys = s.hasKeys || response.HasKeys
	for _, shard := range response.Shards {
		if index := int(shard) - 1; index >= 0 && index < len(s.isSeen) && !s.isSeen[index] {
			s.isSeen[index] = true
			s.unseenCount--
		}
	}
}

// surveyShards calls all nodes repeatedly until isDone returns true or timeout has passed.
func (t *coordinatorTerm) surveyShards(ctx context.Context, request surveyRequest, timeout time.Duration, isDone func(*survey) bool) *survey {
	ctx, finish := context.WithTimeout(ctx, timeout)
	defer finish()
	current := t.coordinator.GetTopology()
	found := &survey{
		isSeen: make([]bool, current.GetShardCount()), unseenCount: current.GetShardCount(),
		isResponsive: map[base.NodeID]bool{}, nodeCount: len(current.Nodes),
	}
	for _, node := range current.Nodes {
		if node.IsDown {
			found.isResponsive[node.ID] = false
		}
	}
	var mutex sync.Mutex
	var callers sync.WaitGroup
	for _, node := range current.Nodes {
		callers.Go(func() {
			for delay := 10 * time.Millisecond; ctx.Err() == nil; delay = min(delay*3/2, 2*retryDelay) {
				callContext, cancel := context.WithTimeout(ctx, callTimeout)
				response, err := surveyMethod.Call(callContext, t.Transport, node.ID, request)
				cancel()
				mutex.Lock()
				if ctx.Err() == nil {
					if err != nil || response.Generation >= request.Generation {
						found.isResponsive[node.ID] = err == nil
					}
					if found.addResponse(response); isDone(found) {
						finish()
					}
				}
				mutex.Unlock()
				_ = syncutil.Sleep(ctx, delay)
			}
		})
	}
	callers.Wait()
	return found
}

func (s *Service) handleSurvey(_ context.Context, from base.NodeID, request surveyRequest) (surveyResponse, error) {
	if from == 0 {
		return surveyResponse{}, errNotMember
	}
	response := surveyResponse{Generation: s.Member.GetTopology().Generation}
	if request.Action == actionPing {
		return response, nil
	}
	var mutex sync.Mutex
	var shards sync.WaitGroup
	for _, replica := range s.listLedShards(request.Generation) {
		shards.Go(func() {
			hasKeys, err := s.applyAction(request, replica)
			if err != nil {
				s.Logger.Debug("restore survey skips a shard", "group", replica.Group.String(), "error", err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			response.Shards, response.HasKeys = append(response.Shards, replica.Group.Shard()), response.HasKeys || hasKeys
		})
	}
	shards.Wait()
	return response, nil
}

func (s *Service) listLedShards(generation base.Generation) []multiraft.ReplicaStatus {
	return slices.DeleteFunc(s.Host.ListReplicas(), func(replica multiraft.ReplicaStatus) bool {
		return !replica.IsServing || replica.Group == base.SystemGroup || replica.Group.Generation() != generation
	})
}

func (s *Service) applyAction(request surveyRequest, replica multiraft.ReplicaStatus) (hasKeys bool, err error) {
	switch request.Action {
	case actionFence:
		if err := fault.Inject("restore.member.fence"); err != nil {
			return false, err
		}
		return s.Store.Fence(replica.Group, request.Epoch)
	case actionUnfence:
		return false, s.Store.Unfence(replica.Group, request.Epoch)
	case actionInspect, actionPing:
	}
	if hasKeys, err = s.findKey(replica.Group); err != nil {
		return false, err
	}
	return hasKeys, s.Host.ConfirmTerm(replica.Group, replica.Term)
}

// findKey reports whether the local replica of group has a key that has not expired. It only
// refuses a restore early; the fence gives the binding answer.
func (s *Service) findKey(group base.GroupID) (isFound bool, err error) {
	start, end := base.GetSlotRange(group.Shard(), s.Member.GetTopology().GetShardCount())
	nowMillis := fault.Now().UnixMilli()
	_, err = s.Store.View(group, func(reader storage.Reader) error {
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
func (s *Service) unfenceShards(current *topology.Topology, epoch uint64, unfencedEpochs map[base.GroupID]uint64) error {
	replicas := slices.DeleteFunc(s.listLedShards(current.Generation), func(replica multiraft.ReplicaStatus) bool {
		return unfencedEpochs[replica.Group] == epoch
	})
	failures := make([]error, len(replicas))
	var shards sync.WaitGroup
	for index, replica := range replicas {
		shards.Go(func() { failures[index] = s.Store.Unfence(replica.Group, epoch) })
	}
	shards.Wait()
	for index, replica := range replicas {
		if failures[index] == nil {
			unfencedEpochs[replica.Group] = epoch
		}
	}
	return errors.Join(failures...)
}
