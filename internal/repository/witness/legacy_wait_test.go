package witness

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// After a reboot, rollback.HasLegacyProcessEnded is false, so each node may have a legacy original. The coordinator then
// makes both observations before it claims the incarnation that backups, restores and pauses need.
func TestKnownIssueClaimWaits80SecondsAfterMachinesOfRelease021Crash(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		editor := newTopology(t, base.MinClusterVersion).Edit()
		editor.UpdateNode(1, func(node *topology.Node) { node.MaxClusterVersion = base.MaxClusterVersion })
		store, startTime := openStore(editor.Topology), time.Now()
		store.client.SetMayHaveLegacyOriginal(true)
		mustSucceed(t, store.WriteRecord(t.Context(), "1", Record{Start: Claim{2, "rebooted"}}))
		if isQuiet, err := store.ObserveIncarnation(t.Context()); !isQuiet || err != nil {
			t.Fatalf("ObserveIncarnation = %t with error %v, expected true", isQuiet, err)
		}
		mustSucceed(t, store.ObserveLegacyOriginal(t.Context(), func() *topology.Topology { return editor.Topology }))
		if !store.client.IsOwner(editor.Topology) {
			t.Fatal("IsOwner = false after the observations, expected true")
		}
		if elapsed := time.Since(startTime); elapsed > 2*ObservationDuration {
			violation = fmt.Errorf("the observations took %.0f s", elapsed.Seconds())
		}
	})
	testkit.ExpectFailure(t, violation, `^the observations took (7[5-9]|80) s$`)
}
