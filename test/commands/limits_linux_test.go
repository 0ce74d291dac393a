package commands

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestIdleConnectionsLeaveOpenFilesForTheNode(t *testing.T) {
	t.Parallel()
	const fileLimit = 512
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	node := cluster.Nodes()[0]
	cluster.Must(node.Terminate())
	node.Command = append([]string{"prlimit", fmt.Sprint("--nofile=", fileLimit)}, node.Command...)
	cluster.Must(node.Start())
	cluster.MustBecomeHealthy()
	client := dialNode(t, node)
	for range fileLimit {
		dialNode(t, node)
	}
	// These writes exceed the memtables, so the engine must create files.
	for index := range 100 {
		clustertest.WaitUntil(t, func() error {
			return client.checkReply(fmt.Sprint("SET ", index, " ", strings.Repeat("v", 1<<20)), "+OK")
		})
	}
	if count := cluster.MustReadMetric(node, "stillpoint_client_connections"); count > fileLimit/2 {
		t.Errorf("connection count = %v, expected at most %d", count, fileLimit/2)
	}
}

func TestConcurrentLargeRepliesStayWithinTheMemoryBudget(t *testing.T) {
	t.Parallel()
	const memoryBytes, clientCount, keyCount, valueBytes = 512 << 20, 300, 100, 100_000
	node := clustertest.Start(t, devcluster.Options{NodeCount: 1, MemoryBytes: memoryBytes}).Nodes()[0]
	client := dialNode(t, node)
	client.expectReply("MSET"+formatKeys("{a}", keyCount, " "+strings.Repeat("v", valueBytes)), "+OK")
	read := resp.AppendCommand(nil, strings.Fields("MGET"+formatKeys("{a}", keyCount, ""))...)
	requests := []string{string(read), "PREFIXSCAN {a}\r\n", "MULTI\r\nDEL {a}\r\n" + string(read) + "EXEC\r\n"}
	var readers sync.WaitGroup
	var completeCount atomic.Int64
	for index := range clientCount {
		socket := dialNode(t, node).socket
		readers.Go(func() {
			_, _ = io.WriteString(socket, requests[index%len(requests)]+"QUIT\r\n")
			if byteCount, _ := io.Copy(io.Discard, socket); byteCount > keyCount*valueBytes {
				completeCount.Add(1)
			}
		})
	}
	clustertest.WaitUntil(t, func() error { return client.checkReply("SET probe 1", "+OK") })
	readers.Wait()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ProcessID()))
	if err != nil {
		t.Fatal(err)
	}
	peakKibibytes, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	t.Logf("peak resident size %d MiB; %d complete replies", peakKibibytes>>10, completeCount.Load())
	if peakKibibytes<<10 > memoryBytes*11/10 || completeCount.Load() == 0 {
		t.Errorf("expected a complete reply, and a peak of at most %d MiB", memoryBytes*11/10>>20)
	}
}
