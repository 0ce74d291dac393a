package durability

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func TestErasureOfARemovedNodeSurvivesAPowerLoss(t *testing.T) {
	d := mountCopy(t, formatImage(t), t.TempDir())
	defer d.close()
	directory, err := datadir.Lock(filepath.Join(d.directory, "data"))
	mustSucceed(t, err)
	storedIdentity, err := directory.LoadIdentity()
	storedIdentity.IsRemoved = true
	path := filepath.Join(directory.GetEnginePath(), "values")
	mustSucceed(t, errors.Join(err, directory.SaveIdentity(storedIdentity), directory.WriteFile("handed-over", nil), os.Mkdir(directory.GetLogPath(), 0o700),
		os.Mkdir(directory.GetEnginePath(), 0o700), os.WriteFile(path, []byte("value"), 0o600), directory.SyncState()))
	mustSucceed(t, errors.Join(identity.EraseHandedOverData(directory), directory.Close(), d.shutDown()))
	d.remount()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("stat of the erased file returned %v, expected fs.ErrNotExist", err)
	}
}
