package transactions

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

const (
	payment         = "TXN pay:1 IFGE acct:1 500 INCRBY acct:1 -500 INCRBY acct:2 500"
	refusedPayment  = "TXN pay:2 INCRBY acct:2 900 IFGE acct:1 900 INCRBY acct:1 -900"
	refusal         = "GUARDFAILED IFGE acct:1 900 (operation 2)"
	paymentWithFee  = "TXN pay:3 IFGE acct:1 200 INCRBY acct:1 -200 IFGE acct:1 200 INCRBY acct:1 -200"
	misplacedGuard  = "ERR IFGE acct:1 200 (operation 3) follows an INCRBY of its key, but guards see the state before the transaction; put guards first, and guard the sum of several debits"
	mismatchedReply = "IDCONFLICT committed with different operations; the first transaction with this id was applied, and this one was not"
)

func TestOutcomesSurviveFailoverAndRestore(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.expect("TXN open SET acct:1 800 SET name text SET max 9223372036854775807", "OK")
	c.expect(payment, "OK")
	c.expect(refusedPayment, refusal)
	c.expect(paymentWithFee, misplacedGuard)
	c.expect("TXN e1 SET lost 1 INCRBY name 1", "ERR value is not an integer or out of range")
	c.expect("TXN e2 SET lost 1 INCRBY max 1", "ERR increment or decrement would overflow")
	c.expect("TXN {name} IFEQ name text DEL name IFABSENT {name}2", "OK")
	c.expect("TXN refill DEL max INCRBY acct:1 1000 IFABSENT lost", "OK")
	checkOutcomes := func(c testCluster) {
		t.Helper()
		c.expect(payment, "OK")
		c.expect(refusedPayment, refusal)
		c.expect("TXNSTATUS pay:3", "FAILED")
		c.expect(paymentWithFee, misplacedGuard)
		c.expect("TXN pay:1 INCRBY acct:2 500", mismatchedReply)
		c.expect("GET acct:1", "1300")
		c.expect("GET acct:2", "500")
		c.expect("EXISTS pay:1", "0")
	}
	checkOutcomes(c)
	c.FindLeader("pay:1").Kill()
	checkOutcomes(c)
	id, values := c.dumpSnapshot()
	if expected := map[string]string{"acct:1": "1300", "acct:2": "500"}; !maps.Equal(values, expected) {
		t.Errorf("snapshot = %v, expected %v", values, expected)
	}
	restored := startAnotherCluster(t, devcluster.Options{NodeCount: 1, ShardCount: 5})
	restored.MustRunAdmin("restore", id, "--repository", c.Repository)
	checkOutcomes(restored)
}

// interruptions stop a coordinator at point, once both participants have granted. The transaction is
// committed if and only if its staged record was applied too.
var interruptions = map[string]struct {
	point, balance string
	otherPoints    []fault.Point
}{
	"unstaged": {"txn.decide", "0", []fault.Point{{Name: "txn.stage", Action: fault.ActionFail}}},
	"staged":   {"txn.resolve", "5", nil},
}

func TestOrphansAreDecidedWithoutAResend(t *testing.T) {
	for name, interruption := range interruptions {
		t.Run(name, func(t *testing.T) {
			point, expected := interruption.point, interruption.balance
			c := startCluster(t, devcluster.Options{})
			coordinator := c.FindLeader("id")
			first, second := c.findKey("first", coordinator), c.findKey("second", coordinator)
			transaction := fmt.Sprintf("TXN id INCRBY %s 5 INCRBY %s 5", first, second)
			coordinator.ExpectExit()
			c.SetFaultPoints(coordinator, append([]fault.Point{{Name: point, Action: fault.ActionKill}}, interruption.otherPoints...)...)
			var errorReply redis.Error
			if err := c.connect(coordinator).Do(t.Context(), splitCommand(transaction)...).Err(); err == nil || errors.As(err, &errorReply) {
				t.Fatalf("the transaction got a reply (error %v), expected its coordinator to die", err)
			}
			// A write waits for the intent, so its reply shows how the orphan was decided.
			c.expect("INCRBY "+first+" 0", expected)
			c.expect("INCRBY "+second+" 0", expected)
			c.expect(transaction, "OK")
			c.expect("GET "+first, "5")
			c.expect("GET "+second, "5")
		})
	}
}

