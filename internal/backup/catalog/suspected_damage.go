package catalog

import "slices"

// MaxSuspectedPathCount bounds Header.SuspectedPaths. A full list stands for all objects.
const MaxSuspectedPathCount = 256

// AddSuspectedPaths asks for a scrub of the objects at paths. Retention deletes nothing until then.
func (m *Manager) AddSuspectedPaths(now Clock, paths []string) []Action {
	paths = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.catalog.SuspectedPaths, paths))))
	return m.setSuspectedPaths(now, paths[:min(len(paths), MaxSuspectedPathCount)])
}

// RemoveSuspectedPaths follows the scrub of paths.
func (m *Manager) RemoveSuspectedPaths(now Clock, paths []string) []Action {
	m.cleanup.clearedPaths = nil
	return m.setSuspectedPaths(now, slices.DeleteFunc(slices.Clone(m.catalog.SuspectedPaths), func(path string) bool { return slices.Contains(paths, path) }))
}

func (m *Manager) setSuspectedPaths(now Clock, paths []string) []Action {
	if slices.Equal(paths, m.catalog.SuspectedPaths) {
		return nil
	}
	m.now, m.catalog.SuspectedPaths = now, paths
	m.cleanup.requestRetention()
	m.markChanged()
	return m.advance()
}

// SetClearedPaths records that the current chains need no damaged object among paths.
func (m *Manager) SetClearedPaths(paths []string) { m.cleanup.clearedPaths = paths }

// AreChainsCleared reports whether a cut is known not to build on a damaged one of the suspected objects.
func (m *Manager) AreChainsCleared() bool {
	return !slices.ContainsFunc(m.catalog.SuspectedPaths, func(path string) bool { return !slices.Contains(m.cleanup.clearedPaths, path) })
}
