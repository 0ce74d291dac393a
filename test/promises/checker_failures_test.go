package promises

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

func newOperation(command string, start, end time.Duration, result reply) operation {
	return operation{Command: strings.Fields(command), Start: start * time.Second, End: end * time.Second, Reply: result}
}

// buildValidRecord returns a small round whose snapshot was cut between the seconds 4 and 5.
func buildValidRecord() *record {
	r, ok := newRecord(""), reply{Text: "OK"}
	r.Final = map[string]string{"register": "2", "list": "a,b,", "paira": "1", "pairb": "1", "paid:journal": "1"}
	for index := range staticKeyCount {
		r.Final[fmt.Sprint("static:", index)] = "static"
		r.Final[fmt.Sprint("account:", index%accountCount)] = strconv.Itoa(openingBalance)
	}
	r.Final["account:0"], r.Final["account:1"] = "50", "350"
	addValidGroups(r)
	r.Snapshots = []snapshot{{ID: "1", Start: 3 * time.Second, End: 20 * time.Second, Contents: maps.Clone(r.Final)}}
	r.Snapshots[0].Contents["list"] = "a,"
	r.Points = []snapshot{{ID: "2", Start: 4500 * time.Millisecond, End: 4510 * time.Millisecond, Contents: maps.Clone(r.Snapshots[0].Contents)}}
	r.Registers["register"] = []operation{newOperation("SET register 1", 1, 2, ok),
		newOperation("SET register 2 IFEQ 1", 3, 4, ok), newOperation("GET register", 5, 6, reply{Text: "2"})}
	r.Lists["list"] = []operation{newOperation("APPEND list a,", 1, 2, reply{Text: "2"}), newOperation("APPEND list b,", 5, 6, reply{Text: "4"}),
		newOperation("GET list", 7, 8, reply{Text: "a,b,"}), newOperation("APPEND list c,", 9, 10, reply{Error: "TRYAGAIN"})}
	r.Pairs["pair"] = []operation{newOperation("EXEC 1", 1, 2, reply{Elements: []reply{ok, ok}})}
	r.Expiries["expiry"] = []operation{newOperation("SET expiry v PX 1000", 0, 0, ok), newOperation("GET expiry", 1, 2, reply{IsNull: true})}
	r.Transfers = []*transfer{
		{ID: "paid", From: "account:0", To: "account:1", Amount: 150, Sends: []operation{newOperation("TXN paid", 3, 4, ok)}},
		{ID: "unpaid", From: "account:0", To: "account:1", Amount: 150, Sends: []operation{newOperation("TXN unpaid", 5, 6, reply{Error: "GUARDFAILED"})}},
	}
	return r
}

// addValidGroups adds a bitmask group with two applied increments and a conflicting one, and a tuple whose second key expires.
func addValidGroups(r *record) {
	ok := reply{Text: "OK"}
	maps.Copy(r.Final, map[string]string{"{a}counter": "3", "{b}counter": "1", "t0": "1"})
	r.Bitmasks = []*bitmaskGroup{{Prefixes: [bitmaskKeyCount]string{"{a}", "{b}", "{c}", "{d}"},
		Increments: []*increment{{ID: "x", KeyIndexes: []int{0, 1}, Send: newOperation("TXN x", 1, 2, ok)},
			{ID: "y", KeyIndexes: []int{0}, Send: newOperation("TXN y", 1, 2, reply{Error: "UNKNOWN"})},
			{ID: "y", KeyIndexes: []int{2}, Send: newOperation("TXN y", 1, 2, reply{Error: "IDCONFLICT committed"})}},
		Reads: []bitmaskRead{{Start: time.Second, End: 2 * time.Second, Values: map[int]uint64{0: 1, 1: 1}},
			{Start: 3 * time.Second, End: 4 * time.Second, Values: map[int]uint64{0: 1}}}}}
	r.Tuples = []*tuple{{Keys: [tupleKeyCount]string{"t0", "t1", "t2"}, Operations: []operation{
		newOperation("TXN x IFNE t2 1 IFLE t0 0 INCRBY t0 1 SET t1 5 PEXPIRE t1 1000", 0, 1, ok),
		newOperation("TXN y DEL t0 IFEXISTS t1", 2, 3, reply{Error: "GUARDFAILED"})}}}
}