func TestSnapshotDecidesAPendingTransactionByItsRecord(t *testing.T) {
	for name, interruption := range interruptions {
		t.Run(name, func(t *testing.T) {
			point, expected := interruption.point, strings.TrimPrefix(interruption.balance, "0")
			c := startCluster(t, devcluster.Options{})
			// After a cut a read of the intent needs the stalled coordinator, so none may precede the first GET.
			// The snapshot ends after any scheduled cut that has begun.
			c.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
			c.MustCreateSnapshot()
			coordinator := c.FindLeader("id")
			first, second := c.findKey("first", coordinator), c.findKey("second", coordinator)
			// The stalled coordinator answers no recovery request, so the intents stay.
			c.SetFaultPoints(coordinator, append([]fault.Point{{Name: point, Action: fault.ActionSleep, Duration: time.Hour}}, interruption.otherPoints...)...)
			var sender sync.WaitGroup
			sender.Go(func() { c.send(fmt.Sprintf("TXN id INCRBY %s 5 INCRBY %s 5", first, second)) })
			c.waitForTrigger(coordinator, point)
			c.expect("GET "+first, "nil")
			if _, values := c.dumpSnapshot(); values[first] != expected || values[second] != expected {
				t.Errorf("snapshot = %v, expected %q for both keys", values, expected)
			}
			reader := c.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 2 })
			value, err := reader.Get(t.Context(), first).Result()
			if formatReply(value, err) != cmp.Or(expected, "nil") && !redis.IsTryAgainError(err) {
				t.Errorf("GET %s after the snapshot = %q, %v, expected %q or TRYAGAIN", first, value, err, expected)
			}
			c.SetFaultPlan(coordinator, fault.Plan{})
			sender.Wait()
			c.expect("GET "+first, "5")
		})
	}
}

// Exclusive transactions name the same keys in opposite orders, and guarded debits compete for
// a balance that covers only some of them.
func TestContendedTransactionsAllFinishAndKeepTheirBounds(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	const clientCount, roundCount, balance = 16, 25, 150
	c.expect(fmt.Sprint("SET merchant ", balance), "OK")
	var debitCount atomic.Int64
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			keys := [][]any{{"a", "b", "c"}, {"c", "b", "a"}}[client%2]
			for round := range roundCount {
				id := fmt.Sprint(client, ":", round)
				if reply := c.send(fmt.Sprintf("TXN set:%[1]s SET %[2]s %[1]s SET %[3]s %[1]s SET %[4]s %[1]s", append([]any{id}, keys...)...)); reply != "OK" {
					t.Errorf("exclusive transaction %s = %q, expected OK", id, reply)
				}
				if reply := c.send("TXN debit:" + id + " IFGE merchant 1 INCRBY merchant -1 INCRBY paid 1"); reply == "OK" {
					debitCount.Add(1)
				} else if !strings.HasPrefix(reply, "GUARDFAILED") {
					t.Errorf("debit %s = %q, expected OK or GUARDFAILED", id, reply)
				}
			}
		})
	}
	clients.Wait()
	if debitCount.Load() != balance {
		t.Errorf("successful debits = %d, expected %d", debitCount.Load(), balance)
	}
	c.expect("GET merchant", "0")
	c.expect("GET paid", strconv.Itoa(balance))
	c.expect("GET b", c.send("GET a"))
	c.expect("GET c", c.send("GET a"))
}

func TestPipelinedWritesKeepTheirOrderBehindIntents(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	var isDone atomic.Bool
	var clients sync.WaitGroup
	for client := range 4 {
		clients.Go(func() {
			for round := 0; !isDone.Load(); round++ {
				c.send(fmt.Sprintf("TXN %d:%d INCRBY hot 0 INCRBY other 1", client, round))
			}
		})
	}
	defer clients.Wait()
	defer isDone.Store(true)
	connection, number, appliedCount := c.connect(c.FindLeader("hot")), 0, 0
	for range 100 {
		pipeline := connection.Pipeline()
		for range 20 {
			number++
			pipeline.Do(t.Context(), "SET", "hot", number, "GET")
		}
		commands, _ := pipeline.Exec(t.Context())
		for _, command := range commands {
			written, _ := command.Args()[2].(int)
			if previous, err := command.(interface{ Int() (int, error) }).Int(); err == nil {
				appliedCount++
				if previous >= written {
					t.Fatalf("write %d replaced the later write %d", written, previous)
				}
			}
		}
	}
	if waitCount := c.MustReadMetric(c.FindLeader("hot"), "stillpoint_intent_waits_total"); appliedCount == 0 || waitCount == 0 {
		t.Errorf("applied writes = %d and waits = %v, expected some of each", appliedCount, waitCount)
	}
}

func TestOldIDsAreReclaimed(t *testing.T) {
	c := startCluster(t, devcluster.Options{ServerArguments: func(int) []string { return []string{"--transaction-retention", "2s"} }})
	c.expect("TXN old INCRBY a 1 INCRBY b 1", "OK")
	// The id is free for other operations once its record is gone.
	c.waitForReply("TXN old INCRBY a 2", "OK")
	c.expect("GET a", "3")
}

