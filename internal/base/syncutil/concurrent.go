package syncutil

import "sync"

// CallConcurrently calls call for each of inputs in a goroutine of its own, and returns the results in the order of inputs.
func CallConcurrently[Input, Result any](inputs []Input, call func(Input) (Result, error)) ([]Result, []error) {
	results, errs := make([]Result, len(inputs)), make([]error, len(inputs))
	var calls sync.WaitGroup
	for index, input := range inputs {
		calls.Go(func() { results[index], errs[index] = call(input) })
	}
	calls.Wait()
	return results, errs
}

// FilterConcurrently returns those of inputs for which isKept, called concurrently, is true. It keeps their order.
func FilterConcurrently[Input any](inputs []Input, isKept func(Input) bool) (kept []Input) {
	results, _ := CallConcurrently(inputs, func(input Input) (bool, error) { return isKept(input), nil })
	for index, input := range inputs {
		if results[index] {
			kept = append(kept, input)
		}
	}
	return kept
}
