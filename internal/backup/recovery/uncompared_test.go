package recovery

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// checkComparison restarts all shards but the third from before a transaction of {c} and {d}. The third runs on for age
// first, and returns after runOthers. It returns an error if the comparison lets the shards serve.
func checkComparison(t *testing.T, age time.Duration, runOthers func(*testCluster)) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.mustCommit("{c}1 SET {c} 1 SET {d} 1")
		entryCounts := make(map[*testNode]int)
		for _, node := range c.nodes {
			entryCounts[node] = len(node.log)
		}
		c.mustCommit("{c}2 SET {c} 2 SET {d} 2")
		c.runFor(age)
		entryCounts[c.nodes[2]] = len(c.nodes[2].log)
		c.restartFromCopies(func(node *testNode) int { return entryCounts[node] })
		c.nodes[2].isLost = true
		runOthers(c)
		c.nodes[2].isLost = false
		if c.expectValues("{c}", "1", "{d}", "2"); len(c.findMismatches()) == 0 {
			violation = errors.New("no shard is mismatched, although only one has the second transaction")
		}
	})
	return violation
}

func TestKnownIssueStartComparisonMissesATransactionWhoseEvidenceHasExpired(t *testing.T) {
	t.Parallel()
	if err := checkComparison(t, time.Minute, func(*testCluster) {}); err != nil {
		t.Fatalf("with copies 1 minute apart: %v", err)
	}
	testkit.ExpectFailure(t, checkComparison(t, 25*time.Minute, func(*testCluster) {}), "^no shard is mismatched")
}

// Only the leader that has opened a shard has its votes of that time. findMismatches reads the current ones, as a later leader does.
func TestKnownIssueStartComparisonMissesATransactionAfterAShardHasServedAndChangedItsLeader(t *testing.T) {
	t.Parallel()
	if err := checkComparison(t, time.Second, func(*testCluster) {}); err != nil {
		t.Fatalf("without later transactions: %v", err)
	}
	testkit.ExpectFailure(t, checkComparison(t, time.Second, func(c *testCluster) {
		for number := range 3 {
			c.mustCommit(fmt.Sprint("{c}later", number, " SET {c}other 1 SET {b} 1"))
			c.runFor(time.Second)
		}
	}), "^no shard is mismatched")
}
