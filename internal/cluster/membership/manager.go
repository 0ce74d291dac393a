package membership

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	planIntervalPerNode = 250 * time.Microsecond
	// usagePlanInterval is how soon the planner reacts to a change of sizes or load alone.
	usagePlanInterval = 5 * time.Second
	// hotPlanInterval replaces it while a node is hot.
	hotPlanInterval = time.Second
	// displacementDuration is how long the disk of a displaced node is expected to return.
	displacementDuration = time.Hour
	// receiverTimeout is how long a drain, a removal or a rebuild waits for a receiver that has failed.
	receiverTimeout = 10 * time.Second
)

// Manager makes the placement decisions of one coordinator term. It is deterministic, and performs no I/O.
type Manager struct {
	rebuildDelay time.Duration
	// rebuildTimes holds, for each node that does not work, the elapsed time at which it counts as dead.
	rebuildTimes map[base.NodeID]time.Duration
	loadBalancer placement.LoadBalancer
}

// NewManager returns a Manager that rebuilds the replicas of a node that has not worked for rebuildDelay.
func NewManager(rebuildDelay time.Duration) *Manager {
	return &Manager{rebuildDelay: rebuildDelay, rebuildTimes: make(map[base.NodeID]time.Duration)}
}

// PlanChanges records the health of the nodes, finishes the moves that are done, starts new ones and
// removes emptied nodes, which it returns. elapsed is a reading of a monotonic clock.
func (m *Manager) PlanChanges(editor *topology.Editor, observed health.Observations, elapsed time.Duration) (removed []*topology.Node) {
	m.recordFailures(editor, observed, elapsed)
	placement.ExcludePartitionedNodes(editor, observed.ListDeadLinks(editor.Topology), observed.Coordinator)
	for id, shard := range editor.Groups {
		if shard.IsMoving && observed.Leaderships[id].ReachedVersion == shard.Version {
			editor.FinishMove(id)
		}
		supersedeLaterMembership(editor, id, observed.Leaderships[id].GroupReport)
	}
	conditions := placement.Conditions{
		IsDead:   func(node base.NodeID) bool { return elapsed >= m.rebuildTimes[node] },
		IsAbsent: func(node base.NodeID) bool { return elapsed >= m.rebuildTimes[node]-m.rebuildDelay+receiverTimeout },
		IsAvailable: func(shard base.ShardID) bool { // A new replica would serve without the start check.
			return observed.Leaderships[shard].Node != 0 && !observed.Leaderships[shard].AwaitsStartCheck
		},
		IsVoter: func(shard base.ShardID, node base.NodeID) bool {
			return slices.Contains(observed.Leaderships[shard].Voters, node)
		},
		HasUnsavedReplica: func(shard base.ShardID, node base.NodeID) bool {
			return slices.Contains(observed.Health[node].UnsavedShards, shard)
		},
		ShardBytes: observed.ListShardBytes(),
		FreeBytes:  make(map[base.NodeID]int64),
		Tolerance:  placement.DefaultTolerance,
	}
	for node, space := range observed.DiskSpace {
		conditions.FreeBytes[node] = max(0, space.FreeBytes-space.ReserveBytes)
		if observed.Health[node].IsDiskFull {
			conditions.FreeBytes[node] = 0
		}
	}
	placement.PlanMoves(editor, conditions)
	m.loadBalancer.PlanMoves(editor, conditions, observed.GetLoad(), elapsed)
	for _, node := range slices.Clone(editor.Nodes) {
		// A restore can switch after the removal has begun. Kept replicas do not move.
		if node.Mode.IsLeaving() && !system.MustStayForKeptData(editor.Topology, node) && len(editor.ListNodeGroups(node.ID)) == 0 {
			editor.RemoveNode(node.ID)
			removed = append(removed, node)
		}
	}
	endDisplacements(editor, observed.WallTime.Add(-displacementDuration).UnixMilli())
	return removed
}

// recordFailures stores the wall time of each failure, so that a new coordinator does not start the
// rebuild delay again. A wrong clock can only shorten that delay, or make it start again.
func (m *Manager) recordFailures(editor *topology.Editor, observed health.Observations, elapsed time.Duration) {
	for _, listed := range editor.Nodes {
		editor.UpdateNode(listed.ID, func(node *topology.Node) {
			if health, isReported := observed.Health[node.ID]; isReported {
				node.IsFaulty = health.DiskError != ""
			}
			_, isKnown := m.rebuildTimes[node.ID]
			switch {
			case node.IsWorking():
				node.FailureTimeMillis = 0
				delete(m.rebuildTimes, node.ID)
			case node.FailureTimeMillis == 0:
				node.FailureTimeMillis, m.rebuildTimes[node.ID] = observed.WallTime.UnixMilli(), elapsed+m.rebuildDelay
			case !isKnown:
				m.rebuildTimes[node.ID] = elapsed + m.rebuildDelay - max(0, observed.WallTime.Sub(time.UnixMilli(node.FailureTimeMillis)))
			}
		})
	}
}

