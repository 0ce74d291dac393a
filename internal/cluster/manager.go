package cluster

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	planIntervalPerNode = 250 * time.Microsecond
	// inheritedSlowDuration is how long an exclusion that an earlier coordinator made still lasts.
	inheritedSlowDuration = 10 * time.Minute
)

// managePlacement runs the planner whenever one of its inputs has changed. All durations are
// measured on this process's monotonic clock, so a new coordinator starts them again.
func (c *Coordinator) managePlacement() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	downTimes := make(map[base.NodeID]time.Time)
	var deadNodes map[base.NodeID]bool
	var plannedVersion uint64
	reportsChanged := c.observations.changes.Changes()
	for c.ctx.Err() == nil {
		topologyChanged, current := c.member.Changes(), c.GetTopology()
		if dead := findDeadNodes(current, downTimes, c.member.config.RebuildDelay); current.Version != plannedVersion || !maps.Equal(dead, deadNodes) {
			plannedVersion, deadNodes = current.Version, dead
			c.logFailure("update the placement", c.planPlacement(deadNodes))
			_ = syncutil.Sleep(c.ctx, scaleInterval(10*time.Millisecond, planIntervalPerNode, len(current.Nodes)))
		}
		select {
		case <-topologyChanged:
		case <-reportsChanged:
			reportsChanged, plannedVersion = c.observations.changes.Changes(), 0
		case <-ticker.C:
			c.logFailure("record log sequences", c.saveSequences())
			c.logFailure("readmit slow nodes", c.readmitSlowNodes())
		case <-c.ctx.Done():
		}
	}
}

func (c *Coordinator) logFailure(operation string, err error) {
	if err != nil && !errors.Is(err, ErrNotCoordinator) {
		c.member.logger.Error("coordinator cannot "+operation, "error", err)
	}
}

// findDeadNodes updates downTimes, and returns the nodes that have been down for rebuildDelay.
func findDeadNodes(current *topology.Topology, downTimes map[base.NodeID]time.Time, rebuildDelay time.Duration) map[base.NodeID]bool {
	maps.DeleteFunc(downTimes, func(id base.NodeID, _ time.Time) bool { return current.GetNode(id) == nil || current.IsUp(id) })
	deadNodes := make(map[base.NodeID]bool)
	for _, node := range current.Nodes {
		if !node.IsDown {
			continue
		}
		if _, isKnown := downTimes[node.ID]; !isKnown {
			downTimes[node.ID] = time.Now()
		}
		if time.Since(downTimes[node.ID]) >= rebuildDelay {
			deadNodes[node.ID] = true
		}
	}
	return deadNodes
}

// planPlacement finishes the moves that are done, starts new ones and removes emptied nodes.
func (c *Coordinator) planPlacement(deadNodes map[base.NodeID]bool) error {
	var command systemCommand
	return c.commit(&command, func(editor *topology.Editor) error {
		leaderships := c.listLeaderships(editor.Topology)
		for id, shard := range editor.Groups {
			if shard.IsMoving && leaderships[id].ReachedVersion == shard.Version {
				editor.FinishMove(id)
				finishedMoves.Inc()
			}
		}
		placement.PlanMoves(editor, placement.Conditions{
			IsDead:      func(node base.NodeID) bool { return deadNodes[node] },
			IsAvailable: func(shard base.ShardID) bool { return leaderships[shard].node != 0 },
			Tolerance:   placement.DefaultTolerance,
		})
		for _, node := range slices.Clone(editor.Nodes) {
			if node.Mode.IsLeaving() && len(listAssignedReplicas(editor.Topology, node.ID)) == 0 {
				editor.RemoveNode(node.ID)
				command.Deletes = append(command.Deletes, formatSequenceKey(node.ID))
				c.member.logger.Info("removing node, which has no replicas left", "node", node.ID, "mode", node.Mode.String())
			}
		}
		return nil
	})
}

// SetSlow moves all leaderships off node, the system group's included, and keeps them off for
// duration. A group keeps its leader if it has no other replica that can lead.
func (c *Coordinator) SetSlow(node base.NodeID, duration time.Duration) error {
	c.observations.mutex.Lock()
	c.observations.slowDeadlines[node] = time.Now().Add(duration)
	c.observations.mutex.Unlock()
	return c.editTopology(func(editor *topology.Editor) error {
		editor.UpdateNode(node, func(entry *topology.Node) { entry.IsSlow = true })
		return nil
	})
}

func (c *Coordinator) readmitSlowNodes() error {
	if !slices.ContainsFunc(c.GetTopology().Nodes, func(node *topology.Node) bool { return node.IsSlow }) {
		return nil
	}
	return c.editTopology(func(editor *topology.Editor) error {
		c.observations.mutex.Lock()
		defer c.observations.mutex.Unlock()
		deadlines := c.observations.slowDeadlines
		for _, node := range editor.Nodes {
			if deadline, isKnown := deadlines[node.ID]; node.IsSlow && !isKnown {
				deadlines[node.ID] = time.Now().Add(inheritedSlowDuration)
			} else if isKnown && time.Now().After(deadline) {
				delete(deadlines, node.ID)
				editor.UpdateNode(node.ID, func(entry *topology.Node) { entry.IsSlow = false })
			}
		}
		return nil
	})
}
