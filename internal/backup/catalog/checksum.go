package catalog

import "github.com/lirawell/stillpoint/internal/backup/barrier"

// OnChecksumRoundEnded reports an attempt with barrier.ChecksumOnly. The next cut waits if that attempt has
// held writes, or has found the last hold too recent. With mayBlame, a failure counts like that of a cut, so that a
// persistently slow member loses its leaderships.
func (m *Manager) OnChecksumRoundEnded(now Clock, status *barrier.Status, mayBlame bool) []Action {
	m.now = now
	m.attempts.refreshCluster()
	if status.GetPhase() != barrier.PhasePrepare || status.Failure.Cause == barrier.CauseHoldRate {
		m.attempts.retries.waitForHoldInterval(now.Monotonic)
	}
	if status.Failure != nil && mayBlame {
		m.attempts.retries.blameMember(*status.Failure, status.GetPhase())
	}
	return m.advance()
}
