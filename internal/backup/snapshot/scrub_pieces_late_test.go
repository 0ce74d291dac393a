package snapshot

import (
	"context"
	"net"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The late node answers only once the coordinator has begun to repeat its batch, and that repetition never ends.
func TestPieceCheckerTakesTheAnswerOfALateNode(t *testing.T) {
	const coordinatorID, lateID base.NodeID = 1, 2
	repetitionStarted := make(chan struct{})
	addresses, transports := map[base.NodeID]string{}, map[base.NodeID]*transport.Transport{}
	for _, id := range []base.NodeID{coordinatorID, lateID} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		peers := transport.New(listener, transport.Options{Resolve: func(node base.NodeID) string { return addresses[node] }})
		peers.SetIdentity("test", id)
		t.Cleanup(func() { _ = peers.Close() })
		scrubMethod.Handle(peers, func(ctx context.Context, _ base.NodeID, request scrubRequest) ([]string, error) {
			answer := repetitionStarted
			if id == coordinatorID {
				close(repetitionStarted)
				answer = nil
			}
			select {
			case <-answer:
				return make([]string, len(request.Pieces)), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		addresses[id], transports[id] = listener.Addr().String(), peers
	}
	node := &system.Node{}
	node.ResetTopology(placementtest.NewTopology(2))
	c := &coordinator{Service: &Service{config: Config{Transport: transports[coordinatorID]}, member: &member{id: coordinatorID},
		repositories: map[string]*repository.Repository{}},
		system: &cluster.Coordinator{Coordinator: &system.Coordinator{Node: node}}}
	checker := c.newPieceChecker(&catalog.Header{Repository: t.TempDir(), Settings: catalog.Settings{ScrubBytesPerSecond: 1 << 20}}, true)
	<-checker.idleNodes // The first one is the coordinator.
	ctx, cancel := context.WithTimeout(t.Context(), 10*pieceCheckNodeTimeout)
	defer cancel()
	if err := checker.addPiece(ctx, repository.Piece{Length: 100}); err != nil {
		t.Fatal(err)
	}
	if err := checker.waitForBatches(ctx); err != nil || checker.checkedBytes != 100 || len(checker.idleNodes) != 1 {
		t.Errorf("error = %v with %d checked bytes and %d idle nodes, expected 100 bytes and the late node", err, checker.checkedBytes, len(checker.idleNodes))
	}
}
