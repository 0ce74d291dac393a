package catalog

import "time"

// Start replaces the first Tick. copyTime is when the cluster last started from copied data directories at
// new addresses. The series belongs to the original, so the copy leaves it before its first write.
func (m *Manager) Start(now Clock, copyTime time.Time) []Action {
	if m.now = now; m.catalog.ForkTime.Before(copyTime) {
		m.sequence.forkSeries("this cluster is a copy of the one that wrote series " + m.catalog.Series)
		m.catalog.ForkTime = copyTime
	}
	return m.Tick(now)
}
