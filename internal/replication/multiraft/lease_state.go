package multiraft

// SetLeaseMissing states whether this node refuses clients for lack of a lease. It then leads a shard only
// where no other voter can.
func (h *Host) SetLeaseMissing(isMissing bool) {
	h.run(func(core *Core) { core.isLeaseMissing = isMissing })
}
