package recovery

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"slices"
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

var seedCount = flag.Uint64("seeds", 300, "number of random recoveries")

// testReaders reads all shards on one node, so that a search uses one goroutine at a time.
var testReaders = map[base.ShardID]base.NodeID{1: 1, 2: 1, 3: 1, 4: 1}

// payment adds 1 to each of its keys, which no other payment uses.
type payment struct {
	id          []byte
	operations  []kv.Operation
	isCommitted bool
}

// newPayment returns a payment on random shards, where it may also set a contended key.
func (c *testCluster) newPayment(number int) *payment {
	added := &payment{id: fmt.Append(nil, shardTags[c.random.IntN(len(shardTags))], number)}
	for _, index := range c.random.Perm(len(shardTags))[:1+c.random.IntN(3)] {
		added.operations = append(added.operations, kv.Operation{Code: kv.CodeIncrement, Key: fmt.Append(nil, shardTags[index], number), Integer: 1})
		if c.random.IntN(3) == 0 {
			added.operations = append(added.operations, kv.Operation{Code: kv.CodeSet, Key: []byte(shardTags[index]), Value: added.id})
		}
	}
	if c.paddingLength > 0 {
		added.operations = append(added.operations, kv.Operation{Code: kv.CodeSet, Key: append(slices.Clone(added.operations[0].Key), '+'), Value: make([]byte, c.paddingLength)})
	}
	return added
}

func (c *testCluster) findNode(key []byte) *testNode {
	return c.nodes[base.FindShard(base.ComputeSlot(key), len(c.nodes))-1]
}

func (c *testCluster) sendPayment(sent *payment) {
	home := c.findNode(sent.id)
	transaction := txn.NewTransaction(home.replica.GetGroup(), len(c.nodes), sent.id, sent.operations)
	sent.isCommitted = false
	transaction.Done = func(reply kv.Reply, _ error) { sent.isCommitted = reply.Kind == kv.ReplyStatus }
	home.runInput(func() { home.core.Begin(transaction) })
}

// readCounters returns how often each part of sent was applied.
func (c *testCluster) readCounters(sent *payment) (counters []string) {
	for _, operation := range sent.operations {
		if operation.Code == kv.CodeIncrement {
			value, _ := record.DecodeValue(c.findNode(operation.Key).records[string(record.AppendValueKey(nil, operation.Key))])
			counters = append(counters, string(value.Data))
		}
	}
	return counters
}

// recoverRandomShards loses the ends of the logs of one to three shards, and re-forms those. cutIndexes
// has the index of each shard in the newest recovery point.
func (c *testCluster) recoverRandomShards(cutIndexes map[base.NodeID]uint64) Report {
	lostNodes := slices.Clone(c.nodes)
	for range 1 + c.random.IntN(3) {
		index := c.random.IntN(len(lostNodes))
		lostNodes = slices.Delete(lostNodes, index, index+1)
	}
	for _, lost := range lostNodes {
		lost.isLost = true
		c.runEvents(c.random.IntN(10))
	}
	if restarted := c.nodes[c.random.IntN(len(c.nodes))]; !restarted.isLost {
		restarted.isLost = true
		c.startNode(restarted.id, restarted.term+1, restarted.log)
	}
	c.runFor(5 * time.Second)
	report, readers := Report{Generation: 1}, maps.Clone(testReaders)
	for _, lost := range lostNodes {
		lastIndex := uint64(max(len(lost.log)-c.random.IntN(1<<c.random.IntN(7)), 0))
		commitIndex := lastIndex - min(lastIndex, c.random.Uint64N(8))
		shard := reform.ShardRecovery{ID: base.ShardID(lost.id), CompleteIndex: lastIndex, CommitIndex: commitIndex, LastIndex: lastIndex, Term: lost.term + 1<<20}
		if cutIndex := cutIndexes[lost.id]; cutIndex > lastIndex {
			shard.Source, shard.CompleteIndex, shard.CommitIndex, shard.LastIndex = "cut", cutIndex, 0, cutIndex
			if c.random.IntN(2) == 0 {
				delete(readers, shard.ID)
			}
		}
		report.Shards = append(report.Shards, shard)
		c.startNode(lost.id, lost.term, lost.log[:commitIndex]).isLost = true
	}
	c.mustSucceed(c.search.searchAllShards(c.t.Context(), &report, readers))
	for index, lost := range lostNodes {
		shard := report.Shards[index]
		maps.DeleteFunc(c.startNode(lost.id, shard.Term, lost.log[:shard.LastIndex]).records, func(key string, _ []byte) bool {
			return shard.Source != "" && new(record.Header).IsOmitted([]byte(key))
		})
	}
	return report
}

// Without write sets, the operator repairs the reported transactions, and replays all others.
func TestReplayAppliesEveryUnreportedTransactionOnce(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkRandomRecovery(newTestCluster(t, seed)) })
		})
	}
}

