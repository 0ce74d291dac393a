package cluster

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// The nodes form ringCount rings, each in a different pseudo-random order. A node keeps one long
// poll open to its successor on each ring. That spreads topology deltas and leader reports in
// O(log n) hops without the coordinator, and lets ringCount nodes detect each node's failure.
const (
	ringCount = 3
	// pollWait is how long a poll stays open without news.
	pollWait = time.Second
	// pollBurst is the number of polls that may follow each other without a pause. Beyond it,
	// changes are batched, which bounds the traffic when thousands of leaders change at once.
	pollBurst           = 16
	pollIntervalPerNode = 250 * time.Microsecond
)

// gossiper exchanges the topology and the leader reports with other nodes.
type gossiper struct {
	*localNode
	addresses *addressBook
}

var pollMethod = transport.Method[pollCursor, pollResponse]{Name: "cluster.poll"}

// pollCursor states what the caller already has.
type pollCursor struct {
	Version uint64
	// LeaderStamp is valid only for the process with this Incarnation.
	Incarnation uint64
	LeaderStamp uint32
}

type pollResponse struct {
	Incarnation uint64
	LeaderStamp uint32
	Delta       []byte `json:",omitempty"`
	Leaders     []byte `json:",omitempty"`
}

func (g *gossiper) handlePoll(ctx context.Context, _ base.NodeID, cursor pollCursor) (pollResponse, error) {
	if cursor.Incarnation != g.incarnation {
		cursor.LeaderStamp = 0
	}
	changed, current := g.Changes(), g.GetTopology()
	if current == nil {
		return pollResponse{}, ErrNotInitialized
	}
	if g.isChecking.Load() {
		return pollResponse{}, syncutil.Sleep(ctx, pollWait/4)
	}
	if current.Version <= cursor.Version && current.GetLeaderStamp() == cursor.LeaderStamp {
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(pollWait):
		}
		current = g.GetTopology()
	}
	response := pollResponse{Incarnation: g.incarnation, LeaderStamp: current.GetLeaderStamp(), Leaders: current.EncodeLeaders(cursor.LeaderStamp)}
	if current.Version > cursor.Version {
		response.Delta = current.EncodeDelta(cursor.Version)
	}
	return response, nil
}

// followRing polls this node's successor on one ring. It reports a successor that does not answer
// to the coordinator, and skips it for a while.
func (g *gossiper) followRing(ring uint64) {
	var cursor pollCursor
	var invitationTime, seedInvitationTime time.Time
	retryTimes := make(map[base.NodeID]time.Time)
	limiter := rate.NewLimiter(rate.Inf, pollBurst)
	for limiter.Wait(g.ctx) == nil {
		current := g.GetTopology()
		limiter.SetLimit(rate.Every(scaleInterval(5*time.Millisecond, pollIntervalPerNode, len(current.Nodes))))
		for id, retryTime := range retryTimes {
			if time.Now().After(retryTime) {
				delete(retryTimes, id)
			}
		}
		successor := findSuccessor(current, ring, g.GetID(), retryTimes)
		if time.Since(invitationTime) >= minInvitationInterval && !g.isClusterForming(current) {
			if skipped := listSkippedAddresses(current, ring, g.GetID(), successor); len(skipped) > 0 {
				invitationTime = time.Now()
				g.inviteServers(skipped)
			}
		}
		if ring == 0 && time.Since(seedInvitationTime) >= scaleInterval(minInvitationInterval, seedInvitationIntervalPerNode, len(current.Nodes)) {
			seedInvitationTime = time.Now()
			if seeds := g.config.listSeeds(); hasLostAllSeeds(current, seeds) {
				g.inviteServers(seeds)
			}
		}
		if successor == nil {
			_ = syncutil.Sleep(g.ctx, retryInterval)
			continue
		}
		cursor.Version = current.Version
		startTime := time.Now()
		if err := g.pollNode(successor.ID, &cursor); err != nil && g.ctx.Err() == nil {
			// A frozen node is skipped for longer, because each attempt stalls this ring.
			retryTimes[successor.ID] = time.Now().Add(retryInterval + time.Since(startTime))
			if !successor.IsDown {
				g.routines.Go(func() { g.reportSuspect(successor.ID) })
			}
		}
	}
}

