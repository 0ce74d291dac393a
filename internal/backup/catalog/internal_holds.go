package catalog

import (
	"slices"
)

// AddInternalHold is AddHold for the cluster's own hold, whose reason gets InternalHoldSuffix.
func (m *Manager) AddInternalHold(now Clock, hold Hold) ([]Action, error) {
	hold.Reason += InternalHoldSuffix
	return m.AddHold(now, hold)
}

// RemoveInternalHold undoes AddInternalHold, and removes a hold that release 0.2.0 has stored without the suffix.
func (m *Manager) RemoveInternalHold(now Clock, hold Hold) (actions []Action) {
	if c := &m.catalog; slices.Contains(c.UnsuffixedHolds, hold) {
		c.UnsuffixedHolds = slices.DeleteFunc(slices.Clone(c.UnsuffixedHolds), func(other Hold) bool { return other == hold })
		actions = m.RemoveHold(now, hold)
	}
	hold.Reason += InternalHoldSuffix
	return append(actions, m.RemoveHold(now, hold)...)
}
