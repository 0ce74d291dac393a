package recovery

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/cluster"
)

// The home has restarted on a node whose clock is ahead, so its term exceeds the planned one.
func TestAttemptsOfAnUnknownTermAreReportedAndRaiseTheTerm(t *testing.T) {
	const lostTerm = 1 << 42
	c, report := newCommittedCluster(t, lostTerm), Report{Generation: 1}
	report.Shards = []cluster.ShardRecovery{{ID: 1, Term: 1 << 20}}
	c.startNode(1, 1, nil)
	c.mustSucceed(c.search.searchAllShards(t.Context(), &report, testReaders))
	if len(report.Transactions) != 1 || report.Shards[0].Term <= lostTerm {
		t.Errorf("report = %+v, expected one suspect and a term above %d", report, uint64(lostTerm))
	}
}
