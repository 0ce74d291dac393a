package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// leaderTimeout is how long a round waits while no node works on its remaining shards.
	leaderTimeout = 15 * time.Second
	resendDelay   = 50 * time.Millisecond
	// actionInspect only reports whether a shard has keys.
	actionInspect kv.StandbyAction = 0
)

var (
	errNoLeader = errors.New("a shard has no leader, or has unfinished transactions")
	// errMixedCuts and errNeedsCopy call for a new copy. Only after the second do the shards still hold a cut.
	errMixedCuts = base.NewError("standby_mixed_cuts", "a recovered shard lacks the cut that the others have")
	errNeedsCopy = base.NewError("standby_needs_copy", "the changes since the applied cut are unavailable")
	errRead      = base.NewError("standby_read", "cannot read the primary's cut")

	roundMethod = transport.Method[roundRequest, roundResponse]{Name: "follow.round"}
)

// roundRequest asks a node to act on those of Shards that it leads. kv.StandbyStore stands for all commands that store Legs.
type roundRequest struct {
	Action         kv.StandbyAction
	Generation     base.Generation
	Step, BaseStep kv.StandbyStep
	Legs           []leg `json:",omitempty"`
	Shards         []base.ShardID
}

// leg stands for the changes between two cuts. A step has one, or two if it rewinds a former primary.
type leg struct{ Before, After cutReference }

type roundResponse struct {
	FinishedShards []base.ShardID
	HasKeys        bool
	// Refusal is why a led shard is not finished.
	Refusal string `json:",omitempty"`
}

type roundReply struct {
	roundResponse
	node base.NodeID
	err  error
}

// round is one request on its way to the leaders of all shards.
type round struct {
	*coordinator
	request   roundRequest
	isPending map[base.ShardID]bool
	// callTimes has the start of each running call.
	callTimes map[base.NodeID]time.Time
	replies   chan roundReply
}

// runRound returns once request has succeeded on every shard, through any changes of leaders.
func (c *coordinator) runRound(ctx context.Context, request roundRequest) (hasKeys bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := round{coordinator: c, request: request, isPending: map[base.ShardID]bool{}, callTimes: map[base.NodeID]time.Time{}, replies: make(chan roundReply)}
	for index := range c.term.GetTopology().GetShardCount() {
		r.isPending[base.ShardID(index+1)] = true
	}
	ticker := time.NewTicker(resendDelay)
	defer ticker.Stop()
	r.startCalls(ctx)
	for activeTime, refusal := time.Now(), ""; len(r.isPending) > 0; {
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case reply := <-r.replies:
			if endsRound(reply.err) {
				return false, reply.err
			}
			delete(r.callTimes, reply.node)
			hasKeys = hasKeys || reply.HasKeys
			if reply.Refusal != "" {
				refusal = " (" + reply.Refusal + ")"
			}
			for _, shard := range reply.FinishedShards {
				delete(r.isPending, shard)
				activeTime = time.Now()
			}
		case <-ticker.C:
			if r.hasBusyNode() {
				activeTime = time.Now()
			}
			if time.Since(activeTime) > leaderTimeout || c.term.GetTopology().Generation != request.Generation {
				return false, fmt.Errorf("%w: shard %d%s", errNoLeader, slices.Min(slices.Collect(maps.Keys(r.isPending))), refusal)
			}
			r.startCalls(ctx)
		}
	}
	return hasKeys, nil
}

func (r *round) hasBusyNode() bool {
	for id, startTime := range r.callTimes {
		if node := r.term.GetTopology().GetNode(id); node != nil && !node.IsDown && time.Since(startTime) > leaderTimeout/2 {
			return true
		}
	}
	return false
}

// startCalls calls each idle node that has a replica of a pending shard.
func (r *round) startCalls(ctx context.Context) {
	current, shardsByNode := r.term.GetTopology(), map[base.NodeID][]base.ShardID{}
	for shard := range r.isPending {
		for _, replica := range current.GetShard(shard).Replicas {
			if node := replica.Node(); r.callTimes[node].IsZero() {
				shardsByNode[node] = append(shardsByNode[node], shard)
			}
		}
	}
	for node, shards := range shardsByNode {
		request := r.request
		request.Shards, r.callTimes[node] = shards, time.Now()
		go func() {
			response, err := roundMethod.Call(ctx, r.Transport, node, request)
			select {
			case r.replies <- roundReply{response, node, err}:
			case <-ctx.Done():
			}
		}()
	}
}

// runAction runs a round with a new step on the current generation.
func (c *coordinator) runAction(ctx context.Context, action kv.StandbyAction) (request roundRequest, hasKeys bool, err error) {
	request = roundRequest{Action: action, Generation: c.term.GetTopology().Generation, Step: c.allocateStep()}
	hasKeys, err = c.runRound(ctx, request)
	return request, hasKeys, err
}
