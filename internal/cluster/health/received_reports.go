package health

import (
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// releasedLeadership is a leadership that its node's latest report no longer lists.
type releasedLeadership struct {
	Leadership
	releaseTime time.Time
}

func (m *Monitor) handleReport(from base.NodeID, report nodeReport) (struct{}, error) {
	if from == 0 {
		return struct{}{}, system.ErrCallerNotMember
	}
	m.received.mutex.Lock()
	defer m.received.mutex.Unlock()
	previous := m.received.reports[report.Node]
	if previous.Incarnation == report.Incarnation && previous.Number > report.Number {
		return struct{}{}, nil
	}
	m.received.reports[report.Node] = report
	for _, group := range previous.Groups {
		if !slices.ContainsFunc(report.Groups, func(other GroupReport) bool { return other.Group == group.Group }) {
			m.received.released[group.Group] = releasedLeadership{Leadership{report.Node, group}, time.Now()}
		}
	}
	if report.LogSequence != previous.LogSequence && report.LogSequence != 0 {
		m.received.unsavedSequences[report.Node] = report.LogSequence
	}
	if previous.Number == 0 || !report.hasSameState(previous) {
		m.received.changes.Notify()
	}
	return struct{}{}, nil
}

// Observe summarizes the reports for current.
func (m *Monitor) Observe(current *topology.Topology) Observations {
	observed := NewObservations(current, m.Node.GetID(), fault.Now())
	observed.ShardUsage = make([]ShardUsage, len(observed.Leaderships))
	m.received.mutex.Lock()
	defer m.received.mutex.Unlock()
	for node, report := range m.received.reports {
		observed.AddLeaderships(current, node, report.Groups)
		observed.Health[node], observed.SchedulerDelays[node] = report.Health, report.SchedulerDelay
		if report.IsSlow && current.IsUp(node) {
			observed.SlowNodes[node] = true
		}
		if report.NodeUsage != (placement.NodeUsage{}) {
			observed.NodeUsage[node] = report.NodeUsage
		}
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

// ObserveForStatus is observe, except that it fills the gaps with leaders that resigned so recently that
// the report of a successor may still be waiting. Otherwise every transfer would look like an outage.
func (m *Monitor) ObserveForStatus(current *topology.Topology) Observations {
	observed, maxAge := m.Observe(current), 100*time.Millisecond+2*computeReportInterval(current)
	m.received.mutex.Lock()
	defer m.received.mutex.Unlock()
	for group, released := range m.received.released {
		if time.Since(released.releaseTime) > maxAge || !current.HasGroup(group) {
			delete(m.received.released, group)
		} else if observed.Leaderships[group.Shard()].Node == 0 && released.isPlausible(current) {
			observed.Leaderships[group.Shard()] = released.Leadership
		}
	}
	return observed
}

// WaitForReports waits, early in a term, until every node that is up has reported. Without it a
// new coordinator would describe healthy shards as unavailable.
func (m *Monitor) WaitForReports(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, m.received.startTime.Add(system.CallTimeout+2*system.ComputeSpread(m.GetTopology())))
	defer cancel()
	for ctx.Err() == nil {
		topologyChanged, reportsChanged := m.Node.Changes(), m.received.changes.Changes()
		m.received.mutex.Lock()
		isMissing := slices.ContainsFunc(m.GetTopology().Nodes, func(node *topology.Node) bool {
			return !node.IsDown && m.received.reports[node.ID].Number == 0
		})
		m.received.mutex.Unlock()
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