// GetDeadline returns the time after elapsed at which PlanChanges is due even without a new input.
func (m *Manager) GetDeadline(elapsed time.Duration) time.Duration {
	deadline := elapsed + usagePlanInterval
	if m.loadBalancer.HasHotNode() {
		deadline = elapsed + hotPlanInterval
	}
	for _, rebuildTime := range m.rebuildTimes {
		if rebuildTime > elapsed {
			deadline = min(deadline, rebuildTime)
		}
	}
	return deadline
}

// endDisplacements clears each DisplacementTimeMillis up to maxMillis, once every displaced node is rebuilt.
func endDisplacements(editor *topology.Editor, maxMillis int64) {
	if slices.ContainsFunc(editor.Nodes, func(node *topology.Node) bool { return node.Mode == topology.ModeReplaced }) {
		return
	}
	for _, node := range editor.Nodes {
		if node.DisplacementTimeMillis <= maxMillis {
			editor.UpdateNode(node.ID, func(entry *topology.Node) { entry.DisplacementTimeMillis = 0 })
		}
	}
}

// ManagePlacement runs a Manager whenever one of its inputs has changed.
func (c *Controller) ManagePlacement() {
	manager, startTime := NewManager(c.Node.Config.RebuildDelay), time.Now()
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	var plannedVersion uint64
	var deadline <-chan time.Time
	reportsChanged := c.monitor.ReportChanges()
	for c.Context().Err() == nil {
		topologyChanged, current := c.Node.Changes(), c.GetTopology()
		if current.Version != plannedVersion {
			elapsed := time.Since(startTime)
			c.LogFailure("update the placement", c.planPlacement(manager, elapsed))
			plannedVersion, deadline = current.Version, time.After(manager.GetDeadline(elapsed)-elapsed)
			_ = syncutil.Sleep(c.Context(), system.ScaleInterval(10*time.Millisecond, planIntervalPerNode, len(current.Nodes)))
		}
		select {
		case <-topologyChanged:
		case <-reportsChanged:
			reportsChanged, plannedVersion = c.monitor.ReportChanges(), 0
		case <-deadline:
			plannedVersion = 0
		case <-ticker.C:
			c.LogFailure("record log sequences", c.monitor.SaveSequences())
		case <-c.Context().Done():
		}
	}
}

func (c *Controller) planPlacement(manager *Manager, elapsed time.Duration) error {
	var writes system.Writes
	return c.Commit(&writes, func(editor *topology.Editor) error {
		previous := c.GetTopology()
		for _, node := range manager.PlanChanges(editor, c.monitor.Observe(editor.Topology), elapsed) {
			writes.Deletes = append(writes.Deletes, health.FormatSequenceKey(node.ID))
			c.Node.Logger.Info("removing node, which has no replicas left", "node", node.ID, "mode", node.Mode.String())
		}
		if previous.Generation == editor.Generation {
			c.reportMoves(previous, editor.Topology)
		}
		return nil
	})
}

func (c *Controller) reportMoves(previous, next *topology.Topology) {
	for id, shard := range next.Groups {
		before := previous.GetShard(id)
		if before.IsMoving && !shard.IsMoving {
			finishedMoves.Inc()
		}
		for _, replica := range shard.Replicas {
			if before.HasTarget(replica.Node()) && !slices.Contains(before.Replicas, replica) {
				c.Node.Logger.Warn("rebuilding a replica that has no vote, because the disks were copied on both sides of its move", "shard", id, "node", replica.Node())
			}
		}
		hasNewTarget := before.PreferredLeader != shard.PreferredLeader || before.LastSerial != shard.LastSerial
		if hasNewTarget && shard.IsDisplaced() {
			c.Node.Logger.Info("placing a shard by load", "shard", id, "leader", shard.PreferredLeader, "replicas", shard.ListNodes(), "home_nodes", shard.HomeNodes)
		}
	}
}

var finishedMoves = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stillpoint_cluster_replica_moves_total", Help: "Replica moves that finished while this node was the coordinator.",
})
