package reconcile

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

const quarantineSpaceInterval = 2 * time.Second

// anyMajority as majorityRequest.Excluded also accepts a majority that lags or lacks disk space.
const anyMajority base.NodeID = 0

// majorityMethod reports whether the callee leads Group, and a majority of it is intact and current without the node Excluded.
var majorityMethod = transport.Method[majorityRequest, bool]{Name: "cluster.check_majority"}

type majorityRequest struct {
	Group    base.GroupID
	Excluded base.NodeID
}

func (r *Reconciler) handleMajorityCheck(_ context.Context, request majorityRequest) (bool, error) {
	status, _ := r.Host.GetStatus(request.Group)
	hasMajority := request.Excluded == anyMajority && status.IsServing && !status.IsDamaged || hasCurrentMajorityWithout(status, request.Excluded)
	return hasMajority && r.Host.ConfirmTerm(request.Group, status.Term) == nil, nil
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
func (r *Reconciler) freeQuarantineSpace() {
	states := slices.Clone(r.Quarantine)
	for index, state := range states {
		states[index].Identity.Token = cmp.Or(state.Identity.Token, state.ReadOwnerToken())
	}
	for len(states) > 0 && syncutil.Sleep(r.Context, quarantineSpaceInterval) == nil {
		states = slices.DeleteFunc(states, func(state datadir.QuarantinedState) bool {
			if r.GetTopology().FindToken(state.Identity.Token) == nil {
				return true
			}
			if !r.Host.LacksTransferSpace() && !r.Engine.Load().IsNearlyFull() || !r.isQuarantineRedundant(state) {
				return false
			}
			r.Logger.Warn("erasing quarantined data, because its rebuild needs the space and each of its shards has a current majority", "path", state.Path)
			err := state.EraseData()
			if err != nil {
				r.Logger.Warn("cannot erase quarantined state", "error", err)
			}
			return err == nil
		})
	}
}

// isQuarantineRedundant reports whether the leader of each group of state confirms a current majority without it.
func (r *Reconciler) isQuarantineRedundant(state datadir.QuarantinedState) bool {
	current := r.GetTopology()
	owner := current.FindToken(state.Identity.Token)
	if owner == nil {
		return false
	}
	data, _ := state.ReadTopology() // Decoding then fails too.
	cached, err := system.DecodeTopology(data)
	for id := range base.ShardID(current.GetShardCount() + 1) {
		// A node saves the topology before it creates or erases a replica.
		if err == nil && cached.Generation == current.Generation && !mayHaveReplica(cached.GetShard(id), owner.ID) {
			continue
		}
		if !r.confirmMajority(r.Context, current, id, owner.ID) {
			return false
		}
	}
	current = r.GetTopology()
	return !current.IsReplacing && !mayHaveLastCopy(current, state)
}

// WaitUntilRedundant returns nil once each group of this node has confirmed a current majority without it. It needs no host.
func (r *Reconciler) WaitUntilRedundant(ctx context.Context) error {
	current := r.GetTopology()
	if current == nil {
		return system.ErrNotMember
	}
	for id, shard := range current.Groups {
		for mayHaveReplica(shard, r.GetID()) && !r.confirmMajority(ctx, current, id, r.GetID()) {
			if err := syncutil.Sleep(ctx, system.RetryInterval); err != nil {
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

// listPossibleLeaders returns the nodes of the shard id, its last known leader first. A departing replica leads until the move ends.
func listPossibleLeaders(current *topology.Topology, id base.ShardID) []base.NodeID {
	shard := current.GetShard(id)
	nodes := system.ListNodes(slices.Concat(shard.Replicas, shard.Departing))
	if index := slices.Index(nodes, current.GetLeader(id)); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	return nodes
}

// confirmMajority reports whether findConfirmingLeader finds one.
func (r *Reconciler) confirmMajority(ctx context.Context, current *topology.Topology, id base.ShardID, excluded base.NodeID) bool {
	return r.findConfirmingLeader(ctx, current, id, excluded) != 0
}

// findConfirmingLeader calls majorityMethod on the nodes of the shard id, and returns the first that confirms, or 0.
func (r *Reconciler) findConfirmingLeader(ctx context.Context, current *topology.Topology, id base.ShardID, excluded base.NodeID) base.NodeID {
	for _, node := range listPossibleLeaders(current, id) {
		if node == excluded || excluded == anyMajority && node == r.GetID() {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, quarantineSpaceInterval)
		hasMajority, err := majorityMethod.Call(ctx, r.Transport, node, majorityRequest{current.GetGroupID(id), excluded})
		cancel()
		if err == nil && hasMajority {
			return node
		}
	}
	return 0
}
