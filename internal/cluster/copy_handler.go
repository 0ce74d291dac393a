package cluster

// SetCopyHandler sets rollback.Checker.HandleCopy. Call it before Attach.
func (m *Member) SetCopyHandler(handleCopy func() error) { m.diskChecker.HandleCopy = handleCopy }
