package kv

// tryOperations executes c, unless it has to wait. self is the waiter of c, or nil on arrival.
func (m *Machine) tryOperations(c *command, self *waiter) (result Result, isBlocked bool) {
	if !m.areWatchesIntact(c.watches) {
		m.removeWatches(c.watches)
		return Result{Status: StatusWatchFailed}, false
	}
	isReadOnly := c.isReadOnly()
	if len(m.locks) > 0 {
		c.visitKeys(func(key []byte) {
			if keyLock := m.locks[string(key)]; keyLock != nil {
				isBlocked = isBlocked || keyLock.blocksOperations(self, isReadOnly)
			}
		})
	}
	if isBlocked {
		return Result{}, true
	}
	m.removeWatches(c.watches)
	// Followers execute reads too, because a read that meets an expired key advances the clock.
	for index := range c.operations {
		var reply Reply
		if operation := &c.operations[index]; operation.Code.IsWrite() {
			reply = m.executeWrite(operation)
		} else {
			reply = executeRead(m, operation, &m.budget)
		}
		if m.needsReply {
			result.Payload = appendReply(result.Payload, &reply)
		}
	}
	return result, false
}
