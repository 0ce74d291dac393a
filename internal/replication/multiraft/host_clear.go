package multiraft

import "github.com/lirawell/stillpoint/internal/base"

// ClearGroup is RemoveReplica, but logs the removal even if the node has no replica. It must precede
// the installation of a state for RecoverReplica. A start between those two then erases the state,
// which it would otherwise take for a sign of a damaged log.
func (h *Host) ClearGroup(group base.GroupID, id base.ReplicaID) error {
	if err := h.RemoveReplica(group, id); err != nil {
		return err
	}
	return h.runDurably(func(core *Core, done Completer) error {
		core.RemoveReplica(group, id, done)
		return nil
	})
}
