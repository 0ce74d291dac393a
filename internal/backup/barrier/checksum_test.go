package barrier

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

func newChecksumCluster(t *testing.T, serverCount int, mode ChecksumMode) *testCluster {
	c := newTestCluster(t, serverCount)
	c.plan.Attempt.Checksum = mode
	return c
}

func (c *testCluster) expectTotal(status *Status) {
	c.t.Helper()
	if expected := record.Checksum(len(c.servers) * (len(c.servers) + 1) / 2); status.Failure != nil || status.Checksum == nil || *status.Checksum != expected {
		c.t.Fatalf("total = %v with the failure %v, expected %v", status.Checksum, status.Failure, expected)
	}
}

func TestStatePinsOutlastTheExportsUntilTheLastSum(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newChecksumCluster(t, treeServerCount, ChecksumWithExport)
		c.getServer(3).sumDelay = 3 * pollInterval // The others repeat their sums meanwhile.
		c.expectTotal(c.expectSuccess())
	})
}

func TestLongExportKeepsNoStatePin(t *testing.T) {
	c := newChecksumCluster(t, 3, ChecksumWithExport)
	slow := c.getServer(2)
	slow.export = func(Export) {}
	c.startAttempt()
	c.runFor(2 * pollInterval)
	if !slow.isPinned || slow.hasStatePin {
		t.Errorf("pinned for the export = %t, state pinned = %t, expected only the first", slow.isPinned, slow.hasStatePin)
	}
}

func TestRestartAfterTheExportFailsOnlyAnAttemptThatLacksASum(t *testing.T) {
	for _, isSumPending := range []bool{false, true} {
		c := newChecksumCluster(t, 3, ChecksumWithExport)
		slow, restarted := c.getServer(2), c.getServer(3)
		slow.export = func(action Export) {
			c.schedule(3*time.Second, func() { slow.finishExport(action.Attempt, action.Leaderships) })
		}
		c.schedule(500*time.Millisecond, restarted.start)
		if isSumPending {
			slow.sumDelay = 3 * time.Second
			c.expectFailure(PhaseExport, CauseMemberLost, 3)
		} else {
			c.expectTotal(c.expectSuccess())
		}
	}
}

func TestChecksumRoundExportsNothing(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newChecksumCluster(t, treeServerCount, ChecksumOnly)
		for _, server := range c.servers {
			server.export = func(Export) { t.Errorf("server %d exports, expected only a sum", server.id) }
		}
		c.expectTotal(c.runAttempt())
	})
}

func TestSiblingsShareTheHoldBudget(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startAttempt()
	c.runFor(10 * time.Millisecond)
	server := c.getServer(1)
	server.node = server.node.NewSibling()
	server.executor = NewExecutor(server.node, server)
	c.expectSuccess()
	if gap := server.holds[1].startTime - server.holds[0].endTime; gap < minHoldGap {
		t.Errorf("gap between the holds = %v, expected at least %v", gap, minHoldGap)
	}
}
