package placement

import (
	"fmt"
	"testing"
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
