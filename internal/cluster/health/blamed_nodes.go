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

// blameMarksKey names the document with the blameMarks.
const blameMarksKey = "slow_marks"

// MarkBlamed moves all leaderships, the system group's included, off node for at least duration. A group keeps its leader
// if it has no other replica that can lead. A duration below maxMarkDuration stands for a delay, which overload may explain.
func (m *Monitor) MarkBlamed(node base.NodeID, duration time.Duration) error {
	if duration < maxMarkDuration && m.isExplainedByOverload(node) {
		return nil
	}
	var writes system.Writes
	return m.Commit(&writes, func(editor *topology.Editor) error {
		marks, err := m.readBlameMarks()
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(marks.markNode(editor, node, duration, time.Now()))
		writes.Puts = []system.Put{{Key: blameMarksKey, Value: encoded}}
		m.logBlameMarks(editor)
		return err
	})
}

// isExplainedByOverload records that node has delayed snapshots, and reports whether it should keep its leaderships.
func (m *Monitor) isExplainedByOverload(node base.NodeID) bool {
	current, isPersistent := m.GetTopology(), m.blames.recordBlame(node, time.Now())
	observed := m.Observe(current)
	return !isPersistent && observed.hasSaturatedSuccessor(current, node) || !observed.SlowNodes[node] && observed.hasOnlySlowSuccessors(current, node)
}

func (m *Monitor) readBlameMarks() (marks blameMarks, err error) {
	document, isFound, err := m.Get(blameMarksKey)
	if err == nil && isFound {
		err = json.Unmarshal(document.Value, &marks)
	}
	if err != nil {
		return nil, fmt.Errorf("read document %q: %w", blameMarksKey, err)
	}
	return marks, nil
}

func (m *Monitor) logBlameMarks(editor *topology.Editor) {
	for _, previous := range m.GetTopology().Nodes {
		if node := editor.GetNode(previous.ID); node != nil && node.IsBlamed != previous.IsBlamed {
			m.Node.Logger.Warn("changing the mark of a node that has failed snapshots", "blamed_node", node.ID, "is_blamed", node.IsBlamed)
		}
	}
}

// ExpireBlameMarks ends the marks of MarkBlamed when they are due, until the term ends.
func (m *Monitor) ExpireBlameMarks() {
	for syncutil.Sleep(m.Context(), time.Second) == nil {
		m.LogFailure("readmit blamed nodes", m.readmitBlamedNodes())
	}
}

func (m *Monitor) readmitBlamedNodes() error {
	var blamedNodes []base.NodeID
	for _, node := range m.GetTopology().Nodes {
		if node.IsBlamed {
			blamedNodes = append(blamedNodes, node.ID)
		}
	}
	if len(blamedNodes) == 0 {
		return nil
	}
	return m.EditTopology(func(editor *topology.Editor) error {
		marks, err := m.readBlameMarks()
		if err != nil {
			return err
		}
		for _, node := range blamedNodes {
			if marks.findMark(node).hasEnded(time.Now()) {
				setBlameFlag(editor, node, false)
			}
		}
		m.logBlameMarks(editor)
		return nil
	})
}