// loseShard reports that the shard of key was recovered at the second 20, and is complete until completeUntil.
func loseShard(r *record, key string, completeUntil time.Duration, partialIDs ...struct{ ID string }) {
	r.Snapshots, r.Points = nil, nil
	r.Report = recoveryReport{Shards: []recoveredShard{{ID: computeShardID(key), CompleteUntil: processStart.Add(completeUntil)}}, Transactions: partialIDs}
	r.excuseReportedLosses(20*time.Second, 20*time.Second)
}

func TestPermittedLossesAreNoViolations(t *testing.T) {
	recovered, truncated := buildValidRecord(), buildValidRecord()
	delete(recovered.Final, "{b}counter")
	recovered.Final["{a}counter"] = "2"
	loseShard(recovered, "{b}", 0)
	truncated.truncateAtNewestPoint()
	for _, r := range []*record{recovered, truncated} {
		r.checkAll()
		if len(r.Violations) > 0 {
			t.Errorf("violations = %v, expected none", r.Violations)
		}
	}
}

func buildStalledTrial(slowestRead, slowestWrite time.Duration, errorReplies ...string) []*trial {
	return []*trial{{name: "member frozen, snapshot" + stalledSuffix, errorReplies: errorReplies,
		latencies: map[string][]time.Duration{"GET": {0, slowestRead}, "SET": {0, slowestWrite}}}}
}

