package recovery

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

func newRedoCluster(t *testing.T, seed uint64) *testCluster {
	c := newTestCluster(t, seed)
	c.version, c.lookupDelay, c.watermarks = base.MaxClusterVersion, txn.TickInterval, survivorWatermarks{}
	return c
}

func (c *testCluster) beginRedo(report Report) {
	report.addUnrepaired(c.lastReport, c.lastReport.NeedsRepair(), nil)
	report.dropDoubtfulWatermarks()
	c.pending = planPendingRedo(report, Report{}, c.pending)
	for _, shard := range report.Shards {
		group := base.NewGroupID(1, shard.ID)
		if _, isUnfinished := c.watermarks[group]; shard.Source != "" {
			delete(c.watermarks, group)
		} else if watermarks, isKnown := report.watermarks[group]; isKnown && !isUnfinished {
			c.watermarks[group] = watermarks
		}
	}
	c.pending.Shards = slices.Compact(slices.Sorted(slices.Values(c.pending.Shards)))
}

func (c *testCluster) newRedoRun(report *Report, freeBytes int) *redoRun {
	run := &redoRun{suspectSearch: &c.search, PendingRedo: c.pending, leaders: testReaders, hasAllEvidence: true, freeBytes: freeBytes}
	run.listed, run.watermarks = slices.Clone(report.Transactions), c.watermarks
	run.storeFindings = func(findings redoFindings) error {
		report.addFindings(findings)
		return nil
	}
	return run
}

// runRedo lets the shards serve, unless it fails.
func (c *testCluster) runRedo(report *Report, freeBytes int) error {
	if err := c.newRedoRun(report, freeBytes).completeTransactions(c.t.Context()); err != nil {
		return err
	}
	c.pending, c.watermarks, c.lastReport = topology.PendingRedo{}, survivorWatermarks{}, *report
	return c.search.searchReformedShards(c.t.Context(), report, testReaders)
}

func (c *testCluster) resendRandomPayments(payments []*payment) {
	for _, sent := range payments {
		if c.random.IntN(3) == 0 {
			c.sendPayment(sent)
		}
	}
	c.runFor(time.Duration(c.random.IntN(1<<c.random.IntN(9))) * txn.TickInterval)
}

// Each run has up to three recoveries. A redo can fail at any call, and the next recovery can precede its repetition.
func TestRedoLeavesEveryTransactionWholeOrAbsent(t *testing.T) {
	completedCount := 0
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { completedCount += checkRandomRedo(newRedoCluster(t, seed)) })
		})
	}
	if t.Logf("%d transactions completed", completedCount); completedCount == 0 {
		t.Error("no recovery has completed a transaction")
	}
}

// Only three of a transaction's four shards have its write set.
func TestRedoOfLargerTransactionsCompletesOrListsEach(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newRedoCluster(t, seed)
				c.paddingLength = 5000
				checkRandomRedo(c)
			})
		})
	}
}

func checkRandomRedo(c *testCluster) (completedCount int) {
	payments, cutIndexes := c.sendRandomPayments(nil)
	var unfinished Report
	for remainingCount := c.random.IntN(3); remainingCount >= 0; remainingCount-- {
		report := c.recoverRandomShards(cutIndexes)
		c.beginRedo(report)
		report.addUnfinished(unfinished)
		c.resendRandomPayments(payments)
		c.remainingCallCount = c.random.IntN(30)
		err := c.runRedo(&report, math.MaxInt)
		if unfinished = report; errors.Is(err, multiraft.ErrUnknown) {
			if remainingCount > 0 && c.random.IntN(2) == 0 {
				continue
			}
			err = c.runRedo(&report, math.MaxInt)
		}
		if c.mustSucceed(err); len(report.Transactions) > 0 && c.paddingLength == 0 || !report.UnlistedUntil.IsZero() {
			c.t.Fatalf("report = %+v, expected no partial transaction", report)
		}
		for _, suspect := range report.Transactions {
			payments = slices.DeleteFunc(slices.Clone(payments), func(sent *payment) bool { return string(sent.id) == string(suspect.ID) })
		}
		unfinished, completedCount = Report{}, completedCount+len(report.CompletedIDs)
		if c.resendRandomPayments(payments); remainingCount > 0 {
			var newIndexes map[base.NodeID]uint64
			if payments, newIndexes = c.sendRandomPayments(payments); len(newIndexes) > 0 {
				cutIndexes = newIndexes
			}
		}
	}
	c.runFor(8 * time.Second)
	c.expectAtomicReplay(payments)
	return completedCount
}

