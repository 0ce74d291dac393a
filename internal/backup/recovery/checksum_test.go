package recovery

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// sumHeaders returns the checksum once no transaction is pending.
func (c *testCluster) sumHeaders() (total record.Checksum) {
	c.runFor(8 * time.Second)
	for _, node := range c.nodes {
		startSlot, _ := base.GetSlotRange(base.ShardID(node.id), len(c.nodes))
		header, err := record.ReadHeader(node.records, startSlot)
		c.mustSucceed(err)
		total += header.TransactionSum
	}
	return total
}

func (c *testCluster) expectWholeTransactions(isExpected bool) {
	c.t.Helper()
	if total := c.sumHeaders(); (total == 0) != isExpected {
		c.t.Errorf("checksum = %v, expected it to be zero: %t", total, isExpected)
	}
}

func (c *testCluster) runLateRedo() (report Report) {
	c.pending = topology.PendingRedo{Generation: 1, Epoch: 1, Shards: []base.ShardID{1, 2, 3, 4}}
	c.runFor(time.Second)
	run := c.newRedoRun(&report, math.MaxInt)
	run.isLate = true
	c.mustSucceed(run.completeTransactions(c.t.Context()))
	c.pending = topology.PendingRedo{}
	return report
}

// restartFromCopies restarts each shard with the first countEntries of its log.
func (c *testCluster) restartFromCopies(countEntries func(*testNode) int) {
	for _, original := range c.nodes {
		original.isLost = true
		c.startNode(original.id, original.term+1, original.log[:countEntries(original)]).core.SetRecoveryTermSource(func(base.GroupID) uint64 { return 0 })
	}
}

func TestLateRedoOverwritesNoLaterWrite(t *testing.T) {
	for _, isOverwritten := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, expected := newRedoCluster(t, 0), "1"
			c.mustCommit("{c}1 SET {b} 1 SET {c} 1")
			c.runFor(3 * time.Second)
			c.nodes[0].log = nil
			c.restartFromCopies(func(node *testNode) int { return len(node.log) })
			if isOverwritten {
				expected = "2"
				c.mustCommit("{b}2 SET {b} 2")
			}
			if report := c.runLateRedo(); (len(report.Transactions) == 1) != isOverwritten {
				t.Errorf("report = %+v, expected a partial transaction: %t", report, isOverwritten)
			}
			c.expectValues("{b}", expected, "{c}", "1")
			c.expectWholeTransactions(!isOverwritten)
		})
	}
}

func TestLateRedoLeavesRunningTransactionsWhole(t *testing.T) {
	repairedCount := 0
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newRedoCluster(t, seed)
				earlier, _ := c.sendRandomPayments(nil)
				c.restartFromCopies(func(node *testNode) int { return max(len(node.log)-c.random.IntN(1<<c.random.IntN(5)), 0) })
				running := make([]*payment, c.random.IntN(1<<c.random.IntN(6)))
				for index := range running {
					running[index] = c.newPayment(len(earlier) + index)
					c.sendPayment(running[index])
					c.runEvents(c.random.IntN(12))
				}
				report, isWhole := c.runLateRedo(), c.sumHeaders() == 0
				if isWhole {
					running, repairedCount = append(running, earlier...), repairedCount+min(len(report.CompletedIDs), 1)
				}
				c.expectAtomicReplay(running)
			})
		})
	}
	if t.Logf("the redo has made %d of %d runs whole", repairedCount, *seedCount); repairedCount == 0 {
		t.Error("no redo has made the checksum zero")
	}
}

func TestAllShardsOfARedoRefuseClientsAfterAnUnexplainedTotal(t *testing.T) {
	for _, isRecovery := range []bool{true, false} {
		editor := topology.New("test", 1, "")
		editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1}, {1}, {1}, {1}}})
		editor.SetDocument(topology.UncheckedShardsKey, editor.EncodeShards([]base.ShardID{1, 2}))
		editor.SetDocument(topology.NonzeroChecksumKey, editor.EncodeShards([]base.ShardID{3}))
		report, expected := Report{StartTime: time.Now(), IsFinal: !isRecovery}, []base.ShardID{1, 2, 3}
		report.Shards = []reform.ShardRecovery{{ID: 1}}
		err := report.applyVerdict(editor.Topology, 7, false).EditTopology(editor)
		if refusing := editor.ListRefusingShards(); err != nil || !slices.Equal(refusing, expected) || !report.NeedsRepair() || isRedoUnchecked(editor.Topology) {
			t.Errorf("refusing shards = %v, report = %+v, error = %v, expected %v and a time range", refusing, report, err, expected)
		}
	}
}

