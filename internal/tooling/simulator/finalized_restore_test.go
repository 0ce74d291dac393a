package simulator

import (
	"fmt"
	"testing"
)

func TestRestoresHoldUnderFaultsAtClusterVersion3(t *testing.T) {
	const seedCount = 256
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runWorkload(seed, nil, func(s *simulation) workload {
				s.isFinalized = true
				return newRestoreWorkload(s)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
