package cluster

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// computeReportInterval paces each node's reports, so that the coordinator gets at most 2,000 a second.
func computeReportInterval(current *topology.Topology) time.Duration {
	return scaleInterval(10*time.Millisecond, 500*time.Microsecond, len(current.Nodes))
}

var reportMethod = transport.Method[nodeReport, struct{}]{Name: "cluster.report"}

// nodeReport replaces the previous report of its sender. A node sends one only after a change.
type nodeReport struct {
	// Incarnation and Number order the reports of one process.
	Incarnation uint64
	Number      uint64
	LogSequence uint64
	Groups      []groupReport
}

// groupReport describes a group that the sender serves as leader.
type groupReport struct {
	Group  base.GroupID
	Term   uint64
	Voters []base.NodeID
	// ReachedVersion is the version of the shard's placement if the group has reached it, else 0.
	ReachedVersion uint64 `json:",omitempty"`
}

// reportKey holds the facts whose change means that the coordinator may lack this node's report.
type reportKey struct {
	coordinatorTerm uint64
	nodeVersion     uint64
}

// ShardLoad is the recent request rate of one shard.
type ShardLoad struct {
	ReadsPerSecond  int64 `json:"reads_per_second"`
	WritesPerSecond int64 `json:"writes_per_second"`
}

// SetLoadSource sets the function that measures the shards that this node leads. Call it before Start.
func (m *Member) SetLoadSource(getLoad func(base.GroupID) ShardLoad) { m.reporter.getLoad = getLoad }

// reporter keeps the coordinator's view of this node current.
type reporter struct {
	*localNode
	getLoad             func(base.GroupID) ShardLoad
	isSequenceReportDue func(current *topology.Topology, reportedSequence uint64) bool
}

