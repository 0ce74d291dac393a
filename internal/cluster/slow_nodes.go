package cluster

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	// slowMarksKey names the document with the slowMarks. Release 0.2.0 stores it without reading it.
	slowMarksKey = "slow_marks"
	// referenceNodeCount is the number of nodes with whose round trips those of the slow nodes are compared.
	referenceNodeCount = 7
)

// SetSlow moves all leaderships, the system group's included, off node, which may be 0, and off the nodes
// that answer much later than the others. A mark lasts for minDuration, and then until its node answers
// in time. A group keeps its leader if it has no other replica that can lead.
func (c *Coordinator) SetSlow(node base.NodeID, minDuration time.Duration) error {
	var lateNodes []base.NodeID
	if minDuration < maxSlowDuration {
		lateNodes = c.measureRoundTrips(c.member.links.chooseIntermediaries(0, len(c.GetTopology().Nodes))).listLateNodes()
	}
	var command systemCommand
	return c.commit(&command, func(editor *topology.Editor) error {
		marks, err := c.readSlowMarks()
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(marks.markNodes(editor, node, lateNodes, minDuration, time.Now()))
		command.Puts = []Put{{Key: slowMarksKey, Value: encoded}}
		c.logSlowMarks(editor)
		return err
	})
}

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
	current := c.GetTopology()
	for _, node := range current.Nodes {
		if node.IsSlow {
			slowNodes = append(slowNodes, node.ID)
		}
	}
	if len(slowNodes) == 0 {
		return nil
	}
	references := slices.DeleteFunc(c.member.links.chooseIntermediaries(0, len(current.Nodes)), func(node base.NodeID) bool { return slices.Contains(slowNodes, node) })
	references = references[:min(len(references), referenceNodeCount)]
	measured := c.measureRoundTrips(slices.Concat(slowNodes, references))
	limit := measured.computeLimit(references)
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
