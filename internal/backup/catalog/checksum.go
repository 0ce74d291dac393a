package catalog

import "github.com/lirawell/stillpoint/internal/backup/barrier"

// OnChecksumRoundFailed counts the failure of an attempt with barrier.ChecksumOnly like that of a cut, so
// that a persistently slow member loses its leaderships while no cut is attempted.
func (m *Manager) OnChecksumRoundFailed(now Clock, status *barrier.Status) []Action {
	m.now = now
	m.attempts.refreshCluster()
	m.attempts.retries.blameMember(*status.Failure, status.GetPhase())
	return m.advance()
}
