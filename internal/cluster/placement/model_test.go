package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// model runs the planner against a cluster in which every started move finishes in one round.
type model struct {
	t         testing.TB
	current   *topology.Topology
	zoneCount int
	tolerance float64
	// moveCount and roundCount describe the last call of converge, and senders and receivers list
	// the nodes that took part.
	moveCount, roundCount int
	senders, receivers    map[base.NodeID]bool
}

func newModel(t testing.TB, nodeCount, zoneCount, shardCount, replicationFactor int) *model {
	m := &model{t: t, zoneCount: zoneCount, tolerance: DefaultTolerance}
	editor := topology.New("test", replicationFactor, "/repository")
	for range nodeCount {
		m.addNode(editor)
	}
	editor.SetShard(topology.SystemShard, topology.NewShard(PlanSystemGroup(editor.Nodes)))
	editor.SetLayout(PlanLayout(editor.Nodes, 1, shardCount, replicationFactor))
	m.current = editor.Topology
	return m
}

func (m *model) addNode(editor *topology.Editor) {
	var endpoint topology.Endpoint
	if m.zoneCount > 0 {
		endpoint.Zone = fmt.Sprint("zone-", int(editor.LastNodeID)%m.zoneCount)
	}
	editor.AddNode(endpoint)
}

func (m *model) edit(edit func(*topology.Editor)) {
	editor := m.current.Edit()
	edit(editor)
	m.current = editor.Topology
}

func (m *model) addNodes(count int) {
	m.edit(func(editor *topology.Editor) {
		for range count {
			m.addNode(editor)
		}
	})
}

func (m *model) updateNode(id base.NodeID, update func(*topology.Node)) {
	m.edit(func(editor *topology.Editor) { editor.UpdateNode(id, update) })
}

func markDown(node *topology.Node) { node.IsDown = true }

// plan runs one round, in which every node that is down counts as dead, and reports whether it changed anything.
func (m *model) plan() bool {
	editor := m.current.Edit()
	PlanMoves(editor, Conditions{
		IsDead:      func(base.NodeID) bool { return true },
		IsAvailable: func(base.ShardID) bool { return true },
		Tolerance:   m.tolerance,
	})
	m.current = editor.Topology
	return editor.IsChanged
}

// finishMoves completes the moves, after checking their pacing, and elects the preferred leaders.
func (m *model) finishMoves() {
	receivingCounts := make(map[base.NodeID]int)
	var reports []topology.LeaderReport
	m.edit(func(editor *topology.Editor) {
		for id, shard := range editor.Groups {
			if shard.IsMoving {
				receiver := slices.Max(shard.Replicas).Node()
				receivingCounts[receiver]++
				if receivingCounts[receiver] > maxMovesPerNode {
					m.t.Fatalf("node %d receives more than %d shards at once", receiver, maxMovesPerNode)
				}
				m.senders[editor.GetLeader(id)], m.receivers[receiver] = true, true
				m.moveCount++
				editor.FinishMove(id)
			}
			leader := shard.PreferredLeader
			if !editor.IsUp(leader) {
				leader = shard.Replicas[max(0, slices.IndexFunc(shard.ListNodes(), editor.IsUp))].Node()
			}
			reports = append(reports, topology.LeaderReport{Group: editor.GetGroupID(id), Term: editor.Version, Node: leader})
		}
	})
	m.current = m.current.MergeLeaders(reports)
}

func (m *model) converge() {
	m.t.Helper()
	m.senders, m.receivers = make(map[base.NodeID]bool), make(map[base.NodeID]bool)
	m.finishMoves()
	for m.moveCount, m.roundCount = 0, 0; m.plan(); m.roundCount++ {
		if m.roundCount > 2000 {
			m.t.Fatalf("the planner still moves shards after %d rounds", m.roundCount)
		}
		m.finishMoves()
	}
}

// summary describes a placement over the nodes that can store. Ratios are relative to the mean.
type summary struct {
	minStored, maxStored, minLed, maxLed float64
	meanPeers                            float64
	maxPeers, rangeCount, copysetCount   int
	// sharedZoneCount counts the groups with two replicas in one zone.
	sharedZoneCount int
}

func (s summary) String() string {
	return fmt.Sprintf("stored %.2f-%.2f, led %.2f-%.2f, peers %.1f (max %d), %d copysets, %d ranges",
		s.minStored, s.maxStored, s.minLed, s.maxLed, s.meanPeers, s.maxPeers, s.copysetCount, s.rangeCount)
}

func (m *model) summarize() (result summary) {
	m.t.Helper()
	stored, led := make(map[base.NodeID]float64), make(map[base.NodeID]float64)
	peers, copysets := make(map[base.NodeID]map[base.NodeID]bool), make(map[string]bool)
	for id, shard := range m.current.Shards {
		nodes := slices.Sorted(slices.Values(shard.ListNodes()))
		if len(slices.Compact(slices.Clone(nodes))) != m.current.ReplicationFactor || !shard.HasTarget(shard.PreferredLeader) {
			m.t.Fatalf("shard %d has nodes %v and leader %d, expected %d distinct nodes that include the leader", id, nodes, shard.PreferredLeader, m.current.ReplicationFactor)
		}
		slotCount := float64(countSlots(id, m.current.GetShardCount()))
		zones := make(map[string]bool)
		for _, node := range nodes {
			stored[node] += slotCount
			zones[getZone(m.current.GetNode(node))] = true
			if peers[node] == nil {
				peers[node] = make(map[base.NodeID]bool)
			}
			for _, peer := range nodes {
				peers[node][peer] = true
			}
		}
		led[shard.PreferredLeader] += slotCount
		copysets[fmt.Sprint(nodes)] = true
		if len(zones) < len(nodes) {
			result.sharedZoneCount++
		}
		if id == 1 || m.current.GetShard(id-1).PreferredLeader != shard.PreferredLeader {
			result.rangeCount++
		}
	}
	nodes := slices.DeleteFunc(slices.Clone(m.current.Nodes), func(node *topology.Node) bool { return !node.CanStore() })
	meanLed := base.SlotCount / float64(len(nodes))
	result.minStored, result.minLed, result.copysetCount = 1, 1, len(copysets)
	for _, node := range nodes {
		storedRatio, ledRatio := stored[node.ID]/meanLed/float64(m.current.ReplicationFactor), led[node.ID]/meanLed
		result.minStored, result.maxStored = min(result.minStored, storedRatio), max(result.maxStored, storedRatio)
		result.minLed, result.maxLed = min(result.minLed, ledRatio), max(result.maxLed, ledRatio)
		result.maxPeers = max(result.maxPeers, len(peers[node.ID])-1)
		result.meanPeers += float64(len(peers[node.ID])-1) / float64(len(nodes))
	}
	return result
}

func (m *model) countReplicas(node base.NodeID) (count int) {
	for _, shard := range m.current.Groups {
		if shard.FindReplica(node) != 0 {
			count++
		}
	}
	return count
}
