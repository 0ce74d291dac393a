package lease

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// Release 0.3 starts no timeline. Its recovery of the system group, and its acceptance of disks, leave only a fence whose version is far
// above those of the excluded nodes. Such a fence may predate the upgrade, or stem from earlier copies that were started with that release.

// IsLegacyExclusion reports whether value, the fence in the store of current, stems from a history of release 0.3 whose author is not up in current.
func IsLegacyExclusion(value witness.Value, current *topology.Topology) bool {
	published, _ := parseFence(value) // A fence without a version excludes nothing.
	return value.AbandonsTopology(current) || published.isOfLaterHistory(current) && !current.IsUp(published.author)
}

// isOfLaterHistory reports whether only a recovery of the system group or a start from copies leads from current to f.
func (f fence) isOfLaterHistory(current *topology.Topology) bool {
	// The fence of an acceptance has no failure time. That of a lost node cannot belong to this history, however close its version is.
	isOfLostNode := f.failureTimeMillis == 0 && f.version > current.Version && slices.Contains(current.LostNodes, f.author)
	return isOfLostNode || f.version > current.Version+reform.RecoveryGap/2
}

// isExcludedBy reports whether published forbids this node's history to serve. An author that answers has not left this
// history, so a copy of it has written the fence. No change of membership is such a proof.
func (h *Holder) isExcludedBy(published fence) bool {
	return published.isOfLaterHistory(h.GetTopology()) && !h.prober.ReachesNodes(published.author)
}

// IsSeparatedFrom reports whether coordinator may be running in a part of the cluster that this node cannot reach.
func (h *Holder) IsSeparatedFrom(coordinator base.NodeID) bool {
	current := h.GetTopology()
	shard := current.GetShard(topology.SystemShard)
	// The survivor of a recovery would refuse this node, and stays listed as down after another node has taken its vote.
	isWhole := func() bool {
		hasDownNode := slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool { return node.IsDown })
		return !hasDownNode && h.prober.ReachesNodes(system.ListNodes(slices.Concat(shard.Replicas, shard.Departing))...)
	}
	return !h.prober.ReachesNodes(coordinator) && !isWhole()
}

// recordExclusion stores and returns a refusal if published, from the store of current, excludes this node's history.
func (h *Holder) recordExclusion(readTime time.Time, current *topology.Topology, published fence) error {
	if !h.isExcludedBy(published) {
		return nil
	}
	refusal := newRefusal(current, fmt.Errorf("%w: node %d has fenced these nodes after `shard recover` or `node accept-disk`, and does not answer; "+
		"replacing or removing it does not lift the fence; start that node, or, if it is lost or was a copy, give up its later writes: "+
		"stop all nodes, run `stillpoint node accept-disk` on each of these, and start them", errFenced, published.author))
	refusal.published = &published
	h.headCheck.storeResult(readTime, refusal)
	return refusal
}
