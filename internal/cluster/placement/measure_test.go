package placement

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// BenchmarkRebuildAndRejoin reports how the tolerance trades copyset size against rebuild
// parallelism, for 400 nodes and 12,000 shards. Run it with -benchtime 1x.
func BenchmarkRebuildAndRejoin(b *testing.B) {
	for _, tolerance := range []float64{0.03, 0.05, 0.1, 0.2, 0.4} {
		b.Run(fmt.Sprint("tolerance=", tolerance), func(b *testing.B) {
			for b.Loop() {
				m := newModel(b, 400, 3, 12000, 3)
				m.tolerance = tolerance
				report := func(step string) {
					m.converge()
					b.Logf("%s: %d moves in %d rounds, %d senders, %d receivers; %v", step, m.moveCount, m.roundCount, len(m.senders), len(m.receivers), m.summarize())
				}
				report("start")
				m.updateNode(200, markDown)
				report("lose 1")
				m.addNodes(1)
				report("add 1")
				m.addNodes(100)
				report("add 100")
			}
		})
	}
}

func BenchmarkPlanWithoutMoves(b *testing.B) {
	m := newModel(b, 1000, 3, 16384, 3)
	m.converge()
	for b.Loop() {
		m.plan()
	}
}

// BenchmarkScatterWidth reports the rebuild of one node when the followers of each leader's range
// are drawn from pairCount different pairs of nodes. The product's layout resembles pairCount 1.
func BenchmarkScatterWidth(b *testing.B) {
	const nodeCount, shardCount = 400, 12000
	for _, pairCount := range []int{1, 2, 4, 8, 30} {
		b.Run(fmt.Sprint("pairs=", pairCount), func(b *testing.B) {
			for b.Loop() {
				m := newModel(b, nodeCount, 0, shardCount, 3)
				layout := topology.Layout{Generation: 2}
				for index := range shardCount {
					leader, pair := index/30, index%30*pairCount/30
					var nodes []base.NodeID
					for _, offset := range []int{0, 3*pair + 1, 6*pair + 2} {
						nodes = append(nodes, base.NodeID((leader+offset)%nodeCount+1))
					}
					layout.Shards = append(layout.Shards, nodes)
				}
				m.edit(func(editor *topology.Editor) { editor.SetLayout(layout) })
				m.converge()
				before := m.summarize()
				m.updateNode(200, markDown)
				m.converge()
				b.Logf("%v; rebuild: %d moves in %d rounds, %d senders, %d receivers", before, m.moveCount, m.roundCount, len(m.senders), len(m.receivers))
			}
		})
	}
}
