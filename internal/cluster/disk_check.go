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

// UsesRecords is false for a relocating node, because the record may be that of its original.
func (m checkedMember) UsesRecords() bool {
	return m.GetTopology().ClusterVersion >= base.ClusterVersion3 && !m.addresses.isRelocating()
}

func (m checkedMember) getRecordName() string { return "nodes/" + m.identity.Token }

func (m checkedMember) ReadRecord(ctx context.Context) (string, error) {
	return m.witness.readValue(ctx, m.GetTopology(), m.getRecordName())
}

func (m checkedMember) WriteRecord(ctx context.Context, value string) (isPruned bool, err error) {
	return m.witness.writeValue(ctx, m.GetTopology(), m.getRecordName(), value)
}
