package topology

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// WithReturnedNodes returns t with the nodes that answer this process although they are marked as down,
// or t itself if they are unchanged. Only a coordinator can remove that mark.
func (t *Topology) WithReturnedNodes(ids []base.NodeID) *Topology {
	if slices.Equal(ids, t.returnedNodes) {
		return t
	}
	next := *t
	next.returnedNodes = ids
	return &next
}

// CanRouteTo reports whether clients may be sent to the member id.
func (t *Topology) CanRouteTo(id base.NodeID) bool {
	node := t.GetNode(id)
	return node != nil && (!node.IsDown || node.ClientAddress != "" && slices.Contains(t.returnedNodes, id))
}
