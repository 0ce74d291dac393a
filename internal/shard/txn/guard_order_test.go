package txn

import (
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const misplacedGuardReply = "ERR IFGE a 100 (operation 3) follows an INCRBY of its key"

// versionBeforeGuardOrder is the last cluster version that applies a misplaced guard.
const versionBeforeGuardOrder = base.ClusterVersion(base.FeatureGuardOrder) - 1

func (c *testCluster) setClusterVersion(version base.ClusterVersion) {
	for _, n := range c.nodes {
		n.core.SetClusterVersionSource(func() base.ClusterVersion { return version })
	}
}

// debitTwice sends two guarded debits of 100 from the key a as one transaction.
func (c *testCluster) debitTwice(connection *testConnection, id string) *testReply {
	guard, debit := kv.Operation{Code: kv.CodeIfAtLeast, Key: []byte("a"), Integer: 100}, kv.Operation{Code: kv.CodeIncrement, Key: []byte("a"), Integer: -100}
	reply := &testReply{text: "pending"}
	c.begin(connection, id, []kv.Operation{guard, debit, guard, debit}, reply.finish)
	return reply
}

// runWithEachHome calls check with a balance of 120 in the key a, and an id in its shard or in another.
func runWithEachHome(t *testing.T, check func(c *testCluster, id string) (expectedBalance int64)) {
	for seed := range uint64(200) {
		c := newTestCluster(t, seed, 4)
		c.prefersLinear = seed%2 == 0
		c.expectReply(c.setKeys("{d}open", "a", "120"), time.Second, "OK", nil)
		expected := check(c, []string{"{a}id", "{b}id"}[seed/2%2])
		if c.runFor(5 * time.Second); c.getBalance("a") != expected || c.hasVotes() {
			t.Fatalf("seed %d: balance = %d and hasVotes = %t, expected %d without votes", seed, c.getBalance("a"), c.hasVotes(), expected)
		}
	}
}

func TestMisplacedGuardIsAFinalFailure(t *testing.T) {
	runWithEachHome(t, func(c *testCluster, id string) int64 {
		c.expectReply(c.debitTwice(new(testConnection), id), 0, misplacedGuardReply, nil)
		c.expectReply(c.credit(id, "a"), 0, "IDCONFLICT failed", nil)
		// A send that is not subject to the rule stands for one that was delayed from before the finalization.
		c.setClusterVersion(versionBeforeGuardOrder)
		c.expectReply(c.debitTwice(new(testConnection), id), 0, misplacedGuardReply, nil)
		return 120
	})
}

func TestSendFromBeforeTheFinalizationAndItsResendHaveOneOutcome(t *testing.T) {
	runWithEachHome(t, func(c *testCluster, id string) int64 {
		c.setClusterVersion(versionBeforeGuardOrder)
		first := c.debitTwice(new(testConnection), id)
		for range c.random.IntN(12) {
			c.runRandomEvent()
		}
		c.setClusterVersion(base.MaxClusterVersion)
		c.expectReply(c.debitTwice(new(testConnection), id), time.Second, "OK", nil)
		c.expectReply(first, 0, "OK", nil)
		return -80
	})
}

func TestMisplacedGuardKeepsTheOrderOfItsPipeline(t *testing.T) {
	runWithEachHome(t, func(c *testCluster, id string) int64 {
		connection, key := new(testConnection), []byte("a")
		credit, debit := new(testReply), new(testReply)
		c.begin(connection, id+"credit", []kv.Operation{{Code: kv.CodeIncrement, Key: key, Integer: 80}}, credit.finish)
		refused := c.debitTwice(connection, id)
		c.begin(connection, id+"debit", []kv.Operation{{Code: kv.CodeIfAtLeast, Key: key, Integer: 200}, {Code: kv.CodeIncrement, Key: key, Integer: -200}}, debit.finish)
		c.expectReply(credit, time.Second, "OK", nil)
		c.expectReply(refused, 0, misplacedGuardReply, nil)
		c.expectReply(debit, 0, "OK", nil)
		return 0
	})
}

func TestOnlyABoundAfterAnIncrementOfItsKeyIsMisplaced(t *testing.T) {
	codes := map[string]kv.Code{"INCRBY": kv.CodeIncrement, "IFGE": kv.CodeIfAtLeast, "IFLE": kv.CodeIfAtMost, "IFEQ": kv.CodeIfEqual, "SET": kv.CodeSet}
	for text, isMisplaced := range map[string]bool{
		"INCRBY a IFGE a": true, "INCRBY a IFLE a": true, "IFGE a INCRBY b INCRBY a SET a IFGE c IFLE a": true,
		"IFGE a IFLE a INCRBY a INCRBY a": false, "IFGE a INCRBY a IFGE b INCRBY b": false, "INCRBY a IFEQ a": false, "SET a IFGE a": false,
	} {
		var operations []kv.Operation
		for words := strings.Fields(text); len(words) > 0; words = words[2:] {
			operations = append(operations, kv.Operation{Code: codes[words[0]], Key: []byte(words[1])})
		}
		if failure := kv.CheckGuardOrder(operations); (failure != nil) != isMisplaced {
			t.Errorf("failure of %s = %+v, expected one: %t", text, failure, isMisplaced)
		}
	}
}
