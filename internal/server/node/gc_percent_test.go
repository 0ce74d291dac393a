package node

import "testing"

func TestGCPercentFollowsAllocationsWithinHalfOfTheLimit(t *testing.T) {
	for name, test := range map[string]struct {
		currentPercent, expectedPercent int
		recentMiB, liveMiB              uint64
	}{
		"idle":                        {1600, 100, 1, 50},
		"before the first collection": {100, 100, 3, 0},
		"fast allocation":             {100, 800, 300, 50},
		"slightly slower allocation":  {800, 800, 190, 50},
		"bounded by the limit":        {100, 1600, 5000, 50},
		"the heap has grown":          {1600, 800, 5000, 100},
		"large heap":                  {200, 100, 5000, 600},
	} {
		if percent := computeGCPercent(test.currentPercent, test.recentMiB<<20, test.liveMiB<<20, 2<<30); percent != test.expectedPercent {
			t.Errorf("%s: percent = %d, expected %d", name, percent, test.expectedPercent)
		}
	}
}
