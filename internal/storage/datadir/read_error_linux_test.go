package datadir

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// Without its identity a node can ask no peer whether a quarantine is safe, so each start fails.
func TestKnownIssueUnreadableIdentityIsNotRebuilt(t *testing.T) {
	directory, err := Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	// Reading the unmapped address 0 of this process returns EIO.
	if err := errors.Join(os.Mkdir(directory.GetPath(""), 0o700), os.Symlink("/proc/self/mem", directory.GetPath(identityName))); err != nil {
		t.Fatal(err)
	}
	_, violation := directory.LoadIdentity()
	if !errors.Is(violation, syscall.EIO) {
		t.Skipf("error = %v, so this system cannot simulate EIO", violation)
	}
	if errors.Is(violation, base.ErrCorrupt) {
		violation = nil
	}
	testkit.ExpectFailure(t, violation)
}
