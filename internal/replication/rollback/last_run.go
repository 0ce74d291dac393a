package rollback

import (
	"encoding/json"

	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// LastRunName is the file in which release 0.2.1 stores a LastRun.
const LastRunName = "last-run"

// LastRun describes the last process of release 0.2.1 that had a confirmed disk.
type LastRun struct {
	// InstanceID is the result of ReadInstanceID in that process.
	InstanceID string `json:"instance_id"`
}

// HasLegacyProcessEnded reports whether the node's last process of release 0.2.1 used this very directory, and no original
// of it. The caller holds the lock of directory, so that process has ended. It is false after a restart of the machine.
func HasLegacyProcessEnded(directory *datadir.Directory) bool {
	var run LastRun
	data, err := directory.ReadFile(LastRunName)
	if err != nil || json.Unmarshal(data, &run) != nil {
		return false
	}
	return run.InstanceID != "" && run.InstanceID == ReadInstanceID(directory.GetPath(""))
}
