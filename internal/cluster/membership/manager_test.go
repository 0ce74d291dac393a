package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const gibibyte = 1 << 30

// managerModel runs a Manager against groups that have a leader unless their majority is down.
type managerModel struct {
	*topology.Topology
	manager *Manager
	elapsed time.Duration
	// getShardBytes and diskBytes may be nil.
	getShardBytes func(base.ShardID) int64
	diskBytes     map[base.NodeID]int64
}

func newManagerModel(nodeCount, shardCount int) *managerModel {
	editor := placementtest.NewTopology(nodeCount).Edit()
	editor.SetLayout(placement.PlanLayout(editor.Nodes, 1, shardCount, 3))
	return &managerModel{Topology: editor.Topology, manager: NewManager(15 * time.Minute)}
}

func (m *managerModel) getWallTime() time.Time { return time.Unix(1e9, 0).Add(m.elapsed) }

func (m *managerModel) editTopology(edit func(*topology.Editor)) (isChanged bool) {
	editor := m.Edit()
	edit(editor)
	m.Topology = editor.Topology
	return editor.IsChanged
}

func (m *managerModel) sumBytes(node base.NodeID) (byteCount int64) {
	for id, shard := range m.Shards {
		if replica := shard.FindReplica(node); replica != 0 && !shard.IsArriving(replica) {
			byteCount += m.getShardBytes(id)
		}
	}
	return byteCount
}

// observeTargets reports that every available group has reached its target.
func (m *managerModel) observeTargets() health.Observations {
	observed := health.NewObservations(m.Topology, 1, m.getWallTime())
	observed.ShardUsage = make([]health.ShardUsage, m.GetShardCount()+1)
	for id, shard := range m.Groups {
		for _, node := range shard.ListNodes() {
			observed.AddLeaderships(m.Topology, node, []health.GroupReport{{Group: m.GetGroupID(id), Term: 1, Voters: shard.ListNodes(), ReachedVersion: shard.Version}})
		}
		if m.getShardBytes != nil && id != topology.SystemShard {
			observed.ShardUsage[id].StoredBytes = m.getShardBytes(id)
		}
	}
	for node, diskBytes := range m.diskBytes {
		observed.DiskSpace[node] = health.DiskSpace{FreeBytes: diskBytes - m.sumBytes(node)}
	}
	return observed
}

func (m *managerModel) planChanges(observed health.Observations) (isChanged bool) {
	return m.editTopology(func(editor *topology.Editor) { m.manager.PlanChanges(editor, observed, m.elapsed) })
}

func (m *managerModel) runUntilStable(t *testing.T) {
	t.Helper()
	for roundCount := 0; m.planChanges(m.observeTargets()); roundCount++ {
		if roundCount > 500 {
			t.Fatalf("the placement still changes after %d rounds", roundCount)
		}
	}
}

func TestPlacementEvensStoredBytes(t *testing.T) {
	m := newManagerModel(9, 270)
	m.getShardBytes = func(id base.ShardID) int64 {
		if id <= 30 {
			return 8 * gibibyte
		}
		return gibibyte
	}
	m.runUntilStable(t)
	for _, node := range m.Nodes {
		if actual := m.sumBytes(node.ID) / gibibyte; actual < 140 || actual > 180 {
			t.Errorf("node %d stores %d GiB, expected about 160", node.ID, actual)
		}
	}
}

func TestCompactionNoiseMovesNothing(t *testing.T) {
	m := newManagerModel(9, 270)
	m.getShardBytes = func(id base.ShardID) int64 { return 2*gibibyte + int64(id)*gibibyte/270 }
	if m.planChanges(m.observeTargets()) {
		t.Error("shards of 2 to 3 GiB changed the placement")
	}
}

func TestMissingReportsMoveNothing(t *testing.T) {
	m := newManagerModel(9, 270)
	m.getShardBytes = func(base.ShardID) int64 { return 2 * gibibyte }
	observed := m.observeTargets()
	clear(observed.Leaderships[1:61])
	clear(observed.ShardUsage[1:61])
	if m.planChanges(observed) {
		t.Error("the placement changed before the leaders of 60 shards had reported")
	}
}

func TestReplicasLeaveADiskBeforeItFills(t *testing.T) {
	m := newManagerModel(6, 180)
	m.getShardBytes = func(base.ShardID) int64 { return gibibyte }
	m.diskBytes = map[base.NodeID]int64{1: 100 * gibibyte, 2: 125 * gibibyte}
	m.runUntilStable(t)
	if first, second := m.sumBytes(1)/gibibyte, m.sumBytes(2)/gibibyte; first > 80 || first < 70 || second != 90 {
		t.Errorf("disks of 100 and 125 GiB store %d and %d GiB, expected 70 to 80, and the original 90", first, second)
	}
}

func TestNewCoordinatorDoesNotRestartTheRebuildDelay(t *testing.T) {
	m := newManagerModel(6, 12)
	m.editTopology(func(editor *topology.Editor) { editor.UpdateNode(6, func(node *topology.Node) { node.IsDown = true }) })
	for ; m.elapsed <= 15*time.Minute; m.elapsed += 5 * time.Minute {
		m.manager = NewManager(15 * time.Minute)
		m.runUntilStable(t)
		if count := len(m.ListNodeGroups(6)); (count == 0) != (m.elapsed == 15*time.Minute) {
			t.Fatalf("the node has %d replicas after %v, expected a rebuild after 15m", count, m.elapsed)
		}
	}
}