// sendReports registers this process, and then keeps the coordinator's view of it current.
func (r *reporter) sendReports() {
	if !r.registerSelf() {
		return
	}
	sent, sentKey := nodeReport{Incarnation: r.incarnation}, reportKey{}
	sequenceTicker := time.NewTicker(scaleInterval(time.Second, sequenceIntervalPerNode, len(r.GetTopology().Nodes)))
	defer sequenceTicker.Stop()
	isSequenceDue := false
	for {
		hostChanged, topologyChanged := r.host.Changes(), r.Changes()
		current := r.GetTopology()
		self := current.GetNode(r.GetID())
		if self == nil {
			return
		}
		_, coordinatorTerm := current.GetCoordinator()
		if sentKey.coordinatorTerm != 0 && sentKey.coordinatorTerm != coordinatorTerm {
			// Every node sees the new term at the same moment.
			_ = syncutil.Sleep(r.ctx, rand.N(computeSpread(current)))
			sentKey = reportKey{}
			continue
		}
		key, groups := reportKey{coordinatorTerm, self.Version}, r.listGroupReports(current)
		if self.IsDown || isSequenceDue || key != sentKey || !reflect.DeepEqual(groups, sent.Groups) {
			sent.Number++
			sent.Groups, sent.LogSequence = groups, r.host.GetLogSequence()
			if sentKey, isSequenceDue = key, false; r.deliverReport(sent, self.IsDown) != nil {
				sentKey = reportKey{}
			}
			if syncutil.Sleep(r.ctx, computeReportInterval(current)) != nil {
				return
			}
			continue
		}
		select {
		case <-hostChanged:
		case <-topologyChanged:
		case <-sequenceTicker.C:
			sequenceTicker.Reset(scaleInterval(time.Second, sequenceIntervalPerNode, len(current.Nodes)))
			isSequenceDue = r.isSequenceReportDue(current, sent.LogSequence)
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *reporter) deliverReport(report nodeReport, isMarkedDown bool) error {
	ctx, cancel := context.WithTimeout(r.ctx, computeRetryTimeout(r.GetTopology()))
	defer cancel()
	if isMarkedDown {
		if _, err := r.register(ctx, r.newRegistration()); err != nil {
			return err
		}
	}
	_, err := callCoordinator(ctx, r.localNode, reportMethod, report)
	return err
}

func (r *reporter) listGroupReports(current *topology.Topology) []groupReport {
	var reports []groupReport
	for _, replica := range r.host.ListReplicas() {
		if !replica.IsServing || !current.HasGroup(replica.Group) {
			continue
		}
		report := groupReport{Group: replica.Group, Term: replica.Term}
		for _, voter := range replica.Voters {
			report.Voters = append(report.Voters, voter.Node())
		}
		shard := current.GetShard(replica.Group.Shard())
		if shard.IsMoving && replica.IsSettled && len(replica.Learners) == 0 && slices.Equal(replica.Voters, slices.Sorted(slices.Values(shard.Replicas))) {
			report.ReachedVersion = shard.Version
		}
		reports = append(reports, report)
	}
	return reports
}

func (c *Coordinator) handleReport(from base.NodeID, report nodeReport) (struct{}, error) {
	c.observations.mutex.Lock()
	defer c.observations.mutex.Unlock()
	previous := c.observations.reports[from]
	if previous.Incarnation == report.Incarnation && previous.Number > report.Number {
		return struct{}{}, nil
	}
	c.observations.reports[from] = report
	for _, group := range previous.Groups {
		if !slices.ContainsFunc(report.Groups, func(other groupReport) bool { return other.Group == group.Group }) {
			c.observations.released[group.Group] = releasedLeadership{leadership{from, group}, time.Now()}
		}
	}
	if report.LogSequence != previous.LogSequence {
		c.observations.unsavedSequences[from] = report.LogSequence
	}
	if previous.Number == 0 || !reflect.DeepEqual(previous.Groups, report.Groups) {
		c.observations.changes.Notify()
	}
	return struct{}{}, nil
}

// waitForReports waits, early in a term, until every node that is up has reported. Without it a
// new coordinator would describe healthy shards as unavailable.
func (c *Coordinator) waitForReports(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, c.observations.startTime.Add(callTimeout+2*computeSpread(c.GetTopology())))
	defer cancel()
	for ctx.Err() == nil {
		topologyChanged, reportsChanged := c.member.Changes(), c.observations.changes.Changes()
		c.observations.mutex.Lock()
		isMissing := slices.ContainsFunc(c.GetTopology().Nodes, func(node *topology.Node) bool {
			return !node.IsDown && c.observations.reports[node.ID].Number == 0
		})
		c.observations.mutex.Unlock()
		if !isMissing {
			return
		}
		select {
		case <-topologyChanged:
		case <-reportsChanged:
		case <-ctx.Done():
		}
	}
}

// leadership is the report of the node that serves a group. node is 0 if none does.
type leadership struct {
	node base.NodeID
	groupReport
}

// releasedLeadership is a leadership that its node's latest report no longer lists.
type releasedLeadership struct {
	leadership
	releaseTime time.Time
}

// addRecentLeaderships fills the gaps in leaderships with leaders that resigned so recently that
// the report of a successor may still be waiting. Otherwise every transfer would look like an outage.
func (c *Coordinator) addRecentLeaderships(current *topology.Topology, leaderships []leadership) {
	maxAge := 100*time.Millisecond + 2*computeReportInterval(current)
	c.observations.mutex.Lock()
	defer c.observations.mutex.Unlock()
	for group, released := range c.observations.released {
		if time.Since(released.releaseTime) > maxAge || !current.HasGroup(group) {
			delete(c.observations.released, group)
		} else if leaderships[group.Shard()].node == 0 && released.isPlausible(current) {
			leaderships[group.Shard()] = released.leadership
		}
	}
}

// isPlausible reports whether the leader and enough voters are up. Half is enough, because a joint
// configuration lists one voter more than either of its majorities needs.
func (l leadership) isPlausible(current *topology.Topology) bool {
	return current.IsUp(l.node) && 2*countUp(current, l.Voters) >= len(l.Voters)
}

// listLeaderships returns, by shard id, the plausible report with the highest term.
func (c *Coordinator) listLeaderships(current *topology.Topology) []leadership {
	leaderships := make([]leadership, current.GetShardCount()+1)
	c.observations.mutex.Lock()
	defer c.observations.mutex.Unlock()
	for node, report := range c.observations.reports {
		for _, group := range report.Groups {
			if candidate := (leadership{node, group}); current.HasGroup(group.Group) && group.Term > leaderships[group.Group.Shard()].Term && candidate.isPlausible(current) {
				leaderships[group.Group.Shard()] = candidate
			}
		}
	}
	return leaderships
}

func countUp(current *topology.Topology, nodes []base.NodeID) (count int) {
	for _, node := range nodes {
		if current.IsUp(node) {
			count++
		}
	}
	return count
}