// expectAtomicReplay checks that each of payments is whole or absent, and is applied once after its replay.
func (c *testCluster) expectAtomicReplay(payments []*payment) {
	for _, sent := range payments {
		// A reverted increment leaves 0.
		isAbsent := func(counter string) bool { return counter == "" || counter == "0" && c.allowsReverts }
		if counters := slices.DeleteFunc(c.readCounters(sent), isAbsent); len(counters) > 0 && slices.ContainsFunc(c.readCounters(sent), func(counter string) bool { return counter != "1" }) {
			c.t.Errorf("transaction %s has the counters %q, expected 1 on all shards or on none", sent.id, c.readCounters(sent))
		}
	}
	c.replayPayments(payments)
	for _, sent := range payments {
		if counters := c.readCounters(sent); !sent.isCommitted || slices.ContainsFunc(counters, func(counter string) bool { return counter != "1" }) {
			c.t.Errorf("replayed transaction %s: OK = %t, counters = %q, expected OK and 1 each", sent.id, sent.isCommitted, counters)
		}
	}
}

// parsePayment parses the arguments of a TXN.
func parsePayment(arguments string) *payment {
	words := strings.Fields(arguments)
	parsed := &payment{id: []byte(words[0])}
	for words = words[1:]; len(words) > 0; {
		syntax := kv.TransactionSyntaxes[slices.IndexFunc(kv.TransactionSyntaxes[:], func(syntax kv.TransactionSyntax) bool { return syntax.Name == words[0] })]
		operation := kv.Operation{Code: syntax.Code, Flags: syntax.Flags, Key: []byte(words[1])}
		if words = words[2:]; syntax.HasValue {
			operation.Value, words = []byte(words[0]), words[1:]
		} else if syntax.HasInteger {
			operation.Integer, _ = base.ParseInteger([]byte(words[0]))
			words = words[1:]
		}
		parsed.operations = append(parsed.operations, operation)
	}
	return parsed
}

func (c *testCluster) mustCommit(transactions ...string) {
	c.t.Helper()
	for _, arguments := range transactions {
		sent := parsePayment(arguments)
		if c.replayPayments([]*payment{sent}); !sent.isCommitted {
			c.t.Fatalf("transaction %s has not committed", sent.id)
		}
	}
}

// reformShard keeps the first entryCount entries of shard, which then awaits the redo.
func (c *testCluster) reformShard(shard base.ShardID, entryCount int) Report {
	return c.reformFromUncommittedLog(shard, 0, entryCount)
}

// reformFromUncommittedLog is like reformShard for a survivor that knows commitIndex of those entries to be committed.
func (c *testCluster) reformFromUncommittedLog(shard base.ShardID, commitIndex, entryCount int) Report {
	lost := c.nodes[shard-1]
	lost.isLost = true
	c.runFor(5 * time.Second)
	report := Report{Generation: 1}
	report.Shards = []reform.ShardRecovery{{ID: shard, CompleteIndex: uint64(commitIndex), CommitIndex: uint64(commitIndex), LastIndex: uint64(entryCount), Term: lost.term + 1<<20}}
	c.startNode(lost.id, lost.term, lost.log[:commitIndex]).isLost = true
	c.mustSucceed(c.search.searchAllShards(c.t.Context(), &report, testReaders))
	c.startNode(lost.id, report.Shards[0].Term, lost.log[:entryCount])
	c.beginRedo(report)
	return report
}

func (c *testCluster) recoverShard(shard base.ShardID, entryCount int) Report {
	report := c.reformShard(shard, entryCount)
	c.mustSucceed(c.runRedo(&report, math.MaxInt))
	return report
}

func (c *testCluster) readValue(key string) record.Value {
	value, _ := record.DecodeValue(c.findNode([]byte(key)).records[string(record.AppendValueKey(nil, []byte(key)))])
	return value
}

