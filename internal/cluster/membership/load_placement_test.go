package membership

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const hotNode base.NodeID = 2

// loadedModel derives noisy CPU times from the request rates. Its costs differ from those that the balancer
// assumes, and grow less than linearly.
type loadedModel struct {
	*managerModel
	random *rand.Rand
	rates  []health.ShardLoad
	// costFactors multiplies the cost of the requests of some shards.
	costFactors map[base.ShardID]float64
	// idRates has the transactions a second that have only their id on a shard, which its leader coordinates.
	idRates map[base.ShardID]int64
	// adjustUsage may be nil.
	adjustUsage func(base.NodeID, *placement.NodeUsage)
	slowNodes   map[base.NodeID]bool
}

func newLoadedModel(nodeCount, shardCount, zoneCount int) *loadedModel {
	m := &loadedModel{managerModel: newManagerModel(nodeCount, shardCount), random: rand.New(rand.NewPCG(1, 2)), rates: make([]health.ShardLoad, shardCount+1)}
	m.editTopology(func(editor *topology.Editor) {
		for _, listed := range editor.Nodes {
			editor.UpdateNode(listed.ID, func(node *topology.Node) { node.Zone = fmt.Sprint(int(node.ID) % zoneCount) })
		}
		editor.SetLayout(placement.PlanLayout(editor.Nodes, 1, shardCount, 3))
	})
	m.runFor(5 * time.Second)
	m.setEvenRate(170)
	return m
}

func (m *loadedModel) setEvenRate(rate int64) {
	for id := range m.Shards {
		m.rates[id] = health.ShardLoad{WritesPerSecond: rate}
	}
}

// setHotSpot sets the rate of the shards that hotNode leads.
func (m *loadedModel) setHotSpot(rate health.ShardLoad) {
	for id, shard := range m.Shards {
		if shard.PreferredLeader == hotNode {
			m.rates[id] = rate
		}
	}
}

func (m *loadedModel) computeCPUCores() []float64 {
	cores := make([]float64, m.LastNodeID+1)
	for id, shard := range m.Shards {
		rate, factor := m.rates[id], max(m.costFactors[id], 1)
		cores[shard.PreferredLeader] += factor * float64(4*(rate.WritesPerSecond+m.idRates[id])+2*rate.ReadsPerSecond+rate.ScannedKeysPerSecond/8)
		for _, node := range shard.ListNodes() {
			cores[node] += factor * float64(2*rate.WritesPerSecond)
		}
	}
	for index, cost := range cores {
		cores[index] = 0.02 + math.Pow(cost/50_000, 0.8)
	}
	return cores[1:]
}

func (m *loadedModel) computeCPURatio() float64 {
	cores, total := m.computeCPUCores(), 0.0
	for _, value := range cores {
		total += value
	}
	return slices.Max(cores) / total * float64(len(cores))
}

// runFor plans at the manager's deadlines, and returns the number of changes of a leader or a replica.
func (m *loadedModel) runFor(duration time.Duration) (moveCount int) {
	addNoise := func(value float64) float64 { return value * (0.95 + 0.1*m.random.Float64()) }
	for end := m.elapsed + duration; m.elapsed < end; m.elapsed = m.manager.GetDeadline(m.elapsed) {
		previous, observed := m.Topology, m.observeTargets()
		for id := range m.Shards {
			observed.ShardUsage[id].ShardLoad = m.rates[id]
			observed.ShardUsage[id].WritesPerSecond = int64(addNoise(float64(m.rates[id].WritesPerSecond)))
		}
		for index, cores := range m.computeCPUCores() {
			node, usage := base.NodeID(index+1), placement.NodeUsage{CPUCores: addNoise(cores), CoreCount: 4}
			if m.adjustUsage != nil {
				m.adjustUsage(node, &usage)
			}
			observed.NodeUsage[node] = usage
		}
		observed.SlowNodes = m.slowNodes
		m.planChanges(observed)
		for id, shard := range m.Shards {
			if before := previous.GetShard(id); before.PreferredLeader != shard.PreferredLeader || !slices.Equal(before.Replicas, shard.Replicas) {
				moveCount++
			}
		}
	}
	return moveCount
}

func (m *loadedModel) countMovedReplicas() (count int) {
	for _, shard := range m.Shards {
		count += int(shard.LastSerial - shard.InitialCount)
	}
	return count
}

