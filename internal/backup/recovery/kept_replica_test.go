package recovery

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

// failingScanner fails each read with err.
type failingScanner struct{ err error }

func (f failingScanner) Get([]byte) ([]byte, bool, error)                        { return nil, false, f.err }
func (f failingScanner) Scan(_, _ []byte, _ func(_, _ []byte) bool) error        { return f.err }
func (f failingScanner) ScanReverse(_, _ []byte, _ func(_, _ []byte) bool) error { return f.err }

func TestDumpOfAKeptReplicaRecordsAnyDamage(t *testing.T) {
	var state keptState
	for _, test := range []struct{ scanErr, expectedErr, expectedReadErr error }{
		{scanErr: syscall.EIO, expectedReadErr: syscall.EIO},
		{scanErr: base.ErrCorrupt, expectedReadErr: base.ErrCorrupt},
		{scanErr: syscall.EMFILE, expectedErr: syscall.EMFILE},
	} {
		state.replica = failingScanner{test.scanErr}
		if err := state.writeValues(t.Context(), 0, 2, io.Discard); !errors.Is(err, test.expectedErr) || !errors.Is(state.readErr, test.expectedReadErr) {
			t.Errorf("error = %v and readErr = %v, expected %+v", err, state.readErr, test)
		}
	}
}