func TestEveryCheckerCanFail(t *testing.T) {
	valid := buildValidRecord()
	valid.checkDelays(buildStalledTrial(time.Millisecond, stalledHold, "MOVED"))
	valid.checkAll()
	if len(valid.Violations) > 0 {
		t.Fatalf("the valid record has violations: %v", valid.Violations)
	}
	before, after := map[string]string{"register": "old"}, map[string]string{"register": "new"}
	drained := []operation{{Reply: reply{Text: "OK"}, Sequence: 1}, {Reply: reply{Error: "GUARDFAILED"}}}
	repository := t.TempDir()
	pack := filepath.Join(repository, "data", "cluster-000001", "pack")
	requireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(pack), 0o700), os.WriteFile(pack, []byte("\x28\xb5\x2f\xfdpassword"), 0o600), os.Chmod(pack, 0o640)))
	for _, test := range []struct {
		checker, defect string
		inject          func(r *record)
	}{
		{"linearizability", "stale read", func(r *record) { r.Registers["register"][2].Reply.Text = "1" }},
		{"linearizability", "snapshot lacks a write", func(r *record) { delete(r.Snapshots[0].Contents, "register") }},
		{"lost-write", "final value lacks a write", func(r *record) { r.Final["list"] = "a," }},
		{"duplicate-write", "applied twice", func(r *record) { r.Final["list"] = "a,b,b," }},
		{"refused-write", "TRYAGAIN applied", func(r *record) { r.Final["list"] = "a,b,c," }},
		{"foreign-write", "never sent", func(r *record) { r.Final["list"] = "a,b,z," }},
		{"dirty-read", "uncommitted value", func(r *record) { r.Lists["list"][2].Reply.Text = "a,c," }},
		{"real-time-order", "stale read", func(r *record) { r.Lists["list"][2].Reply.Text = "a," }},
		{"pipeline-order", "read passes a write", func(r *record) {
			r.Lists["list"][2] = newOperation("GET list", 5, 6, reply{Text: "a,"})
			r.Lists["list"][2].Sequence = 1
		}},
		{"snapshot-instant", "write before the request missing", func(r *record) { r.Snapshots[0].Contents["list"] = "" }},
		{"snapshot-instant", "shards cut at two instants", func(r *record) { r.Transfers[0].Sends[0] = newOperation("TXN paid", 7, 8, reply{Text: "OK"}) }},
		{"snapshot-value", "uncommitted value", func(r *record) { r.Snapshots[0].Contents["list"] = "a,c," }},
		{"snapshot-list", "FAILED listed", func(r *record) { r.checkListedSnapshots([]attempt{{ID: "1"}}, map[string]string{"1": "FAILED"}) }},
		{"snapshot-list", "COMPLETE missing", func(r *record) { r.checkListedSnapshots(nil, map[string]string{"1": "COMPLETE"}) }},
		{"snapshot-list", "newest first", func(r *record) {
			r.Snapshots = append(r.Snapshots, snapshot{ID: "2", Start: time.Minute, End: time.Hour, Contents: r.Final})
			r.checkListedSnapshots([]attempt{{ID: "2"}, {ID: "1"}}, nil)
		}},
		{"transfer-atomicity", "debit without credit", func(r *record) { r.Snapshots[0].Contents["account:1"] = "200" }},
		{"transfer-count", "applied twice", func(r *record) { r.Final["paid:journal"] = "2" }},
		{"transfer-guard", "write skew", func(r *record) { r.Final["unpaid:journal"], r.Final["account:0"] = "1", "-100" }},
		{"transfer-outcome", "resend differs", func(r *record) { r.Transfers[0].Sends = append(r.Transfers[0].Sends, r.Transfers[1].Sends...) }},
		{"transfer-refusal", "TRYAGAIN applied", func(r *record) { r.Transfers[0].Sends[0].Reply = reply{Error: "TRYAGAIN"} }},
		{"transfer-visibility", "missing after OK", func(r *record) { r.checkTransferReads(r.Transfers[0], reply{IsNull: true}, reply{}) }},
		{"transaction-order", "guard passes a credit", func(r *record) {
			r.checkMixedPipeline([]operation{newOperation("TXN 1 INCRBY a 1", 1, 2, reply{Text: "OK"}), newOperation("TXN 2 IFGE a 1", 1, 2, reply{Error: "GUARDFAILED"})})
		}},
		{"guard-order", "a debit passes an earlier one", func(r *record) { r.checkDrain("empty", drained) }},
		{"guard-order", "a debit fails with funds", func(r *record) { r.checkDrain("register", drained[1:]) }},
		{"drain-balance", "overdrawn", func(r *record) { r.checkDrain("empty", slices.Repeat(drained[:1], drainedBalance+1)) }},
		{"multi-atomicity", "half applied", func(r *record) { r.Snapshots[0].Contents["pairb"] = "" }},
		{"watch", "lost update", func(r *record) { r.Pairs["pair"] = slices.Repeat(r.Pairs["pair"], 2) }},
		{"static-key", "missing", func(r *record) { delete(r.Final, "static:3") }},
		{"scan", "key omitted", func(r *record) { r.checkScan("", map[string]bool{"key": true}, nil) }},
		{"early-expiry", "gone before its TTL", func(r *record) { r.Expiries["expiry"][0].Command[4] = "9000" }},
		{"expired-key", "in a snapshot", func(r *record) { r.Snapshots[0].Contents["expiry"] = "v" }},
		{"expired-key", "in a read", func(r *record) {
			r.addOperations(r.Expiries, "expiry", newOperation("GET expiry", 3, 4, reply{Text: "v"}))
		}},
		{"early-expiry", "a cut lacks a key that is not due", func(r *record) {
			r.Expiries["key"] = []operation{newOperation("SET key v PX 9000", 0, 0, reply{Text: "OK"})}
		}},
		{"early-expiry", "a cut lacks a due key that is read later", func(r *record) { r.Expiries["expiry"][1] = newOperation("GET expiry", 5, 6, reply{Text: "v"}) }},
		{"overdue-key", "in a recovery point", func(r *record) { r.UsesNoDueKeys, r.Points[0].Contents["expiry"] = true, "v" }},
		{"extended-key", "missing in a cut", func(r *record) {
			r.Extensions["key"], r.Final["key"] = []operation{r.Expiries["expiry"][0], {Reply: reply{Error: "UNKNOWN"}}}, "v"
		}},
		{"extended-key", "expired", func(r *record) { r.Extensions["key"] = []operation{r.Expiries["expiry"][0], {Reply: reply{Text: "1"}}} }},
		{"overload", "refused transaction applied", func(r *record) { r.checkCounters(drained, reply{Elements: []reply{{Text: "2"}, {Text: "2"}}}) }},
		{"overload", "half applied", func(r *record) { r.checkCounters(drained, reply{Elements: []reply{{Text: "1"}, {IsNull: true}}}) }},
		{"snapshot-instant", "a point during a restore lacks a write", func(r *record) { r.checkReplacedPoint(snapshot{Start: time.Minute, End: time.Minute}, r.Final) }},
		{"missing-transaction", "in a point during a restore", func(r *record) { r.checkReplacedPoint(snapshot{Start: time.Minute, End: time.Minute}, r.Final) }},
		{"restore-contents", "old value", func(r *record) { r.checkContents("", []string{"register"}, before, after) }},
		{"restore-partial", "third value", func(r *record) { r.checkSwitch(before, after) }},
		{"restore-switch", "old after new", func(r *record) {
			r.checkSwitch(map[string]string{"register": "2"}, map[string]string{"register": "OK"})
		}},
		{"restore-fence", "write discarded", func(r *record) { r.Final["list"] = "b,"; r.checkFencedWrites(nil) }},
		{"access", "a reader writes", func(r *record) { r.checkAccess("read", "write", "SET", false) }},
		{"access", "a writer cannot read", func(r *record) { r.checkAccess("write", "read", "GET", true) }},
		{"plaintext", "zstd pack", func(r *record) { r.checkPacksAreEncrypted(repository) }},
		{"leak", "password in a file", func(r *record) { r.checkFiles(repository, []string{"password"}) }},
		{"file-mode", "readable by the group", func(r *record) { r.checkFiles(pack, nil) }},
		{"increment-size", "one shard uploaded in full", func(r *record) { r.checkIncrementSize("", 1, 16) }},
		{"contents", "deleted key returns", func(r *record) { r.checkEqualContents("", before, nil) }},
		{"contents", "key missing", func(r *record) { r.checkEqualContents("", nil, before) }},
		{"snapshot-ids", "held snapshot deleted", func(r *record) { r.checkIDs("", []string{"2"}, []string{"1", "2"}) }},
		{"verification", "tampering accepted", func(r *record) { r.assertCheckResult("", commandResult{}, false) }},
		{"verification", "intact snapshot refused", func(r *record) { r.assertCheckResult("", commandResult{exitCode: 1}, true) }},
		{"write-delay", "a write waits for a frozen member", func(r *record) { r.checkDelays(buildStalledTrial(time.Millisecond, freezeDuration)) }},
		{"blocked-read", "a read waits for the hold", func(r *record) { r.checkDelays(buildStalledTrial(stalledHold, stalledHold)) }},
		{"write-refusal", "TRYAGAIN in a barrier", func(r *record) { r.checkDelays(buildStalledTrial(time.Millisecond, stalledHold, "TRYAGAIN")) }},
		{"snapshot-instant", "recovery point older than its cut time", func(r *record) { r.Points[0].Start, r.Points[0].End = 7*time.Second, 7*time.Second }},
		{"snapshot-instant", "recovery point newer than its cut time", func(r *record) { r.Points[0].Contents["list"] = "a,b," }},
		{"linearizability", "recovery point has an old value", func(r *record) { r.Points[0].Contents["register"] = "1" }},
		{"transfer-atomicity", "recovery point has half a transfer", func(r *record) { r.Points[0].Contents["account:1"] = "200" }},
		{"transfer-atomicity", "fee not credited", func(r *record) { r.Transfers[0].Fee, r.Transfers[0].FeeAccount = 1, "account:2" }},
		{"lost-write", "in a round that timed out", func(r *record) { r.Points[0].Contents["list"] = ""; r.truncateAtNewestPoint() }},
		{"partial-transaction", "in a read-only TXN", func(r *record) { r.Bitmasks[0].Reads[0].Values[1] = 0 }},
		{"partial-transaction", "in a recovery point", func(r *record) { delete(r.Points[0].Contents, "{b}counter") }},
		{"partial-transaction", "not reported by shard recover", func(r *record) { delete(r.Final, "{b}counter"); loseShard(r, "{b}", 0) }},
		{"partial-transaction", "reported by shard recover", func(r *record) {
			delete(r.Final, "{b}counter")
			loseShard(r, "{b}", 0, struct{ ID string }{"x"})
		}},
		{"lost-write", "before complete_until", func(r *record) { r.Final["list"] = "a,"; loseShard(r, "list", 7*time.Second) }},
		{"lost-write", "on a shard that was not recovered", func(r *record) { r.Final["list"] = "a,"; loseShard(r, "{b}", 0) }},
		{"uncommitted-transaction", "a lost transaction is read after shard recover", func(r *record) {
			r.Bitmasks[0].Reads[0].Start, r.Bitmasks[0].Reads[0].End = time.Minute, time.Minute
			delete(r.Final, "{b}counter")
			loseShard(r, "{b}", 0, struct{ ID string }{"x"})
		}},
		{"missing-transaction", "stale read", func(r *record) { r.Bitmasks[0].Reads[1].Values[0] = 0 }},
		{"uncommitted-transaction", "dirty read", func(r *record) { r.Bitmasks[0].Reads[1].Values[2] = 4 }},
		{"read-order", "an UNKNOWN transaction disappears", func(r *record) { r.Bitmasks[0].Reads[0].Values[0] = 3 }},
		{"read-divergence", "two reads see different orders", func(r *record) {
			r.Bitmasks[0].Reads[1] = bitmaskRead{Start: time.Second, End: 2 * time.Second, Values: map[int]uint64{0: 2}}
		}},
		{"id-conflict", "both uses applied", func(r *record) { r.Final["{c}counter"] = "4" }},
		{"id-conflict", "committed, and none applied", func(r *record) { r.Final["{a}counter"] = "1" }},
		{"id-conflict", "wrong outcome", func(r *record) { r.checkConflictReply("", reply{Text: "OK"}, reply{Error: "IDCONFLICT failed"}) }},
		{"ledger-read", "wrong total", func(r *record) { r.checkLedgerRead([]reply{{Text: "1"}}) }},
		{"serializability", "wrong guard outcome", func(r *record) { r.Tuples[0].Operations[0].Command[7] = "-1" }},
		{"serializability", "PEXPIRE ends early", func(r *record) { r.Tuples[0].Operations[0].Command[16] = "9000" }},
		{"cut-serializability", "expired key returns", func(r *record) { r.Points[0].Contents["t1"] = "5" }},
		{"transaction-order", "a read passes a RENAME", func(r *record) {
			r.checkTuplePipeline([]operation{newOperation("SET t0 1", 1, 2, reply{Text: "OK"}), newOperation("RENAME t0 t1", 1, 2, reply{Text: "OK"}),
				newOperation("TXN x GET t1", 1, 2, reply{Elements: []reply{{IsNull: true}}})})
		}},
		{"prefix-scan", "entry omitted", func(r *record) { r.checkPrefixScan(r.Bitmasks[0], 0, 3, []string{"{a}counter", "{a}entry:00"}) }},
		{"cluster-scan", "key omitted", func(r *record) { r.checkClusterScan("SCAN", 0, []string{"key"}, nil) }},
		{"cluster-scan", "key repeated", func(r *record) { r.checkClusterScan("CLUSTERSCAN", 0, []string{"key"}, map[string]int{"key": 2}) }},
		{"recovery-point", "unreadable", func(r *record) {
			(&cluster{repository: repository, statistics: newStatistics()}).dumpPoint(r, r.Points[0], 0)
		}},
		{"key-history", "deletion omitted", func(r *record) { r.checkChanges("list", []snapshot{r.Points[0], {}}, commandResult{}) }},
		{"early-collection", "within the window", func(r *record) { r.checkExpiredPoint(r.Points[0], recoveryWindow) }},
		{"retention", "held snapshot deleted", func(r *record) { r.HeldIDs = []string{"1"}; r.checkRetainedSnapshots(nil, nil) }},
		{"retention", "deleted snapshot listed", func(r *record) { r.DeletedIDs = []string{"1"}; r.checkRetainedSnapshots(r.DeletedIDs, nil) }},
		{"snapshot-list", "FAILED attempt is a recovery point", func(r *record) { r.checkRetainedSnapshots(nil, map[string]string{"2": "FAILED"}) }},
		{"history", "false damage", func(r *record) { r.checkHistory([]historyEvent{{Kind: "damage"}}, nil, 0) }},
		{"history", "false fork", func(r *record) { r.checkHistory([]historyEvent{{Kind: "fork"}}, nil, 0) }},
		{"history", "snapshot omitted", func(r *record) { r.checkHistory(nil, map[string]string{"1": "COMPLETE"}, 0) }},
		{"write-pause", "write succeeds", func(r *record) { r.Pauses = [][2]time.Duration{{0, time.Minute}} }},
		{"restore-fence", "transaction split by the fence", func(r *record) {
			delete(r.Final, "{b}counter")
			r.checkFencedIncrements(map[string]string{"{b}counter": "1"})
		}},
		{"id-retention", "forgotten early", func(r *record) { r.checkRetainedID("", time.Second, idRetention) }},
		{"schedule", "extra snapshot after a failover", func(r *record) { r.checkScheduledCount(4, 3*scheduleInterval) }},
	} {
		r := buildValidRecord()
		test.inject(r)
		r.checkAll()
		if !slices.ContainsFunc(r.Violations, func(violation string) bool { return strings.HasPrefix(violation, test.checker+":") }) {
			t.Errorf("checker %s missed the defect %q; violations: %v", test.checker, test.defect, r.Violations)
		}
	}
}
