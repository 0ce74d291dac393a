package recovery

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// Shard 1 is the home of the id, and has no part. Its last recovery starts from a cut with the first commit.
func TestChecksumIsZeroAfterTheRedoOfAnIDWithTwoCommits(t *testing.T) {
	const transfer = "{b}1 INCRBY {c} -30 INCRBY {d} 30"
	for name, isFirstCommitDiscarded := range map[string]bool{"reused after its retention": false, "resent after it was lost": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, expectedCredit := newRedoCluster(t, 0), "60"
				c.mustCommit(transfer)
				c.runFor(3 * time.Second)
				cutLog := c.nodes[0].log
				if isFirstCommitDiscarded {
					report := c.reformShard(1, 0)
					for _, shard := range []base.ShardID{2, 3} {
						report.addUnfinished(c.reformShard(shard, 0))
					}
					c.mustSucceed(c.runRedo(&report, math.MaxInt))
					expectedCredit = "30"
				} else {
					c.recoverShard(1, len(cutLog))
					c.retireIDsOfFirstShard()
				}
				c.mustCommit(transfer)
				c.runFor(3 * time.Second)
				c.nodes[0].log = cutLog
				report := c.reformShard(1, len(cutLog))
				if isFirstCommitDiscarded {
					report.RevivedShards = []base.ShardID{1}
				}
				run := c.newRedoRun(&report, math.MaxInt)
				run.hasLinearHistory = findLinearHistories(c.version, c.pending, report)
				c.mustSucceed(run.completeTransactions(t.Context()))
				c.expectValues("{d}", expectedCredit)
				c.expectWholeTransactions(true)
			})
		})
	}
}
