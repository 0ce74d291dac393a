package txn

import "slices"

// A failed vote holds no lock, so its keys can change before another shard grants a guard. An error
// such as an overflow is therefore final only if the other shards had locked their guards before it.

// hasGuardsBeforeFailure reports whether the attempt requested each refused part after all granted guards.
func (t *Transaction) hasGuardsBeforeFailure() bool {
	for index := range t.parts {
		guarded := &t.parts[index]
		if guarded.hasGuard && guarded.state == partGranted && slices.ContainsFunc(t.parts, func(other part) bool {
			return other.state == partRefused && other.rank <= guarded.rank
		}) {
			return false
		}
	}
	return true
}

// requireAllVotes makes the later attempts collect all votes, with those that this one was refused last.
func (t *Transaction) requireAllVotes() {
	t.needsAllVotes = true
	for index := range t.parts {
		if voted := &t.parts[index]; voted.state >= partGranted {
			voted.wasRefused = voted.state == partRefused
		}
	}
}

// rankRefusedPartsLast orders the parts of an attempt with scheduleParallel.
func (t *Transaction) rankRefusedPartsLast() {
	for index := range t.parts {
		if t.parts[index].wasRefused {
			t.parts[index].rank = 1
		}
	}
}
