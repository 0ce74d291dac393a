package cluster

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// slowMarksKey names the document with the slowMarks. Release 0.2.0 stores it without reading it.
const slowMarksKey = "slow_marks"

// SetSlow moves all leaderships, the system group's included, off node, or if that is 0, off the nodes
// that always answer much later than the others. A mark lasts for minDuration, and then until its node answers
// in time. A group keeps its leader if it has no other replica that can lead. In an overloaded network it
// does nothing for a delay within congestedMarkInterval of the last mark.
func (c *Coordinator) SetSlow(node base.NodeID, minDuration time.Duration) error {
	isOverloaded := c.IsNetworkOverloaded()
	if marks, err := c.readSlowMarks(); err != nil || marks.isTooEarly(minDuration, isOverloaded, time.Now()) {
		return err
	}
	var lateNodes []base.NodeID
	if node == 0 {
		lateNodes = c.findLateNodes()
	} else if isOverloaded && minDuration < congestedMarkInterval {
		lateNodes = append(c.findLateNodes(), node) // The others would otherwise wait for one interval each.
	} else if measured, limit := c.compareRoundTrips([]base.NodeID{node}); measured[node].minimum >= limit {
		lateNodes = []base.NodeID{node}
	}
	var command systemCommand
	return c.commit(&command, func(editor *topology.Editor) error {
		marks, err := c.readSlowMarks()
		if err != nil || marks.isTooEarly(minDuration, isOverloaded, time.Now()) {
			return err
		}
		encoded, err := json.Marshal(marks.markNodes(editor, node, lateNodes, minDuration, time.Now()))
		command.Puts = []Put{{Key: slowMarksKey, Value: encoded}}
		c.logSlowMarks(editor)
		return err
	})
}

// IsNetworkOverloaded reports whether this node has recently refused a transaction because the network is congested.
func (c *Coordinator) IsNetworkOverloaded() bool { return c.member.transport.IsCoalescingWrites() }

func (c *Coordinator) readSlowMarks() (marks slowMarks, err error) {
	document, isFound, err := c.Get(slowMarksKey)
	if err == nil && isFound {
		err = json.Unmarshal(document.Value, &marks)
	}
	if err != nil {
		return nil, fmt.Errorf("read document %q: %w", slowMarksKey, err)
	}
	return marks, nil
}

func (c *Coordinator) logSlowMarks(editor *topology.Editor) {
	for _, previous := range c.GetTopology().Nodes {
		if node := editor.GetNode(previous.ID); node != nil && node.IsSlow != previous.IsSlow {
			c.member.logger.Warn("changing the slow mark of a node", "slow_node", node.ID, "is_slow", node.IsSlow)
		}
	}
}

func (c *Coordinator) watchSlowNodes() {
	for syncutil.Sleep(c.ctx, time.Second) == nil {
		c.logFailure("readmit slow nodes", c.readmitSlowNodes())
	}
}

func (c *Coordinator) readmitSlowNodes() error {
	var slowNodes []base.NodeID
	for _, node := range c.GetTopology().Nodes {
		if node.IsSlow {
			slowNodes = append(slowNodes, node.ID)
		}
	}
	if len(slowNodes) == 0 {
		return nil
	}
	measured, limit := c.compareRoundTrips(slowNodes)
	return c.editTopology(func(editor *topology.Editor) error {
		marks, err := c.readSlowMarks()
		if err != nil {
			return err
		}
		for _, node := range slowNodes {
			if marks.findMark(node).hasEnded(time.Now(), measured[node].median < limit) {
				setSlowFlag(editor, node, false)
			}
		}
		c.logSlowMarks(editor)
		return nil
	})
}
