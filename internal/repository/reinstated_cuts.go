package repository

import "slices"

// NumberRange is the attempt numbers from First to Last.
type NumberRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// ReinstatedCuts has, in ascending order, the cuts that were taken during restores that then failed. Their
// manifests have IsReplaced, but their data was never replaced.
type ReinstatedCuts []NumberRange

// HasNumber reports whether the cut with an attempt number is one of c.
func (c ReinstatedCuts) HasNumber(number uint64) bool {
	return slices.ContainsFunc(c, func(numbers NumberRange) bool { return numbers.First <= number && number <= numbers.Last })
}

// GetLastNumber returns the highest attempt number, or 0.
func (c ReinstatedCuts) GetLastNumber() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Last
}

// canSelect reports whether Latest or a time may stand for manifest after s.
func (s Statement) canSelect(manifest Manifest) bool {
	manifest.IsReplaced = manifest.IsReplaced && !s.ReinstatedCuts.HasNumber(getAttemptNumber(manifest.ID))
	return manifest.isSelectable()
}

// reinstateCuts adds those of cuts that s lacks, and joins their runs to the adjacent ones.
func (s *Statement) reinstateCuts(cuts ReinstatedCuts) {
	for _, numbers := range cuts {
		if numbers.First > s.ReinstatedCuts.GetLastNumber() {
			s.ReinstatedCuts = append(slices.Clip(s.ReinstatedCuts), numbers)
		}
	}
	runs := s.Runs[:0]
	for _, run := range s.Runs {
		run.IsReplaced = run.IsReplaced && (run.IsSafety || !s.ReinstatedCuts.HasNumber(getAttemptNumber(run.Last.ID)))
		if last := len(runs) - 1; last >= 0 && run.IsAdjacent && !run.IsReplaced && runs[last].hasSameFlags(run) {
			runs[last].joinRun(run)
		} else {
			runs = append(runs, run)
		}
	}
	s.Runs = runs
}
