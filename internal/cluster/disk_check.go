package cluster

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base"
)

// checkedMember implements rollback.Cluster.
type checkedMember struct{ *Member }

func (m checkedMember) MergeTopology(delta []byte) error { return m.mergeTopology(delta, nil) }

func (m checkedMember) ReadRecordedSequence(node base.NodeID) (uint64, error) {
	return m.readRecordedSequence(node)
}

func (m checkedMember) CheckMembership(callErr error) error {
	if err := m.checkMembership(m.GetTopology()); err != nil {
		return err
	}
	return m.checkRefusal(callErr)
}

func (m checkedMember) ReportAwaited(_ context.Context, nodes []base.NodeID) {
	m.SetAwaitedNodes(nodes)
}