// expectValues takes keys and values in turn. An empty value stands for a missing key.
func (c *testCluster) expectValues(pairs ...string) {
	c.t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if actual := string(c.readValue(pair[0]).Data); actual != pair[1] {
			c.t.Errorf("%s = %q, expected %q", pair[0], actual, pair[1])
		}
	}
}

func (c *testCluster) expectReport(report Report, expected string) {
	c.t.Helper()
	actual := fmt.Sprintf("completed %s, uncertain %s", report.CompletedIDs, report.UncertainKeys)
	for _, suspect := range report.Transactions {
		actual += fmt.Sprintf(", %s is on %d and not on %d, recorded: %t", suspect.ID, suspect.CommittedShard, suspect.MissingShard, suspect.IsRecorded)
	}
	if actual != expected {
		c.t.Errorf("report = %q, expected %q", actual, expected)
	}
}

func TestRedoKeepsTheOrderOfConcurrentWrites(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			c := newRedoCluster(t, seed)
			for number := range 12 {
				write := [...]string{"SET", "INCRBY"}[c.random.IntN(2)]
				c.sendPayment(parsePayment(fmt.Sprint(shardTags[1+c.random.IntN(3)], number, " ", write, " {b} ", 1<<number)))
			}
			c.runFor(3 * time.Second)
			expected := string(c.readValue("{b}").Data)
			if report := c.recoverShard(1, 0); len(report.UncertainKeys) > 0 {
				t.Errorf("UncertainKeys = %s, expected none", report.UncertainKeys)
			}
			c.expectValues("{b}", expected)
		})
	}
}

func TestRedoOrdersWritesOfALostHomeByTimeAndReportsTheirKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.mustCommit("{b}2 SET {b} first INCRBY {b}sum 1 SET {c} 1", "{b}1 SET {b} second INCRBY {b}sum 2 SET {d} 1")
		c.expectReport(c.recoverShard(1, 0), "completed [{b}1 {b}2], uncertain [{b}]")
		c.expectValues("{b}", "second", "{b}sum", "3")
	})
}

func TestRedoEvaluatesExpiryAtTheTimeOfEachTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		// The transactions are one second apart.
		c.mustCommit("{c}1 SET {b}short 5 PEXPIRE {b}short 500 SET {b}long 5 PEXPIRE {b}long 2000", "{c}2 INCRBY {b}short 1 INCRBY {b}long 1 PEXPIRE {b}long 60000")
		expectedMillis := c.readValue("{b}long").ExpiresAtMillis
		c.recoverShard(1, 0)
		if c.expectValues("{b}short", "1", "{b}long", "6"); c.readValue("{b}long").ExpiresAtMillis != expectedMillis {
			t.Errorf("{b}long = %+v, expected the expiry time %d", c.readValue("{b}long"), expectedMillis)
		}
	})
}

func TestRedoListsThePartsThatItCannotApply(t *testing.T) {
	for failingCall := range 20 {
		synctest.Test(t, func(t *testing.T) {
			c := newRedoCluster(t, 0)
			c.mustCommit("{b}1 SET {b}counter text")
			entryCount, large := len(c.nodes[0].log), "{b}large INCRBY {c} 1 SET {b}large "+strings.Repeat("x", 1<<20)
			c.mustCommit("{b}2 SET {b}counter 0", "{b}3 INCRBY {b}counter 1 INCRBY {b}other 1 INCRBY {d} 1", large, "{b}4 INCRBY {b} 1 SET {a} "+strings.Repeat("x", 1<<20))
			report := c.reformShard(1, entryCount)
			if c.remainingCallCount = failingCall; c.runRedo(&report, math.MaxInt) != nil {
				c.mustSucceed(c.runRedo(&report, math.MaxInt))
			}
			c.expectReport(report, "completed [{b}4], uncertain [], {b}3 is on 3 and not on 1, recorded: true, {b}large is on 2 and not on 1, recorded: true")
			c.mustCommit(large)
			c.expectValues("{b}counter", "text", "{b}other", "", "{b}", "1", "{c}", "1")
		})
	}
}

func TestLaterRecoveryDoesNotRedoWhatExceededTheMemoryOfAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.mustCommit("{c}1 SET {b} old SET {c} old")
		report := c.reformShard(1, 0)
		if c.mustSucceed(c.runRedo(&report, 0)); report.UnlistedUntil.IsZero() {
			t.Errorf("report = %+v, expected an UnlistedUntil", report)
		}
		c.mustCommit("{b}1 SET {b} new")
		c.recoverShard(1, len(c.nodes[0].log))
		c.expectValues("{b}", "new")
	})
}

