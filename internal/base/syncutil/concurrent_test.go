package syncutil

import (
	"slices"
	"sync"
	"testing"
)

func TestFilterConcurrentlyOverlapsItsCallsAndKeepsTheOrder(t *testing.T) {
	inputs := []int{5, 2, 3, 8, 1}
	var started sync.WaitGroup
	started.Add(len(inputs))
	kept := FilterConcurrently(inputs, func(input int) bool {
		started.Done()
		started.Wait()
		return input%2 == 1
	})
	if expected := []int{5, 3, 1}; !slices.Equal(kept, expected) {
		t.Errorf("kept = %v, expected %v", kept, expected)
	}
}