func TestHotSpotIsSpreadAndThenNothingMoves(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, shardCount, zoneCount int
		otherRate                        int64
		hotRate                          health.ShardLoad
		timeout                          time.Duration
	}{
		"writes on three nodes": {3, 48, 3, 0, health.ShardLoad{WritesPerSecond: 2000}, 30 * time.Second},
		"few shards":            {3, 16, 3, 0, health.ShardLoad{WritesPerSecond: 5000}, 30 * time.Second},
		"moderate reads":        {12, 360, 3, 170, health.ShardLoad{WritesPerSecond: 170, ReadsPerSecond: 500}, 30 * time.Second},
		"only reads":            {6, 96, 6, 0, health.ShardLoad{ReadsPerSecond: 5000}, time.Minute},
		"scans":                 {6, 96, 3, 170, health.ShardLoad{ScannedKeysPerSecond: 80_000}, time.Minute},
		"only writes":           {6, 96, 6, 0, health.ShardLoad{WritesPerSecond: 2000}, time.Minute},
		"writes in three zones": {24, 720, 3, 170, health.ShardLoad{WritesPerSecond: 800}, time.Minute},
	} {
		m := newLoadedModel(test.nodeCount, test.shardCount, test.zoneCount)
		original := m.Topology
		m.setEvenRate(test.otherRate)
		m.setHotSpot(test.hotRate)
		initialRatio := m.computeCPURatio()
		moveCount := m.runFor(test.timeout)
		t.Logf("%s: %.2f to %.2f times the mean, with %d moves, %d of replicas", name, initialRatio, m.computeCPURatio(), moveCount, m.countMovedReplicas())
		if ratio := m.computeCPURatio(); initialRatio <= 1.3 || ratio > 1.3 {
			t.Errorf("%s: the busiest node went from %.2f to %.2f times the mean, expected it to cross 1.3", name, initialRatio, ratio)
		}
		if count := m.countMovedReplicas(); test.timeout < time.Minute && count > 0 {
			t.Errorf("%s: %d replicas moved, although leaderships suffice", name, count)
		}
		m.runFor(time.Minute)
		m.manager = NewManager(time.Hour)
		if count := m.runFor(3 * placement.ReturnDelay); count > 0 {
			t.Errorf("%s: a new coordinator made %d moves under the same load", name, count)
		}
		for id, shard := range m.Shards {
			if health.IsZoneDependent(m.Topology, shard.ListNodes(), 3) {
				t.Errorf("%s: shard %d is on nodes %v, which share a zone", name, id, shard.ListNodes())
			}
		}
		m.setEvenRate(170)
		if count := m.runFor(4 * placement.ReturnDelay); count > 2*moveCount {
			t.Errorf("%s: %d moves followed the end of the hot spot, which caused %d", name, count, moveCount)
		}
		for id, shard := range m.Shards {
			home := original.GetShard(id)
			isElsewhere := slices.ContainsFunc(shard.ListNodes(), func(node base.NodeID) bool { return !home.HasTarget(node) })
			if isElsewhere || shard.PreferredLeader != home.PreferredLeader || shard.IsDisplaced() {
				t.Errorf("%s: shard %d = %+v after the hot spot, expected %+v", name, id, shard, home)
				break
			}
		}
	}
}

func TestHotSpotIsSpreadAmongAThousandNodes(t *testing.T) {
	m := newLoadedModel(1000, base.SlotCount, 3)
	m.setHotSpot(health.ShardLoad{WritesPerSecond: 600})
	if count := m.runFor(time.Minute); m.computeCPURatio() > 1.3 || count > 150 {
		t.Errorf("the busiest node has %.2f times the mean after %d moves, expected at most 1.3 and 150", m.computeCPURatio(), count)
	}
}

func TestHotShardStaysAndItsNeighboursLeave(t *testing.T) {
	const hotShard = 100
	for _, test := range []struct {
		rate       int64
		costFactor float64
	}{{7500, 1}, {60_000, 1}, {3000, 4}} {
		m := newLoadedModel(24, 720, 3)
		leader := m.GetShard(hotShard).PreferredLeader
		m.rates[hotShard].WritesPerSecond, m.costFactors = test.rate, map[base.ShardID]float64{hotShard: test.costFactor}
		m.runFor(time.Minute)
		if count := m.countLedShards(leader); count > 3 || m.GetShard(hotShard).PreferredLeader != leader {
			t.Errorf("%+v: node %d leads %d shards and node %d the hot one, expected at most 3 with the hot one", test, leader, count, m.GetShard(hotShard).PreferredLeader)
		}
		m.runFor(3 * time.Minute)
		m.manager = NewManager(time.Hour)
		if count := m.runFor(3 * placement.ReturnDelay); count > 0 {
			t.Errorf("%+v: a new coordinator made %d moves under the same load", test, count)
		}
		m.setEvenRate(170)
		if m.runFor(4 * placement.ReturnDelay); m.countLedShards(leader) < 27 {
			t.Errorf("%+v: the node leads %d shards after the load has ended, expected at least 27", test, m.countLedShards(leader))
		}
	}
}

