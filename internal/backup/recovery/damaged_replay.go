package recovery

import (
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

// damagedMachine is a multiraft.StateMachine that skips a command which contradicts its incomplete state, because the later
// commands may be the last copy of their writes.
type damagedMachine struct {
	group      base.GroupID
	shardCount int
	state      *damagedState
	// machine is nil before the first command, and after a skipped one.
	machine *kv.Machine
	// skipErr is the cause of the first skipped command.
	skipErr error
}

// emptyReader is a storage.Reader whose scans find nothing.
type emptyReader struct{ storage.Reader }

func (emptyReader) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }

// replayLog applies the entries of task to state.
func (s *Service) replayLog(task *multiraft.ApplyTask, state *damagedState) error {
	machine := &damagedMachine{group: task.Group, shardCount: s.getShardCount(), state: state}
	err := task.Execute(machine, state)
	if isDamage(err) || machine.skipErr != nil {
		s.Logger.Error("cannot apply the whole log of a damaged replica", "group", task.Group.String(), "error", err, "skipped", machine.skipErr)
	}
	return ignoreDamage(err)
}

// Apply implements multiraft.StateMachine.
func (m *damagedMachine) Apply(writer storage.Writer, command multiraft.Command) (reply []byte, err error) {
	if m.machine == nil {
		if err = m.openMachine(m.state); isDamage(err) {
			m.state.isUncertain, err = true, m.openMachine(emptyReader{m.state})
		}
		if err != nil {
			return nil, err
		}
	}
	defer m.state.finishCommand(command.Data)
	err = convertPanic(func() error {
		_, err := m.machine.Apply(writer, command)
		return err
	})
	if isDamage(err) {
		if m.skipErr == nil {
			m.skipErr = fmt.Errorf("apply index %d: %w", command.Index, err)
		}
		m.machine, m.state.isUncertain = nil, true
	}
	return nil, ignoreDamage(err)
}

// Publish implements multiraft.StateMachine.
func (*damagedMachine) Publish() {}

func (m *damagedMachine) openMachine(reader storage.Reader) error {
	return convertPanic(func() (err error) {
		m.machine, err = kv.OpenMachine(m.group, m.shardCount, reader)
		return err
	})
}

// convertPanic returns the error of run, or base.ErrCorrupt for a panic. A state machine panics at a violated invariant.
func convertPanic(run func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", base.ErrCorrupt, cause)
		}
	}()
	return run()
}
