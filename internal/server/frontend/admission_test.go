package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

// fillShard admits writes of cost to shard 1, which has the key b, and finishes none for duration.
func (f *fixture) fillShard(cost int, duration time.Duration) (cancelWrites func()) {
	permits, write := make([]pace.Permit, 3000), pace.Write{Cost: cost}
	write.AddShard(1, 0)
	for index := range permits {
		client := f.pacer.GetAdmission().NewClient()
		client.SetUser("anonymous")
		client.TryAdmit(&permits[index], &write)
	}
	time.Sleep(duration)
	return func() {
		for index := range permits {
			permits[index].Cancel()
		}
	}
}

func TestOverloadedShardRefusesOnlyItsWritesWithin100Milliseconds(t *testing.T) {
	for name, fillShard := range map[string]func(*fixture) func(){
		"stalled": func(f *fixture) func() { return f.fillShard(pace.TransferCost, time.Second) },
		"full": func(f *fixture) func() {
			f.lowerLimit()
			return f.fillShard(1, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
				cancelWrites, client, startTime := fillShard(f), f.connect(), time.Now()
				client.send("SET b 1", "SET b 2", "SET a 1", "GET b").expect("-TRYAGAIN", "-TRYAGAIN", "+OK", `""`)
				if elapsed := time.Since(startTime); elapsed > 100*time.Millisecond {
					t.Errorf("the refusals took %v, expected at most 100 ms", elapsed)
				}
				time.AfterFunc(10*time.Millisecond, cancelWrites)
				client.send("SET b 1", "SET b 2", "SET b 3").expect("+OK", "+OK", "+OK")
			})
		})
	}
}

// startTransactions sends count transactions on distinct keys.
func (f *fixture) startTransactions(prefix string, count int) *testClient {
	commands := make([]string, count)
	for index := range commands {
		commands[index] = fmt.Sprintf("TXN %s%d SET %[1]s%[2]d 1", prefix, index)
	}
	defer synctest.Wait()
	return f.connect().send(commands...)
}

// burstLimit is the number of transfers that a node runs before it has measured its rate.
const burstLimit = 4096

func TestSaturatedNodeRefusesAWholeBacklogOfTransactionsWithin100Milliseconds(t *testing.T) {
	runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
		depth := DefaultLimits.MaxPipelineDepth
		f.store.hold()
		f.startTransactions("a", depth-1)
		f.startTransactions("e", depth)
		f.expectHeld(burstLimit - 1)
		client := f.startTransactions("b", 2*depth)
		time.Sleep(100 * time.Millisecond)
		unpipelined := f.startTransactions("c", 1)
		f.expectHeld(burstLimit + 1)
		// Any request that were still in the socket would now succeed.
		f.store.release()
		unpipelined.expect("+OK")
		client.expect(append([]string{"+OK"}, slices.Repeat([]string{"-TRYAGAIN"}, 2*depth-1)...)...)
		f.store.hold()
		f.startTransactions("d", depth)
		f.expectHeld(depth)
	})
}

func TestOverloadedNodeRefusesTheBacklogOfANewClient(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		depth := DefaultLimits.MaxPipelineDepth
		f.store.hold()
		for _, prefix := range []string{"a", "e", "f", "g", "h", "i"} {
			f.startTransactions(prefix, depth-1)
		}
		time.Sleep(1100 * time.Millisecond) // Until then, the excess is a burst.
		client := f.startTransactions("b", 2*depth)
		time.Sleep(100 * time.Millisecond)
		heldCount := f.store.countHeld()
		unpipelined := f.startTransactions("c", 1)
		f.expectHeld(heldCount + 1)
		// Any request that were still in the socket would now succeed.
		f.store.release()
		unpipelined.expect("+OK")
		refusedCount := 0
		for index := range 2 * depth {
			expected := "+OK"
			f.store.update(func() {
				if f.store.values[fmt.Sprint("b", index)] == nil {
					expected, refusedCount = "-TRYAGAIN", refusedCount+1
				}
			})
			client.expect(expected)
		}
		// A new client gets up to a third of the writes in progress.
		if refusedCount < depth {
			t.Errorf("refused count = %d, expected at least %d", refusedCount, depth)
		}
		time.Sleep(2 * time.Second)
		f.store.hold()
		f.startTransactions("d", depth)
		f.expectHeld(depth)
		f.store.release()
	})
}