func TestEvenLoadOnFewShardsMovesNothing(t *testing.T) {
	for _, shardCount := range []int{1, 3, 6, 180} {
		m := newLoadedModel(6, shardCount, 6)
		for id := range m.Shards {
			m.rates[id] = health.ShardLoad{ReadsPerSecond: 100_000 + int64(id)}
		}
		if count := m.runFor(2 * time.Minute); count > 0 {
			t.Errorf("%d moves of %d shards, expected none", count, shardCount)
		}
	}
}

func TestLoadMovesNothing(t *testing.T) {
	hotRate := health.ShardLoad{WritesPerSecond: 2000}
	editWithHotSpot := func(edit func(*topology.Editor)) func(*loadedModel) {
		return func(m *loadedModel) {
			m.setHotSpot(hotRate)
			m.editTopology(edit)
		}
	}
	for name, prepare := range map[string]func(*loadedModel){
		"even load": func(m *loadedModel) { m.setEvenRate(100_000) },
		"few requests": func(m *loadedModel) {
			m.setEvenRate(0)
			m.setHotSpot(health.ShardLoad{WritesPerSecond: 10})
		},
		"short burst": func(m *loadedModel) {
			m.setHotSpot(hotRate)
			m.runFor(4 * time.Second)
			m.setEvenRate(170)
		},
		"background work": func(m *loadedModel) {
			m.adjustUsage = func(node base.NodeID, usage *placement.NodeUsage) { usage.CPUCores += float64(node % 2) }
		},
		"saturated receivers": func(m *loadedModel) {
			m.setHotSpot(hotRate)
			m.adjustUsage = func(node base.NodeID, usage *placement.NodeUsage) {
				usage.IsSaturated, usage.CPUCores = true, 2.8
				if node == hotNode {
					usage.CPUCores = 4
				}
			}
		},
		"pinned shards": editWithHotSpot(func(editor *topology.Editor) {
			for id := range editor.Shards {
				editor.UpdateShard(id, func(shard *topology.Shard) { shard.IsPinned = true })
			}
		}),
		"unfinalized upgrade": editWithHotSpot(func(editor *topology.Editor) { editor.ClusterVersion = 3 }),
		"restore":             editWithHotSpot(func(editor *topology.Editor) { editor.IsReplacing = true }),
	} {
		m := newLoadedModel(6, 96, 6)
		prepare(m)
		count := m.runFor(2 * time.Minute)
		for _, shard := range m.Shards {
			if shard.IsDisplaced() {
				count++
			}
		}
		if count > 0 {
			t.Errorf("%s: %d moves and displaced shards, expected none", name, count)
		}
	}
}

func TestLoadAvoidsDrainedNodesAndSmallDisks(t *testing.T) {
	const drainedNode, smallNode = 1, 3
	m := newLoadedModel(12, 192, 12)
	m.getShardBytes = func(base.ShardID) int64 { return gibibyte }
	m.diskBytes = map[base.NodeID]int64{smallNode: 4 * m.sumBytes(smallNode) / 3}
	m.editTopology(func(editor *topology.Editor) {
		editor.UpdateNode(drainedNode, func(node *topology.Node) { node.Mode = topology.ModeLeadersDrained })
	})
	original := m.Topology
	m.setHotSpot(health.ShardLoad{WritesPerSecond: 2000})
	m.runFor(time.Minute)
	if m.countMovedReplicas() == 0 {
		t.Error("no replica moved")
	}
	for id, shard := range m.Shards {
		for _, node := range []base.NodeID{drainedNode, smallNode} {
			if shard.HasTarget(node) && !original.GetShard(id).HasTarget(node) {
				t.Errorf("node %d received shard %d", node, id)
			}
		}
	}
}
