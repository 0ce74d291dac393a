package identity

import (
	"context"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
)

func TestUnlistedCallerExposesARolledBackDisk(t *testing.T) {
	for name, test := range map[string]struct {
		seenSequence           uint64
		hasSeenClone, isBehind bool
	}{"later state": {101, false, true}, "same state": {100, false, false}, "clone": {101, true, false}} {
		own, later := startTestServer(t, 1, 0, true), startTestServer(t, 2, 0, true)
		if !test.hasSeenClone {
			editor := later.GetTopology().Edit()
			editor.UpdateNode(1, func(node *topology.Node) { node.PeerAddress = own.address })
			later.ResetTopology(editor.Topology)
		}
		checkMethod.Handle(later.Transport, func(context.Context, base.NodeID, checkRequest) (checkResponse, error) {
			return checkResponse{IsOpen: true, SeenSequence: test.seenSequence}, nil
		})
		c := own.checker
		c.claims.directory, c.start = createDataDirectory(t), newStart(disk{history: rollback.History{Durable: 100}})
		_, err := c.claims.loadClaims("cluster")
		requireNoError(t, err)
		testkit.WaitUntil(t, "the answer of the later node", func() bool {
			_, err := own.CheckCaller(transport.Caller{Node: 3, Credentials: transport.Credentials{Address: later.address, Token: "token 3"}})
			requireNoError(t, err)
			c.laterWitnesses.mutex.Lock()
			defer c.laterWitnesses.mutex.Unlock()
			return c.laterWitnesses.queryCount == 0 && len(c.laterWitnesses.askedCallers) == 1
		})
		requireNoError(t, c.applyLaterWitnesses())
		if isStored := c.claims.getClaims().BehindSequence != 0; c.start.isBehind != test.isBehind || isStored != test.isBehind {
			t.Errorf("%s: isBehind = %t, and stored: %t; expected %t", name, c.start.isBehind, isStored, test.isBehind)
		}
	}
}
