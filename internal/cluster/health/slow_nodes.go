package health

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// slowMarksKey names the document with the slowMarks.
const slowMarksKey = "slow_marks"

// SetSlow moves all leaderships, the system group's included, off node, or if that is 0, off the nodes
// that always answer much later than the others. A mark lasts for minDuration, and then until its node answers
// in time. A group keeps its leader if it has no other replica that can lead. A minDuration below
// maxSlowDuration stands for a delay, which overload may explain. Each call also marks all starved nodes.
func (m *Monitor) SetSlow(node base.NodeID, minDuration time.Duration) error {
	var lateNodes []base.NodeID
	if node == 0 || minDuration < maxSlowDuration && m.isExplainedByOverload(node) {
		node, lateNodes = 0, m.findLateNodes()
	} else if measured, limit := m.compareRoundTrips([]base.NodeID{node}); measured[node].minimum >= limit {
		lateNodes = []base.NodeID{node}
	}
	current := m.GetTopology()
	starvedNodes := m.Observe(current).listStarvedNodes(current)
	var writes system.Writes
	return m.Commit(&writes, func(editor *topology.Editor) error {
		marks, err := m.readSlowMarks()
		if err != nil {
			return err
		}
		for _, starved := range starvedNodes {
			marks = marks.addMark(editor, slowMark{starved, time.Now(), starvedMarkDuration})
		}
		encoded, err := json.Marshal(marks.markNodes(editor, node, lateNodes, minDuration, time.Now()))
		writes.Puts = []system.Put{{Key: slowMarksKey, Value: encoded}}
		m.logSlowMarks(editor)
		return err
	})
}

// isExplainedByOverload records that node has delayed snapshots, and reports whether it should keep its leaderships.
func (m *Monitor) isExplainedByOverload(node base.NodeID) bool {
	current, isPersistent := m.GetTopology(), m.blames.recordBlame(node, time.Now())
	return !isPersistent && m.Observe(current).hasSaturatedSuccessor(current, node)
}

func (m *Monitor) readSlowMarks() (marks slowMarks, err error) {
	document, isFound, err := m.Get(slowMarksKey)
	if err == nil && isFound {
		err = json.Unmarshal(document.Value, &marks)
	}
	if err != nil {
		return nil, fmt.Errorf("read document %q: %w", slowMarksKey, err)
	}
	return marks, nil
}

func (m *Monitor) logSlowMarks(editor *topology.Editor) {
	for _, previous := range m.GetTopology().Nodes {
		if node := editor.GetNode(previous.ID); node != nil && node.IsSlow != previous.IsSlow {
			m.Node.Logger.Warn("changing the slow mark of a node", "slow_node", node.ID, "is_slow", node.IsSlow)
		}
	}
}

// WatchSlowNodes ends the marks of SetSlow when they are due, until the term ends.
func (m *Monitor) WatchSlowNodes() {
	for syncutil.Sleep(m.Context(), time.Second) == nil {
		m.LogFailure("readmit slow nodes", m.readmitSlowNodes())
	}
}

func (m *Monitor) readmitSlowNodes() error {
	var slowNodes []base.NodeID
	for _, node := range m.GetTopology().Nodes {
		if node.IsSlow {
			slowNodes = append(slowNodes, node.ID)
		}
	}
	if len(slowNodes) == 0 {
		return nil
	}
	measured, limit := m.compareRoundTrips(slowNodes)
	return m.EditTopology(func(editor *topology.Editor) error {
		marks, err := m.readSlowMarks()
		if err != nil {
			return err
		}
		for _, node := range slowNodes {
			if marks.findMark(node).hasEnded(time.Now(), measured[node].median < limit) {
				setSlowFlag(editor, node, false)
			}
		}
		m.logSlowMarks(editor)
		return nil
	})
}
