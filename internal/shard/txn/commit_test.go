package txn

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// testReply is the outcome of one request, or "pending".
type testReply struct {
	text string
	err  error
}

func (r *testReply) finish(reply kv.Reply, err error) {
	r.text, r.err = string(reply.Bytes), err
	for _, element := range reply.Elements {
		r.text += string(element.Bytes) + ";"
	}
}

// credit adds 1 to each of keys.
func (c *testCluster) credit(id string, keys ...string) *testReply {
	var operations []kv.Operation
	for _, key := range keys {
		operations = append(operations, kv.Operation{Code: kv.CodeIncrement, Key: []byte(key), Integer: 1})
	}
	reply := &testReply{text: "pending"}
	c.begin(new(testConnection), id, operations, reply.finish)
	return reply
}

func (c *testCluster) expectReply(reply *testReply, timeout time.Duration, expectedPrefix string, expectedErr error) {
	c.t.Helper()
	c.runFor(timeout)
	if !strings.HasPrefix(reply.text, expectedPrefix) || !errors.Is(reply.err, expectedErr) {
		c.t.Fatalf("reply at %v = %q, %v, expected %q, %v", c.now, reply.text, reply.err, expectedPrefix, expectedErr)
	}
}

func TestRoundsAndPacketsBeforeTheReply(t *testing.T) {
	for _, test := range []struct {
		isLinear                bool
		keys                    []string
		roundCount, packetCount int
	}{
		{false, []string{"{d}"}, 1, 0},
		{false, []string{"{d}", "a"}, 1, 4},
		{false, []string{"a", "b", "c"}, 1, 12},
		{true, []string{"{d}", "a"}, 2, 2},
		{true, []string{"{d}", "a", "b"}, 2, 5},
		{true, []string{"a", "b"}, 2, 5},
		{true, []string{"a", "b", "c"}, 1, 12},
	} {
		c := newTestCluster(t, 0, 4)
		c.prefersLinear = test.isLinear
		reply, roundCount := c.credit("{d}id", test.keys...), 0
		for ; reply.text != "OK" && roundCount < 10; roundCount++ {
			c.runRound()
			for ; len(c.packets) > 0; c.packets = c.packets[1:] {
				c.packets[0]()
			}
		}
		if roundCount != test.roundCount || c.packetCount != test.packetCount {
			t.Errorf("%+v: took %d rounds and %d packets", test, roundCount, c.packetCount)
		}
		for _, key := range test.keys {
			if balance := c.getBalance(key); balance != 1 {
				t.Errorf("%+v: %s = %d after OK, expected 1", test, key, balance)
			}
		}
		c.runFor(2500 * time.Millisecond)
		if c.hasVotes() {
			t.Errorf("%+v: votes remain after %v", test, c.now)
		}
	}
}

func TestUsedIDWithOtherOperationsGetsIDConflict(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	first, other, resend := c.credit("id", "a", "b"), c.credit("id", "a"), c.credit("id", "a", "b")
	c.expectReply(other, 0, "", kv.ErrConflict)
	c.expectReply(first, 0, "OK", nil)
	c.expectReply(resend, 0, "OK", nil)
	c.expectReply(c.credit("id", "a"), 0, "IDCONFLICT committed", nil)
	failure := new(testReply)
	c.begin(new(testConnection), "id2", []kv.Operation{{Code: kv.CodeIfAtLeast, Key: []byte("a"), Integer: 5}, {Code: kv.CodeIfAtLeast, Key: []byte("b"), Integer: 5}}, failure.finish)
	c.expectReply(failure, 0, "GUARDFAILED IFGE a 5", nil)
	c.expectReply(c.credit("id2", "a"), 0, "IDCONFLICT failed", nil)
	if balance := c.getBalance("a"); balance != 1 {
		t.Errorf("balance = %d, expected 1", balance)
	}
}

func TestFalseGuardTakesPrecedenceOverAnErrorOnAnEarlierShard(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.prefersLinear = true
	reply, key := new(testReply), []byte("{d}")
	c.begin(new(testConnection), "{d}id", []kv.Operation{{Code: kv.CodeSet, Key: key}, {Code: kv.CodeIncrement, Key: key}, {Code: kv.CodeIfPresent, Key: []byte("a")}}, reply.finish)
	c.expectReply(reply, 0, "GUARDFAILED IFEXISTS a", nil)
}

func TestSuspectedParticipantGetsEarlyAnswers(t *testing.T) {
	t.Run("killed", func(t *testing.T) { expectEarlyAnswers(t, false, 100*time.Millisecond) })
	t.Run("frozen", func(t *testing.T) { expectEarlyAnswers(t, true, 200*time.Millisecond+TickInterval) })
}

