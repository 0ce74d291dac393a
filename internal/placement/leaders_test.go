package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

// customerRequestRate is the mean number of requests per second and node.
const customerRequestRate = 3750

// drawRates spreads 100,000 keys with Zipf weights 1/(offset+rank) over the shards.
func (m *model) drawRates(random *rand.Rand, offset float64) []float64 {
	rates, total := make([]float64, len(m.requestRates)), 0.0
	for rank := range 100000 {
		weight := 1 / (offset + float64(rank))
		rates[base.FindShard(base.Slot(random.IntN(base.SlotCount)), len(rates)-1)] += weight
		total += weight
	}
	for id := range rates {
		rates[id] *= customerRequestRate * float64(len(m.current.Nodes)) / total
	}
	return rates
}

// getPeakLoad returns the request rate of the busiest leader, relative to the mean.
func (m *model) getPeakLoad() float64 {
	rates := make(map[base.NodeID]float64)
	for id, shard := range m.current.Shards {
		rates[shard.PreferredLeader] += m.requestRates[id]
	}
	return slices.Max(slices.Collect(maps.Values(rates))) / customerRequestRate
}

// countLeaderChanges converges, and returns the number of shards with another preferred leader.
func (m *model) countLeaderChanges() (count int) {
	before := m.current
	m.converge()
	for id, shard := range m.current.Shards {
		if shard.PreferredLeader != before.GetShard(id).PreferredLeader {
			count++
		}
	}
	return count
}

func TestHotShardPushesOtherLeadershipsAwayAndNoiseMovesNone(t *testing.T) {
	m, random := newModel(t, 12, 3, 360, 3), rand.New(rand.NewPCG(1, 1))
	rates := m.drawRates(random, 1)
	copy(m.requestRates, rates)
	before := m.getPeakLoad()
	changeCount := m.countLeaderChanges()
	t.Logf("peak load %.2f before and %.2f after %d changes; %v", before, m.getPeakLoad(), changeCount, m.summarize())
	if m.getPeakLoad() > 0.85*before || m.moveCount != 0 {
		t.Errorf("peak load = %.2f after %d replica moves, expected 15%% below %.2f without any", m.getPeakLoad(), m.moveCount, before)
	}
	changeCount = 0
	for round := range 200 {
		for id, rate := range rates {
			m.requestRates[id] = rate * (0.95 + 0.1*random.Float64())
		}
		// The first rounds widen the margins.
		if count := m.countLeaderChanges(); round >= 100 {
			changeCount += count
		}
	}
	if changeCount > 2 {
		t.Errorf("%d leaders changed in 100 rounds of 5%% noise, expected at most 2", changeCount)
	}
	clear(m.requestRates)
	if m.converge(); m.summarize().maxLed > 1+DefaultTolerance {
		t.Errorf("without load: %v, expected the slots to be even again", m.summarize())
	}
}

func TestShiftingLoadKeepsTheSlotMapSmall(t *testing.T) {
	m, random := newModel(t, 400, 3, 12000, 3), rand.New(rand.NewPCG(2, 2))
	for round := range 60 {
		m.requestRates = m.drawRates(random, 30)
		before := m.getPeakLoad()
		if changeCount := m.countLeaderChanges(); round%10 == 0 {
			t.Logf("round %d: peak load %.2f before and %.2f after %d changes; %v", round, before, m.getPeakLoad(), changeCount, m.summarize())
		}
	}
	// A range takes about 93 bytes of CLUSTER SLOTS.
	if result := m.summarize(); result.rangeCount > 2000 {
		t.Errorf("after 60 unrelated loads: %v, expected at most 2,000 ranges", result)
	}
}

func TestUnknownLoadChangesNoLeader(t *testing.T) {
	m := newModel(t, 12, 3, 360, 3)
	m.requestRates = m.drawRates(rand.New(rand.NewPCG(1, 1)), 1)
	m.converge()
	m.requestRates = nil
	if count := m.countLeaderChanges(); count != 0 {
		t.Errorf("%d leaders changed, expected none", count)
	}
}
