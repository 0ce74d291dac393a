package txn

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// With four shards, the accounts are in three of them, and the tag {b} selects the shard of two.
var testAccounts = [...]string{"a", "b", "c", "{b}2"}

type balances [len(testAccounts)]int64

// testTransfer has no guard if from is negative, and no credit if to is.
type testTransfer struct {
	connection, from, to int
	amount               int64
	isDone, isApplied    bool
	err                  error
}

func (t *testTransfer) listSteps() (steps []kv.Operation) {
	if t.from >= 0 {
		key := []byte(testAccounts[t.from])
		steps = []kv.Operation{{Code: kv.CodeIfAtLeast, Key: key, Integer: t.amount}, {Code: kv.CodeIncrement, Key: key, Integer: -t.amount}}
	}
	if t.to >= 0 {
		steps = append(steps, kv.Operation{Code: kv.CodeIncrement, Key: []byte(testAccounts[t.to]), Integer: t.amount})
	}
	return steps
}

func (t *testTransfer) finish(reply kv.Reply, err error) {
	t.isDone, t.isApplied, t.err = true, err == nil && reply.Kind == kv.ReplyStatus, err
}

// mustFollow reports whether t is ordered after earlier. A failed transfer only read its payer.
func (t *testTransfer) mustFollow(earlier *testTransfer) bool {
	changesGuardedKey := func(writer, reader *testTransfer) bool {
		return writer.isApplied && reader.from >= 0 && (writer.from == reader.from || writer.to == reader.from)
	}
	return t.connection == earlier.connection && (changesGuardedKey(t, earlier) || changesGuardedKey(earlier, t))
}

// hasSerialOrder searches for an order of the transfers outside executedSet that explains their
// outcomes and the final balances.
func hasSerialOrder(transfers []*testTransfer, executedSet uint, current, final balances, visited map[uint]bool) bool {
	if executedSet == 1<<len(transfers)-1 {
		return current == final
	}
	if visited[executedSet] {
		return false
	}
	visited[executedSet] = true
	for index, t := range transfers {
		isValid := executedSet&(1<<index) == 0 && t.isApplied == (t.from < 0 || current[t.from] >= t.amount)
		for earlierIndex, earlier := range transfers[:index] {
			isValid = isValid && (executedSet&(1<<earlierIndex) != 0 || !t.mustFollow(earlier))
		}
		next := current
		if t.isApplied && t.from >= 0 {
			next[t.from] -= t.amount
		}
		if t.isApplied && t.to >= 0 {
			next[t.to] += t.amount
		}
		if isValid && hasSerialOrder(transfers, executedSet|1<<index, next, final, visited) {
			return true
		}
	}
	return false
}

// Two connections compete for small balances, while packets are reordered and shards apply at
// random speeds. Every transfer must end with an outcome that request order explains.
func TestPipelinedTransfersHaveTheOutcomesOfRequestOrder(t *testing.T) {
	const transferCount = 12
	var appliedCount, failedCount int
	for seed := range uint64(6000) {
		c := newTestCluster(t, seed, []int{4, 4, 4, 1}[seed%4])
		c.prefersLinear = seed%5 < 2
		var pipelines [2]testConnection
		var transfers []*testTransfer
		isBusy := func() bool {
			return slices.ContainsFunc(transfers, func(t *testTransfer) bool { return !t.isDone }) || c.hasVotes()
		}
		for len(transfers) < transferCount || isBusy() {
			switch {
			case len(transfers) < transferCount && c.random.IntN(3) == 0:
				// Account -1 stands for money that enters or leaves the accounts.
				accounts := c.random.Perm(len(testAccounts) + 1)
				transfer := &testTransfer{connection: c.random.IntN(4) / 3, from: accounts[0] - 1, to: accounts[1] - 1, amount: 1 + c.random.Int64N(3)}
				if len(transfers) < 3 {
					transfer.from, transfer.to, transfer.amount = -1, c.random.IntN(len(testAccounts)), 4
				}
				id := fmt.Sprint([]string{"{b}", "{d}"}[transfer.connection], len(transfers))
				transfers = append(transfers, transfer)
				c.begin(&pipelines[transfer.connection], id, transfer.listSteps(), transfer.finish)
			case !c.runRandomEvent() || (seed%3 == 0 && c.random.IntN(12) == 0):
				if c.tick(); c.now > time.Minute {
					t.Fatalf("seed %d: transfers are unfinished after %v", seed, c.now)
				}
			}
		}
		var final balances
		for index, account := range testAccounts {
			final[index] = c.getBalance(account)
		}
		var description strings.Builder
		for _, transfer := range transfers {
			if transfer.err != nil {
				t.Fatalf("seed %d: transfer = %+v, expected a final outcome", seed, transfer)
			}
			if fmt.Fprintf(&description, "%+v\n", *transfer); transfer.isApplied {
				appliedCount++
			} else {
				failedCount++
			}
		}
		if !hasSerialOrder(transfers, 0, balances{}, final, map[uint]bool{}) {
			t.Fatalf("seed %d: no order explains the balances %v after:\n%s", seed, final, &description)
		}
	}
	if t.Logf("%d applied, %d failed", appliedCount, failedCount); min(appliedCount, failedCount) < 10_000 {
		t.Error("expected at least 10,000 of each outcome")
	}
}

