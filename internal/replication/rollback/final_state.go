package rollback

// HasFinalState reports whether the repository shows that the node stopped with exactly the disk's state, and has not run since.
func (c *Checker) HasFinalState() bool { return c.getRecordState() == recordFinal }
