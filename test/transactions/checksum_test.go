package transactions

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startTransfers keeps transactions in flight until stop is called.
func (c testCluster) startTransfers(idPrefix string) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	for client := range 4 {
		clients.Go(func() {
			for number := 0; ctx.Err() == nil; number++ {
				c.client.Do(ctx, "TXN", fmt.Sprint(idPrefix, client, ":", number), "INCRBY", fmt.Sprint("payer", number), -1, "INCRBY", fmt.Sprint("payee", number), 1)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (c testCluster) countChecksumQueries() (count float64) {
	for _, node := range c.Nodes() {
		count += c.MustReadMetric(node, "stillpoint_checksum_queries_total")
	}
	return count
}

// createWholeSnapshot returns the id of a snapshot with the total 0, for which the members have made queries.
func (c testCluster) createWholeSnapshot() (id string) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error {
		queryCount := c.countChecksumQueries()
		id = c.MustCreateSnapshot().ID
		verified := clustertest.DecodeJSON[contents.Verification](c.t, c.MustRun("snapshot", "verify", id, "--repository", c.Repository, "--json"))
		if !verified.HasWholeTransactions || verified.TransactionChecksum != "0000000000000000" {
			c.t.Fatalf("verification = %+v, expected whole transactions and the total 0", verified)
		}
		if c.countChecksumQueries() == queryCount {
			return fmt.Errorf("snapshot %s has no unfinished transaction", id)
		}
		return nil
	})
	return id
}

func TestChecksumIsZeroAcrossABrokenLinkAndAfterARestore(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	stopTransfers := c.startTransfers("first")
	c.createWholeSnapshot()
	c.SetFaultPlan(c.Nodes()[1], fault.Plan{Links: []fault.Link{{Peer: c.Nodes()[2].ID(), DropPercent: 100}}})
	id := c.createWholeSnapshot()
	stopTransfers()

	restored := startAnotherCluster(t, devcluster.Options{NodeCount: 1, ShardCount: 5})
	restored.MustRunAdmin("restore", id, "--repository", c.Repository)
	defer restored.startTransfers("second")()
	restored.createWholeSnapshot()
}
