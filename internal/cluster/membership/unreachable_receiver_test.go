package membership

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// isMoveStalled moves the only shard from the voter at sourceIndex to a node that is up, and has dead links to the first deadLinkCount
// voters. The first one leads. It reports whether the move still runs after four rebuild delays, although other nodes could take the replica.
func isMoveStalled(t *testing.T, sourceIndex, deadLinkCount int) bool {
	const shardID = 1
	m := newManagerModel(7, 1)
	m.runUntilStable(t)
	voters, receiver := m.GetShard(shardID).ListNodes(), m.LastNodeID
	for slices.Contains(voters, receiver) {
		receiver--
	}
	leader := voters[0]
	m.editTopology(func(editor *topology.Editor) {
		StartMove(editor, MoveRequest{Shard: shardID, From: voters[sourceIndex], To: receiver}, leader)
	})
	if shard := m.GetShard(shardID); !shard.IsMoving || !shard.HasTarget(receiver) {
		t.Fatalf("shard = %+v, expected a move to node %d", shard, receiver)
	}
	unreachableNodes := voters[:deadLinkCount]
	for ; m.elapsed < 4*m.manager.rebuildDelay; m.elapsed += 5 * time.Second {
		observed := m.observeTargets()
		observed.Health[receiver] = health.NodeHealth{UnreachableNodes: unreachableNodes}
		// An arriving replica votes only once it has followed the leader.
		if m.GetShard(shardID).HasTarget(receiver) && slices.Contains(unreachableNodes, leader) {
			observed.Leaderships[shardID] = health.Leadership{Node: leader, GroupReport: health.GroupReport{Group: m.GetGroupID(shardID), Term: 1, Voters: voters}}
		}
		m.planChanges(observed)
		if !m.GetShard(shardID).IsMoving {
			return false
		}
		if next := cmp.Or(placement.ChooseLeader(m.Topology, shardID, leader), leader); slices.Contains(voters, next) {
			leader = next
		}
	}
	return true
}

func TestKnownIssueMoveWaitsForAReceiverThatReachesNoVoter(t *testing.T) {
	if isMoveStalled(t, 2, 1) {
		t.Fatal("the move has not ended, although the receiver reaches a voter that can lead")
	}
	var violation error
	if isMoveStalled(t, 2, 3) {
		violation = errors.New("the move has neither ended nor chosen another receiver")
	}
	testkit.ExpectFailure(t, violation, "^the move has neither ended nor chosen another receiver$")
}

// The two nodes share a group only through the departing replica.
func TestMoveEndsDespiteADeadLinkBetweenADepartingLeaderAndTheReceiver(t *testing.T) {
	if isMoveStalled(t, 0, 1) {
		t.Error("the move has not ended, although the receiver reaches two voters that can lead")
	}
}