// abortAfterDirectWrite runs a transaction whose direct write is only in the log of a deposed leader of
// shard 4, which it returns. The other replicas refuse it.
func (c *testCluster) abortAfterDirectWrite(arguments string) (deposedLog []multiraft.Command) {
	c.isAlwaysLinear = true
	c.sendPayment(parsePayment(arguments))
	for len(c.nodes[3].log) == 0 {
		c.runEvents(1)
	}
	deposedLog, c.nodes[3].isLost, c.packets = c.nodes[3].log, true, nil
	c.runFor(2 * time.Second)
	c.startNode(4, 2, nil)
	c.runFor(3 * time.Second)
	c.expectValues("{a}", "", "{c}", "")
	return deposedLog
}

func TestRedoRevertsADirectWriteThatWasNeverCommitted(t *testing.T) {
	for _, test := range []struct {
		write                          string
		isResent                       bool
		expectedReport, expectedCredit string
	}{
		{"INCRBY", false, "completed [], uncertain [{a}]", "0"},
		{"INCRBY", true, "completed [{b}1], uncertain []", "5"},
		{"SET", true, "completed [{b}1], uncertain []", "5"},
		{"SET", false, "completed [], uncertain [{a}], {b}1 is on 4 and not on 1, recorded: false", "5"},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, arguments := newRedoCluster(t, 0), "{b}1 IFGE {c} 0 INCRBY {c} -5 "+test.write+" {a} 5"
			deposedLog := c.abortAfterDirectWrite(arguments)
			if test.isResent {
				c.mustCommit(arguments)
			}
			c.nodes[3].log = deposedLog
			c.expectReport(c.recoverShard(4, len(deposedLog)), test.expectedReport)
			c.expectValues("{a}", test.expectedCredit)
			c.mustCommit(arguments)
			c.expectValues("{a}", "5", "{c}", "-5")
		})
	}
}

// The home has received the grant that shard 2 loses, and not the one that shard 3 keeps.
func TestHomeDoesNotCommitWithALostGrantAfterTheRedo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.isAlwaysParallel = true
		c.sendPayment(parsePayment("{b} INCRBY {c} -5 INCRBY {d} 5"))
		for len(c.nodes[2].log) == 0 {
			c.runEvents(1)
		}
		c.nodes[2].isLost, c.packets = true, c.packets[:len(c.packets)-1]
		c.runFor(time.Second)
		report := c.reformShard(2, 0)
		c.mustSucceed(c.runRedo(&report, math.MaxInt))
		c.startNode(3, 2, c.nodes[2].log)
		c.runFor(3 * time.Second)
		c.expectValues("{c}", "", "{d}", "")
	})
}

func TestRedoCompletesAnAttemptThatWasQueuedBelowTheWatermark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.isAlwaysParallel = true
		c.sendPayment(parsePayment("{c}1 SET {b} 1 INCRBY {b}sum 1"))
		c.sendPayment(parsePayment("{c}2 SET {b} 2 INCRBY {b}sum 1"))
		requests := c.packets
		c.packets = nil
		for _, deliver := range requests {
			deliver()
		}
		var pending []kv.Pending
		for ; len(pending) < 2; pending, _ = c.nodes[0].replica.ListPending(kv.AllPending) {
			c.runEvents(1)
		}
		_, err := c.executeCommand(c.nodes[0].replica.GetGroup(), kv.EncodeRedoCommand([]kv.RedoStep{{Kind: kv.RedoSeal, Key: pending[1].Key}}))
		if c.mustSucceed(err); !pending[1].IsWaiting {
			t.Fatalf("pending = %+v, expected an intent and a waiter", pending)
		}
		entryCount := len(c.nodes[0].log)
		c.runFor(3 * time.Second)
		c.recoverShard(1, entryCount)
		c.expectValues("{b}sum", "2")
	})
}

