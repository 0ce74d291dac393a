package clients

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestPipelinedDebitDoesNotOvertakeItsCredit(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	client := redis.NewClient(&redis.Options{Addr: cluster.ListClientAddresses()[0], ReadTimeout: clustertest.Timeout})
	defer client.Close()
	// The credit spans shards, and the debit takes one round in the shard of its account.
	_, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		for index := range 50 {
			account := fmt.Sprintf("{acct:%d}", index)
			pipeline.Do(ctx, "TXN", fmt.Sprint("credit:", index), "INCRBY", "bank", -5, "INCRBY", account, 5)
			pipeline.Do(ctx, "TXN", "debit:"+account, "IFGE", account, 5, "INCRBY", account, -5)
		}
		return nil
	})
	cluster.Must(err)
}

func TestPipelineOfLargeValuesStaysWithinTheMemoryBudget(t *testing.T) {
	t.Parallel()
	const valueBytes, largeCount, smallCount, maxResidentBytes = 4 << 20, 300, 3000, 512 << 20
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, MemoryBytes: 256 << 20})
	node := cluster.Nodes()[0]
	cluster.Must(cluster.NewClient().Set(t.Context(), "large", make([]byte, valueBytes), 0).Err())
	socket, err := net.Dial("tcp", node.ClientAddress)
	cluster.Must(err)
	defer socket.Close()
	cluster.Must(socket.SetDeadline(time.Now().Add(clustertest.Timeout)))
	exchange := func(request string, count, replyBytes int) {
		_, err := socket.Write([]byte(strings.Repeat(request, count)))
		cluster.Must(err)
		_, err = io.CopyN(io.Discard, socket, int64(count*replyBytes))
		cluster.Must(err)
	}
	exchange("GET missing\r\n", smallCount, len("$-1\r\n"))
	exchange("GET large\r\n", largeCount, len(fmt.Sprintf("$%d\r\n\r\n", valueBytes))+valueBytes)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ProcessID()))
	cluster.Must(err)
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var peakKibibytes int
	if _, err := fmt.Sscan(peak, &peakKibibytes); err != nil || peakKibibytes<<10 > maxResidentBytes {
		t.Fatalf("peak resident size = %d KiB, %v; expected at most %d bytes", peakKibibytes, err, maxResidentBytes)
	}
	t.Logf("peak resident size: %d KiB", peakKibibytes)
}
