package multiraft

import (
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// ViewLoggedState calls read with the state that group would have if every logged entry were
// committed, and stores none of it. The log lags in marking entries as committed, so a lesser state
// would lack acknowledged writes. Afterwards the host must be closed without ever being started.
func (h *Host) ViewLoggedState(group base.GroupID, read func(storage.Reader) error) error {
	hosted, uncommitted := h.replicas.get(group), &ApplyTask{Group: group}
	r := h.core.replicas[group]
	if r.isHalted {
		return fmt.Errorf("the state of %s awaits repair: %w", group, base.ErrCorrupt)
	}
	for _, entry := range r.log.unapplied {
		uncommitted.addEntry(&entry, nil)
	}
	batch := hosted.storage.NewBatch()
	for _, task := range append(hosted.tasks, uncommitted) {
		if err := errors.Join(task.Load(h.log.ReadAt), task.Execute(hosted.machine, batch)); err != nil {
			return err
		}
	}
	hosted.tasks = nil
	return read(batch)
}