func TestOneDeepPipelineOfTransactionsIsSlowedDownAndNotRefused(t *testing.T) {
	runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
		count := DefaultLimits.MaxPipelineDepth + 500
		f.store.hold()
		client := f.startTransactions("a", count)
		time.Sleep(time.Second)
		f.store.release()
		client.expect(slices.Repeat([]string{"+OK"}, count)...)
	})
}

func TestPauseRefusesNewAndDeferredWrites(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		setPause := func(document []byte) {
			editor := f.cluster.GetTopology().Edit()
			editor.SetDocument(writePauseKey, document)
			f.cluster.topology.Store(editor.Topology)
		}
		f.store.hold()
		client := f.connect().send("TXN 1 SET a 1", "TXN 2 SET a 2", "SET a 3")
		f.expectHeld(1)
		setPause([]byte(`{"paused":true}`))
		f.store.release()
		client.expect("+OK", "-TRYAGAIN", "-TRYAGAIN")
		client.send("DEL a", "MULTI", "SET a 4", "EXEC", "GET a").expect("-TRYAGAIN", "+OK", "+QUEUED", "-TRYAGAIN", `"1"`)
		setPause([]byte(`{"paused":true,"exempt_users":["anonymous"]}`))
		client.send("SET a 5").expect("+OK")
	})
}

// startWideTransactions sends count transactions, each of which sets keyCount distinct keys to value.
func (f *fixture) startWideTransactions(prefix string, count, keyCount int, value string) *testClient {
	commands := make([]string, count)
	for index := range commands {
		commands[index] = fmt.Sprintf("TXN %s%d", prefix, index)
		for key := range keyCount {
			commands[index] += fmt.Sprintf(" SET %s%d:%d %s", prefix, index, key, value)
		}
	}
	client := f.connect()
	go client.send(commands...) // If a full socket blocked the test, the simulated clock would advance.
	synctest.Wait()
	return client
}

func TestTransactionsCountTowardTheLimitsByTheirStepsAndBytes(t *testing.T) {
	const weight = 16
	for name, shape := range map[string]struct {
		keyCount int
		value    string
	}{"steps": {49, "1"}, "bytes": {1, strings.Repeat("x", 15<<10)}} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
				depth := DefaultLimits.MaxPipelineDepth / weight
				f.store.hold()
				bulk := f.startWideTransactions("a", depth+1, shape.keyCount, shape.value)
				f.expectHeld(depth)
				second, third := f.startWideTransactions("b", depth, shape.keyCount, shape.value), f.startWideTransactions("c", 3*depth/4, shape.keyCount, shape.value)
				synctest.Wait()
				if count := f.store.countHeld(); count < 2*depth || count > 2*depth+2*depth/3 {
					t.Errorf("held count = %d, expected from %d to %d", count, 2*depth, 2*depth+2*depth/3)
				}
				f.store.release()
				second.expect(slices.Repeat([]string{"+OK"}, depth)...)
				third.expect(slices.Repeat([]string{"+OK"}, 3*depth/4)...)
				bulk.expect(slices.Repeat([]string{"+OK"}, depth+1)...)
			})
		})
	}
}

func TestHeavyTransactionsBeyondTheLimitOfAStalledNodeAreRefused(t *testing.T) {
	t.Run("steps", func(t *testing.T) { expectExcessRefused(t, 49, "1") })
	t.Run("bytes", func(t *testing.T) { expectExcessRefused(t, 1, strings.Repeat("x", 15<<10)) })
}

// expectExcessRefused requires that a transaction of keyCount keys with value weighs 16 transfers.
func expectExcessRefused(t *testing.T, keyCount int, value string) {
	runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
		const weight = 16
		count := burstLimit / weight * 5 / 16
		f.store.hold()
		f.startWideTransactions("a", count, keyCount, value)
		f.startWideTransactions("b", count, keyCount, value)
		excess := f.startWideTransactions("c", 3*count/2, keyCount, value)
		time.Sleep(2 * time.Second)
		f.expectHeld(burstLimit / weight)
		f.store.release()
		admittedCount := burstLimit/weight - 2*count
		excess.expect(slices.Concat(slices.Repeat([]string{"+OK"}, admittedCount), slices.Repeat([]string{"-TRYAGAIN"}, 3*count/2-admittedCount))...)
	})
}