func expectEarlyAnswers(t *testing.T, isFrozen bool, maxDelay time.Duration) {
	for _, isLinear := range []bool{false, true} {
		c := newTestCluster(t, 0, 4)
		c.prefersLinear = isLinear
		if isFrozen {
			c.delaySuspicion(c.findNode([]byte("{d}")))
		}
		c.expectReply(c.credit("{d}old", "a", "c"), 0, "OK", nil)
		silent := c.findNode([]byte("c"))
		silent.isSilent = true
		c.expectReply(c.credit("{d}1", "a", "c"), maxDelay, "", multiraft.ErrUnknown)
		c.expectReply(c.credit("{d}2", "a", "c"), 0, "", multiraft.ErrNotProposed)
		c.expectReply(c.credit("{d}old", "a", "c"), 0, "OK", nil)
		c.expectReply(c.credit("{d}3", "a", "b"), 0, "OK", nil)
		silent.isSilent = false
		c.runFor(time.Second)
		c.expectReply(c.credit("{d}1", "a", "c"), 0, "OK", nil)
		if balance := c.getBalance("c"); balance != 2 {
			t.Errorf("balance = %d, expected 2", balance)
		}
	}
}

func TestDeposedLeaderDoesNotAnswerFromItsRecord(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.expectReply(c.credit("id", "a"), 0, "OK", nil)
	c.nodes[0].isDeposed = true
	c.expectReply(c.credit("id", "a"), 0, "", multiraft.ErrNotProposed)
}

// The participant acknowledges the commit, restarts before logging it, and stays cut off.
func TestIDOutlivesTheIntentOfAnUnavailableParticipant(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.expectReply(c.credit("{d}id", "a", "c"), 0, "OK", nil)
	lost := c.findNode([]byte("c"))
	machine, err := kv.OpenMachine(lost.machine.GetGroup(), len(c.nodes), lost.records)
	c.mustSucceed(err)
	lost.machine, lost.core, lost.isSilent = kv.NewReplica(machine, lost), NewCore(lost.id, lost, testRetention), true
	c.runFor(3 * testRetention)
	lost.isSilent = false
	c.runFor(time.Second)
	if balance := c.getBalance("c"); balance != 1 {
		t.Fatalf("balance after the outage = %d, expected 1", balance)
	}
	c.runFor(voteCheckTimeout)
	c.expectReply(c.credit("{d}id", "a"), 0, "OK", nil)
}

// The home is set back to the state in which it had just staged the transaction, as by `shard recover`.
func TestReformedHomeCommitsAnAttemptWhoseVotesWereReleased(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.expectReply(c.credit("{d}id", "{d}", "a"), 0, "OK", nil)
	home := c.findNode([]byte("{d}"))
	records := maps.Clone(home.records)
	c.runFor(3 * time.Second)
	machine, err := kv.OpenMachine(home.machine.GetGroup(), len(c.nodes), records)
	c.mustSucceed(err)
	home.records, home.machine, home.term = records, kv.NewReplica(machine, home), home.term+kv.ReformedTermGap
	c.runFor(time.Second)
	if balance := c.getBalance("{d}"); balance != 1 {
		t.Errorf("balance on the home = %d, expected 1", balance)
	}
}

func TestIDLastsForTheRetentionAndThenTheShardIsIdle(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	expectIdle := func() {
		t.Helper()
		index := c.nodes[0].index
		c.runFor(testRetention)
		if c.nodes[0].index != index {
			t.Fatalf("a shard without ids logged %d entries", c.nodes[0].index-index)
		}
	}
	expectIdle()
	c.expectReply(c.credit("first", "a"), testRetention/5, "OK", nil)
	c.expectReply(c.credit("id", "a"), testRetention, "OK", nil)
	c.expectReply(c.credit("id", "b"), testRetention/4, "IDCONFLICT", nil)
	c.expectReply(c.credit("id", "b"), 2*testRetention, "OK", nil)
	expectIdle()
}

func TestCoordinatorWithASlowerClockPassesItsOldWatermark(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	home := c.findNode([]byte("{d}"))
	home.core.coordinator.lastSequence = 1 << 50
	c.expectReply(c.credit("{d}1", "a"), 3*time.Second, "OK", nil)
	home.core.coordinator.lastSequence = 0
	c.expectReply(c.credit("{d}2", "a"), 0, "OK", nil)
}

func (c *testCluster) readKeys(keys ...string) *testReply {
	var operations []kv.Operation
	for _, key := range keys {
		operations = append(operations, kv.Operation{Code: kv.CodeGet, Key: []byte(key)})
	}
	read, reply := NewRead(c.nodes[0].machine.GetGroup(), len(c.nodes), operations), &testReply{text: "pending"}
	read.Done = reply.finish
	c.nodes[0].core.BeginRead(read)
	c.nodes[0].core.Flush()
	return reply
}