func TestClockStepDoesNotReclaimIDs(t *testing.T) {
	c := startCluster(t, devcluster.Options{ServerArguments: func(int) []string { return []string{"--transaction-retention", "30s"} }})
	startTime := time.Now()
	c.expect("TXN id INCRBY a 1 INCRBY b 1", "OK")
	for _, node := range c.Nodes() {
		c.SetFaultPlan(node, fault.Plan{ClockOffset: 48 * time.Hour})
	}
	time.Sleep(5 * time.Second) // More than two passes of the reclaimer.
	if reply := c.send("TXN id INCRBY a 2"); reply != mismatchedReply && time.Since(startTime) < 30*time.Second {
		t.Errorf("reuse of the id = %q, expected %q", reply, mismatchedReply)
	}
}

// The id is recorded by servers that started two days behind, and resent to ones that started two days ahead.
func TestWrongClockAtStartDoesNotReclaimIDs(t *testing.T) {
	formatOffset := func(offset time.Duration) string {
		return fmt.Sprintf(`%s={"clock_offset": %d}`, fault.PlanVariable, offset)
	}
	c := startCluster(t, devcluster.Options{
		Environment:     []string{formatOffset(-48 * time.Hour)},
		ServerArguments: func(int) []string { return []string{"--transaction-retention", "40s"} },
	})
	startTime := time.Now()
	c.expect("TXN id INCRBY a 1 INCRBY b 1", "OK")
	c.KillNodes()
	for _, node := range c.Nodes() {
		node.Environment = append(node.Environment, formatOffset(48*time.Hour))
		c.Must(node.Start())
	}
	c.expect("GET a", "1")
	time.Sleep(6 * time.Second) // More than two passes of the reclaimer.
	c.expect("TXN id INCRBY a 1 INCRBY b 1", "OK")
	if balance := c.send("GET a"); balance != "1" && time.Since(startTime) < 40*time.Second {
		t.Errorf("balance after a resend = %s, expected 1", balance)
	}
}

func TestRestoredIDIsRetainedAndThenReclaimed(t *testing.T) {
	const retention = 4 * time.Second
	c := startCluster(t, devcluster.Options{NodeCount: 1, ServerArguments: func(int) []string {
		return []string{"--transaction-retention", retention.String()}
	}})
	// Once this id is forgotten, the next one is in a later bucket than the first of the shard.
	c.expect("TXN {old}first SET c 1", "OK")
	c.waitForReply("TXN {old}first SET c 2", "OK")
	c.expect("TXN old INCRBY a 1 INCRBY b 1", "OK")
	id, _ := c.dumpSnapshot()
	c.waitForReply("TXN old INCRBY a 2", "OK")
	startTime := time.Now()
	c.MustRunAdmin("restore", id, "--repository", c.Repository, "--replace")
	c.waitForReply("TXN old INCRBY a 3", "OK")
	// A very slow machine can reclaim the id before the snapshot.
	if elapsed := time.Since(startTime); elapsed < retention && c.MustReadMetric(c.Nodes()[0], "stillpoint_transaction_id_buckets_retired_total") > 1 {
		t.Errorf("the id was reclaimed %v after the restore, expected at least %v", elapsed, retention)
	}
	c.expect("GET a", "4")
}

// Each debit is covered only by the credit before it, and the one after it is never covered.
func TestPipelinedGuardsHaveTheOutcomesOfRequestOrder(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	// The keys of the second tag are in the shard of the ids, so its transactions are one command each.
	for _, tag := range []string{"", "{id}"} {
		pipeline := c.connect(c.FindLeader("{id}")).Pipeline()
		for round := range 100 {
			for index, operations := range []string{"INCRBY %[1]sa 5", "IFGE %[1]sa 5 INCRBY %[1]sa -5 INCRBY %[1]sb 5", "IFGE %[1]sa 1 INCRBY %[1]sa -1"} {
				pipeline.Do(t.Context(), splitCommand(fmt.Sprintf("TXN {id}%[1]s:%[2]d:%[3]d "+operations, tag, round, index))...)
			}
		}
		startTime := time.Now()
		commands, _ := pipeline.Exec(t.Context())
		t.Logf("tag %q: %d commands took %v", tag, len(commands), time.Since(startTime))
		for index, command := range commands {
			reply := formatReply("OK", command.Err())
			if reply != "OK" && !strings.HasPrefix(reply, "GUARDFAILED") {
				t.Logf("command %d = %q, so later outcomes are undetermined", index, reply)
				break
			}
			if (reply == "OK") == (index%3 == 2) {
				t.Fatalf("tag %q: command %d = %q, expected only every third to fail", tag, index, reply)
			}
		}
	}
}
