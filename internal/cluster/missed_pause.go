package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// MissedPause is a pause of writes that a node without a coordinator has found in the repository.
type MissedPause struct {
	// Document is the value of WritePauseKey in the topology of version.
	Document []byte
	version  uint64
}

// getPauseName has the fork in it, so that the pause of a clone does not apply to its original.
func getPauseName(current *topology.Topology) string {
	return fmt.Sprint("write-pause-", getForkID(current))
}

// GetMissedPause returns a pause that replaces that of the topology, or nil. It is cheap.
func (m *Member) GetMissedPause() *MissedPause {
	if pause := m.lease.missedPause.Load(); pause != nil && pause.version > m.GetTopology().Version {
		return pause
	}
	return nil
}

// readPauseValue returns zeros for an absent value.
func (m *Member) readPauseValue(ctx context.Context, current *topology.Topology) (value string, number, version uint64, err error) {
	if value, err = m.witness.readValue(ctx, current, getPauseName(current)); value != "" {
		_, err = fmt.Sscanf(value, "%d-%d", &number, &version)
	}
	return value, number, version, err
}

// readMissedPause must succeed before a lease from the repository begins.
func (l *lease) readMissedPause(current *topology.Topology) error {
	value, _, version, err := l.readPauseValue(l.ctx, current)
	if err != nil || version <= current.Version {
		return err
	}
	document, err := l.witness.readBody(l.ctx, current, getPauseName(current), value)
	switch {
	case err != nil:
	case len(document) == 0:
		l.missedPause.Store(nil)
	default:
		l.missedPause.Store(&MissedPause{document, version})
	}
	return err
}

// writePauseValue returns the document that it has written, or has failed to write.
func (c *Coordinator) writePauseValue(ctx context.Context) (document []byte, err error) {
	// The number replaces a value of a copy, or of an abandoned history, whose version can be higher. The topology is
	// read after it, so that the later of two concurrent changes sorts last.
	_, number, _, err := c.member.readPauseValue(ctx, c.GetTopology())
	if c.Confirm() != nil {
		return nil, ErrNotCoordinator
	}
	current := c.GetTopology()
	if document = current.Documents[WritePauseKey]; err == nil {
		_, err = c.member.witness.writeValueWithBody(ctx, current, getPauseName(current), fmt.Sprintf("%020d-%020d", number+1, current.Version), document)
	}
	return document, err
}

// alignPause replaces the value of a copy, or of a history that the cluster has abandoned by starting from older disks.
func (c *Coordinator) alignPause() error {
	_, _, version, err := c.member.readPauseValue(c.ctx, c.GetTopology())
	if err == nil && version > c.GetTopology().Version {
		_, err = c.writePauseValue(c.ctx)
	}
	return err
}

// PublishPause passes the current value of WritePauseKey on to unconfirmedNodes, which may hold leases from
// the repository. For a pause it returns once each of them applies it or answers no client.
func (c *Coordinator) PublishPause(ctx context.Context, unconfirmedNodes []base.NodeID) error {
	current := c.GetTopology()
	if !usesLeases(current) {
		return checkPauseWithoutLeases(current, unconfirmedNodes)
	}
	if !slices.ContainsFunc(unconfirmedNodes, func(id base.NodeID) bool { return !slices.Contains(current.LostNodes, id) }) {
		return nil
	}
	document, err := c.writePauseValue(ctx)
	switch {
	case errors.Is(err, ErrNotCoordinator):
		return err
	case document == nil:
		return nil // After a failure, a node that is cut off refuses writes until it returns.
	case err != nil:
		return admin.Errorf(admin.ErrConflict, "the pause applies in the cluster, but nodes %v did not confirm it, and may keep taking writes, because the repository "+
			"cannot record it (%v); repeat this command once the repository works, or those nodes run or are removed", unconfirmedNodes, err)
	}
	if nodes := findMajorityOutsideFork(current, unconfirmedNodes); nodes != nil {
		return admin.Errorf(admin.ErrConflict, "the pause applies in the cluster, but nodes %v hold the majority of a shard, and have been absent since the cluster "+
			"started at new addresses, so they keep taking writes if they are running; stop them, or give them the --join list of the others and repeat this command", nodes)
	}
	return syncutil.Sleep(ctx, fenceDuration)
}

// checkPauseWithoutLeases fails if current has a pause, and unconfirmedNodes can commit writes without learning of it.
func checkPauseWithoutLeases(current *topology.Topology, unconfirmedNodes []base.NodeID) error {
	if nodes := findShardMajority(current, unconfirmedNodes); nodes != nil && current.Documents[WritePauseKey] != nil {
		return admin.Errorf(admin.ErrConflict, "the pause applies in the cluster, but nodes %v hold the majority of a shard and did not confirm it; before `upgrade finalize` "+
			"they keep taking writes if they are running; stop them, or reconnect them and repeat this command", nodes)
	}
	return nil
}

// findMajorityOutsideFork returns those of nodes that form the majority of one shard, and may not read getPauseName(current).
func findMajorityOutsideFork(current *topology.Topology, nodes []base.NodeID) []base.NodeID {
	history, forkID := readForkHistory(current), getForkID(current)
	return findShardMajority(current, slices.DeleteFunc(slices.Clone(nodes), func(node base.NodeID) bool { return history.findStoredFork(node) == forkID }))
}

// findShardMajority returns those of nodes that form the majority of one shard, or nil.
func findShardMajority(current *topology.Topology, nodes []base.NodeID) []base.NodeID {
	for id, shard := range current.Shards {
		holders := slices.DeleteFunc(listNodes(slices.Concat(shard.Replicas, shard.Departing)), func(node base.NodeID) bool { return !slices.Contains(nodes, node) })
		if id != topology.SystemShard && 2*len(holders) > len(shard.Replicas) {
			return holders
		}
	}
	return nil
}
