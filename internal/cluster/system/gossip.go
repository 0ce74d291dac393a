package system

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// The nodes form RingCount rings, each in a different pseudo-random order. A node keeps one long
// poll open to its successor on each ring. That spreads topology deltas and leader reports in
// O(log n) hops without the coordinator, and lets RingCount nodes detect each node's failure.
const (
	RingCount = 3
	// PollWait is how long a poll stays open without news.
	PollWait = time.Second
	// pollBurst is the number of polls that may follow each other without a pause. Beyond it,
	// changes are batched, which bounds the traffic when thousands of leaders change at once.
	pollBurst           = 16
	pollIntervalPerNode = 250 * time.Microsecond
)

// Gossiper exchanges the topology and the leader reports with other nodes.
type Gossiper struct {
	*Node
	// VisitRing precedes each poll on ring. successor is nil if there is no node to poll.
	VisitRing func(current *topology.Topology, ring uint64, successor *topology.Node)
	// ReportSuspect receives a node that counts as up, and has not answered a poll.
	ReportSuspect func(base.NodeID)
	// CheckRefusal returns an error, which stops the node, if callErr shows that the cluster has excluded it.
	CheckRefusal func(callErr error) error

	hasFoundLeaders atomic.Bool
}

// Listen serves the polls of other nodes.
func (g *Gossiper) Listen() { pollMethod.Handle(g.Transport, g.handlePoll) }

// Start begins to poll, to publish leaderships and to save the topology.
func (g *Gossiper) Start() {
	for ring := range uint64(RingCount) {
		g.Routines.Go(func() { g.followRing(ring) })
	}
	g.Routines.Go(g.publishLeaders)
	g.Routines.Go(g.saveTopologyLazily)
}

// HasFoundLeaders reports whether each local replica has known a leader since Start.
func (g *Gossiper) HasFoundLeaders() bool { return g.hasFoundLeaders.Load() }

// PollNode merges the topology and all leader reports of the node id.
func (g *Gossiper) PollNode(id base.NodeID) error {
	return g.pollNode(id, &pollCursor{Version: g.GetTopology().Version})
}

// PollAddress merges the topology and all leader reports of the member at address.
func (n *Node) PollAddress(ctx context.Context, address string) error {
	response, err := pollMethod.CallAddress(ctx, n.Transport, address, pollCursor{Version: n.GetTopology().Version})
	if err != nil {
		return err
	}
	return n.MergeTopology(response.Delta, response.Leaders)
}

// HasPeerReached reports whether peer answers with a topology of version, or a later one.
func (n *Node) HasPeerReached(ctx context.Context, peer base.NodeID, version uint64) bool {
	response, _ := pollMethod.Call(ctx, n.Transport, peer, pollCursor{Version: version - 1})
	return len(response.Delta) > 0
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

func (g *Gossiper) handlePoll(ctx context.Context, from base.NodeID, cursor pollCursor) (pollResponse, error) {
	if cursor.Incarnation != g.Incarnation {
		cursor.LeaderStamp = 0
	}
	changed, current := g.Changes(), g.GetTopology()
	if current == nil {
		return pollResponse{}, ErrNotInitialized
	}
	if g.StaysOut.Load() {
		return pollResponse{}, ErrStaysOut
	}
	if g.IsChecking.Load() {
		return pollResponse{}, syncutil.Sleep(ctx, PollWait/4)
	}
	if current.Version <= cursor.Version && current.GetLeaderStamp() == cursor.LeaderStamp {
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(PollWait):
		}
		current = g.GetTopology()
	}
	if from > current.LastNodeID && g.AreShardsSuspended.Load() {
		return pollResponse{}, ErrCallerNotMember // It has joined after the state of this accepted disk, and must keep its own topology.
	}
	response := pollResponse{Incarnation: g.Incarnation, LeaderStamp: current.GetLeaderStamp(), Leaders: current.EncodeLeaders(cursor.LeaderStamp)}
	if current.Version > cursor.Version {
		response.Delta = current.EncodeDelta(cursor.Version)
	}
	return response, nil
}

// followRing polls this node's successor on one ring. It reports a successor that does not answer
// to the coordinator, and skips it for a while.
func (g *Gossiper) followRing(ring uint64) {
	var cursor pollCursor
	retryTimes := make(map[base.NodeID]time.Time)
	limiter := rate.NewLimiter(rate.Inf, pollBurst)
	for limiter.Wait(g.Context) == nil {
		current := g.GetTopology()
		limiter.SetLimit(rate.Every(ScaleInterval(5*time.Millisecond, pollIntervalPerNode, len(current.Nodes))))
		for id, retryTime := range retryTimes {
			if time.Now().After(retryTime) {
				delete(retryTimes, id)
			}
		}
		successor := findSuccessor(current, ring, g.GetID(), retryTimes)
		g.VisitRing(current, ring, successor)
		if successor == nil {
			_ = syncutil.Sleep(g.Context, RetryInterval)
			continue
		}
		cursor.Version = current.Version
		startTime := time.Now()
		if err := g.pollNode(successor.ID, &cursor); err != nil && g.Context.Err() == nil {
			// A frozen node is skipped for longer, because each attempt stalls this ring.
			retryTimes[successor.ID] = time.Now().Add(RetryInterval + time.Since(startTime))
			if !successor.IsDown {
				g.Routines.Go(func() { g.ReportSuspect(successor.ID) })
			}
		}
	}
}

func (g *Gossiper) pollNode(id base.NodeID, cursor *pollCursor) error {
	ctx, cancel := context.WithTimeout(g.Context, 2*PollWait)
	defer cancel()
	response, err := pollMethod.Call(ctx, g.Transport, id, *cursor)
	if exclusion := g.CheckRefusal(err); exclusion != nil {
		g.Fail(exclusion)
	}
	if err == nil {
		err = g.MergeTopology(response.Delta, response.Leaders)
		if errors.Is(err, base.ErrUnknownVersion) {
			g.Fail(err)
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
		distance := ComputeRingDistance(ring, self, node.ID)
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

// ComputeRingDistance returns a value below 1<<63.
func ComputeRingDistance(ring uint64, from, to base.NodeID) uint64 {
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
func (g *Gossiper) publishLeaders() {
	for {
		hostChanged, topologyChanged := g.Host.Changes(), g.Changes()
		current, self := g.GetTopology(), g.GetID()
		var reports []topology.LeaderReport
		replicas := g.Host.ListReplicas()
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
		case <-g.Context.Done():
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

// hasAllLeaders reports whether every replica that node must have exists and knows a leader.
func hasAllLeaders(current *topology.Topology, node base.NodeID, replicas []multiraft.ReplicaStatus) bool {
	if slices.ContainsFunc(replicas, func(replica multiraft.ReplicaStatus) bool { return replica.Leader == 0 }) {
		return false
	}
	return len(replicas) >= len(current.ListNodeGroups(node))
}
