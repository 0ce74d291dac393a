package cluster

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// roundTripSampleCount pings are timed, after one that may have to dial.
	roundTripSampleCount = 3
	// roundTripTimeout bounds all of them, and is the duration of one that fails.
	roundTripTimeout = time.Second
	// A node is late if its round trip exceeds twice that of the median node by lateRoundTripMargin.
	lateRoundTripMargin = 20 * time.Millisecond
)

type roundTrip struct{ minimum, median time.Duration }

// roundTrips holds the durations of the coordinator's pings.
type roundTrips map[base.NodeID]roundTrip

func (c *Coordinator) measureRoundTrips(nodes []base.NodeID) roundTrips {
	ctx, cancel := context.WithTimeout(c.ctx, roundTripTimeout)
	defer cancel()
	samples := make([][1 + roundTripSampleCount]time.Duration, len(nodes))
	var pings sync.WaitGroup
	for nodeIndex, node := range nodes {
		pings.Go(func() {
			for index := range samples[nodeIndex] {
				startTime := time.Now()
				samples[nodeIndex][index] = roundTripTimeout
				if _, err := pingMethod.Call(ctx, c.member.transport, node, struct{}{}); err == nil {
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

// listLateNodes returns the nodes of which every ping was late, in ascending order.
func (r roundTrips) listLateNodes() []base.NodeID {
	nodes := slices.Sorted(maps.Keys(r))
	limit := r.computeLimit(nodes)
	return slices.DeleteFunc(nodes, func(node base.NodeID) bool { return r[node].minimum < limit })
}
