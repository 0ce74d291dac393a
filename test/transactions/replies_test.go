package transactions

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// stallTransaction sends a TXN with the id "id", and returns once its coordinator is blocked with all
// grants. The result unblocks the coordinator and waits for the final reply.
func (c testCluster) stallTransaction(coordinator *devcluster.Node, operations string) (finish func()) {
	c.SetFaultPoints(coordinator, fault.Point{Name: "txn.decide", Action: fault.ActionSleep})
	replies := make(chan string, 1)
	go func() { replies <- c.send("TXN id " + operations) }()
	c.waitForTrigger(coordinator, "txn.decide")
	return func() {
		c.SetFaultPoints(coordinator)
		if reply := <-replies; reply != "OK" {
			c.t.Fatalf("the stalled transaction = %q, expected OK", reply)
		}
	}
}

// startCommand sends command once, on a connection that is already open.
func (c testCluster) startCommand(connection *redis.Client, command string) <-chan string {
	replies := make(chan string, 1)
	go func() { replies <- formatReply(connection.Do(c.t.Context(), splitCommand(command)...).Result()) }()
	return replies
}

func TestFrozenLeaderDoesNotConfirmAPaymentThatARestoreUndid(t *testing.T) {
	const transaction = "TXN {k}id INCRBY {k}balance 5"
	c := startCluster(t, devcluster.Options{NodeCount: 4})
	c.expect("SET other 1", "OK")
	id := c.MustCreateSnapshot().ID
	c.expect(transaction, "OK")
	leader := c.FindLeader("k")
	connection := c.connect(leader)
	c.Must(connection.Ping(t.Context()).Err())
	leader.Pause()
	c.Must(c.WaitForStatus(clustertest.NewContext(t), func(status devcluster.Status) bool {
		return status.UnavailableShardCount == 0 && strings.Contains(fmt.Sprint(status.Nodes), "DOWN")
	}))
	replies := c.startCommand(connection, transaction)
	c.MustRunAdmin("restore", id, "--repository", c.Repository, "--replace")
	leader.Resume()
	if reply := <-replies; reply == "OK" {
		c.expect("GET {k}balance", "5")
	}
}

func TestKeyUnderAnIntentIsNeverMissing(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	coordinator := c.FindLeader("id")
	key := c.findKey("key", coordinator)
	c.expect("TXN setup SET "+key+" v SET {"+key+"}twin v PEXPIRE "+key+" 4000 PEXPIRE {"+key+"}twin 4000", "OK")
	finish := c.stallTransaction(coordinator, "IFEQ "+key+" v SET "+key+" v")
	c.waitForReply("GET {"+key+"}twin", "nil")
	c.expect("GET "+key, "v")
	if _, values := c.dumpSnapshot(); values[key] != "v" {
		t.Errorf("snapshot = %v, expected the key %s", values, key)
	}
	finish()
	c.expect("PTTL "+key, "-1")
}

func TestPipelinedReadsKeepTheirOrderAroundADueKey(t *testing.T) {
	const linkDelay = 100 * time.Millisecond
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.expect("SET {a}counter 0", "OK")
	leader := c.FindLeader("a")
	reader, writer := c.connect(leader), c.connect(leader)
	c.SetFaultPlan(leader, fault.Plan{Links: []fault.Link{{Direction: fault.Outbound, Delay: linkDelay}}})
	for range 5 {
		expiryTime := time.Now().Add(3 * linkDelay)
		c.expect(fmt.Sprint("SET {a}hold 1 PXAT ", expiryTime.UnixMilli()), "OK")
		time.Sleep(time.Until(expiryTime))
		incremented := c.startCommand(writer, "INCR {a}counter")
		time.Sleep(linkDelay / 4) // The increment is being replicated.
		pipeline := reader.Pipeline()
		first, second := pipeline.MGet(t.Context(), "{a}hold", "{a}counter"), pipeline.Get(t.Context(), "{a}counter")
		if _, err := pipeline.Exec(t.Context()); err == nil && second.Val() < fmt.Sprint(first.Val()[1]) {
			t.Fatalf("the counter decreased from %v in MGET to %s in the GET behind it", first.Val()[1], second.Val())
		}
		<-incremented
	}
}

func TestWriteThatWaitsForAnIntentGetsADefiniteReplyAtSIGTERM(t *testing.T) {
	c := startCluster(t, devcluster.Options{NodeCount: 4, ShardCount: 16})
	coordinator := c.FindLeader("id")
	key := c.findKeyWithoutReplica(coordinator)
	leader := c.FindLeader(key)
	connection := c.connect(leader)
	finish := c.stallTransaction(coordinator, "INCRBY "+key+" 100")
	replies := c.startCommand(connection, "INCRBY "+key+" 1")
	for c.MustReadMetric(leader, "stillpoint_intent_waits_total") == 0 && len(replies) == 0 {
		time.Sleep(time.Millisecond) // WaitUntil polls too slowly for the 85 ms that the write waits.
	}
	leader.ExpectExit()
	leader.Signal(syscall.SIGTERM)
	if reply := <-replies; !strings.HasPrefix(reply, "TRYAGAIN") && !strings.HasPrefix(reply, "MOVED") {
		t.Errorf("INCRBY = %q, expected a refusal", reply)
	}
	finish()
	c.expect("GET "+key, "100")
}

func TestReadOnlyTransactionSeesConsistentTotalsOfBusyAccounts(t *testing.T) {
	for schedule, plan := range map[string]string{"parallel": "{}", "linear": `{"points": [{"name": "txn.other-schedule", "action": "fail"}]}`} {
		t.Run(schedule, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{Environment: []string{fault.PlanVariable + "=" + plan}})
			c.expect("TXN open SET a0 100 SET a1 100 SET a2 100 SET a3 100", "OK")
			c.expect("TXN any GET a0 GET missing GET a0", "[100 <nil> 100]")
			c.expect("TXN any GET a0 INCRBY a0 1", "ERR a TXN with GET can have no other operation")
			var isDone atomic.Bool
			var writers sync.WaitGroup
			defer writers.Wait()
			defer isDone.Store(true)
			for writer := range 8 {
				writers.Go(func() {
					for round := 0; !isDone.Load(); round++ {
						accounts := rand.Perm(4)
						c.send(fmt.Sprintf("TXN %d:%d IFGE a%d 10 INCRBY a%[3]d -10 INCRBY a%d 10", writer, round, accounts[0], accounts[1]))
					}
				})
			}
			states := map[string]bool{}
			// Reads need no sync, so on a slow disk more than 200 of them overlap 20 transfers.
			ctx := clustertest.NewContext(t)
			for read := 0; read < 200 || len(states) < 20 && ctx.Err() == nil; read++ {
				if read == 150 {
					c.Nodes()[1].Kill()
				}
				reply, total := c.send(fmt.Sprint("TXN read:", read, " GET a0 GET a1 GET a2 GET a3")), 0
				for _, word := range strings.Fields(strings.Trim(reply, "[]")) {
					balance, _ := strconv.Atoi(word)
					total += max(balance, 0)
				}
				states[reply] = true
				if total != 400 {
					t.Fatalf("read %d = %s, expected a total of 400", read, reply)
				}
			}
			attemptCount := c.MustReadMetric(c.Nodes()[0], `stillpoint_transaction_attempts_total{schedule="`+schedule+`"}`)
			if len(states) < 20 || attemptCount == 0 {
				t.Errorf("the reads saw %d states after %v %s attempts, expected at least 20 states", len(states), attemptCount, schedule)
			}
		})
	}
}