// runPipeline sends transfers on one connection, and returns the rounds of replication that they
// take. Time stands still, so a wait that only a timeout ends fails the test.
func runPipeline(c *testCluster, idTag string, transfers []*testTransfer) (roundCount int) {
	var pipeline testConnection
	for index, transfer := range transfers {
		c.begin(&pipeline, fmt.Sprint(idTag, index), transfer.listSteps(), transfer.finish)
	}
	for ; slices.ContainsFunc(transfers, func(t *testTransfer) bool { return !t.isDone }); roundCount++ {
		if c.runRound(); roundCount > 10*len(transfers) {
			c.t.Fatalf("transfers are unfinished after %d rounds", roundCount)
		}
	}
	return roundCount
}

func TestCoveredDebitsOfOneConnectionShareTheirRounds(t *testing.T) {
	for _, test := range []struct{ shardCount, maxRoundCount int }{{4, 3}, {1, 1}} {
		c := newTestCluster(t, 0, test.shardCount)
		runPipeline(c, "open", []*testTransfer{{from: -1, to: 0, amount: 500}})
		transfers := make([]*testTransfer, 500)
		for index := range transfers {
			transfers[index] = &testTransfer{from: 0, to: 2, amount: 1}
		}
		if roundCount := runPipeline(c, "{d}", transfers); roundCount > test.maxRoundCount || c.getBalance("c") != 500 {
			t.Errorf("%d shards: %d debits in %d rounds, expected 500 in %d", test.shardCount, c.getBalance("c"), roundCount, test.maxRoundCount)
		}
	}
}

func TestUncoveredDebitsWasteBoundedWork(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	transfers := make([]*testTransfer, 400)
	for index := 0; index < len(transfers); index += 2 {
		transfers[index], transfers[index+1] = &testTransfer{from: -1, to: 0, amount: 1}, &testTransfer{from: 0, to: 2, amount: 1}
	}
	runPipeline(c, "{d}", transfers)
	if balance := c.getBalance("c"); balance != 200 {
		t.Errorf("applied debits = %d, expected 200", balance)
	}
	// Each attempt costs the shard of the payer a prepare and a resolve.
	if commandCount, limit := c.findNode([]byte("a")).index, uint64(len(transfers)*10); commandCount > limit {
		t.Errorf("commands on the payer's shard = %d, expected at most %d", commandCount, limit)
	}
}

func TestIntentsAreNotHeldForAPredecessorOnAnUnavailableShard(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	runPipeline(c, "open", []*testTransfer{{from: -1, to: 0, amount: 2}})
	var pipeline testConnection
	first, second := &testTransfer{from: 0, to: 1, amount: 1}, &testTransfer{from: 0, to: 2, amount: 1}
	c.begin(&pipeline, "{d}1", first.listSteps(), first.finish)
	c.begin(&pipeline, "{d}2", second.listSteps(), second.finish)
	unavailable := c.findNode([]byte(testAccounts[1]))
	runUntil := func(deadline time.Duration) {
		for ; c.now <= deadline; c.tick() {
			for unavailable.proposals = nil; c.runRandomEvent(); {
				unavailable.proposals = nil
			}
		}
	}
	runUntil(60 * time.Millisecond)
	if intentCount, _ := c.findNode([]byte(testAccounts[2])).countPending(); second.isDone || intentCount > 0 {
		t.Fatalf("after %v, the second transfer is done or holds an intent", c.now)
	}
	runUntil(multiraft.DecisionTimeout)
	if !errors.Is(first.err, multiraft.ErrUnknown) || !second.isApplied {
		t.Errorf("transfers = %+v and %+v, expected an undecided one and an applied one", first, second)
	}
}

