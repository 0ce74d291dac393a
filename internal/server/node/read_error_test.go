package node

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestReadErrorCausesNoQuarantineWithoutAConfirmedMajority(t *testing.T) {
	for cause, expected := range map[error]bool{syscall.EIO: false, errors.New("checksum mismatch"): true} {
		if err := new(Node).reviewReadError(t.Context(), fmt.Errorf("%w: %w", base.ErrCorrupt, cause)); err == nil || errors.Is(err, base.ErrCorrupt) != expected {
			t.Errorf("error after %v = %v, expected it to wrap ErrCorrupt: %t", cause, err, expected)
		}
	}
}
