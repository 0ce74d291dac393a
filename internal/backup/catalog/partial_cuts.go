package catalog

import "time"

const partialReason = "the cut may have only a part of some transactions; see `stillpoint shard recover --last-report`"

// describePublishedCut returns the state and the reason of an attempt whose cut is in the repository.
func describePublishedCut(isPartial bool) (State, string) {
	if isPartial {
		return StatePartial, partialReason
	}
	return StateComplete, ""
}

// recordCutState follows the decision of a cut.
func (w *WindowState) recordCutState(isPartial bool) {
	if !isPartial {
		w.CompleteTime = time.Time{}
	} else if !w.IsPartial {
		w.CompleteTime = w.LatestTime
	}
	w.IsPartial = isPartial
}
