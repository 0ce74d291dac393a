package witness

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestObservationFindsAnOriginalThatReplacesTheRecordOfItsClone(t *testing.T) {
	for name, isOriginalRunning := range map[string]bool{"Crashed": false, "Running": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				editor := newTopology(t, base.MinClusterVersion).Edit()
				editor.UpdateNode(1, func(node *topology.Node) { node.MaxClusterVersion = base.MaxClusterVersion })
				store := openStore(editor.Topology)
				if store.client.SetMayHaveLegacyOriginal(true); store.client.IsOwner(editor.Topology) {
					t.Error("a possible clone may write records before an observation")
				}
				mustSucceed(t, store.WriteRecord(t.Context(), "1", Record{Start: Claim{2, "clone"}}))
				time.AfterFunc(time.Minute, func() {
					if isOriginalRunning {
						mustSucceed(t, store.runSession(t.Context(), func(s session) error {
							return s.writeListedValue(s.getRecordName("1"), Record{Start: Claim{Number: 3}}.encodeListedValue())
						}))
					}
				})
				ctx, cancel := context.WithTimeout(t.Context(), 3*LegacyObservationDuration)
				defer cancel()
				err := store.ObserveLegacyOriginal(ctx, func() *topology.Topology { return editor.Topology })
				if errors.Is(err, context.DeadlineExceeded) != isOriginalRunning || store.client.IsOwner(editor.Topology) == isOriginalRunning {
					t.Errorf("error = %v and IsOwner = %t, expected the observation to pass only after a crash", err, store.client.IsOwner(editor.Topology))
				}
			})
		})
	}
}