func TestNodeWithAFaultyDiskIsRebuilt(t *testing.T) {
	m := newManagerModel(6, 12)
	for range 4 {
		observed := m.observeTargets()
		observed.Health[6] = health.NodeHealth{DiskError: "no inodes"}
		m.planChanges(observed)
		m.elapsed += 10 * time.Minute
	}
	if count := len(m.ListNodeGroups(6)); count != 0 || m.GetNode(6).CanLead() {
		t.Errorf("the faulty node is %+v with %d replicas, expected none", m.GetNode(6), count)
	}
}

func TestNodesWithoutTheirVolumesGetNoMajority(t *testing.T) {
	m := newManagerModel(5, 30)
	m.editTopology(func(editor *topology.Editor) {
		for _, address := range []string{"host:1", "host:2"} {
			applyRegistration(editor, registration{Endpoint: topology.Endpoint{Token: address, PeerAddress: address}}, m.getWallTime())
		}
	})
	m.runUntilStable(t)
	for id, shard := range m.Shards {
		if shard.HasTarget(6) && shard.HasTarget(7) {
			t.Errorf("shard %d is on nodes %v, expected at most one of 6 and 7", id, shard.ListNodes())
		}
	}
}

func TestMoveToARemovedNodeIsRevertedWithThreeVoters(t *testing.T) {
	for _, isReversalLate := range []bool{false, true} {
		m := newManagerModel(4, 1)
		m.editTopology(func(editor *topology.Editor) {
			editor.SetShard(1, topology.NewShard([]base.NodeID{1, 2, 3}))
			editor.MoveReplica(1, 3, 4)
			editor.UpdateNode(4, func(node *topology.Node) { node.IsDown, node.Mode = true, topology.ModeRemoving })
		})
		planWithVoters := func(voters ...base.NodeID) {
			observed := m.observeTargets()
			observed.Leaderships[1].Voters, observed.Leaderships[1].ReachedVersion = voters, 0
			m.planChanges(observed)
		}
		planWithVoters(1, 2, 3)
		if actual, expected := m.GetShard(1).Replicas, topology.NewShard([]base.NodeID{1, 2, 3}).Replicas; !slices.Equal(actual, expected) {
			t.Fatalf("target = %x, expected the original replicas %x", actual, expected)
		}
		if isReversalLate {
			planWithVoters(1, 2, 4)
		}
		m.runUntilStable(t)
		if replica := m.GetShard(1).FindReplica(3); replica == 0 || (replica.Serial() > 3) != isReversalLate {
			t.Errorf("node 3 has replica %x, although the group had removed its first one: %t", replica, isReversalLate)
		}
	}
}

func BenchmarkPlanWithoutChangesAt400Nodes(b *testing.B) {
	m := newManagerModel(400, 12000)
	m.getShardBytes = func(base.ShardID) int64 { return 2 * gibibyte }
	observed := m.observeTargets()
	b.ReportAllocs()
	for b.Loop() {
		m.planChanges(observed)
	}
}

func TestMoveToAFullDiskIsSuperseded(t *testing.T) {
	for _, nodeCount := range []int{4, 5} {
		m := newManagerModel(nodeCount, 1)
		m.editTopology(func(editor *topology.Editor) {
			editor.SetShard(1, topology.NewShard([]base.NodeID{1, 2, 3}))
			editor.MoveReplica(1, 3, 4)
		})
		observed := m.observeTargets()
		observed.Leaderships[1].Voters, observed.Leaderships[1].ReachedVersion = []base.NodeID{1, 2, 3}, 0
		observed.DiskSpace[4] = health.DiskSpace{FreeBytes: 1 << 20, ReserveBytes: 2 << 20}
		if m.planChanges(observed); m.GetShard(1).HasTarget(4) || len(m.GetShard(1).Replicas) != 3 {
			t.Errorf("target with %d nodes = %v, expected three nodes other than 4", nodeCount, m.GetShard(1).ListNodes())
		}
	}
}

func TestRemovalReplacesAReceiverThatHasFailed(t *testing.T) {
	const leaving = 6
	m := newManagerModel(6, 24)
	m.runUntilStable(t)
	placed := m.Topology
	planWithoutProgress := func() {
		observed := health.NewObservations(m.Topology, 1, m.getWallTime())
		for id, shard := range placed.Groups {
			observed.AddLeaderships(m.Topology, shard.ListNodes()[0], []health.GroupReport{{Group: m.GetGroupID(id), Term: 1, Voters: shard.ListNodes()}})
		}
		m.planChanges(observed)
	}
	countArrivals := func(node base.NodeID) (count int) {
		for id, shard := range m.Shards {
			if shard.HasTarget(node) && !placed.GetShard(id).HasTarget(node) {
				count++
			}
		}
		return count
	}
	m.editTopology(func(editor *topology.Editor) {
		editor.UpdateNode(leaving, func(node *topology.Node) { node.Mode = topology.ModeRemoving })
	})
	planWithoutProgress()
	receiver := slices.MaxFunc(m.Nodes, func(left, right *topology.Node) int { return countArrivals(left.ID) - countArrivals(right.ID) }).ID
	m.editTopology(func(editor *topology.Editor) {
		editor.UpdateNode(receiver, func(node *topology.Node) { node.IsDown = true })
	})
	for failureTime := m.elapsed; m.elapsed <= failureTime+receiverTimeout; m.elapsed += time.Second {
		planWithoutProgress()
		if count := countArrivals(receiver); count == 0 != (m.elapsed-failureTime == receiverTimeout) {
			t.Fatalf("node %d receives %d replicas %v after its failure, expected none from %v on, and some before", receiver, count, m.elapsed-failureTime, receiverTimeout)
		}
	}
}
