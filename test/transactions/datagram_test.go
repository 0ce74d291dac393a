package transactions

import (
	"fmt"
	"net"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The test holds the UDP port of one node and reads nothing from it, which blocks all datagrams to and from that node.
func TestTransfersUseDatagramsAndFallBackToTCP(t *testing.T) {
	t.Parallel()
	const nodeCount, clientCount, transfersPerRound, sentSeries = 16, 8, 50, "stillpoint_peer_sent_datagrams_total"
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: nodeCount, ShardCount: 2 * nodeCount})
	blocked := cluster.Nodes()[nodeCount-1]
	cluster.Must(blocked.Terminate())
	socket, err := net.ListenPacket("udp4", blocked.PeerAddress)
	cluster.Must(err)
	defer socket.Close()
	cluster.Must(blocked.Start())
	cluster.MustBecomeHealthy()

	ctx, client, transferCount := clustertest.NewContext(t), cluster.NewClient(), 0
	formatKey := func(side string, index int) string { return fmt.Sprintf("%s:%d", side, index) }
	clustertest.WaitUntil(t, func() error {
		var clients errgroup.Group
		clients.SetLimit(clientCount)
		for range clientCount * transfersPerRound {
			index := transferCount
			transferCount++
			clients.Go(func() error {
				return devcluster.WaitUntil(ctx, func() error {
					return client.Do(ctx, "TXN", formatKey("id", index), "INCRBY", formatKey("payer", index), -1, "INCRBY", formatKey("payee", index), 1).Err()
				})
			})
		}
		cluster.Must(clients.Wait())
		var sentCount float64
		for _, node := range cluster.Nodes() {
			sentCount += cluster.MustReadMetric(node, sentSeries)
		}
		// Probes alone are fewer.
		if sentCount < 4*nodeCount*nodeCount {
			return fmt.Errorf("%s = %v after %d transfers", sentSeries, sentCount, transferCount)
		}
		return nil
	})
	if sentCount := cluster.MustReadMetric(blocked, sentSeries); sentCount != 0 {
		t.Errorf("%s = %v on the node without a UDP port, expected 0", sentSeries, sentCount)
	}
	for index := range transferCount {
		for side, expected := range map[string]string{"payer": "-1", "payee": "1"} {
			if balance, err := client.Get(ctx, formatKey(side, index)).Result(); balance != expected {
				t.Fatalf("%s = %q, %v; expected %s", formatKey(side, index), balance, err, expected)
			}
		}
	}
}
