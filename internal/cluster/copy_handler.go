package cluster

// SetCopyHandler sets rollback.Checker.HandleCopy. isFinal is rollback.Checker.HasFinalState. Call it before Attach.
func (m *Member) SetCopyHandler(handleCopy func(isFinal bool) error) {
	m.diskChecker.HandleCopy = func() error { return handleCopy(m.diskChecker.HasFinalState()) }
}