func TestBurstOfTwoPipelinesOfHeavyTransactionsWaits(t *testing.T) {
	runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
		const count, keyCount = 128, 51
		f.store.hold()
		first, second := f.startWideTransactions("a", count, keyCount, "1"), f.startWideTransactions("b", count, keyCount, "1")
		time.Sleep(400 * time.Millisecond)
		f.store.release()
		first.expect(slices.Repeat([]string{"+OK"}, count)...)
		second.expect(slices.Repeat([]string{"+OK"}, count)...)
	})
}

func TestManyFullPipelinesHaveTheirBacklogRefusedExceptItsReads(t *testing.T) {
	const depth, count = 8, 2000
	runSimulated(t, Limits{MaxPipelineDepth: depth}, func(t *testing.T, f *fixture) {
		f.connect().send("SET read 1").expect("+OK")
		f.store.hold()
		for _, prefix := range []string{"b", "c", "d", "e", "f", "g", "h"} {
			f.startTransactions(prefix, count)
		}
		client := f.startTransactions("a", count).send("SET other 1", "GET read", "DEL read", "PING", "SET other")
		for range count / depth {
			time.Sleep(20 * time.Millisecond)
			f.store.update(func() {
				for _, held := range f.store.held {
					held.apply()
				}
				f.store.held = nil
			})
		}
		f.store.release()
		synctest.Wait()
		appliedCount := 0
		for f.store.values[fmt.Sprint("a", appliedCount)] != nil {
			appliedCount++
		}
		if appliedCount < 45*depth || appliedCount > count/2 {
			t.Fatalf("applied count = %d, expected those of the first second, and at most %d", appliedCount, count/2)
		}
		client.expect(slices.Concat(slices.Repeat([]string{"+OK"}, appliedCount), slices.Repeat([]string{"-TRYAGAIN"}, count-appliedCount))...)
		client.expect("-TRYAGAIN", `"1"`, "-TRYAGAIN", "+PONG", "-ERR")
		client.send("SET other 2").expect("+OK")
	})
}

func TestRefusedBacklogKeepsTheOrderOfRepliesAndAnswersItsReads(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		client := f.connect()
		client.send("SET read 1").expect("+OK")
		f.store.hold()
		for _, prefix := range []string{"a", "e", "f", "g", "h", "i"} {
			f.startTransactions(prefix, DefaultLimits.MaxPipelineDepth-1)
		}
		// Each of these takes a sixteenth of the node's limit, so the last one exceeds any share.
		for index := range 10 {
			client.send("MSET" + strings.Repeat(fmt.Sprintf(" wide%d 1", index), 512))
		}
		client.send("SET wide9 2", "TXN id SET other 1", "GET read", "SET other 2", "PING", "SET other")
		time.Sleep(100 * time.Millisecond)
		f.store.release()
		client.expect("+OK", "", "", "", "", "", "", "", "", "-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", `"1"`, "-TRYAGAIN", "+PONG", "-ERR")
		if value := f.store.values["wide9"]; value != nil {
			t.Errorf("wide9 = %q, expected no write behind the refused one", value)
		}
		client.send("SET other 3").expect("+OK")
	})
}

func TestOnlyAConnectionThatKeepsScanningIsPaced(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		measureScans := func(count int) time.Duration {
			client, startTime := f.connect(), time.Now()
			for range count {
				client.send("PREFIXSCAN {a}").expect("")
			}
			return time.Since(startTime)
		}
		if long, short := measureScans(1000), measureScans(20); long < 100*time.Millisecond || long > time.Second || short > 0 {
			t.Errorf("1,000 scans took %v and 20 took %v, expected 0.1 to 1 s and no wait", long, short)
		}
	})
}

func TestManyFullPipelinesOfPlainWritesHaveTheirBacklogRefused(t *testing.T) {
	const depth, count = 8, 2000
	runSimulated(t, Limits{MaxPipelineDepth: depth}, func(t *testing.T, f *fixture) {
		f.store.hold()
		for _, prefix := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
			commands := make([]string, count)
			for index := range commands {
				commands[index] = fmt.Sprintf("SET %s%d 1", prefix, index)
			}
			f.connect().send(commands...)
		}
		for range count / depth {
			time.Sleep(20 * time.Millisecond)
			f.store.update(func() {
				for _, held := range f.store.held {
					held.apply()
				}
				f.store.held = nil
			})
		}
		f.store.release()
		synctest.Wait()
		if appliedCount := len(f.store.values); appliedCount > 8*count/2 {
			t.Errorf("applied count = %d after a backlog of 5 s, expected at most %d", appliedCount, 8*count/2)
		}
	})
}