func (g *gossiper) pollNode(id base.NodeID, cursor *pollCursor) error {
	ctx, cancel := context.WithTimeout(g.ctx, 2*pollWait)
	defer cancel()
	response, err := pollMethod.Call(ctx, g.transport, id, *cursor)
	if exclusion := g.checkRefusal(err); exclusion != nil {
		g.fail(exclusion)
	}
	if err == nil {
		err = g.mergeTopology(response.Delta, response.Leaders)
		if errors.Is(err, base.ErrUnknownVersion) {
			g.fail(err)
		}
	}
	if err == nil {
		cursor.Incarnation, cursor.LeaderStamp = response.Incarnation, response.LeaderStamp
	}
	return err
}

// findSuccessor returns the next node after self on ring that is not in skipped, or nil. It
// returns a node that is marked as down only if there is no other.
func findSuccessor(current *topology.Topology, ring uint64, self base.NodeID, skipped map[base.NodeID]time.Time) (successor *topology.Node) {
	var minDistance uint64
	for _, node := range current.Nodes {
		distance := computeRingDistance(ring, self, node.ID)
		if node.IsDown {
			distance |= 1 << 63
		}
		if successor != nil && distance >= minDistance {
			continue
		}
		if _, isSkipped := skipped[node.ID]; !isSkipped && node.ID != self {
			successor, minDistance = node, distance
		}
	}
	return successor
}

// computeRingDistance returns a value below 1<<63.
func computeRingDistance(ring uint64, from, to base.NodeID) uint64 {
	return (computeRingPosition(ring, to) - computeRingPosition(ring, from)) >> 1
}

// computeRingPosition hashes ring and id with the SplitMix64 finalizer.
func computeRingPosition(ring uint64, id base.NodeID) uint64 {
	value := ring<<32 | uint64(id)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// publishLeaders reports each group that this node leads while the topology names another leader.
// So the first election of a cluster causes no traffic, and a stale report corrects itself.
// A former leader also reports its successor, which the rings skip if it has just restarted.
func (g *gossiper) publishLeaders() {
	for {
		hostChanged, topologyChanged := g.host.Changes(), g.Changes()
		current, self := g.GetTopology(), g.GetID()
		var reports []topology.LeaderReport
		replicas := g.host.ListReplicas()
		for _, replica := range replicas {
			if isLeaderReportDue(current, self, replica) {
				reports = append(reports, topology.LeaderReport{Group: replica.Group, Term: replica.Term, Node: replica.Leader})
			}
		}
		g.mergeLeaders(reports)
		if !g.hasFoundLeaders.Load() {
			g.hasFoundLeaders.Store(hasAllLeaders(current, self, replicas))
		}
		select {
		case <-hostChanged:
		case <-topologyChanged:
		case <-g.ctx.Done():
			return
		}
	}
}

func isLeaderReportDue(current *topology.Topology, self base.NodeID, replica multiraft.ReplicaStatus) bool {
	if replica.Leader == 0 || !current.HasGroup(replica.Group) {
		return false
	}
	if replica.Group == base.SystemGroup {
		// Every term is published, because it makes nodes repeat their reports.
		return replica.Leader == self
	}
	return (replica.Leader == self) != (current.GetLeader(replica.Group.Shard()) == self)
}

func (g *gossiper) reportSuspect(id base.NodeID) {
	if _, term := g.GetTopology().GetCoordinator(); term == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(g.ctx, callTimeout)
	defer cancel()
	_, _ = callCoordinator(ctx, g.localNode, suspectMethod, id) // The next failed poll reports it again.
}