// sendRandomPayments appends 30 payments to payments. It also returns the argument of recoverRandomShards.
func (c *testCluster) sendRandomPayments(payments []*payment) ([]*payment, map[base.NodeID]uint64) {
	cutNumber, cutIndexes := c.random.IntN(40), map[base.NodeID]uint64{}
	for number := range 30 {
		for index := 0; index < len(c.nodes) && number == cutNumber; index++ {
			cutIndexes[c.nodes[index].id] = uint64(len(c.nodes[index].log))
		}
		if c.random.IntN(20) == 0 {
			c.runFor(2500 * time.Millisecond) // This releases all votes.
		}
		c.tickNodes()
		payments = append(payments, c.newPayment(c.paymentCount))
		c.paymentCount++
		c.sendPayment(payments[len(payments)-1])
		c.runEvents(c.random.IntN(30))
	}
	return payments, cutIndexes
}

func (c *testCluster) replayPayments(payments []*payment) {
	for _, sent := range payments {
		c.sendPayment(sent)
		for deadline := c.now + multiraft.DecisionTimeout; !sent.isCommitted && c.now < deadline; {
			c.runFor(txn.TickInterval)
		}
	}
	c.runFor(time.Second)
}

func checkRandomRecovery(c *testCluster) {
	payments, cutIndexes := c.sendRandomPayments(nil)
	report := c.recoverRandomShards(cutIndexes)
	// Clients resend on their own, before there is a report.
	for _, sent := range payments {
		if !sent.isCommitted && c.random.IntN(2) == 0 {
			c.sendPayment(sent)
		}
	}
	c.runFor(time.Duration(c.random.IntN(1<<c.random.IntN(9))) * txn.TickInterval)
	c.lookupDelay = txn.TickInterval
	c.mustSucceed(c.search.searchReformedShards(c.t.Context(), &report, testReaders))

	payments = slices.DeleteFunc(payments, func(sent *payment) bool {
		return slices.ContainsFunc(report.Transactions, func(suspect Suspect) bool { return string(suspect.ID) == string(sent.id) })
	})
	if !report.UnlistedUntil.IsZero() {
		c.t.Fatalf("UnlistedUntil = %v, expected a complete list", report.UnlistedUntil)
	}
	c.runFor(time.Second)
	c.replayPayments(payments)
	for _, sent := range payments {
		if counters := c.readCounters(sent); !sent.isCommitted || slices.ContainsFunc(counters, func(counter string) bool { return counter != "1" }) {
			c.t.Errorf("unreported transaction %s: OK = %t, counters = %q, expected OK and 1 each; shards = %v", sent.id, sent.isCommitted, counters, report.listShardIDs())
		}
	}
}

// newCommittedCluster has finished one payment with its home on shard 1 and its key on shard 2.
func newCommittedCluster(t *testing.T, homeTerm uint64) *testCluster {
	c := newTestCluster(t, 0)
	c.nodes[0].term = homeTerm
	c.sendPayment(&payment{id: []byte(shardTags[0]), operations: []kv.Operation{{Code: kv.CodeSet, Key: []byte(shardTags[1])}}})
	c.runFor(3 * time.Second)
	return c
}

func TestOnlyALostGrantOrRecordIsReported(t *testing.T) {
	for _, test := range []struct {
		lost     reform.ShardRecovery
		expected string
	}{
		{reform.ShardRecovery{ID: 1}, "committed on 2, missing on 1, recorded: false"},
		{reform.ShardRecovery{ID: 2}, "committed on 1, missing on 2, recorded: true"},
		{reform.ShardRecovery{ID: 2, CompleteIndex: 1}, ""},
		{reform.ShardRecovery{ID: 3}, ""},
	} {
		c, report := newCommittedCluster(t, 1), Report{Generation: 1}
		report.Shards = append(report.Shards, test.lost)
		c.startNode(base.NodeID(test.lost.ID), 1, c.nodes[test.lost.ID-1].log[:test.lost.CompleteIndex])
		report.Shards[0].Term = 1 << 20
		c.mustSucceed(c.search.searchAllShards(t.Context(), &report, testReaders))
		var actual []byte
		for _, suspect := range report.Transactions {
			actual = fmt.Appendf(actual, "committed on %d, missing on %d, recorded: %t", suspect.CommittedShard, suspect.MissingShard, suspect.IsRecorded)
		}
		if string(actual) != test.expected {
			t.Errorf("%+v: suspects = %q, expected %q", test.lost, actual, test.expected)
		}
	}
}

