package witness

import (
	"cmp"
	"context"
	"fmt"
	"path"
)

// Value is the contents of a register that any coordinator may write.
type Value struct {
	// Version orders the values of a register as text. It is empty if there is none, and must be a valid file name.
	Version string `json:"version"`
	Body    []byte `json:"body,omitempty"`
}

// GetFenceName returns the name of the value that says which nodes get no lease from the repository.
func (s Store) GetFenceName() string { return path.Join(s.scope.ID, "fence") }

// GetPauseName returns the name of the value that pauses the writes of nodes without a coordinator.
func (s Store) GetPauseName() string { return fmt.Sprint("write-pause-", s.scope.GetNumber()) }

// ReadValue returns the value of name with the highest version.
func (s Store) ReadValue(ctx context.Context, name string) (value Value, err error) {
	err = s.runSession(ctx, func(s session) error {
		last, listed, err := readBothFormats[Value](s, name)
		if value = last.contents; listed.Version > value.Version {
			value = listed
		}
		return cmp.Or(err, last.damage)
	})
	return value, err
}

// WriteValue durably stores value, unless name has the same or a higher version.
func (s Store) WriteValue(ctx context.Context, name string, value Value) error {
	return s.runSession(ctx, func(s session) error {
		if err := s.writeListedValue(name, value); err != nil {
			return err
		}
		return updateRegister(s, name, func(last entry[Value]) error {
			if last.contents.Version >= value.Version {
				return nil
			}
			return last.appendNext(s, value)
		})
	})
}