func TestEvidenceStaysWithinTheLimitOfTheDisk(t *testing.T) {
	// An unavailable shard stops every retirement.
	for _, hasUnavailableShard := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, value := newRedoCluster(t, 0), strings.Repeat("x", 200<<10)
			c.nodes[3].isLost = hasUnavailableShard
			for _, n := range c.nodes[:2] {
				n.evidenceLimit = kv.EvidenceLimit{ShareBytes: kv.MinEvidenceBytes, OmitsWrites: hasUnavailableShard}
			}
			for number := range 50 {
				c.mustCommit(fmt.Sprint("{b}", number, " INCRBY {d} 1 SET {c} ", number, value))
			}
			for _, n := range c.nodes[:2] {
				if byteCount := n.replica.GetEvidenceBytes(); byteCount > 5<<20 {
					t.Errorf("shard %d has %d bytes of evidence, expected at most 5 of the 10 MiB written", n.id, byteCount)
				}
			}
			c.nodes[3].isLost = false
			if report := c.recoverShard(2, 0); len(report.CompletedIDs) != 50 || len(report.Transactions) > 0 {
				t.Errorf("%d transactions are completed and %d listed, expected all 50 to be completed from shard 3", len(report.CompletedIDs), len(report.Transactions))
			}
		})
	}
}

func TestRedoReportsAKeyThatMayHaveExpiredBeforeTheLostVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.mustCommit("{b}1 SET {b}soon 1 PEXPIRE {b}soon 1100 SET {b}late 1 PEXPIRE {b}late 60000 SET {b}set 1 PEXPIRE {b}set 1100")
		entryCount := len(c.nodes[0].log)
		c.mustCommit("{c}2 INCRBY {b}soon 5 INCRBY {b}late 5 SET {b}set 2 INCRBY {b}set 5")
		c.expectReport(c.recoverShard(1, entryCount), "completed [{c}2], uncertain [{b}soon]")
	})
}

func TestRedoReportsAKeyThatADeposedLeaderHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.mustCommit("{b}1 SET {b} 7 PEXPIRE {b} 10000")
		committedLog := slices.Clone(c.nodes[0].log)
		c.mustCommit("{c}2 INCRBY {b} 1 PEXPIRE {b} 60000")
		c.runFor(10 * time.Second)
		deposed := c.startNode(1, 1, committedLog)
		c.mustCommit("{b}3 IFABSENT {b}")
		c.expectReport(c.recoverShard(1, len(deposed.log)), "completed [{c}2], uncertain [{b}]")
	})
}

// In the cut, shard 2 has applied the transaction, and its home has it staged.
func TestSecondRecoveryFromOneCutFindsTheGrantsOfTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.isAlwaysLinear = true
		c.sendPayment(parsePayment("{b} INCRBY {b} -5 INCRBY {c} 5"))
		for len(c.nodes[1].log) == 0 {
			c.runEvents(1)
		}
		cutIndexes := []int{len(c.nodes[0].log), len(c.nodes[1].log)}
		for _, shard := range []base.ShardID{2, 1} {
			c.runFor(10 * time.Second)
			report := c.reformShard(shard, cutIndexes[shard-1])
			maps.DeleteFunc(c.nodes[shard-1].records, func(key string, _ []byte) bool { return new(record.Header).IsOmitted([]byte(key)) })
			if c.mustSucceed(c.runRedo(&report, math.MaxInt)); len(report.Transactions) > 0 {
				t.Errorf("suspects = %+v, expected none", report.Transactions)
			}
		}
		c.runFor(time.Second)
		c.expectValues("{b}", "-5", "{c}", "5")
	})
}

func TestRedoListsTheTransactionsWhoseWritesExceedItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		for number := range 3 {
			c.mustCommit(fmt.Sprint("{c}", number, " SET {b}", number, " ", strings.Repeat("x", 100_000)))
		}
		report := c.reformShard(1, 0)
		c.mustSucceed(c.runRedo(&report, 200_000))
		c.expectReport(report, "completed [{c}0], uncertain [], {c}1 is on 2 and not on 1, recorded: true, {c}2 is on 2 and not on 1, recorded: true")
	})
}

