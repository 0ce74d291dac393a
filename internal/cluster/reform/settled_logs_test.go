package reform

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestInventoryWaitsForTheReplicasOfTheCallersTopology(t *testing.T) {
	for name, test := range map[string]struct{ topologyDelay, replicaDelay, expectedDelay time.Duration }{
		"settled":         {0, 0, 0},
		"late topology":   {time.Second, 0, time.Second},
		"late replica":    {0, time.Second, time.Second},
		"missing replica": {0, time.Hour, replicaCreationTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			editor, logs := newOutdatedSurvivor()
			later, startTime := editor.Edit(), time.Now()
			later.Version = editor.Version + 1
			getTopology := func() *topology.Topology {
				if time.Since(startTime) < test.topologyDelay {
					return editor.Topology
				}
				return later.Topology
			}
			listLogs := func(*topology.Topology) ([]ReplicaLog, error) {
				if time.Since(startTime) < test.replicaDelay {
					return logs[1][:1], nil
				}
				return logs[1], nil
			}
			_, _, err := listSettledLogs(t.Context(), 1, later.Version, getTopology, listLogs)
			if delay := time.Since(startTime); err != nil || delay != test.expectedDelay {
				t.Errorf("%s: answered after %v with %v, expected %v", name, delay, err, test.expectedDelay)
			}
		})
	}
}