// Eight writers keep adding to both keys. Time stands still, so only read holds can end the read.
func TestReadOnlyTransactionFinishesOnBusyKeys(t *testing.T) {
	for seed := range uint64(300) {
		c := newTestCluster(t, seed, 4)
		var writers [8]*testReply
		var read *testReply
		for step, acknowledgedCount := 0, 0; read == nil || read.text == "pending"; step++ {
			for index, writer := range writers {
				if writer == nil || writer.text != "pending" {
					acknowledgedCount++
					c.prefersLinear = c.random.IntN(2) == 0
					writers[index] = c.credit(strings.Repeat("x", acknowledgedCount), "a", "c")
				}
			}
			if step == 300 {
				read = c.readKeys("a", "c")
			}
			if !c.runRandomEvent() || step > 3000 {
				t.Fatalf("seed %d: the read is unfinished after %d steps", seed, step)
			}
		}
		if values := strings.Split(read.text, ";"); read.err != nil || values[0] != values[1] {
			t.Fatalf("seed %d: read = %q, %v, expected equal values", seed, read.text, read.err)
		}
	}
}

// No shard applies anything after the staged record and the middle shard's grant, as during a barrier.
func TestReadOnlyTransactionNeedsNoLogEntry(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.prefersLinear = true
	c.expectReply(c.credit("{d}1", "a", "c"), 0, "OK", nil)
	c.credit("{d}2", "a", "c")
	c.runRound()
	if attempt := c.findNode([]byte("{d}")).core.coordinator.jobList; attempt[len(attempt)-1].countParts(partForwarded, partForwarded) != 1 {
		t.Fatal("the write of the last shard is not forwarded after one round")
	}
	read := c.readKeys("a", "c")
	for ; len(c.packets) > 0; c.packets = c.packets[1:] {
		c.packets[0]()
	}
	if read.text != "1;1;" {
		t.Errorf("read = %q, %v, expected the first transfer alone", read.text, read.err)
	}
}

func TestLargeReadsTakeTurns(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	for _, key := range []string{"a", "b", "c"} {
		c.begin(new(testConnection), key, []kv.Operation{{Code: kv.CodeSet, Key: []byte(key), Value: make([]byte, 3<<20)}}, new(testReply).finish)
	}
	c.runFor(0)
	reads := []*testReply{c.readKeys("a", "b", "c"), c.readKeys("a", "b", "c"), c.readKeys("a", "b", "c")}
	for reader := c.nodes[0].core.reader; c.runRandomEvent(); {
		byteCount := 0
		for _, read := range reader.reads {
			for _, source := range read.parts {
				byteCount += len(source.payload)
			}
		}
		if byteCount > 10<<20 {
			t.Fatalf("the reads hold %d bytes, expected those of one", byteCount)
		}
	}
	for _, read := range reads {
		if len(read.text) != 9<<20+3 {
			t.Errorf("a read returned %d bytes and the error %v", len(read.text), read.err)
		}
	}
	c.expectReply(c.readKeys("a", "b", "c", "a", "b", "c"), 0, string(replyReadTooLarge.Bytes), nil)
}

// The intent of a slow credit keeps the debits of an empty account waiting for 400 ms.
func TestDebitsBehindASlowIntentDoNotMultiplyTheirWork(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	slow := c.findNode([]byte("b"))
	c.credit("{d}slow", "a", "b")
	var debits []*Transaction
	var delayed []func()
	for ; c.now < 400*time.Millisecond; c.tick() {
		debit, home := &testTransfer{from: 0, to: 2, amount: 1}, c.findNode([]byte("{d}"))
		transaction := NewTransaction(home.machine.GetGroup(), len(c.nodes), fmt.Append(nil, "{d}", c.now), debit.listSteps())
		transaction.Done, debits = debit.finish, append(debits, transaction)
		home.core.Begin(transaction)
		home.core.Flush()
		for range 10 {
			for ; len(c.packets) > 0; c.packets = c.packets[1:] {
				c.packets[0]()
			}
			delayed, slow.proposals = append(delayed, slow.proposals...), nil
			c.runRound()
		}
	}
	slow.proposals = delayed
	c.runFor(0)
	for _, debit := range debits {
		if !debit.isAnswered || debit.attemptCount > 2 || debit.schedule != scheduleContendedLast {
			t.Fatalf("%s took %d attempts, the last with schedule %d, expected a direct write within 2", debit.id, debit.attemptCount, debit.schedule)
		}
	}
}

// The outcomes of the first transfer share their commands with the start of the second.
func TestFullDiskRefusesNewTransactionsAndStillLogsOutcomes(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.expectReply(c.credit("{d}1", "{d}", "a"), 0, "OK", nil)
	for _, n := range c.nodes {
		n.isDiskFull = true
	}
	c.expectReply(c.credit("{d}2", "{d}", "a"), 0, "", multiraft.ErrDiskFull)
	for _, n := range c.nodes {
		if count, _ := n.countPending(); count != 0 {
			t.Errorf("node %d has %d intents, expected 0", n.id, count)
		}
	}
	if recorded, err := c.findNode([]byte("{d}")).machine.ReadTransaction([]byte("{d}1")); err != nil || recorded.Outcome != committed {
		t.Errorf("record = %+v, %v, expected a committed one", recorded, err)
	}
}