// Shard 3 has applied the transaction without keeping its writes, and shard 2 has only an intent.
func TestRedoTakesTheWritesFromAShardWithAnIntent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.isAlwaysLinear, c.nodes[3].isLost, c.nodes[2].evidenceLimit = true, true, kv.EvidenceLimit{ShareBytes: kv.MinEvidenceBytes, OmitsWrites: true}
		for number := range 3 {
			c.mustCommit(fmt.Sprint("{c}", number, " SET {d}filler ", strings.Repeat("x", 400_000)))
		}
		c.sendPayment(parsePayment("{b} INCRBY {b} 1 IFGE {c} 0 INCRBY {c} 1 INCRBY {d} 1"))
		for c.readValue("{d}").Data == nil {
			c.runEvents(1)
		}
		c.nodes[3].isLost, c.packets = false, nil
		c.expectReport(c.recoverShard(1, 0), "completed [{b}], uncertain []")
		c.runFor(time.Second)
		c.expectValues("{b}", "1", "{c}", "1")
	})
}

func TestLimitRedoAddsACreditToAKeyThatHadJustExpired(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.mustCommit("{b}1 SET {b} 1 PEXPIRE {b} 1050")
		entryCount := len(c.nodes[0].log)
		c.sendPayment(parsePayment("{c}2 INCRBY {b} 5"))
		c.now += 100 * time.Millisecond
		c.runFor(time.Second)
		c.expectValues("{b}", "5")
		if c.recoverShard(1, entryCount); c.readValue("{b}").ExpiresAtMillis != 0 {
			violation = errors.New("the redone credit expires with the former value")
		}
	})
	testkit.ExpectFailure(t, violation, "redone credit expires")
}

func TestLimitGuardOfAReplayedTransactionSeesALaterRedoneWrite(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const deposit = "{b}1 IFABSENT {b} SET {b} 100"
		c, replayed := newRedoCluster(t, 0), parsePayment(deposit)
		c.mustCommit(deposit, "{c}2 INCRBY {b} 5")
		c.recoverShard(1, 0)
		if c.replayPayments([]*payment{replayed}); !replayed.isCommitted {
			violation = errors.New("the replay of the lost deposit is declined")
		}
	})
	testkit.ExpectFailure(t, violation, "replay of the lost deposit is declined")
}

// The first recovery ignores the repository, and loses the transaction as a whole. The second loads shard 1 from a cut that has it.
func TestChecksumShowsACutThatRevivesHalfOfADiscardedTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.mustCommit("{b}1 SET {b} 1 SET {c} 1")
		c.runFor(3 * time.Second)
		cutLog := c.nodes[0].log
		first, report := c.reformShard(1, 0), c.reformShard(2, 0)
		report.addUnfinished(first)
		c.mustSucceed(c.runRedo(&report, math.MaxInt))
		c.expectValues("{b}", "", "{c}", "")
		c.expectWholeTransactions(true)
		c.nodes[0].log = cutLog
		report = c.reformShard(1, len(cutLog))
		maps.DeleteFunc(c.nodes[0].records, func(key string, _ []byte) bool { return new(record.Header).IsOmitted([]byte(key)) })
		c.mustSucceed(c.runRedo(&report, math.MaxInt))
		c.expectValues("{b}", "1", "{c}", "")
		c.expectWholeTransactions(false)
	})
}

// Shard 1 has granted {c}2, and its deposed leader has logged the release. The successor then grants the earlier {c}1.
// In the second half of the runs, cuts are marked for a transaction of an earlier report.
func TestRedoCompletesAnAttemptBelowAnUncommittedWatermark(t *testing.T) {
	for runIndex := range 40 {
		synctest.Test(t, func(t *testing.T) {
			c, failingCall := newRedoCluster(t, 0), runIndex%20
			c.isAlwaysParallel, c.lastReport.Transactions = true, make([]Suspect, runIndex/20)
			c.sendPayment(parsePayment("{c}1 INCRBY {b}1 1 INCRBY {c}1 1"))
			delayed := c.packets
			c.packets, c.isAlwaysLinear = nil, true
			c.sendPayment(parsePayment("{c}2 INCRBY {b}2 1"))
			c.runEvents(10_000)
			c.expectValues("{b}1", "", "{b}2", "1")
			committedLog := slices.Clone(c.nodes[0].log)
			votes, err := kv.ReadVotes(c.nodes[0].records, 0)
			c.mustSucceed(err)
			c.packets = append(c.packets, delayed...)
			c.runFor(3 * time.Second)
			c.expectValues("{b}1", "1", "{c}1", "1")
			deposed := c.startNode(1, 1, committedLog)
			_, err = c.executeCommand(deposed.replica.GetGroup(), kv.AppendAction(nil, &kv.Action{Kind: kv.ActionRelease, Key: votes.Stored[0].Key}))
			c.mustSucceed(err)
			report := c.reformFromUncommittedLog(1, len(committedLog), len(deposed.log))
			if c.remainingCallCount = failingCall; c.runRedo(&report, math.MaxInt) != nil {
				c.mustSucceed(c.runRedo(&report, math.MaxInt))
			}
			c.expectReport(report, "completed [{c}1], uncertain []")
			c.expectValues("{b}1", "1", "{b}2", "1")
		})
	}
}

