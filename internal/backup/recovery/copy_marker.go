package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

const (
	// copyMarkerName is the file of a CopyMarker. It is empty or absent unless the marker is set.
	copyMarkerName = "copy-marker"
	finalSuffix    = " final"
)

// CopyMarker is set from a start on a copied or rolled-back disk until the topology lists each local shard that needs
// a redo. The copies of other nodes may be from other instants, so all shards act as if they awaited one meanwhile.
type CopyMarker struct {
	directory   *datadir.Directory
	getTopology func() *topology.Topology
	// lastNodeID is that of the copied topology, or 0 if the marker is not set.
	lastNodeID atomic.Uint32
	// isFinal means that the copy has the last state of its node. It does not change once replication has started.
	isFinal bool
	// gate covers the copies that look like the original after a power loss.
	gate startGate
}

// LoadCopyMarker reads the marker of a node that has joined a cluster.
func LoadCopyMarker(directory *datadir.Directory, getTopology func() *topology.Topology) (*CopyMarker, error) {
	m := &CopyMarker{directory: directory, getTopology: getTopology}
	data, err := directory.ReadFile(copyMarkerName)
	switch {
	case errors.Is(err, base.ErrCorrupt):
		return m, m.Set(false)
	case errors.Is(err, fs.ErrNotExist), err == nil && len(data) == 0:
		return m, nil
	case err != nil:
		return nil, err
	}
	number, isFinal := strings.CutSuffix(string(data), finalSuffix)
	m.isFinal = isFinal
	lastNodeID, err := strconv.ParseUint(number, 10, 32)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", copyMarkerName, err)
	}
	m.lastNodeID.Store(uint32(lastNodeID))
	return m, nil
}

// Set is durable, and must precede the start of replication.
func (m *CopyMarker) Set(isFinal bool) error {
	current := m.getTopology()
	if m.IsSet() && !m.isFinal {
		return nil
	}
	m.lastNodeID.Store(uint32(current.LastNodeID))
	data := strconv.AppendUint(nil, uint64(current.LastNodeID), 10)
	if m.isFinal = isFinal; isFinal {
		data = append(data, finalSuffix...)
	}
	return m.directory.WriteFile(copyMarkerName, data)
}

// IsSet does no I/O.
func (m *CopyMarker) IsSet() bool { return m.lastNodeID.Load() != 0 }

func (m *CopyMarker) clear() error {
	err := m.directory.WriteFile(copyMarkerName, nil)
	if err == nil {
		m.lastNodeID.Store(0)
	}
	return err
}

// IsRedoPending reports whether group must stay silent, because it may lack parts of transactions.
func (m *CopyMarker) IsRedoPending(group base.GroupID) bool {
	return m.IsSet() || m.getTopology().IsRedoPending(group)
}

// AwaitsStartCheck reports whether group refuses clients until a checksum round after the start of this node.
func (m *CopyMarker) AwaitsStartCheck(group base.GroupID) bool { return m.gate.isClosed(group) }

// CheckReady fails while one of replicas awaits its start check. It ignores one whose leader has joined the group since the
// start of this node, because that leader never ends the check of a follower.
func (m *CopyMarker) CheckReady(replicas []multiraft.ReplicaStatus) error {
	for _, replica := range replicas {
		if m.gate.isClosed(replica.Group) && slices.Contains(listReplicaNodes(m.gate.startTopology, replica.Group.Shard()), replica.Leader) {
			return fmt.Errorf("%s awaits the transaction checksum after the restart of its replicas", replica.Group)
		}
	}
	return nil
}

// CheckClientAccess is kv.Config.CheckClientAccess. After its redo, a shard that refuses clients still decides
// transactions and takes part in cuts.
func (m *CopyMarker) CheckClientAccess(group base.GroupID) error {
	isClosed, isSet := m.gate.isClosed(group), m.IsSet() // Both are cleared after the topology has changed.
	switch current := m.getTopology(); {
	case isSet || current.IsRedoPending(group) || current.IsUnchecked(group):
		return kv.ErrRedoPending
	case isClosed:
		return kv.ErrStartCheckPending
	case current.IsRefusing(group):
		return kv.ErrPartialTransactions
	}
	return nil
}
