package commands

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// formatKeys returns count keys that start with prefix, each followed by suffix.
func formatKeys(prefix string, count int, suffix string) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprint(&text, " ", prefix, index, suffix)
	}
	return text.String()
}

func TestExactlyTheDueKeysAreDeletedAndScanSkipsThemInBoundedCalls(t *testing.T) {
	t.Parallel()
	const dueCount = 30_000
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	node := cluster.Nodes()[0]
	client := dialNode(t, node)
	client.expectReply("SET {a}later 1 EX 3600", "+OK")
	client.runPipeline("MULTI", "SET {a}persistent 1 PX 50", "GETEX {a}persistent PERSIST", "EXEC")
	client.expectReply(fmt.Sprint("MSETEX ", dueCount, formatKeys("{a}due:", dueCount, " v"), " PX 50"), ":1")
	checkDeletedCount := func() error {
		if count := cluster.MustReadMetric(node, "stillpoint_expired_keys_total"); count != dueCount {
			return fmt.Errorf("%v keys were deleted, expected %d", count, dueCount)
		}
		return nil
	}
	clustertest.WaitUntil(t, checkDeletedCount)
	client.expectReply("DBSIZE", ":2")
	seen := map[string]int{}
	if callCount := scanNode(t, node, "COUNT 10", seen); len(seen) != 2 || callCount < 3 {
		t.Errorf("SCAN returned %v in %d calls, expected 2 keys, and the deleted keys to take several calls", seen, callCount)
	}
	cluster.Must(checkDeletedCount())
}
