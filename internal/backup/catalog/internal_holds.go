package catalog

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// AddInternalHold is AddHold for the cluster's own hold, whose reason gets InternalHoldSuffix. It keeps the reason
// as it is while a coordinator of release 0.2.0 may have to release the hold.
func (m *Manager) AddInternalHold(now Clock, hold Hold, version base.ClusterVersion) ([]Action, error) {
	if c := &m.catalog; version >= base.ClusterVersion3 {
		hold.Reason += InternalHoldSuffix
	} else if !slices.Contains(c.UnsuffixedHolds, hold) {
		c.UnsuffixedHolds = append(slices.Clip(c.UnsuffixedHolds), hold)
		m.markChanged()
	}
	m.now = now
	actions, err := m.AddHold(now, hold)
	return append(actions, m.advance()...), err
}

// RemoveInternalHold undoes AddInternalHold, even if the version has changed since.
func (m *Manager) RemoveInternalHold(now Clock, hold Hold, version base.ClusterVersion) (actions []Action) {
	if c := &m.catalog; version < base.ClusterVersion3 || slices.Contains(c.UnsuffixedHolds, hold) {
		c.UnsuffixedHolds = slices.DeleteFunc(slices.Clone(c.UnsuffixedHolds), func(other Hold) bool { return other == hold })
		actions = m.RemoveHold(now, hold)
	}
	hold.Reason += InternalHoldSuffix
	return append(actions, m.RemoveHold(now, hold)...)
}