// The second attempt of the debit has to wait for the speculative intent of the credit behind it.
func TestSuccessorReleasesTheIntentThatItsPredecessorWaitsFor(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	debit := &testTransfer{from: 0, to: 2, amount: 2}
	runPipeline(c, "{d}", []*testTransfer{{from: -1, to: 0, amount: 1}, debit, {from: -1, to: 0, amount: 5}})
	if balance := c.getBalance("a"); debit.isApplied || balance != 6 {
		t.Errorf("debit = %+v and balance = %d, expected a failed guard and 6", debit, balance)
	}
}

// The first transfer succeeds only because of a deposit, so the second must see that deposit too.
func TestFalseGuardBesideAPredecessorIsEvaluatedAgain(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	var connection testConnection
	first, second, slow := &testTransfer{from: 2, to: 0, amount: 1}, &testTransfer{from: 0, to: 1, amount: 2}, c.findNode([]byte("c"))
	slow.isSilent = true
	c.begin(&connection, "{d}1", first.listSteps(), first.finish)
	c.begin(&connection, "{d}2", second.listSteps(), second.finish)
	c.runFor(0)
	slow.isSilent = false
	c.expectReply(c.credit("deposit", "a", "c"), time.Second, "OK", nil)
	if !first.isApplied || !second.isApplied {
		t.Errorf("transfers = %+v and %+v, expected both to be applied", first, second)
	}
}

// A round takes 40 ms, and the shard of every 50th payee takes 200 ms more.
func TestBacklogOfOneConnectionDrainsAlthoughSomeShardsAreSlow(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	runPipeline(c, "open", []*testTransfer{{from: -1, to: 0, amount: 500}})
	var connection testConnection
	transfers := make([]*testTransfer, 500)
	for index := range transfers {
		transfers[index] = &testTransfer{from: 0, to: 1 + min(index%50, 1), amount: 1}
		c.begin(&connection, fmt.Sprint("{d}", index), transfers[index].listSteps(), transfers[index].finish)
	}
	slow := c.findNode([]byte(testAccounts[1]))
	for round := 1; c.now < 2800*time.Millisecond; round++ {
		for ; len(c.packets) > 0; c.packets = c.packets[1:] {
			c.packets[0]()
		}
		var delayed []func()
		if round%6 != 0 {
			delayed, slow.proposals = slow.proposals, nil
		}
		c.runRound()
		slow.proposals = append(delayed, slow.proposals...)
		c.tick()
		c.tick()
	}
	if index := slices.IndexFunc(transfers, func(t *testTransfer) bool { return !t.isApplied }); index >= 0 {
		t.Errorf("transfer %d = %+v after %v, expected it to be applied", index, transfers[index], c.now)
	}
}

func TestSuccessorKeepsItsAttemptBehindAShardThatIsKnownToBeSlow(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	runPipeline(c, "open", []*testTransfer{{from: -1, to: 0, amount: 4}})
	slow, payee := c.findNode([]byte(testAccounts[1])), c.findNode([]byte(testAccounts[2]))
	for pass, expectedIntentCount := range []int{0, 1} {
		var connection testConnection
		first, second := &testTransfer{from: 0, to: 1, amount: 1}, &testTransfer{from: 0, to: 2, amount: 1}
		c.begin(&connection, fmt.Sprint("{d}first", pass), first.listSteps(), first.finish)
		c.begin(&connection, fmt.Sprint("{d}second", pass), second.listSteps(), second.finish)
		var delayed []func()
		for range 8 {
			for range 10 {
				for ; len(c.packets) > 0; c.packets = c.packets[1:] {
					c.packets[0]()
				}
				delayed, slow.proposals = append(delayed, slow.proposals...), nil
				c.runRound()
			}
			c.tick()
		}
		if intentCount, _ := payee.countPending(); intentCount != expectedIntentCount {
			t.Fatalf("pass %d: intents of the successor = %d, expected %d", pass, intentCount, expectedIntentCount)
		}
		slow.proposals = append(delayed, slow.proposals...)
		if c.runFor(100 * time.Millisecond); !first.isApplied || !second.isApplied {
			t.Fatalf("pass %d: transfers = %+v and %+v, expected both to be applied", pass, first, second)
		}
	}
}
