package frontend

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// errNoLeader makes waitForRoute wait. It never reaches a client.
var errNoLeader = errors.New("no leader is known")

// router decides which node serves a slot.
type router struct {
	membership Membership
	// self and leadership may be used once isAttached is set.
	self       base.NodeID
	leadership Leadership
	isAttached atomic.Bool
	coverage   scanCoverage

	mutex   sync.Mutex
	slotMap *slotMap
}

// getTopology returns an error reply until this node can serve.
func (r *router) getTopology() (*topology.Topology, error) {
	switch isAttached, current := r.isAttached.Load(), r.membership.GetTopology(); {
	case current == nil:
		return nil, errNoCluster
	case !isAttached:
		return nil, errStarting
	case current.AwaitsInitialRestore():
		return nil, errNoRestore
	default:
		if err := r.membership.CheckServing(); err != nil {
			return nil, newReplyError("CLUSTERDOWN Not applied: %v", err)
		}
		return current, nil
	}
}

// findLeader returns the leader of shard, which can be this node before it serves, or 0. A local
// replica learns of a failover first, so the topology is used only for the other shards.
func (r *router) findLeader(current *topology.Topology, shard base.ShardID) base.NodeID {
	if leader := r.leadership.GetLeader(current.GetGroupID(shard)); current.GetNode(leader) != nil && current.GetNode(leader).ClientAddress != "" {
		return leader
	}
	leader := current.GetLeader(shard)
	if !current.CanRouteTo(leader) || current.GetShard(shard).HasTarget(r.membership.GetID()) && !r.leadership.IsPeerUp(leader) {
		return 0
	}
	return leader
}

// findServingLeader returns this node if it serves shard, another node that is known to lead it, or 0.
func (r *router) findServingLeader(current *topology.Topology, shard base.ShardID) base.NodeID {
	if _, isServing := r.leadership.GetServingTerm(current.GetGroupID(shard)); isServing {
		return r.self
	}
	leader := current.GetNode(r.findLeader(current, shard))
	// A replaced node can have the address of this one, and a redirect to it would loop.
	if self := current.GetNode(r.self); leader == nil || self != nil && leader.ClientAddress == self.ClientAddress {
		return 0
	}
	return leader.ID
}

// findRoute returns the group of slot if this node serves it, and otherwise the error reply or
// errNoLeader.
func (r *router) findRoute(slot base.Slot) (base.GroupID, error) {
	current, err := r.getTopology()
	if err != nil {
		return 0, err
	}
	shard := base.FindShard(slot, current.GetShardCount())
	if current.GetShard(shard).IsFenced {
		return 0, kv.ErrLoading
	}
	switch leader := r.findServingLeader(current, shard); leader {
	case r.self:
		return current.GetGroupID(shard), nil
	case 0:
		return 0, errNoLeader
	default:
		return 0, &redirectError{slot: slot, leader: current.GetNode(leader)}
	}
}

// redirectError is the reply MOVED.
type redirectError struct {
	slot   base.Slot
	leader *topology.Node
}

func (e *redirectError) Error() string { return e.Unwrap().Error() }

func (e *redirectError) Unwrap() error {
	return newReplyError("MOVED %d %s", e.slot, formatClientAddress(e.leader))
}

// waitForRoute is findRoute, but waits for an election until ProposeTimeout after arrivalTime.
// Several clients do not retry TRYAGAIN, and a redirect to a guessed leader uses up their attempts.
func (r *router) waitForRoute(slot base.Slot, arrivalTime time.Time) (base.GroupID, error) {
	timer := time.NewTimer(multiraft.ProposeTimeout - time.Since(arrivalTime))
	defer timer.Stop()
	for {
		leadershipChanges, membershipChanges := r.leadership.Changes(), r.membership.Changes()
		if group, err := r.findRoute(slot); !errors.Is(err, errNoLeader) {
			return group, err
		}
		select {
		case <-leadershipChanges:
		case <-membershipChanges:
		case <-timer.C:
			return 0, r.newNoLeaderError(r.membership.GetTopology(), slot)
		}
	}
}

func (r *router) newNoLeaderError(current *topology.Topology, slot base.Slot) error {
	shard := base.FindShard(slot, current.GetShardCount())
	if err := r.checkMajority(current, shard); err != nil {
		return err
	}
	return newReplyError("TRYAGAIN Not applied: shard %d has no leader", shard)
}

// checkMajority returns CLUSTERDOWN unless a majority of the replicas of shard is up. A node that is
// cut off receives no new topology, so one with a replica also requires that it reaches them.
func (r *router) checkMajority(current *topology.Topology, shard base.ShardID) error {
	placement, upCount := current.GetShard(shard), 0
	for _, replica := range placement.Replicas {
		if current.IsUp(replica.Node()) && (!placement.HasTarget(r.self) || r.leadership.IsPeerUp(replica.Node())) {
			upCount++
		}
	}
	if 2*upCount <= len(placement.Replicas) {
		return newReplyError("CLUSTERDOWN Shard %d has %d of %d replicas up, which is not a majority", shard, upCount, len(placement.Replicas))
	}
	return nil
}

// isCutOff reports whether this node has replicas, reaches the leader or a majority of none of them,
// and has a topology that does not show why. Its slot map would keep clients from the other nodes.
func (r *router) isCutOff(current *topology.Topology) bool {
	isTopologyOutdated := false
	for shard, placement := range current.Shards {
		if !placement.HasTarget(r.self) {
			continue
		}
		if r.leadership.GetLeader(current.GetGroupID(shard)) != 0 || r.checkMajority(current, shard) == nil {
			return false
		}
		isTopologyOutdated = isTopologyOutdated || slices.ContainsFunc(placement.ListNodes(), func(node base.NodeID) bool {
			return current.IsUp(node) && !r.leadership.IsPeerUp(node)
		})
	}
	return isTopologyOutdated
}

// route returns the local group that serves slot, or the error reply.
func (c *connection) route(slot base.Slot) (base.GroupID, error) {
	group, err := c.server.router.findRoute(slot)
	if err != nil && errors.Is(err, errNoLeader) {
		c.submitBatch()
		return c.server.router.waitForRoute(slot, c.arrivalTime)
	}
	return group, err
}
