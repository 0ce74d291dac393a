package cluster

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// inheritedSlowDuration is how long an exclusion that an earlier coordinator made still lasts.
const inheritedSlowDuration = 10 * time.Minute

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
