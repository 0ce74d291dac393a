package health

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestNewCoordinatorKeepsADeadLinkUntilBothEndsHaveReported(t *testing.T) {
	editor := topology.New("c", 3, "")
	for range 3 {
		editor.AddNode(topology.Endpoint{})
	}
	editor.DeadLinks = []topology.Link{{1, 2}}
	observed := NewObservations(editor.Topology, 3, time.Time{})
	for _, node := range []base.NodeID{1, 2} {
		if links := observed.ListDeadLinks(editor.Topology); !slices.Equal(links, editor.DeadLinks) {
			t.Errorf("links before the report of node %d = %v, expected %v", node, links, editor.DeadLinks)
		}
		observed.Health[node] = NodeHealth{}
	}
	if links := observed.ListDeadLinks(editor.Topology); len(links) > 0 {
		t.Errorf("links after both reports = %v, expected none", links)
	}
}
