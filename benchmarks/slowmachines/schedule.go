//go:build linux

package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// The stolen shares follow a log-normal distribution with this median and 90th percentile.
const medianShare, ninetiethPercentileShare = 0.15, 0.40

// schedule assigns a fixed set of stolen shares to the servers, in a new order in each epoch.
// The total capacity is therefore the same in all epochs, for all seeds, and in the control.
type schedule struct {
	benchmarkCase
	random *rand.Rand
	shares []float64
	// worstIndexes are the servers that get the highest shares in the next epoch.
	worstIndexes []int
	epochEndTime time.Duration
}

func newSchedule(described benchmarkCase, worstIndexes []int) *schedule {
	computeNormalQuantile := func(probability float64) float64 { return math.Sqrt2 * math.Erfinv(2*probability-1) }
	sigma := math.Log(ninetiethPercentileShare/medianShare) / computeNormalQuantile(0.9)
	shares, sum := make([]float64, *nodeCount), 0.0
	for index := range shares {
		quantile := computeNormalQuantile((float64(index) + 0.5) / float64(len(shares)))
		shares[index] = min(medianShare*math.Exp(sigma*quantile), *worstShare)
		if index >= len(shares)-described.worstCount {
			shares[index] = *worstShare
		}
		sum += shares[index]
	}
	if described.isUniform {
		shares = slices.Repeat([]float64{sum / float64(len(shares))}, len(shares))
	}
	return &schedule{benchmarkCase: described, random: rand.New(rand.NewPCG(*seed, 0)), shares: shares, worstIndexes: worstIndexes}
}

// startEpoch returns the stolen share of each server until epochEndTime.
func (s *schedule) startEpoch() []float64 {
	s.epochEndTime += s.minEpoch + time.Duration(s.random.Float64()*float64(s.maxEpoch-s.minEpoch))
	s.random.Shuffle(len(s.shares), func(left, right int) { s.shares[left], s.shares[right] = s.shares[right], s.shares[left] })
	for _, worstIndex := range s.worstIndexes {
		for index, share := range s.shares {
			if share > s.shares[worstIndex] && !slices.Contains(s.worstIndexes, index) {
				s.shares[index], s.shares[worstIndex] = s.shares[worstIndex], share
			}
		}
	}
	s.worstIndexes = nil
	return s.shares
}
