package witness

import (
	"cmp"
	"context"
	"fmt"
	"path"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
)

// Value is the contents of a register that any coordinator may write.
type Value struct {
	// Version orders the values of a register as text. It is empty if there is none, and must be a valid file name.
	Version string `json:"version"`
	Body    []byte `json:"body,omitempty"`
}

// GetFenceName returns the name of the value that says which nodes get no lease from the repository.
func (s Store) GetFenceName() string { return path.Join(s.scope.ID, "fence") }

// NewFenceValue returns the fence of the coordinator author at the topology version.
func NewFenceValue(version uint64, failureTimeMillis int64, author base.NodeID) Value {
	return Value{Version: fmt.Sprintf("%020d-%d-%d", version, failureTimeMillis, author)}
}

// GetPauseName returns the name of the value that pauses the writes of nodes without a coordinator.
func (s Store) GetPauseName() string { return fmt.Sprint("write-pause-", s.scope.GetNumber()) }

type storedValue struct {
	Value
	// SupersedesListedValue is set if the value was written after the upgrade from release 0.2.1 was finalized.
	SupersedesListedValue bool `json:"supersedes_listed_value,omitempty"`
}

// ReadValue returns the value of name with the highest version. With an error it may return an earlier one.
func (s Store) ReadValue(ctx context.Context, name string) (value Value, err error) {
	err = s.runSession(ctx, func(s session) error {
		var listed Value
		var listing errgroup.Group
		listing.Go(func() (err error) {
			listed, err = s.readListedValue(name)
			return err
		})
		last, err := readLastEntry[storedValue](s, name)
		value, err = last.contents.Value, cmp.Or(err, last.damage)
		if err != nil || last.contents.SupersedesListedValue {
			return err
		}
		if err = listing.Wait(); listed.Version > value.Version {
			value = listed
		}
		return err
	})
	return value, err
}

// WriteValue durably stores value, unless name has the same or a higher version.
func (s Store) WriteValue(ctx context.Context, name string, value Value) error {
	return s.runSession(ctx, func(s session) error {
		if err := s.writeListedValue(name, value); err != nil {
			return err
		}
		return updateRegister(s, name, func(last entry[storedValue]) error {
			if last.contents.Version >= value.Version {
				return nil
			}
			return last.appendNext(s, storedValue{value, !s.writesListedValues})
		})
	})
}
