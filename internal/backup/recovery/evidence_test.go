package recovery

import (
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// The home has restarted on a node whose clock is ahead, so its term exceeds the planned one.
func TestAttemptsOfAnUnknownTermAreReportedAndRaiseTheTerm(t *testing.T) {
	const lostTerm = 1 << 42
	c, report := newCommittedCluster(t, lostTerm), Report{Generation: 1}
	report.Shards = []reform.ShardRecovery{{ID: 1, Term: 1 << 20}}
	c.startNode(1, 1, nil)
	c.mustSucceed(c.search.searchAllShards(t.Context(), &report, testReaders))
	if len(report.Transactions) != 1 || report.Shards[0].Term <= lostTerm {
		t.Errorf("report = %+v, expected one suspect and a term above %d", report, uint64(lostTerm))
	}
}

func TestReformedHomeDecidesAnAttemptWhoseVotesAreReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, report := newCommittedCluster(t, 1), Report{Generation: 1}
		report.Shards = []reform.ShardRecovery{{ID: 1, Term: 1 << 20, CompleteIndex: 1, CommitIndex: 1, LastIndex: 1}}
		home := c.startNode(1, 1<<20, c.nodes[0].log[:1])
		c.mustSucceed(c.search.searchAllShards(t.Context(), &report, testReaders))
		c.lookupDelay = txn.TickInterval
		c.mustSucceed(c.search.searchReformedShards(t.Context(), &report, testReaders))
		if recorded, err := home.replica.ReadTransaction([]byte(shardTags[0])); recorded.Outcome != record.OutcomeCommitted || len(report.Transactions) > 0 {
			t.Errorf("record = %+v, %v and suspects = %+v, expected a committed id and no suspect", recorded, err, report.Transactions)
		}
	})
}

func TestCommitsOfTheFirstReleaseGiveATimeRange(t *testing.T) {
	c, report, id := newTestCluster(t, 0), Report{Generation: 1}, []byte(shardTags[0])
	committed := record.Transaction{IsLegacy: true, Outcome: record.OutcomeCommitted, Attempt: record.Attempt{Generation: 1}}
	c.nodes[0].records.Set(record.Bucket(0).AppendKey(nil, base.ComputeSlot(id), id), record.AppendTransaction(nil, &committed))
	report.Shards = []reform.ShardRecovery{{ID: 2, Term: 1 << 20}}
	c.mustSucceed(c.search.searchAllShards(t.Context(), &report, testReaders))
	if report.UnlistedUntil.IsZero() {
		t.Errorf("report = %+v, expected an UnlistedUntil", report)
	}
}

func TestEvidenceOverItsLimitIsKeptWhileAShardIsUnavailable(t *testing.T) {
	c, report := newCommittedCluster(t, 1), Report{Generation: 1}
	busy := c.nodes[0]
	c.nodes[1].isLost = true
	id, records := []byte(shardTags[2]+strings.Repeat("i", 16000)), maps.Clone(busy.records)
	write := kv.Action{Kind: kv.ActionWrite, Key: kv.NewAttemptKey(id, record.Attempt{Term: 1}, 3), ID: id,
		Operations: kv.AppendTransactionOperation(nil, &kv.Operation{Code: kv.CodeSet, Key: []byte(shardTags[0])}, 0)}
	for busy.replica.GetRetentionState().Excess == nil {
		write.Key.Sequence++
		command := kv.AppendAction(kv.AppendAction(nil, &write), &kv.Action{Kind: kv.ActionRelease, Key: write.Key})
		kv.SetActionsTime(command, busy.GetWallTime().UnixMilli())
		busy.applyCommand(multiraft.Command{Data: command, Index: uint64(len(busy.log) + 1), Term: 1})
		// Only the size of this evidence matters.
		busy.log[len(busy.log)-1].Data, busy.records = nil, maps.Clone(records)
	}
	c.runFor(3 * time.Minute)
	report.Shards = []reform.ShardRecovery{{ID: 2, Term: 1 << 20}}
	c.startNode(2, 1<<20, nil)
	c.mustSucceed(c.search.searchAllShards(t.Context(), &report, testReaders))
	if len(report.Transactions) != 1 || !report.UnlistedUntil.IsZero() {
		t.Errorf("report = %+v, expected a complete list of one transaction", report)
	}
	if c.runFor(3 * time.Minute); busy.replica.GetRetentionState().Excess != nil {
		t.Error("the evidence is still over its limit, although all shards are available")
	}
}