func TestCopiedShardsRefuseClientsAfterANewLoss(t *testing.T) {
	const recorded record.Checksum = 7
	suspect := Suspect{ID: []byte("{b}1"), Attempt: record.Attempt{Generation: 1, Term: 1, Sequence: record.CountedFlag}, CommittedShard: 1, MissingShard: 2, IsRecorded: true}
	missingSlot, _ := base.GetSlotRange(suspect.MissingShard, 3)
	missingTerm := record.ComputeTerm(base.ComputeSlot(suspect.ID), suspect.Attempt, missingSlot)
	for total, expected := range map[record.Checksum][]base.ShardID{recorded: nil, recorded - missingTerm: {2}, recorded - missingTerm + 1: {1, 2, 3}} {
		editor := topology.New("test", 1, "")
		editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1}, {1}, {1}}})
		editor.SetDocument(topology.UncheckedShardsKey, editor.EncodeShards([]base.ShardID{1, 2, 3}))
		editor.SetDocument(topology.NonzeroChecksumKey, editor.EncodeNonzeroChecksum(uint64(recorded), nil))
		report := Report{Transactions: []Suspect{suspect}}
		err := report.applyVerdict(editor.Topology, total, false).EditTopology(editor)
		if refusing := editor.ListRefusingShards(); err != nil || !slices.Equal(refusing, expected) {
			t.Errorf("total %v: refusing shards = %v, error = %v, expected %v", total, refusing, err, expected)
		}
	}
}

// Node 2 admits the requests, as it would just before it learns that shard 1 refuses clients.
func TestRefusingShardAnswersNoRequestThatAnotherNodeHasAdmitted(t *testing.T) {
	for _, refusal := range []error{nil, kv.ErrPartialTransactions} {
		synctest.Test(t, func(t *testing.T) {
			c, sent := newRedoCluster(t, 0), parsePayment("{c}1 IFGE {b} 0 INCRBY {b} -5 INCRBY {c} 5")
			c.nodes[0].core.SetClientAccessCheck(func(base.GroupID) error { return refusal })
			c.sendPayment(sent)
			if c.runFor(5 * time.Second); sent.isCommitted != (refusal == nil) {
				t.Errorf("committed = %t with the refusal %v", sent.isCommitted, refusal)
			}
			if refusal == nil {
				return
			}
			c.expectValues("{b}", "", "{c}", "")
			var readErr error
			read := txn.NewRead(base.NewGroupID(1, 2), len(c.nodes), []kv.Operation{{Key: []byte("{b}")}})
			read.Done = func(_ kv.Reply, err error) { readErr = err }
			c.nodes[1].runInput(func() { c.nodes[1].core.BeginRead(read) })
			if c.runFor(5 * time.Second); readErr == nil {
				t.Error("the read-only transaction has not failed")
			}
		})
	}
}

// retireIDsOfFirstShard ends the retention of all its ids.
func (c *testCluster) retireIDsOfFirstShard() {
	header, err := record.ReadHeader(c.nodes[0].records, 0)
	c.mustSucceed(err)
	closing := kv.Advance{EndMillis: header.Retention.NextMillis, NextIntervalMillis: time.Hour.Milliseconds(), NextBucket: header.OpenBucket + 1}
	for _, command := range [][]byte{closing.Encode(), kv.Retirement{ClosedByMillis: closing.EndMillis}.Encode()} {
		c.nodes[0].applyCommand(multiraft.Command{Data: command, Index: uint64(len(c.nodes[0].log) + 1), Term: c.nodes[0].term})
	}
}

// Shard 1 is loaded from a cut that has all its writes, but no longer the id, whose retention has ended.
func TestRedoDoesNotCountARetiredIDAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.mustCommit("{b}1 SET {c} 1")
		c.runFor(3 * time.Second)
		c.retireIDsOfFirstShard()
		cutIndex := len(c.nodes[0].log)
		c.mustCommit("{b}2 SET {c}2 2") // The home loses this id, which must be recorded again.
		c.runFor(3 * time.Second)
		report := c.reformShard(1, cutIndex)
		header, err := record.ReadHeader(c.nodes[0].records, 0)
		c.mustSucceed(err)
		maps.DeleteFunc(c.nodes[0].records, func(key string, _ []byte) bool { return header.IsOmitted([]byte(key)) })
		c.mustSucceed(c.runRedo(&report, math.MaxInt))
		c.expectValues("{c}", "1", "{c}2", "2")
		if total := c.sumHeaders(); total != 0 {
			t.Errorf("checksum = %v, expected 0 for whole transactions", total)
		}
	})
}
