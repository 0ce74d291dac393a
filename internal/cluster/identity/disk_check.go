package identity

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// checkedMember implements rollback.Cluster.
type checkedMember struct{ *Guard }

func (m checkedMember) MergeTopology(delta []byte) error { return m.Node.MergeTopology(delta, nil) }

func (m checkedMember) ReadRecordedSequence(node base.NodeID) (uint64, error) {
	return health.ReadRecordedSequence(m.Node, node)
}

func (m checkedMember) CheckMembership(callErr error) error {
	if err := m.Guard.CheckMembership(m.GetTopology()); err != nil {
		return err
	}
	return m.CheckRefusal(callErr)
}

func (m checkedMember) ReportAwaited(_ context.Context, nodes []base.NodeID, repositoryError string) {
	m.SetAwaitedNodes(nodes, repositoryError)
}

func (m checkedMember) AreAllNodesUp() bool {
	return m.IsRegistered.Load() && !slices.ContainsFunc(m.GetTopology().Nodes, func(node *topology.Node) bool { return node.IsDown })
}

func (m checkedMember) UsesRecords() bool {
	return true
}

func (m checkedMember) ReadForkID(state datadir.QuarantinedState) (forkID uint64, isKnown bool) {
	data, _ := state.ReadTopology() // Decoding then fails too.
	cached, err := system.DecodeTopology(data)
	if err != nil {
		return 0, false
	}
	return GetForkID(cached), true
}

func (m checkedMember) IsOriginalRunning() bool { return m.isOriginalRunning.Load() }

func (m checkedMember) getRecordName(id base.NodeID) string {
	current, token := m.GetTopology(), m.Identity.Token
	// A peer that has just left the topology gets this node's record, whose body says nothing about this node.
	if node := current.GetNode(id); node != nil && id != m.GetID() {
		token = node.Token
	}
	return token
}

func (m checkedMember) ReadRecord(ctx context.Context, node base.NodeID) (string, error) {
	record, err := m.Witness.GetStore(m.GetTopology()).ReadRecord(ctx, m.getRecordName(node))
	if err != nil || record.Start.Number == 0 {
		return "", err
	}
	return fmt.Sprintf("%d-%d-%t", record.Start.Number, record.Sequence, record.IsStopped), nil
}

func (m checkedMember) ReadRecordBody(ctx context.Context, node base.NodeID, value string) ([]byte, error) {
	record, err := m.Witness.GetStore(m.GetTopology()).ReadRecord(ctx, m.getRecordName(node))
	body, _ := json.Marshal(record.SeenSequences)
	return body, err
}

func (m checkedMember) WriteRecord(ctx context.Context, value string, body []byte) (isPruned bool, err error) {
	if m.isRelocating() {
		return false, rollback.ErrRecordDeferred // The record may be that of this node's original.
	}
	var record witness.Record
	_, _ = fmt.Sscanf(value, "%d-%d-%t", &record.Start.Number, &record.Sequence, &record.IsStopped)
	_ = json.Unmarshal(body, &record.SeenSequences)
	return true, m.Witness.GetStore(m.GetTopology()).WriteRecord(ctx, m.getRecordName(m.GetID()), record)
}
