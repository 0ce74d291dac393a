package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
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
		if err == nil && cached.Generation == current.Generation && cached.GetShard(id).FindReplica(owner.ID) == 0 && !cached.GetShard(id).IsMoving {
			continue
		}
		request := majorityRequest{current.GetGroupID(id), owner.ID}
		if !slices.ContainsFunc(current.GetShard(id).ListNodes(), func(node base.NodeID) bool { return r.askForMajority(node, request) }) {
			return false
		}
	}
	current = r.GetTopology()
	return !current.IsReplacing && !mayHaveLastCopy(current, state)
}

func (r *reconciler) askForMajority(node base.NodeID, request majorityRequest) bool {
	ctx, cancel := context.WithTimeout(r.ctx, quarantineSpaceInterval)
	defer cancel()
	hasMajority, err := majorityMethod.Call(ctx, r.transport, node, request)
	return err == nil && hasMajority
}
