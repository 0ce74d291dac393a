package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

// saturateShard takes all admissions of shard 1, which has the key b, and returns one of them.
func (f *fixture) saturateShard() (last pace.Admission) {
	for {
		admission, isAdmitted := f.pacer.TryAdmitWrite(base.NewGroupID(1, 1))
		if !isAdmitted {
			return last
		}
		last = admission
	}
}

func TestOverloadedShardRefusesOnlyItsWritesWithin100Milliseconds(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		admission, client, startTime := f.saturateShard(), f.connect(), time.Now()
		client.send("SET b 1", "SET b 2", "SET a 1", "GET b").expect("-TRYAGAIN", "-TRYAGAIN", "+OK", `""`)
		if elapsed := time.Since(startTime); elapsed > 100*time.Millisecond {
			t.Errorf("the refusals took %v, expected at most 100 ms", elapsed)
		}
		// One free admission serves any number of writes in turn.
		time.AfterFunc(10*time.Millisecond, admission.Cancel)
		client.send("SET b 1", "SET b 2", "SET b 3").expect("+OK", "+OK", "+OK")
	})
}

// startTransactions sends count transactions on distinct keys.
func (f *fixture) startTransactions(prefix string, count int) *testClient {
	commands := make([]string, count)
	for index := range commands {
		commands[index] = fmt.Sprintf("TXN %s%d SET %[1]s%[2]d 1", prefix, index)
	}
	return f.connect().send(commands...)
}

func TestSaturatedNodeRefusesAWholeBacklogOfTransactionsWithin100Milliseconds(t *testing.T) {
	runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
		depth := DefaultLimits.MaxPipelineDepth
		f.store.hold()
		const burstLimit = 3072
		f.startTransactions("a", burstLimit/2)
		f.startTransactions("e", burstLimit/2-1)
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
	return f.connect().send(commands...)
}

func TestTransactionsCountTowardTheLimitsByTheirStepsAndBytes(t *testing.T) {
	const weight, burstLimit = 16, 3072
	for name, shape := range map[string]struct {
		keyCount int
		value    string
	}{"steps": {51, "1"}, "bytes": {1, strings.Repeat("x", 16<<10)}} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
				depth := DefaultLimits.MaxPipelineDepth / weight
				f.store.hold()
				bulk := f.startWideTransactions("a", depth+1, shape.keyCount, shape.value)
				f.expectHeld(depth)
				excess := f.startWideTransactions("b", depth, shape.keyCount, shape.value)
				time.Sleep(2 * time.Second)
				f.expectHeld(burstLimit / weight)
				f.store.release()
				admittedCount := burstLimit/weight - depth
				excess.expect(slices.Concat(slices.Repeat([]string{"+OK"}, admittedCount), slices.Repeat([]string{"-TRYAGAIN"}, depth-admittedCount))...)
				bulk.expect(slices.Repeat([]string{"+OK"}, depth+1)...)
			})
		})
	}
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