// The sole writer has no write set, so its own search finds the write that the redo has reverted.
func TestRevertedWriteOfAWideTransactionIsNotListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, sent := newRedoCluster(t, 0), parsePayment("{b}1 INCRBY {a} 5")
		group, writes := c.nodes[3].replica.GetGroup(), kv.AppendTransactionOperation(nil, &sent.operations[0], 0)
		key := kv.NewAttemptKey(sent.id, record.Attempt{Term: 1, Sequence: 1}, 1)
		_, err := c.executeCommand(group, kv.AppendAction(nil, &kv.Action{Kind: kv.ActionWrite, Key: key, ID: sent.id, Operations: writes}))
		c.mustSucceed(err)
		report := c.reformShard(4, 1)
		writeSet := record.AppendWriteSet(nil, &record.WriteSet{Parts: []record.WriteSetPart{{Shard: 4, Writes: writes}}})
		_, err = c.executeCommand(group, kv.EncodeRedoCommand([]kv.RedoStep{{Kind: kv.RedoUndo, Key: key, ID: sent.id, WriteSet: writeSet}}))
		c.mustSucceed(err)
		c.mustSucceed(c.runRedo(&report, math.MaxInt))
		c.expectValues("{a}", "0")
		c.expectReport(report, "completed [], uncertain []")
	})
}

func TestRedoOutlastsTheTimeoutOfOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		c.mustCommit("{c}1 INCRBY {b} 1")
		c.redoCallDelay = searchTimeout / 2
		c.expectReport(c.recoverShard(1, 0), "completed [{c}1], uncertain []")
	})
}

func TestRedoChargesAWriteSetThatReplacesOneWithoutWrites(t *testing.T) {
	run := redoRun{suspectSearch: &newRedoCluster(t, 0).search, freeBytes: 1 << 20, attempts: map[attemptID]*redoAttempt{}, maxSequences: map[base.NodeID]uint64{}}
	writeSet := record.AppendWriteSet(nil, &record.WriteSet{Parts: []record.WriteSetPart{{Shard: 1, Writes: make([]byte, 300_000)}}})
	if err := run.addCommits([]loggedAttempt{{WriteSet: kv.OmitWrites(writeSet, 0)}, {WriteSet: writeSet}}); err != nil || run.freeBytes > 1<<20-len(writeSet) {
		t.Errorf("freeBytes = %d, error = %v, expected 1 MiB less the %d bytes of the write set", run.freeBytes, err, len(writeSet))
	}
}

// One of the three participants has no write set, and is the only one to vote.
func TestAbsentWideTransactionIsNotListed(t *testing.T) {
	for _, lostIDs := range [][2]base.ShardID{{2, 3}, {2, 4}, {3, 4}} {
		synctest.Test(t, func(t *testing.T) {
			c := newRedoCluster(t, 0)
			c.isAlwaysParallel, c.nodes[lostIDs[0]-1].isLost, c.nodes[lostIDs[1]-1].isLost = true, true, true
			c.sendPayment(parsePayment("{b} SET {c} 1 SET {d} 1 SET {a} " + strings.Repeat("x", 6000)))
			first, report := c.reformShard(lostIDs[0], 0), c.reformShard(lostIDs[1], 0)
			report.addUnfinished(first)
			c.mustSucceed(c.runRedo(&report, math.MaxInt))
			if c.expectValues("{c}", "", "{d}", "", "{a}", ""); len(report.Transactions) > 0 {
				t.Errorf("suspects = %+v, expected none for a transaction that no shard has applied", report.Transactions)
			}
		})
	}
}
