package commands

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestWatchedKeyOrdersExecWithPipelinedTransactions(t *testing.T) {
	t.Parallel()
	client := dialNode(t, clustertest.Start(t, devcluster.Options{NodeCount: 1}).Nodes()[0])
	for trial := range 50 {
		transfer := func(name string) string {
			return fmt.Sprintf("TXN %s:%d INCRBY {acct}balance -1 INCRBY payee 1", name, trial)
		}
		replies := client.runPipeline("WATCH {acct}balance", transfer("before"), "MULTI", "SET {acct}statement issued", "EXEC")
		if replies[1].String() != "+OK" || len(replies[4].Elements) > 0 {
			t.Fatalf("replies = %s, expected EXEC to fail after a TXN on the watched key", replies)
		}
		replies = client.runPipeline("WATCH {acct}balance", "MULTI", "SET {acct}statement issued", "EXEC", transfer("after"))
		if replies[3].String() != "*[+OK]" || replies[4].String() != "+OK" {
			t.Fatalf("replies = %s, expected EXEC to succeed before a TXN on the watched key", replies)
		}
	}
}