// The home is lost again before the report of its first recovery is final.
func TestReportCoversTheTransactionsBetweenTwoRecoveries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, first, second := newCommittedCluster(t, 1<<20), Report{Generation: 1}, Report{Generation: 1}
		first.Shards = []reform.ShardRecovery{{ID: 1, Term: 1 << 20}}
		second.Shards = []reform.ShardRecovery{{ID: 1, Term: 2 << 20}, {ID: 2, Term: 1 << 20, LastIndex: uint64(len(c.nodes[1].log))}}
		second.addUnfinished(first)
		c.startNode(1, 2<<20, nil)
		c.mustSucceed(c.search.searchReformedShards(t.Context(), &second, testReaders))
		if len(second.Transactions) != 1 {
			t.Errorf("suspects = %+v, expected the transaction whose id is lost", second.Transactions)
		}
	})
}

func TestExpiredEvidenceGivesATimeRange(t *testing.T) {
	c, report := newCommittedCluster(t, 1), Report{Generation: 1}
	commitTime := c.nodes[0].GetWallTime()
	c.runFor(25 * time.Minute)
	report.Shards = []reform.ShardRecovery{{ID: 2, Term: 1 << 20}}
	c.startNode(2, 1, nil)
	c.mustSucceed(c.search.searchAllShards(t.Context(), &report, testReaders))
	if len(report.Transactions) != 0 || report.UnlistedUntil.Before(commitTime) {
		t.Errorf("report = %+v, expected no suspect and an UnlistedUntil after %v", report, commitTime)
	}
}

func TestFallbackToBeforeALoadedCutGivesATimeRange(t *testing.T) {
	var earlier Report
	cutTime := time.Unix(1000, 0)
	earlier.Shards = []reform.ShardRecovery{{ID: 1, Source: "cut", CompleteTime: cutTime}}
	for _, fallback := range []time.Duration{0, time.Second} {
		var report Report
		report.Shards = []reform.ShardRecovery{{ID: 2, CompleteTime: cutTime.Add(-fallback)}}
		if report.addMissingEvidence(earlier); report.UnlistedUntil.After(cutTime) != (fallback > 0) {
			t.Errorf("fallback of %v before the cut at %v: UnlistedUntil = %v", fallback, cutTime, report.UnlistedUntil)
		}
		report.Shards, report.UnlistedUntil = slices.Concat(earlier.Shards, report.Shards), time.Time{}
		if report.addMissingEvidence(Report{}); report.UnlistedUntil.After(cutTime) != (fallback > 0) {
			t.Errorf("fallback of %v within one recovery: UnlistedUntil = %v", fallback, report.UnlistedUntil)
		}
	}
}

func TestLoadedCutCountsUntilItsShardIsLoadedAgain(t *testing.T) {
	cutTime := time.Unix(1000, 0)
	earlier, olderTime := Report{EarlierCutTimes: map[base.ShardID]time.Time{1: cutTime}}, cutTime.Add(-time.Second)
	for name, test := range map[string]struct {
		shards             []reform.ShardRecovery
		isUnlistedExpected bool
	}{
		"another shard":         {[]reform.ShardRecovery{{ID: 2, CompleteTime: olderTime}}, true},
		"the loaded shard":      {[]reform.ShardRecovery{{ID: 1, CompleteTime: olderTime}}, false},
		"both from survivors":   {[]reform.ShardRecovery{{ID: 1, CompleteTime: cutTime}, {ID: 2, CompleteTime: olderTime}}, true},
		"both from another cut": {[]reform.ShardRecovery{{ID: 1, Source: "cut", CompleteTime: olderTime}, {ID: 2, Source: "cut", CompleteTime: olderTime}}, false},
	} {
		report := Report{RecoveryPlan: reform.RecoveryPlan{Shards: test.shards}}
		if report.addMissingEvidence(earlier); report.UnlistedUntil.IsZero() == test.isUnlistedExpected {
			t.Errorf("%s: UnlistedUntil = %v, expected a time: %t", name, report.UnlistedUntil, test.isUnlistedExpected)
		}
	}
}

func TestTruncatedListGivesATimeRange(t *testing.T) {
	var added, total searchResult
	for number := range maxSuspectCount + 1 {
		added.Suspects = append(added.Suspects, Suspect{ID: fmt.Append(nil, number)})
	}
	total.addResult(added)
	if len(total.Suspects) != maxSuspectCount || total.UnlistedUntil.IsZero() {
		t.Errorf("%d suspects and UnlistedUntil = %v, expected %d and a time", len(total.Suspects), total.UnlistedUntil, maxSuspectCount)
	}
}

func TestBinaryTransactionIDSurvivesJSON(t *testing.T) {
	var decoded TransactionID
	id := TransactionID("pay:\x00\xff\"\\é\n")
	encoded, _ := json.Marshal(id)
	if err := json.Unmarshal(encoded, &decoded); err != nil || string(decoded) != string(id) {
		t.Errorf("%s decodes to %q, %v, expected %q", encoded, decoded, err, id)
	}
}
