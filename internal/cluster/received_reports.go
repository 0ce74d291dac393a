package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// releasedLeadership is a leadership that its node's latest report no longer lists.
type releasedLeadership struct {
	Leadership
	releaseTime time.Time
}

func (c *Coordinator) handleReport(from base.NodeID, report nodeReport) (struct{}, error) {
	if from == 0 {
		return struct{}{}, errCallerNotMember
	}
	c.observations.mutex.Lock()
	defer c.observations.mutex.Unlock()
	previous := c.observations.reports[report.Node]
	if previous.Incarnation == report.Incarnation && previous.Number > report.Number {
		return struct{}{}, nil
	}
	c.observations.reports[report.Node] = report
	for _, group := range previous.Groups {
		if !slices.ContainsFunc(report.Groups, func(other GroupReport) bool { return other.Group == group.Group }) {
			c.observations.released[group.Group] = releasedLeadership{Leadership{report.Node, group}, time.Now()}
		}
	}
	if report.LogSequence != previous.LogSequence && report.LogSequence != 0 {
		c.observations.unsavedSequences[report.Node] = report.LogSequence
	}
	if previous.Number == 0 || !report.hasSameState(previous) {
		c.observations.changes.Notify()
	}
	return struct{}{}, nil
}

// observe summarizes the reports for current.
func (c *Coordinator) observe(current *topology.Topology) Observations {
	observed := NewObservations(current, c.member.GetID(), fault.Now())
	observed.ShardUsage = make([]ShardUsage, len(observed.Leaderships))
	c.observations.mutex.Lock()
	defer c.observations.mutex.Unlock()
	for node, report := range c.observations.reports {
		observed.AddLeaderships(current, node, report.Groups)
		observed.Health[node], observed.SchedulerDelays[node] = report.Health, report.SchedulerDelay
		if report.DiskSpace != (DiskSpace{}) {
			observed.DiskSpace[node] = report.DiskSpace
		}
		for index, group := range report.Groups {
			if current.HasGroup(group.Group) && observed.Leaderships[group.Group.Shard()].Node == node && index < len(report.Usage) {
				observed.ShardUsage[group.Group.Shard()] = report.Usage[index]
			}
		}
	}
	return observed
}

// observeForStatus is observe, except that it fills the gaps with leaders that resigned so recently that
// the report of a successor may still be waiting. Otherwise every transfer would look like an outage.
func (c *Coordinator) observeForStatus(current *topology.Topology) Observations {
	observed, maxAge := c.observe(current), 100*time.Millisecond+2*computeReportInterval(current)
	c.observations.mutex.Lock()
	defer c.observations.mutex.Unlock()
	for group, released := range c.observations.released {
		if time.Since(released.releaseTime) > maxAge || !current.HasGroup(group) {
			delete(c.observations.released, group)
		} else if observed.Leaderships[group.Shard()].Node == 0 && released.isPlausible(current) {
			observed.Leaderships[group.Shard()] = released.Leadership
		}
	}
	return observed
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
