package system

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// copyVersionGap exceeds the number of topology changes between the copies of two disks.
const copyVersionGap = 1 << 16

// CopySerialGap exceeds the number of replicas that a group gets between the copies of two disks.
const CopySerialGap = 1 << 12

// ComputeVersionAfterCopy returns a version above those of later copies than current. The clock makes it also exceed
// the versions that followed an earlier start from the same copies.
func ComputeVersionAfterCopy(current *topology.Topology) uint64 {
	return max(current.Version, uint64(max(fault.Now().UnixMilli(), 0))) + copyVersionGap
}

// supersedeLaterCopies returns the first topology of a cluster that may have started from copies of its disks. It
// replaces that of a disk which was copied later than those of the system group.
func (n *Node) supersedeLaterCopies(current *topology.Topology, isFork bool) *topology.Topology {
	editor := current.Edit()
	editor.SkipVersions(ComputeVersionAfterCopy(current) - current.Version)
	for id := range editor.Groups {
		// A new replica must not get the id of one that a later copy knows.
		editor.UpdateShard(id, func(shard *topology.Shard) { shard.LastSerial += CopySerialGap })
	}
	if isFork {
		editor.SetDocument(formerRepositoriesKey, nil)
		// Each node registers with its own addresses.
		for _, listed := range current.Nodes {
			editor.UpdateNode(listed.ID, func(node *topology.Node) { node.IsDown = node.ID != n.GetID() })
		}
		editor.UpdateNode(n.GetID(), func(node *topology.Node) { node.Endpoint = n.Config.Endpoint })
	}
	return editor.Topology
}

// SpansStartFromCopies reports whether supersedeLaterCopies may have run between the topologies of earlierVersion and laterVersion.
func SpansStartFromCopies(earlierVersion, laterVersion uint64) bool {
	return laterVersion >= earlierVersion+copyVersionGap
}

// MayPrecedeStartFromCopies reports whether replica of shard may have existed before a start from copies. Its serial is then
// unassigned, or lies before or in the first half of a range that such a start has skipped. A recovery skips such a range too.
func MayPrecedeStartFromCopies(shard *topology.Shard, replica base.ReplicaID) bool {
	return replica.Serial() > shard.LastSerial || shard.LastSerial-replica.Serial() >= CopySerialGap/2
}
