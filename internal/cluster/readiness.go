package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// CheckServing returns why this node must not answer clients, or nil.
func (m *Member) CheckServing() error {
	return m.lease.CheckLease()
}

// ProbeNode reports whether the process of node answers, directly or through another node.
func (m *Member) ProbeNode(ctx context.Context, node base.NodeID) bool {
	isDirect, isIndirect := m.prober.ProbeNode(ctx, node, system.CallTimeout, system.CallTimeout)
	return isDirect || isIndirect
}

// CheckReady returns nil if every replica of this node has found its leader and can take writes, so that
// its groups tolerate the stop of another node.
func (m *Member) CheckReady() error {
	if err := m.guard.CheckNotWaiting(); err != nil {
		return err
	}
	if m.GetTopology().AwaitsInitialRestore() {
		return errors.New("the cluster awaits the restore of `stillpoint init --restore-from`")
	}
	if !m.gossiper.HasFoundLeaders() {
		return errors.New("some replicas of this node have not found their leader yet")
	}
	if err := m.CheckServing(); err != nil {
		return err
	}
	switch problems := m.reporter.MeasureHealth(); {
	case problems.DiskError != "":
		return fmt.Errorf("the disk of this node does not work: %s", problems.DiskError)
	case problems.IsDiskFull:
		return errors.New("the disk of this node is nearly full")
	}
	current := m.GetTopology()
	for _, replica := range m.Host.ListReplicas() {
		if !current.HasGroup(replica.Group) {
			continue
		}
		// A group does not depend on the receiver of a move while its old voters are intact.
		switch shard := current.GetShard(replica.Group.Shard()); {
		case shard.IsArriving(replica.Replica) && !health.IsRebuilding(current, shard):
		case replica.IsCatchingUp:
			return fmt.Errorf("the replica of %s is catching up", replica.Group)
		case replica.Group != base.SystemGroup && shard.HasTarget(m.GetID()) && !m.hasLeaderWithMajority(replica):
			return fmt.Errorf("%s has no leader with a majority", replica.Group)
		}
	}
	return nil
}

func (m *Member) hasLeaderWithMajority(replica multiraft.ReplicaStatus) bool {
	if replica.Leader != m.GetID() {
		return replica.Leader != 0 && m.Host.IsPeerUp(replica.Leader)
	}
	return 2*len(slices.DeleteFunc(system.ListNodes(replica.Voters), m.Host.IsPeerUp)) < len(replica.Voters)
}
