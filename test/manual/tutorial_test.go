//go:build external

package manual

import (
	"strconv"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestTutorialPrintsWhatItSays(t *testing.T) {
	t.Parallel()
	runScript(t, t.TempDir(), readCommands(t, "tutorial.md", ""), "port="+strconv.Itoa(clustertest.ReservePorts(t, 9)))
}
