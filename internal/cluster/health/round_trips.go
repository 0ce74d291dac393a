package health

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	// roundTripSampleCount pings are timed, after one that may have to dial.
	roundTripSampleCount = 3
	// roundTripTimeout bounds all of them, and is the duration of one that fails.
	roundTripTimeout = time.Second
	// A node is late if its round trip exceeds twice that of the median node by lateRoundTripMargin.
	lateRoundTripMargin = 20 * time.Millisecond
	// referenceNodeCount is the number of nodes from which compareRoundTrips takes that median.
	referenceNodeCount = 7
	// A search for late nodes outlasts the interval between two snapshot attempts. A congested cluster empties its queues
	// once in that interval, so only a node that is late by itself is late in every round.
	searchRoundCount, searchRoundInterval = 16, 200 * time.Millisecond
)

type roundTrip struct{ minimum, median time.Duration }

// roundTrips holds the durations of the coordinator's pings.
type roundTrips map[base.NodeID]roundTrip

func (m *Monitor) measureRoundTrips(nodes []base.NodeID) roundTrips {
	ctx, cancel := context.WithTimeout(m.Context(), roundTripTimeout)
	defer cancel()
	samples := make([][1 + roundTripSampleCount]time.Duration, len(nodes))
	var pings sync.WaitGroup
	for nodeIndex, node := range nodes {
		pings.Go(func() {
			for index := range samples[nodeIndex] {
				startTime := time.Now()
				samples[nodeIndex][index] = roundTripTimeout
				if _, err := pingMethod.Call(ctx, m.Node.Transport, node, struct{}{}); err == nil {
					samples[nodeIndex][index] = time.Since(startTime)
				}
			}
		})
	}
	pings.Wait()
	measured := roundTrips{}
	for index, node := range nodes {
		sorted := slices.Sorted(slices.Values(samples[index][1:]))
		measured[node] = roundTrip{sorted[0], sorted[len(sorted)/2]}
	}
	return measured
}

// computeLimit returns the round trip from which a node is late in comparison with references.
func (r roundTrips) computeLimit(references []base.NodeID) time.Duration {
	if len(references) == 0 {
		return lateRoundTripMargin
	}
	medians := make([]time.Duration, len(references))
	for index, node := range references {
		medians[index] = r[node].median
	}
	slices.Sort(medians)
	return 2*medians[(len(medians)-1)/2] + lateRoundTripMargin
}

// compareRoundTrips measures nodes, and derives the limit from a few others that are not marked slow.
func (m *Monitor) compareRoundTrips(nodes []base.NodeID) (measured roundTrips, limit time.Duration) {
	current := m.GetTopology()
	references := slices.DeleteFunc(m.prober.chooseIntermediaries(0, len(current.Nodes)), func(id base.NodeID) bool {
		node := current.GetNode(id)
		return node == nil || node.IsSlow || slices.Contains(nodes, id)
	})
	references = references[:min(len(references), referenceNodeCount)]
	measured = m.measureRoundTrips(slices.Concat(nodes, references))
	return measured, measured.computeLimit(references)
}

func (m *Monitor) findLateNodes() []base.NodeID {
	return selectLateNodes(m.prober.chooseIntermediaries(0, len(m.GetTopology().Nodes)), func(nodes []base.NodeID) roundTrips {
		_ = syncutil.Sleep(m.Context(), searchRoundInterval) // The end of the term also fails the update of the marks.
		return m.measureRoundTrips(nodes)
	})
}

// selectLateNodes returns those of nodes of which every ping is late. A node that only the clients' load
// saturates answers some in time, and its leaderships would saturate its followers too.
func selectLateNodes(nodes []base.NodeID, measure func([]base.NodeID) roundTrips) []base.NodeID {
	limit := measure(nodes).computeLimit(nodes)
	for round := 0; round < searchRoundCount && len(nodes) > 0; round++ {
		measured := measure(nodes)
		nodes = slices.DeleteFunc(nodes, func(node base.NodeID) bool { return measured[node].minimum < limit })
	}
	return nodes
}
