package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

const quarantineSpaceInterval = 2 * time.Second

// majorityMethod reports whether the callee leads Group, and a majority of it is intact and current without the node Excluded.
var majorityMethod = transport.Method[majorityRequest, bool]{Name: "cluster.check_majority"}

type majorityRequest struct {
	Group    base.GroupID
	Excluded base.NodeID
}

func (r *reconciler) handleMajorityCheck(_ context.Context, request majorityRequest) (bool, error) {
	status, _ := r.host.GetStatus(request.Group)
	return hasCurrentMajorityWithout(status, request.Excluded) && r.host.ConfirmTerm(request.Group, status.Term) == nil, nil
}

func hasCurrentMajorityWithout(leader multiraft.ReplicaStatus, excluded base.NodeID) bool {
	for _, voters := range leader.VoterSets {
		current := slices.DeleteFunc(slices.Clone(voters), func(id base.ReplicaID) bool {
			return id.Node() == excluded || slices.Contains(leader.LaggingVoters, id)
		})
		if len(voters) > 0 && 2*len(current) <= len(voters) {
			return false
		}
	}
	return leader.IsServing && !leader.IsDamaged
}

// freeQuarantineSpace erases the data of quarantined states if their rebuild lacks space. Their nodes leave the
// topology only after that rebuild, so eraseQuarantine would wait forever.
func (r *reconciler) freeQuarantineSpace() {
	states := slices.Clone(r.quarantine)
	for index, state := range states {
		states[index].Identity.Token = cmp.Or(state.Identity.Token, state.ReadOwnerToken())
	}
	for len(states) > 0 && syncutil.Sleep(r.ctx, quarantineSpaceInterval) == nil {
		states = slices.DeleteFunc(states, func(state datadir.QuarantinedState) bool {
			if r.GetTopology().FindToken(state.Identity.Token) == nil {
				return true
			}
			if !r.host.LacksTransferSpace() && !r.engine.Load().IsNearlyFull() || !r.isQuarantineRedundant(state) {
				return false
			}
			r.logger.Warn("erasing quarantined data, because its rebuild needs the space and each of its shards has a current majority", "path", state.Path)
			err := state.EraseData()
			if err != nil {
				r.logger.Warn("cannot erase quarantined state", "error", err)
			}
			return err == nil
		})
	}
}

// isQuarantineRedundant reports whether the leader of each group of state confirms a current majority without it.
func (r *reconciler) isQuarantineRedundant(state datadir.QuarantinedState) bool {
	current := r.GetTopology()
	owner := current.FindToken(state.Identity.Token)
	if owner == nil {
		return false
	}
	data, _ := state.ReadTopology() // Decoding then fails too.
	cached, err := decodeTopology(data)
	for id := range base.ShardID(current.GetShardCount() + 1) {
		// A node saves the topology before it creates or erases a replica.
		if err == nil && cached.Generation == current.Generation && !mayHaveReplica(cached.GetShard(id), owner.ID) {
			continue
		}
		if !r.confirmMajority(r.ctx, current, id, owner.ID) {
			return false
		}
	}
	current = r.GetTopology()
	return !current.IsReplacing && !mayHaveLastCopy(current, state)
}

// WaitUntilRedundant returns nil once each group of this node has confirmed a current majority without it. It needs no host.
func (m *Member) WaitUntilRedundant(ctx context.Context) error {
	current := m.GetTopology()
	if current == nil {
		return ErrNotMember
	}
	for id, shard := range current.Groups {
		for mayHaveReplica(shard, m.GetID()) && !m.reconciler.confirmMajority(ctx, current, id, m.GetID()) {
			if err := syncutil.Sleep(ctx, retryInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayHaveReplica includes every moving shard, whose placement names only its target.
func mayHaveReplica(shard *topology.Shard, node base.NodeID) bool {
	return shard.FindReplica(node) != 0 || shard.IsMoving
}

// confirmMajority calls majorityMethod on the nodes of the shard id, until one confirms.
func (r *reconciler) confirmMajority(ctx context.Context, current *topology.Topology, id base.ShardID, excluded base.NodeID) bool {
	return slices.ContainsFunc(current.GetShard(id).ListNodes(), func(node base.NodeID) bool {
		ctx, cancel := context.WithTimeout(ctx, quarantineSpaceInterval)
		defer cancel()
		if node == excluded {
			return false
		}
		hasMajority, err := majorityMethod.Call(ctx, r.transport, node, majorityRequest{current.GetGroupID(id), excluded})
		return err == nil && hasMajority
	})
}
